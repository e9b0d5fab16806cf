package atlas

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A Change is one commit's edit of one record.
type Change struct {
	Logged
	Edit record.Edit
}

// maxSearched is the most edits that History reads to find one record's: about 10 MB, on a boat's link.
const maxSearched = 250_000

// History returns the edits of one record that a version holds, newest first.
// Once old roots are collected, only a search of every commit finds them all. If
// that would be too much it returns those that it could trace, and whole is false.
func (db *DB) History(ctx context.Context, version history.Version, id string) (changes []Change, whole bool, err error) {
	return db.history(op.Begin(ctx), version, id, maxSearched)
}

func (db *DB) history(ctx context.Context, version history.Version, id string, mostEdits uint64) (changes []Change, whole bool, err error) {
	if changes, whole, err = db.trace(ctx, version, id); whole || err != nil {
		return changes, whole, err
	} else if IsOffline(ctx) {
		return changes, false, ErrPartial
	}
	parts, err := db.allParts(ctx, version)
	if err != nil {
		return nil, false, err
	}
	if hasMoreEdits(parts, mostEdits) {
		return changes, false, nil
	}
	changes, err = db.search(ctx, parts, []byte(id))
	return changes, true, err
}

func hasMoreEdits(parts []history.Part, most uint64) bool {
	var edits uint64
	for _, run := range history.RunsOf(parts) {
		edits += min(run.Edits, most+1)
	}
	return edits > most
}

