package tidewater

import (
	"context"
	"slices"
)

// Status implements DB.
func (p *Peer) Status(ctx context.Context) (Status, error) {
	holdings := p.db.Holdings()
	head, err := p.db.Name(ctx, holdings.Head)
	if err != nil {
		return Status{}, err
	}
	backlog, err := p.db.Backlog(ctx, holdings)
	if err != nil {
		return Status{}, err
	}
	st := Status{
		Peer: p.self.ID().String(), Role: p.self.Role().String(), Atlas: p.self.Atlas().String(),
		Root: head.Hash.String(), Settled: holdings.Head.IsSettled(), Base: holdings.Head.Bases[0].String(),
		Pending: backlog.Pending, PendingEdits: backlog.PendingEdits, Carried: backlog.Carried,
		DiskBytes: p.store.Stats().Bytes, Online: p.online(), Syncing: p.syncer.progress.Load(),
		Kept: []Filter{}, Tags: map[string]string{}, Synced: p.lastSynced(),
	}
	kept, err := p.db.Kept()
	if err != nil {
		return st, err
	}
	for _, k := range kept {
		st.Kept = append(st.Kept, Filter(k.Filter))
	}
	tags, err := p.db.Tags()
	if err != nil {
		return st, err
	}
	for name, root := range tags {
		st.Tags[name] = root.Hash.String()
	}
	p.mu.Lock()
	station := p.station
	st.Serving = p.serving
	p.mu.Unlock()
	roster := p.book.Roster()
	for _, e := range roster.Stations() {
		up := e.ID == p.self.ID() || p.node.Connected(e.ID)
		if station != nil {
			up = e.ID == p.self.ID() || !p.x.Health.Down(e.ID)
		}
		st.Stations = append(st.Stations, StationStatus{Peer: e.ID.String(), Addr: e.Addr, Site: e.Site, Witness: slices.Contains(roster.Witnesses(), e.ID), Up: up})
	}
	if st.Waiting = p.troubles(); station == nil {
		return st, nil
	}
	shore := station.Status(ctx)
	st.Coordinator, st.Segments, st.Unsettled = shore.Coordinator.String(), shore.Segments, shore.Unsettled
	st.Replicated, st.AllCopies, st.Waiting = shore.Whole, shore.AllWhole, append(st.Waiting, shore.Waiting...)
	return st, nil
}
