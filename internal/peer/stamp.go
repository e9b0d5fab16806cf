package peer

// renewStamp comes before a station starts, and before commits first leave a peer. A disk that takes no writes stops neither.
func (p *Peer) renewStamp() {
	if changes := p.marker.Changes(); p.stamp.Renew() == nil {
		p.stamped.Store(changes)
	}
}

// stampChanges renews the stamp of a station whose acknowledged notes have changed.
func (p *Peer) stampChanges() {
	if p.DB != nil && p.marker.Changes() > p.stamped.Load() {
		p.renewStamp()
	}
}
