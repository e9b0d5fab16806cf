package inquiry

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// LookupMethod takes a blame.Lookup, which a station answers from its index of ids. It sends Replies.
var LookupMethod = link.Method{Name: "commits.lookup", MaxConcurrent: blame.Shards, MaxBytes: 8 << 10}

// mostIndexers is how many stations may be asked for one shard. The first two are as a rule enough.
const mostIndexers = 6

// Lookups is a station's end of the question which commits edit a record. Each shard of the commits is indexed by two
// stations, and the asker reads what either of them names. So it takes both to hide an edit, and neither can add one.
type Lookups struct {
	shore *Shore
	index *blame.IDIndex
}

// Lookups returns this station's end.
func (sh *Shore) Lookups(index *blame.IDIndex) Lookups { return Lookups{sh, index} }

// Serve starts to answer the other stations.
func (ls Lookups) Serve(db *atlas.DB) {
	ls.shore.x.Node.Handle(LookupMethod, func(ctx context.Context, s *link.Stream) error {
		var l blame.Lookup
		if err := s.Recv(&l); err != nil {
			return err
		}
		return withHeartbeats(ctx, s, func(done func()) error {
			found, err := ls.index.Find(op.WithTimeout(fetch.ForReading(ctx), standstill), db, l, done)
			if err != nil {
				return err
			}
			return s.Send(Reply{Found: &Found{found}})
		})
	})
}

// An indexShare is the shards that have the same two indexers, and those who stand in for them.
type indexShare struct {
	indexers []member.ID
	shards   []blame.Shard
}

// shares divides the shards. A slow station keeps its place, as another would first have to read all its commits.
func (ls Lookups) shares() map[[2]member.ID]*indexShare {
	x, shares := ls.shore.x, map[[2]member.ID]*indexShare{}
	roster := x.Rosters.Roster()
	for shard := range blame.Shard(blame.Shards) {
		var up, down []member.ID
		for id := range roster.Order(binary.BigEndian.AppendUint16([]byte("ids"), uint16(shard))) {
			if len(up)+len(down) == mostIndexers {
				break
			} else if x.Health.Down(id) {
				down = append(down, id)
			} else {
				up = append(up, id)
			}
		}
		ids := append(up, down...)
		slices.SortFunc(ids[:min(2, len(ids))], member.ID.Compare)
		var pair [2]member.ID
		if copy(pair[:], ids); shares[pair] == nil {
			shares[pair] = &indexShare{indexers: ids}
		}
		shares[pair].shards = append(shares[pair].shards, shard)
	}
	return shares
}

// Update brings this station's part of the index up to a root.
func (ls Lookups) Update(ctx context.Context, db *atlas.DB, root chunk.Hash) error {
	var own []blame.Shard
	for pair, s := range ls.shares() {
		if slices.Contains(pair[:], ls.shore.x.Self.ID()) {
			own = append(own, s.shards...)
		}
	}
	return ls.index.Update(op.WithTimeout(fetch.ForReading(ctx), standstill), db, root, own)
}

// FindEdits implements the hook of that name in atlas.Hooks.
func (ls Lookups) FindEdits(ctx context.Context, db *atlas.DB, root chunk.Hash, id string) (all []history.Stretch, _ error) {
	silence := max(op.Share(ctx, usualSilence), leastSilence)
	p := patience{silence, max(op.Spare(ctx, standstill), silence), math.MaxInt}
	ctx, watchdog := op.Wait(ctx)
	defer watchdog.End()
	group, ctx := errgroup.WithContext(ctx)
	var mu sync.Mutex
	for _, s := range ls.shares() {
		group.Go(func() error {
			a := &asking{Lookups: ls, db: db, lookup: blame.Lookup{Root: root, ID: id, Shards: s.shards}, patience: p,
				advanced: watchdog.Advanced}
			found, err := a.fromTwo(ctx, s.indexers)
			mu.Lock()
			defer mu.Unlock()
			all = append(all, found...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		watchdog.GiveUp()
		return nil, err
	}
	return all, nil
}

// An asking puts one share's lookup to its indexers.
type asking struct {
	Lookups
	db       *atlas.DB
	lookup   blame.Lookup
	patience patience
	furthest op.Furthest[struct{}]
	inTouch  atomic.Bool // another station has said something
	advanced func()
}

// fromTwo returns what two of the indexers have found, or this station if it is one. It asks another whenever one
// fails, or takes far longer than the first.
func (a *asking) fromTwo(ctx context.Context, unasked []member.ID) (found []history.Stretch, err error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		from  member.ID
		found []history.Stretch
		err   error
	}
	answers, awaited, began, self := make(chan answer, len(unasked)), 0, time.Now(), a.shore.x.Self.ID()
	askNext := func() {
		if len(unasked) > 0 && ctx.Err() == nil {
			id, standsIn := unasked[0], len(unasked) <= cap(answers)-2
			unasked, awaited = unasked[1:], awaited+1
			calls.Go(func() { found, err := a.from(ctx, id, standsIn); answers <- answer{id, found, err} })
		}
	}
	askNext()
	askNext()
	var late <-chan time.Time
	for heard := 0; awaited > 0; {
		select {
		case <-late:
			askNext()
		case r := <-answers:
			if awaited--; r.err != nil {
				err = cmp.Or(err, r.err)
				askNext()
			} else if found, heard = append(found, r.found...), heard+1; heard == 2 || r.from == self {
				return found, nil
			} else {
				late = time.After(max(time.Since(began), standstill))
			}
		}
	}
	return nil, op.Unreachable("too few stations have looked the record up: %v", cmp.Or(context.Cause(ctx), err))
}

// from asks one station. Only its getting further than the others counts as progress. This station's own work as a
// stand-in counts only once another has answered, as it is of no use to one that is cut off.
func (a *asking) from(ctx context.Context, id member.ID, standsIn bool) ([]history.Stretch, error) {
	reached := func(done int64) {
		if ctx.Err() == nil && (!standsIn || a.inTouch.Load()) && a.furthest.Passes(struct{}{}, done) {
			a.advanced()
		}
	}
	if id == a.shore.x.Self.ID() {
		var done atomic.Int64
		return a.index.Find(ctx, a.db, a.lookup, func() { reached(done.Add(1)) })
	}
	var found *Found
	err := a.shore.call(ctx, link.Target{ID: id}, LookupMethod, a.lookup, a.patience, func(r Reply) error {
		a.inTouch.Store(true)
		reached(r.Done)
		found = cmp.Or(found, r.Found)
		return nil
	})
	if found == nil {
		return nil, cmp.Or(err, errors.New("a station has ended a lookup without an answer"))
	}
	return found.Commits, nil
}
