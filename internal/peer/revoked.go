package peer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/rescue"
	"tidewater/internal/model/history"
	"tidewater/internal/net/boat"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

const (
	// revocationKey holds the proof that this member is revoked, once a denial has brought it.
	revocationKey = "revocation"
	// broughtKey lists the commits of revoked members that this peer has brought ashore, until a sync has named them.
	broughtKey = "revoked-ashore"
	// baseFromKey holds the station that gave a boat or reader its last root.
	baseFromKey = "base-from"
	// lastFreshKey holds the last fresh root that a call has brought.
	lastFreshKey = "last-fresh"
)

// recallRevocation has the node stay stopped if it has ever learnt that this member is revoked.
func (p *Peer) recallRevocation() {
	if proof, noted, _ := history.ReadMeta[[]byte](p.Store, revocationKey); noted {
		p.Node.TakeRevocation(proof)
	}
	p.Node.OnRevocation(func(proof []byte) {
		p.Note(revocationKey, proof)
		_ = p.Store.Sync() // or else the next denial brings it again
	})
}

// admitOnlyStations is the gate of a station that listens, but has yet to start, and so can't check a token.
func (p *Peer) admitOnlyStations(_ context.Context, _ string, caller member.Member, _ []byte) error {
	if caller.Role != member.Station || !p.Rosters.IsProved(caller) {
		return op.Unreachable("this station is starting")
	}
	return nil
}

// admitAtSea is the gate of a boat or reader.
func (p *Peer) admitAtSea(ctx context.Context, _ string, caller member.Member, _ []byte) error {
	if caller.Role == member.Station && !p.Rosters.IsProved(caller) && !p.Exchange.ProvesJoin(link.Shown(ctx), caller) {
		return op.Unreachable("member %s has not heard of station %s, and must sync first", p.Self.ID(), caller.ID)
	}
	return p.Exchange.CheckHolder(caller, link.Shown(ctx))
}

// hearOfRevocations takes the roster of a station, if one is in reach, before commits are taken in from anyone else.
func (p *Peer) hearOfRevocations(ctx context.Context) {
	if p.WorkingStation() != nil || p.IsOnlyStation() || p.adrift.Load() && !p.Online() {
		return
	}
	limit, began := op.AtMost(ctx, op.FirstContactTimeout)/2, time.Now()
	ctx, cancel := op.Limit(ctx, limit)
	defer cancel()
	silence := MaxAside // the other boat is waiting, maybe with a short timeout
	for _, s := range p.Rosters.Roster().Stations() {
		silence = max(silence, MaxAside+2*p.Node.RTT(s.ID))
	}
	defer time.AfterFunc(silence, func() {
		if !p.Node.ShoreHeardSince(began) {
			cancel()
		}
	}).Stop()
	if station, err := p.Directory.Reach(ctx, limit); err == nil {
		_ = p.Exchange.ShareRoster(ctx, link.Target{ID: station}) // it is then at sea after all
	}
}

// ReadFile takes in a hand-over file. A boat dials nobody for that, but uses a link that it has.
func (p *Peer) ReadFile(ctx context.Context, r io.Reader) (boat.Given, error) {
	if p.IsStation() || p.Online() {
		p.hearOfRevocations(ctx)
	}
	return p.Boat.ReadFile(ctx, r)
}

func (p *Peer) baseIsDisowned() bool {
	from, _, _ := history.ReadMeta[member.ID](p.Store, baseFromKey)
	return slices.ContainsFunc(p.Rosters.Roster().RevokedStations(), func(m member.Member) bool { return m.ID == from })
}

// leaveDisownedBase moves the head to the current stations' root, if they lack part of one that a revoked station gave it.
// They must hold its last fresh root. Most witnesses had that, so if it is gone they have lost data, which other boats may bring back.
func (p *Peer) leaveDisownedBase(ctx context.Context, station member.ID) (left bool, err error) {
	lacks, _ := p.DB.Commits.LostBase(p.DB.Head())
	if len(lacks) == 0 || p.IsStation() || !p.baseIsDisowned() {
		return false, nil
	}
	fresh, _, err := history.ReadMeta[chunk.Hash](p.Store, lastFreshKey)
	if err != nil || slices.Equal(p.DB.Head().Bases, []chunk.Hash{fresh}) {
		return false, err
	}
	newest, err := p.Boat.NewestWith(ctx, station, cmp.Or(fresh, p.DB.Empty().Hash))
	if boat.IsBaseLost(err) {
		return false, p.DB.Commits.NoteLostBase(lacks) // that call has noted only what the fresh root lacks
	} else if err == nil {
		err = rescue.LeaveLostBase(ctx, p.DB, newest)
	}
	if err != nil {
		return false, fmt.Errorf("leave the root of a revoked station: %v", err)
	}
	p.Log.Warn("left the root of a revoked station, and copied this peer's commits onto the current stations' root")
	return true, nil
}

// noteBrought adds to the commits of revoked members that the next sync is to name.
func (p *Peer) noteBrought(commits []chunk.Hash) {
	if len(commits) == 0 {
		return
	}
	noted := p.brought()
	for _, h := range commits {
		if len(noted) < mostBrought && !slices.Contains(noted, h.String()) {
			noted = append(noted, h.String())
		}
	}
	p.Note(broughtKey, noted)
}

// mostBrought bounds that list. The log has the others, by the same authors.
const mostBrought = 1000

func (p *Peer) brought() []string {
	noted, _, _ := history.ReadMeta[[]string](p.Store, broughtKey)
	return noted
}
