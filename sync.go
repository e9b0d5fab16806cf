package tidewater

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/boat"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

// A syncer lets one sync run at a time. One that a user asks for never waits for an automatic one.
type syncer struct {
	turn      op.Lock
	progress  atomic.Pointer[Progress]
	broken    atomic.Bool                  // the last sync failed or didn't wait, so a station may hold part of the upload
	periodic  atomic.Bool                  // the peer syncs by itself
	refreshed atomic.Pointer[time.Time]    // when a sync last brought the directory
	credited  atomic.Pointer[[]chunk.Hash] // the head's bases, when it last had the credits of all that is kept

	mu       sync.Mutex
	giveWay  context.CancelFunc // of the automatic sync under way
	awaiting int                // users' syncs, waiting or under way
}

// begin waits for the turn, and returns the context to sync under.
func (s *syncer) begin(ctx context.Context, automatic bool) (_ context.Context, end func(), err error) {
	outer := ctx
	ctx, cancel := context.WithCancel(ctx)
	s.mu.Lock()
	if !automatic {
		if s.awaiting++; s.giveWay != nil {
			s.giveWay()
		}
	} else if s.giveWay = cancel; s.awaiting > 0 {
		cancel()
	}
	s.mu.Unlock()
	leave := func() {
		cancel()
		s.mu.Lock()
		defer s.mu.Unlock()
		if !automatic {
			s.awaiting--
		}
	}
	if ctx, err = s.turn.Take(ctx); err != nil {
		leave()
		return nil, nil, err
	}
	if !automatic { // at sea those are tried all day, and get nowhere
		s.progress.Store(&Progress{Stage: "calling"})
	}
	ctx = op.WithProgress(ctx, func(p Progress) {
		s.progress.Store(&p)
		op.Report(outer, p)
	})
	return ctx, func() { s.progress.Store(nil); s.turn.Unlock(); leave() }, nil
}

// Sync implements DB.
func (p *Peer) Sync(ctx context.Context, o SyncOptions) (SyncResult, error) {
	ctx = op.Begin(ctx)
	if o.Recompute {
		return p.recompute(ctx)
	}
	result, err := p.sync(ctx, o, false)
	if err == nil {
		result.Lost = p.lost()
	} else if _, stranded := p.db.Stranded(p.ctx); stranded {
		err = fmt.Errorf("%w; %v", err, atlas.ErrStranded)
	} else if p.rosters.Lacks(p.rosters.Roster()) && p.workingStation() == nil {
		err = fmt.Errorf("%w; %s", err, station.LacksRoster)
	}
	return result, err
}

func (p *Peer) sync(ctx context.Context, o SyncOptions, automatic bool) (result SyncResult, err error) {
	var next *atlas.Prefetch
	if o.Filter != nil {
		if next, err = p.db.NewPrefetch(index.Filter(*o.Filter)); err != nil {
			return result, err
		}
	}
	ctx, end, err := p.syncer.begin(ctx, automatic)
	if err != nil {
		return result, err
	}
	defer end()
	if !p.isStation() {
		defer func() { _ = p.store.Sync() }() // for the notes of what was sent, which only a repair needs
	}
	sent, received := p.node.Traffic()
	caller, with := p.boat, link.Target{Addr: o.Peer}
	caller.Casual, caller.NoWait = automatic, o.NoWait
	if next != nil {
		defer p.db.Work()()
		caller.Prefetcher = caller.StartPrefetch(ctx, next)
		defer caller.Prefetcher.Close()
	}
	peer, err := p.partner(ctx, with)
	if s := p.workingStation(); err == nil && s != nil && peer.ID == p.self.ID() {
		err = s.AwaitIntact(ctx)
	}
	switch {
	case err != nil:
	case peer.Role == member.Station:
		finish := p.refreshDirectory(ctx, automatic)
		var calls boat.Report
		if result, err = p.portCall(ctx, caller, peer.ID, &calls); err == nil && result.Settled {
			result, err = p.finishImports(ctx, caller, peer.ID, result, &calls)
		}
		if err == nil {
			finish()
			p.noteKeptCredits(ctx, automatic)
			if automatic {
				p.renewClaim(ctx, automaticRenewal)
			} else {
				p.renewClaim(ctx, 0)
			}
			p.noteVersions()
			result.LateTags = p.lateTags()
		}
	case o.NoWait:
		err = op.BadInput("%s is a %s, and only a station can take commits over; to swap with a boat, leave out --no-wait", with.Addr, peer.Role)
	default:
		result.Peer = peer.ID.String()
		var furthest op.Furthest[string] // each attempt starts from the beginning
		err = exchange.Retry(ctx, "swap commits", func(ctx context.Context, advanced func()) (bool, error) {
			ctx = op.WithProgress(ctx, func(p Progress) {
				if furthest.Passes(p.Stage, p.Done) {
					advanced()
				}
			})
			given, err := p.boat.Swap(ctx, link.Target{ID: peer.ID, Addr: with.Addr})
			result.Commits, result.Edits = given.Commits, given.Edits
			return !errors.Is(err, op.ErrUnreachable), err
		})
	}
	if err != nil {
		return SyncResult{}, err
	}
	holdings := p.db.Holdings()
	backlog, err := p.db.Backlog(ctx, holdings)
	if err == nil && result.Root == "" {
		head, nameErr := p.db.Name(ctx, holdings.Head)
		result.Root, result.Settled, err = head.Hash.String(), holdings.Head.IsSettled(), nameErr
	}
	if next != nil && err == nil {
		if err := caller.Prefetcher.Finish(ctx); err != nil {
			result.PrefetchError = err.Error()
		}
	}
	nowSent, nowReceived := p.node.Traffic()
	result.Carried, result.SentBytes, result.ReceivedBytes = backlog.Carried, nowSent-sent, nowReceived-received
	return result, err
}