// search reads the parts for the edits of one record.
func (db *DB) search(ctx context.Context, parts []history.Part, id []byte) ([]Change, error) {
	if err := db.fetchLogged(ctx, history.RunsOf(parts), 0); err != nil {
		return nil, err
	}
	var changes []Change
	for _, p := range parts {
		some, err := db.changesIn(ctx, p, func(e record.Edit) bool { return bytes.Equal(e.ID, id) })
		if changes = append(changes, some...); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(changes, func(a, b Change) int { return newestFirst(a.Logged, b.Logged) })
	return db.orderChanges(ctx, slices.CompactFunc(changes, func(a, b Change) bool { return a.Hash == b.Hash }))
}

// changesIn reads a part, and returns the edits that are wanted.
func (db *DB) changesIn(ctx context.Context, p history.Part, wanted func(record.Edit) bool) (changes []Change, err error) {
	commits, err := db.ReadRun(ctx, p.Info, func(d record.Dot, e record.Edit) error {
		if p.From <= d.Seq && d.Seq <= p.To && e.Op != record.Seen && wanted(e) {
			changes = append(changes, Change{Logged{Dot: d}, e.Clone()})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for i := range changes {
		changes[i].Logged = commits[changes[i].Dot.Seq-commits[0].Dot.Seq]
	}
	return changes, nil
}

// orderChanges puts changes newest first.
func (db *DB) orderChanges(ctx context.Context, changes []Change) (ordered []Change, err error) {
	entries := make([]*listEntry, len(changes))
	for i, c := range changes {
		entries[i] = &listEntry{dot: c.Dot, hash: c.Hash, parent: c.Parent, index: i}
	}
	err = db.eachNewest(ctx, entries, func(e *listEntry) ([]*listEntry, error) {
		ordered = append(ordered, changes[e.index])
		return nil, nil
	})
	return ordered, err
}

// trace follows a record back through its states.
// A state names the commits whose values it holds, and their parents' states
// name those before; so the trail ends early at a parent that was collected.
func (db *DB) trace(ctx context.Context, version history.Version, id string) (changes []Change, whole bool, err error) {
	whole = true
	silent := false // a parent was waited for in vain
	seen, listed := map[dotOn]bool{}, map[chunk.Hash]bool{}
	base, err := db.base(ctx, version)
	if err != nil {
		return nil, false, err
	}
	ledger := history.NewLedger(ctx, db.reader, base)
	for todo := []stop{{version: version}}; len(todo) > 0; {
		atOnce, parents, askFirst := 1, len(changes) > 0, !whole
		if len(changes) >= longTrail {
			atOnce = trailFetches
		}
		stops := slices.Clone(todo[:min(len(todo), atOnce)])
		todo = todo[len(stops):]
		err := eachAtOnce(ctx, stops, atOnce, func(ctx context.Context, s *stop) error { return db.visit(ctx, s, id, parents, askFirst) })
		if err != nil {
			return nil, false, err
		}
		var leads []lead
		places := map[dotOn]int{}
		for _, s := range stops {
			whole, silent = whole && !s.missed, silent || s.silent
			for _, dot := range s.dots {
				// Roots from before a fork was known may mean different commits by one dot.
				chain, err := ledger.Chain(dot.Writer)
				on := dotOn{dot: dot}
				if chain.Forked() {
					on.branch, err = db.branchOf(ctx, s.version, dot)
				}
				if err != nil {
					return nil, false, err
				} else if seen[on] {
					continue
				}
				if _, ok := places[on]; !ok {
					places[on], leads = len(leads), append(leads, lead{on: on, forked: chain.Forked(), version: s.version})
				}
				leads[places[on]].states = append(leads[places[on]].states, s.state)
			}
		}
		err = eachAtOnce(ctx, leads, atOnce, func(ctx context.Context, l *lead) error {
			err := db.follow(ctx, l, id)
			if err == nil && !l.missed && !silent { // else edits that are here already would give each other parent a whole timeout
				op.Moved(ctx)
			}
			return err
		})
		if err != nil {
			return nil, false, err
		}
		for _, l := range leads {
			if l.missed {
				for _, state := range l.states {
					whole, changes = false, withRemains(changes, state, id, l.on.dot)
				}
			} else if seen[l.on] = true; !listed[l.change.Hash] {
				listed[l.change.Hash], changes, todo = true, append(changes, l.change), append(todo, stop{version: l.change.Parent})
			}
		}
	}
	changes, err = db.orderChanges(ctx, changes)
	return changes, whole, err
}

// Each edit on a trail costs several round trips. So once it has longTrail edits, its branches are followed trailFetches at a time.
// A short one has a slow link to itself.
const longTrail, trailFetches = 32, 8

// eachAtOnce passes f the items, so many at a time, until it fails.
func eachAtOnce[T any](ctx context.Context, items []T, atOnce int, f func(context.Context, *T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range items {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return f(ctx, &items[i])
		})
	}
	return group.Wait()
}

// A stop is a version on a record's trail, and the record's state there.
type stop struct {
	version history.Version
	state   record.State
	dots    []record.Dot
	missed  bool // it is a commit's parent, and can't be read
	silent  bool // nobody has answered for it
}

func (db *DB) visit(ctx context.Context, s *stop, id string, parent, askFirst bool) (err error) {
	if parent {
		bases := s.version.Bases
		if s.version, err = db.Trusted(ctx, s.version); errors.Is(err, op.ErrUnreachable) {
			s.missed, s.silent = true, true
			return nil
		} else if err != nil {
			return err
		}
		s.silent = !slices.Equal(s.version.Bases, bases) // it has a stand-in, as no station has vouched for it
	}
	s.state, err = db.getUnlessCollected(ctx, s.version, id, parent, askFirst)
	if s.missed = parent && (errors.Is(err, ErrCollected) || errors.Is(err, errPastMissing) || notAboard(ctx, err)); s.missed {
		return nil
	} else if err != nil {
		return err
	}
	s.dots, err = db.dots(ctx, s.version, id, s.state)
	return err
}

// A lead is a dot that some states on a trail have, and the edit that it stands for.
type lead struct {
	on      dotOn
	forked  bool
	version history.Version // of the first of those states
	states  []record.State
	change  Change
	missed  bool // its commit is not aboard
}

func (db *DB) follow(ctx context.Context, l *lead, id string) (err error) {
	l.change, err = db.change(ctx, l.on, []byte(id))
	if errors.Is(err, errOtherBranch) && !l.forked {
		l.change, err = db.changeOnBranch(ctx, l.version, l.on.dot, []byte(id))
	}
	if l.missed = notAboard(ctx, err); l.missed {
		return nil
	}
	return err
}

// getUnlessCollected is Get for a root that may well have been collected ashore, which it finds out without
// first waiting for the whole timeout. A root that the caller can do without counts as collected if any station
// has collected it, as the others may then hold only parts. Once there has been one, it asks before it reads.
func (db *DB) getUnlessCollected(ctx context.Context, version history.Version, id string, dispensable, askFirst bool) (record.State, error) {
	if askFirst && db.partlyCollected(ctx, version) {
		return record.State{}, ErrCollected
	}
	// A question follows a wait, which may have been for the whole timeout.
	aside := op.WithTimeout(ctx, askAfterWaiting)
	if dispensable {
		timeout := op.Timeout(ctx)
		state, err := db.Get(op.Within(ctx, askTimeout), version, id)
		if !errors.Is(err, op.ErrUnreachable) {
			return state, err
		} else if db.partlyCollected(ctx, version) { // on a long link that takes more than an aside
			op.Moved(ctx) // the search of the commits can begin
			return state, ErrCollected
		} else if timeout > 0 && timeout <= askTimeout { // that was all of it, and a second try could overrun it at every parent
			return state, err
		}
	}
	state, err := db.Get(ctx, version, id)
	if dispensable && errors.Is(err, op.ErrUnreachable) && db.partlyCollected(aside, version) {
		op.Moved(ctx)
		return state, ErrCollected
	}
	if dispensable || IsOffline(ctx) {
		return state, err
	}
	return state, db.Explain(aside, err, version)
}

const askAfterWaiting = 750 * time.Millisecond

// A dotOn is a dot and, unless any will do, a commit that is or descends from the one that made it.
type dotOn struct {
	dot    record.Dot
	branch history.Tip
}

// branchOf returns a commit that is or descends from the one that made a dot of a version.
func (db *DB) branchOf(ctx context.Context, version history.Version, dot record.Dot) (history.Tip, error) {
	base, err := db.base(ctx, version)
	if err != nil {
		return history.Tip{}, err
	}
	chain, err := history.NewLedger(ctx, db.reader, base).Chain(dot.Writer)
	if twig, ok := chain.Commit(dot); ok {
		return twig, nil
	} else if dot.Seq > chain.Trunk.Seq {
		return version.Tip(dot.Writer), err
	}
	return chain.Trunk, err
}

func (db *DB) changeOnBranch(ctx context.Context, version history.Version, dot record.Dot, id []byte) (Change, error) {
	branch, err := db.branchOf(ctx, version, dot)
	if err != nil {
		return Change{}, err
	}
	return db.change(ctx, dotOn{dot, branch}, id)
}

var errOtherBranch = errors.New("other commits with that number")

// change returns what the commit of a dot did to a record.
func (db *DB) change(ctx context.Context, on dotOn, id []byte) (Change, error) {
	dot := on.dot
	want := history.Stretch{Writer: dot.Writer, From: dot.Seq, To: dot.Seq}
	if dot.Twin = 0; on.branch.Seq > 0 {
		want = history.StretchTo(dot.Seq-1, on.branch)
	}
	runs, err := db.FindRuns(ctx, []history.Stretch{want})
	if err != nil {
		return Change{}, err
	}
	if parts, _ := history.Cover(runs, dot.Seq-1, on.branch); len(parts) > 0 {
		runs = []history.Info{parts[0].Info}
	}
	for _, info := range runs {
		var change Change
		commits, err := db.ReadRun(ctx, info, func(d record.Dot, e record.Edit) error {
			if d == dot && e.Op != record.Seen && bytes.Equal(e.ID, id) {
				change.Edit = e.Clone()
			}
			return nil
		})
		if err != nil {
			return Change{}, err
		}
		if change.Edit.Op != 0 {
			change.Logged = commits[dot.Seq-commits[0].Dot.Seq]
			return change, nil
		}
	}
	return Change{}, op.Unreachable("no peer in reach has commit %d of writer %s, only %w", dot.Seq, dot.Writer, errOtherBranch)
}
