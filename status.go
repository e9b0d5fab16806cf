package tidewater

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/base/version"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/recovery"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/peer"
)

// Status implements DB.
func (p *Peer) Status(ctx context.Context) (Status, error) {
	p.core.EndIdling(ctx)
	silent := p.core.ShoreIsSilent(ctx)
	st, err := p.status(ctx, true)
	st.Online = st.Online && !silent
	st.Connecting = st.Serving && !st.Online && !p.core.IsStation() && !p.core.IsAdrift()
	return st, err
}

// AwaitCaughtUp implements DB.
func (p *Peer) AwaitCaughtUp(ctx context.Context) error { return p.core.AwaitHead(op.Begin(ctx)) }

// OwnStatus implements DB.
func (p *Peer) OwnStatus(ctx context.Context) (Status, error) {
	p.core.EndIdling(ctx)
	p.core.CheckLink()
	return p.status(ctx, false)
}

// status is Status without any use of a boat's link.
func (p *Peer) status(ctx context.Context, askStations bool) (Status, error) {
	p.core.WorkingStation().EndRest(ctx)
	holdings, stranded := recovery.Stranded(ctx, p.core.DB)
	root, damaged, err := p.nameHead(fetch.ForReading(ctx), holdings)
	if err != nil {
		return Status{}, err
	}
	backlog, err := p.core.DB.Commits.Backlog(ctx, holdings)
	if err != nil {
		return Status{}, err
	}
	st := Status{
		Peer: p.core.Self.ID().String(), Role: p.core.Self.Role().String(), Atlas: p.Atlas(), Version: ThisVersion(),
		Root: root, Settled: holdings.Head.IsSettled(), Base: holdings.Head.Bases[0].String(),
		Pending: backlog.Pending, PendingEdits: backlog.PendingEdits, Carried: backlog.Carried, SetAside: backlog.Aside,
		DiskBytes: p.core.Store.Stats().Bytes, Online: p.core.Online(), Syncing: p.core.Syncer.Progress.Load(),
		Kept: []Filter{}, Tags: map[string]string{}, Boats: map[string]Version{}, Synced: p.core.LastSynced(), Stale: p.stale(""),
	}
	kept, err := p.core.DB.Views.Kept()
	if err != nil {
		return st, err
	}
	for _, k := range kept {
		st.Kept = append(st.Kept, Filter(k.Filter))
	}
	tags, err := p.core.DB.Roots.Tags()
	if history.SkipUnreadable(err) != nil {
		return st, err
	} else if err != nil {
		st.Waiting = append(st.Waiting, fmt.Sprintf("a tag is not listed: %v", err))
	}
	for name, root := range tags {
		st.Tags[name] = root.Hash.String()
	}
	st.Name, st.SharedTags = p.core.Directory.Name(p.core.Self.Member().Invite), map[string]string{}
	for name, root := range p.core.Directory.Tags() {
		st.SharedTags[name] = root.String()
	}
	station := p.core.WorkingStation()
	st.Serving, st.Refused = p.core.IsServing(), p.core.Node.Refused()
	roster, versions := p.core.Rosters.Roster(), p.core.KnownVersions()
	st.Copies = min(roster.Copies(), len(roster.Stations()))
	for _, e := range roster.Stations() {
		st.Stations = append(st.Stations, p.stationStatus(e, slices.Contains(roster.Witnesses(), e.ID)))
		if v, met := versions[e.ID]; met {
			st.Stations[len(st.Stations)-1].Version = &v
			if err := st.Version.Check(v, p.core.IsStation()); err != nil && st.Serving && (p.core.IsStation() || !st.Online) {
				st.Waiting = append(st.Waiting, fmt.Sprintf("this peer cannot work with station %s: %v", e.ID, err))
			}
		}
	}
	for id, v := range versions {
		if _, listed := roster.Station(id); !listed && id != p.core.Self.ID() {
			st.Boats[id.String()] = v
		}
	}
	if lacks, _ := p.core.DB.Commits.LostBase(holdings.Head); len(lacks) > 0 { // pending reports a note that can't be read
		st.BaseLost = true
		st.Waiting = append(st.Waiting, "this peer's root holds commits that no station has, so nothing that builds on it can settle; sync says what to do")
	}
	if damaged {
		st.Waiting = append(st.Waiting, "this peer's root is damaged, so it can't be read out of reach of a station; run repair in port")
	}
	if stranded {
		st.Waiting = append(st.Waiting, recovery.ErrStranded.Error())
	}
	if st.Waiting = append(st.Waiting, p.core.Troubles()...); station == nil {
		if p.core.IsRestoredAlone() {
			st.Waiting = append(st.Waiting, peer.RestoredAlone)
		}
		return st, nil
	}
	report := station.LastHeard
	if askStations {
		report = station.Status
	}
	shore := report(ctx)
	st.Sequencer, st.Coordinator = shore.Sequencer.String(), shore.Sequencer.String()
	st.Segments, st.Unsettled = shore.Segments, shore.Unsettled
	st.CheckpointLag = shore.Lag.Round(time.Millisecond).Seconds()
	st.Replicated, st.AllCopies, st.Waiting = shore.Whole, askStations && shore.AllWhole, append(st.Waiting, shore.Waiting...)
	return st, nil
}

// nameHead also reports whether the head's base is damaged. The name may then be empty.
func (p *Peer) nameHead(ctx context.Context, h head.Holdings) (root string, damaged bool, err error) {
	if damaged = p.core.DB.Commits.LacksBase(ctx, h); damaged {
		ctx = core.Offline(ctx)
	}
	head, err := p.core.DB.Roots.Name(ctx, h.Head)
	if damaged && core.NotAboard(ctx, err) {
		return "", true, nil
	}
	return head.Hash.String(), damaged, err
}

// Atlas returns the id of the peer's atlas, as its status has it.
func (p *Peer) Atlas() string { return p.core.Self.Atlas().String() }

func (p *Peer) stationStatus(e member.Entry, witness bool) StationStatus {
	s := StationStatus{Peer: e.ID.String(), Name: p.core.Directory.Name(e.Invite), Addr: e.Addr, Site: e.Site, Witness: witness}
	self := e.ID == p.core.Self.ID()
	s.Up = self || p.core.Node.Connected(e.ID)
	if station := p.core.WorkingStation(); station != nil {
		load := station.LoadOf(e.ID)
		s.Up = self || !p.core.Exchange.Health.Down(e.ID)
		s.Slow = p.core.Exchange.Health.Benched(e.ID)
		s.Calls, s.DiskBytes, s.DiskFreeBytes, s.DiskFull = load.Calls, load.DiskBytes, load.FreeBytes, load.Full
	}
	if s.State = "down"; s.Up && s.Slow {
		s.State = "slow"
	} else if s.Up {
		s.State = "up"
	}
	return s
}

// A Version is a build's name, and the versions of its folders and protocols. docs/versions.md says which work together.
type Version = version.Info

// ThisVersion returns the version of this build.
func ThisVersion() Version { return version.Current() }