// partner works out whom to sync with. A station with no ID means the nearest.
func (p *Peer) partner(ctx context.Context, with link.Target) (peer member.Member, err error) {
	if with.Addr == "" {
		if p.isOnlyStation() {
			err = p.startStation()
		}
		if p.workingStation() != nil {
			return p.self.Member(), err
		}
		return member.Member{Role: member.Station}, err
	}
	err = exchange.Retry(ctx, "reach "+with.Addr, func(ctx context.Context, _ func()) (bool, error) {
		if peer, err = p.node.Connect(ctx, with); err == nil && peer.Role != member.Station && p.node.IsStationAddress(with.Addr) {
			err = op.Unreachable("that is a station's address, but %s %s answers there", peer.Role, peer.ID)
		}
		return !errors.Is(err, op.ErrUnreachable), err
	})
	if err == nil && peer.Role == member.Station {
		err = p.boat.Remember(peer.ID, with.Addr)
	}
	return peer, err
}

// portCall makes one more call of a sync, and adds it to calls. Its result is of them all.
func (p *Peer) portCall(ctx context.Context, caller boat.Boat, station member.ID, calls *boat.Report) (SyncResult, error) {
	defer p.db.Work()()
	defer p.attendIfSlow(ctx)()
	began := time.Now()
	report, err := caller.Sync(ctx, station, p.syncer.broken.Load())
	if p.syncer.broken.Store(err != nil || report.Left); err != nil {
		return SyncResult{}, err
	}
	if report.Include(*calls); report.Left {
		return SyncResult{HandedOver: true, Peer: report.Station.String(), Commits: report.Commits, Edits: report.Edits}, nil
	}
	if p.noteSynced(began); !caller.Casual { // nobody reads an automatic sync's result
		caller.Recount(ctx, &report)
	}
	*calls = report
	return SyncResult{
		Root: report.Root.Hash.String(), Settled: true, HandedOver: true, Fresh: report.Fresh, Peer: report.Station.String(),
		Commits: report.Commits, Edits: report.Edits,
		Conflicts: report.Conflicts, ConflictIDs: slices.Clip(report.ConflictIDs[:min(len(report.ConflictIDs), 100)]),
	}, nil
}

// finishImports does what imports at sea, or a repair, had to leave until their records were in reach, and has that settled too.
func (p *Peer) finishImports(ctx context.Context, caller boat.Boat, station member.ID, first SyncResult, calls *boat.Report) (SyncResult, error) {
	if err := p.db.CatchUpImportLog(ctx); err != nil {
		p.log.Warn("what another copy of this folder has imported could not be read; the next sync tries again", "error", err)
	}
	w, err := p.db.RemoveSpareCopies(ctx)
	contested, contestErr := p.db.ContestRemovedFields(ctx)
	if err = cmp.Or(err, contestErr); err != nil { // the call itself has succeeded
		p.log.Warn("rows imported at sea could not be checked; the next sync tries again", "error", err)
	}
	reconciled, err := p.db.Reconcile(ctx)
	if err != nil {
		p.log.Warn("commits that repair gave up have settled, and their records could not be checked; the next sync tries again", "error", err)
	}
	if w.Root.IsZero() && contested.IsZero() && reconciled.IsZero() {
		return first, nil
	}
	caller.Prefetcher = nil // it serves one call
	return p.portCall(ctx, caller, station, calls)
}

// syncedKey notes when a boat or a reader began its last sync with a station, in Unix milliseconds.
const syncedKey = "synced"

func (p *Peer) noteSynced(began time.Time) {
	if p.isStation() {
		return // its head also moves between its syncs
	}
	var b chunk.Batch
	b.Set(syncedKey, history.Marshal(began.UnixMilli()))
	_ = p.store.Apply(&b) // without the note, the root only seems older than it is
}

// lastSynced returns the zero time if it isn't known.
func (p *Peer) lastSynced() time.Time {
	if ms, ok, _ := history.ReadMeta[int64](p.store, syncedKey); ok {
		return time.UnixMilli(ms).UTC()
	}
	return time.Time{}
}

// stale returns nil if root was asked for by name, or if this peer is keeping its head new by itself.
func (p *Peer) stale(root string) *Stale {
	if root != "" || p.isOnlyStation() {
		return nil
	}
	if p.workingStation() != nil {
		// One that is cut off or revoked goes on working, while the others settle without it.
		if peers.IsMajority(p.x, func(id member.ID) bool { return !p.x.Health.Down(id) || p.node.Connected(id) }) {
			return nil
		}
		return &Stale{}
	}
	synced := p.lastSynced()
	if p.syncer.periodic.Load() && time.Since(synced) < 2*refreshInterval {
		return nil
	}
	return &Stale{Synced: synced}
}

// attendIfSlow has a peer that isn't serving attend a station, if its call takes
// a while: it may have the only copy of a log that its commits build on.
func (p *Peer) attendIfSlow(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.serving || p.isStation() {
		return stop
	}
	go func() {
		for op.Sleep(ctx, attendInterval) == nil {
			if station, err := p.x.Nearest(ctx); err == nil {
				_ = p.node.Attend(ctx, station)
			}
		}
	}()
	return stop
}
