package peer

import (
	"maps"

	"tidewater/internal/base/version"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
)

// versionsKey holds what the stations ran when they were last met, for the status of a peer that isn't serving.
const versionsKey = "upkeep/versions"

// KnownVersions returns what this peer, and each member that it has met, was last known to run.
func (p *Peer) KnownVersions() map[member.ID]version.Info {
	known := map[member.ID]version.Info{}
	noted, _, _ := history.ReadMeta[map[member.ID]version.Info](p.Store, versionsKey) // it is only shown
	maps.Copy(known, noted)
	maps.Copy(known, p.Node.Versions())
	known[p.Self.ID()] = version.Current()
	return known
}

func (p *Peer) noteVersions() {
	known, roster := p.KnownVersions(), p.Rosters.Roster()
	maps.DeleteFunc(known, func(id member.ID, _ version.Info) bool { _, listed := roster.Station(id); return !listed })
	if noted, _, _ := history.ReadMeta[map[member.ID]version.Info](p.Store, versionsKey); !maps.Equal(noted, known) {
		p.Note(versionsKey, known)
	}
}
