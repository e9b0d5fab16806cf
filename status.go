package tidewater

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
)

// Status implements DB.
func (p *Peer) Status(ctx context.Context) (Status, error) {
	holdings, stranded := p.db.Stranded(ctx)
	head, err := p.db.Name(fetch.ForReading(ctx), holdings.Head)
	if err != nil {
		return Status{}, err
	}
	backlog, err := p.db.Backlog(ctx, holdings)
	if err != nil {
		return Status{}, err
	}
	st := Status{
		Peer: p.self.ID().String(), Role: p.self.Role().String(), Atlas: p.self.Atlas().String(), Version: ThisVersion(),
		Root: head.Hash.String(), Settled: holdings.Head.IsSettled(), Base: holdings.Head.Bases[0].String(),
		Pending: backlog.Pending, PendingEdits: backlog.PendingEdits, Carried: backlog.Carried,
		DiskBytes: p.store.Stats().Bytes, Online: p.online(), Syncing: p.syncer.progress.Load(),
		Kept: []Filter{}, Tags: map[string]string{}, Boats: map[string]Version{}, Synced: p.lastSynced(), Stale: p.stale(""),
	}
	kept, err := p.db.Kept()
	if err != nil {
		return st, err
	}
	for _, k := range kept {
		st.Kept = append(st.Kept, Filter(k.Filter))
	}
	tags, err := p.db.Tags()
	if history.SkipUnreadable(err) != nil {
		return st, err
	} else if err != nil {
		st.Waiting = append(st.Waiting, fmt.Sprintf("a tag is not listed: %v", err))
	}
	for name, root := range tags {
		st.Tags[name] = root.Hash.String()
	}
	st.Name, st.SharedTags = p.directory.Name(p.self.Member().Invite), map[string]string{}
	for name, root := range p.directory.Tags() {
		st.SharedTags[name] = root.String()
	}
	p.mu.Lock()
	station := p.station
	st.Serving = p.serving
	p.mu.Unlock()
	roster, versions := p.rosters.Roster(), p.knownVersions()
	for _, e := range roster.Stations() {
		up := e.ID == p.self.ID() || p.node.Connected(e.ID)
		if station != nil {
			up = e.ID == p.self.ID() || !p.x.Health.Down(e.ID)
		}
		st.Stations = append(st.Stations, StationStatus{Peer: e.ID.String(), Addr: e.Addr, Site: e.Site, Witness: slices.Contains(roster.Witnesses(), e.ID), Up: up})
		if v, met := versions[e.ID]; met {
			st.Stations[len(st.Stations)-1].Version = &v
			if err := st.Version.Check(v, p.isStation()); err != nil && st.Serving && (p.isStation() || !st.Online) {
				st.Waiting = append(st.Waiting, fmt.Sprintf("this peer cannot work with station %s: %v", e.ID, err))
			}
		}
	}
	for id, v := range versions {
		if _, listed := roster.Station(id); !listed && id != p.self.ID() {
			st.Boats[id.String()] = v
		}
	}
	if lacks, _ := p.db.LostBase(holdings.Head); len(lacks) > 0 { // pending reports a note that can't be read
		st.BaseLost = true
		st.Waiting = append(st.Waiting, "this peer's root holds commits that no station has, so nothing that builds on it can settle; sync says what to do")
	}
	if stranded {
		st.Waiting = append(st.Waiting, atlas.ErrStranded.Error())
	}
	if st.Waiting = append(st.Waiting, p.troubles()...); station == nil {
		return st, nil
	}
	shore := station.Status(ctx)
	st.Sequencer, st.Coordinator = shore.Sequencer.String(), shore.Sequencer.String()
	st.Segments, st.Unsettled = shore.Segments, shore.Unsettled
	st.CheckpointLag = shore.Lag.Round(time.Millisecond).Seconds()
	st.Replicated, st.AllCopies, st.Waiting = shore.Whole, shore.AllWhole, append(st.Waiting, shore.Waiting...)
	return st, nil
}
