package blame

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Change is one commit's edit of one record.
type Change struct {
	core.Logged
	Edit record.Edit // in a long history, only Each has it

	unread int64 // the size of an edit that is left in its run
}

// History returns the edits of one record that a version holds, newest first.
// Once old roots are collected, or if an edit is a rescued copy, only an index or a search of every commit finds them all.
// If neither can be had it returns those that it could trace, and whole is false.
func History(ctx context.Context, db *atlas.DB, version history.Version, id string) (changes []Change, whole bool, err error) {
	tab := newTab(db)
	defer tab.clear()
	return historyWithin(op.Begin(ctx), db, version, id, db.Roots.MostSearched.Load(), tab)
}

// HistoryAboard is History from what is aboard, with ErrPartial if that may not be all. It asks no other peer.
func HistoryAboard(ctx context.Context, db *atlas.DB, version history.Version, id string) ([]Change, error) {
	tab := newTab(db)
	defer tab.clear()
	changes, whole, err := trail{db: db, id: id, tab: tab, aboard: true}.trace(core.Offline(op.Begin(ctx)), version)
	if err == nil && !whole {
		err = core.ErrPartial
	}
	return changes, err
}

func historyWithin(ctx context.Context, db *atlas.DB, version history.Version, id string,
	mostEdits uint64, tab *tab) (changes []Change, whole bool, err error) {
	if changes, whole, err = (trail{db: db, id: id, tab: tab}).trace(ctx, version); whole || err != nil {
		return changes, whole, err
	}
	tab.clear() // the search whose turn this one waits for may be waiting for memory
	if all, whole, err := searchWithin(ctx, db, version, id, mostEdits, tab); whole || err != nil {
		return all, whole, err
	}
	return changes, false, nil
}

// mostRuns bounds the memory of a search to about 100 MB.
const mostRuns = 250_000

// So few edits and runs are searched in a moment, which needs no other station's word.
const fewEdits, fewRuns = 100_000, 1000

var errTooMany = errors.New("the edits are too many to search")

// searchWithin finds the edits of one record in the commits of a version. Without an index it reads at most mostEdits.
func searchWithin(ctx context.Context, db *atlas.DB, version history.Version, id string,
	mostEdits uint64, tab *tab) (changes []Change, whole bool, err error) {
	if db.Hooks.FindEdits != nil {
		if changes, whole, err = searchAll(ctx, db, version, id, min(mostEdits, fewEdits), fewRuns, tab); whole || err != nil {
			return changes, whole, err
		}
		if parts, err := lookUp(ctx, db, version, id); err == nil {
			changes, err = search(ctx, db, parts, []byte(id), tab)
			return changes, err == nil, err
		}
	}
	return searchAll(ctx, db, version, id, mostEdits, mostRuns, tab)
}

// lookUp describes the pending commits of a version, and the settled ones that the stations' indexes name for a record.
func lookUp(ctx context.Context, db *atlas.DB, version history.Version, id string) ([]history.Part, error) {
	parts, err := pendingParts(ctx, db, version)
	if err != nil {
		return nil, err
	}
	for _, h := range version.Bases {
		base, err := history.LoadRoot(ctx, db.Reader(), h)
		if err != nil {
			return nil, err
		}
		named, err := db.Hooks.FindEdits(ctx, db, h, id)
		if err != nil {
			return nil, err
		}
		some, err := partsWith(ctx, db, base, named)
		if parts = append(parts, some...); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// searchAll reads all the commits of a version for the edits of one record, unless they have too many edits or runs.
func searchAll(ctx context.Context, db *atlas.DB, version history.Version, id string,
	mostEdits, mostRuns uint64, tab *tab) (changes []Change, whole bool, err error) {
	base, err := history.LoadRoot(ctx, db.Reader(), version.Bases[0])
	if err != nil {
		return nil, false, err
	} else if entries, err := base.LogEntries(ctx, db.Reader()); err != nil || entries > mostRuns {
		return nil, false, err
	}
	if ctx, err = db.Roots.Searching.Take(ctx); err != nil {
		return nil, false, err
	}
	defer db.Roots.Searching.Unlock()
	tips, err := db.Commits.LogTips(ctx, version)
	if err != nil {
		return nil, false, err
	}
	var parts []history.Part
	var edits uint64
	err = eachPageOrLess(ctx, db, lastCommits(tips, math.MaxUint64), func(page []history.Part, failed bool) error {
		for _, run := range history.RunsOf(page) {
			edits += min(run.Edits, mostEdits+1)
		}
		if parts = append(parts, page...); !failed && (edits > mostEdits || uint64(len(parts)) > mostRuns) {
			return errTooMany
		}
		return nil
	})
	if err == errTooMany {
		return nil, false, nil
	} else if err == nil {
		changes, err = search(ctx, db, parts, []byte(id), tab)
	}
	return changes, err == nil, err
}

// searchedAtOnce is how many runs a search fetches before it reads them.
const searchedAtOnce = 8 * logFetches

// search reads the parts for the edits of one record.
func search(ctx context.Context, db *atlas.DB, parts []history.Part, id []byte, tab *tab) ([]Change, error) {
	var changes []Change
	for read := 0; read < len(parts); read += searchedAtOnce {
		op.Report(ctx, op.Progress{Stage: searchStage, Unit: "runs", Done: int64(read), Total: int64(len(parts))})
		some, err := skim(ctx, db, parts[read:min(len(parts), read+searchedAtOnce)], map[string]bool{string(id): true}, tab)
		if changes = append(changes, some...); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(changes, func(a, b Change) int { return newestFirst(a.Logged, b.Logged) })
	return orderChanges(ctx, db, slices.CompactFunc(changes, func(a, b Change) bool { return a.Hash == b.Hash }))
}

// changesIn reads a part, and returns the edits that are wanted.
func changesIn(ctx context.Context, db *atlas.DB, p history.Part, wanted func(record.Edit) bool,
	tab *tab) (changes []Change, err error) {
	commits, err := db.SkimRun(ctx, p.Info, func(d record.Dot, e record.Edit) error {
		if p.From <= d.Seq && d.Seq <= p.To && e.Op != record.Seen && wanted(e) {
			changes = append(changes, Change{Logged: core.Logged{Dot: d}, Edit: e.Clone()})
			return tab.add(ctx, &changes[len(changes)-1])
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
func orderChanges(ctx context.Context, db *atlas.DB, changes []Change) (ordered []Change, err error) {
	entries := make([]*listEntry, len(changes))
	for i, c := range changes {
		entries[i] = &listEntry{dot: c.Dot, hash: c.Hash, parent: c.Parent, index: i}
	}
	order := newOrdering(db)
	for order.add(ctx, entries); len(order.lists) > 0; {
		next, err := order.newest(ctx)
		if err != nil {
			return ordered, err
		}
		order.remove(next)
		ordered = append(ordered, changes[next.index])
	}
	return ordered, nil
}

// A trail leads back through the edits of one record.
type trail struct {
	db     *atlas.DB
	id     string
	tab    *tab
	aboard bool // what is not aboard is left out, where it would fail the read
}

func (t trail) leavesOut(err error) bool { return t.aboard && errors.Is(err, op.ErrUnreachable) }

// trace follows a record back through its states.
// A state names the commits whose values it holds, and their parents' states
// name those before; so the trail ends early at a parent that was collected.
// Nor is it whole if it has a rescued copy: an original that settles after its copy was replaced shows in no state.
func (t trail) trace(ctx context.Context, version history.Version) (changes []Change, whole bool, err error) {
	db, id := t.db, t.id
	whole = true
	silent := false // a parent was waited for in vain
	seen, listed := map[dotOn]bool{}, map[chunk.Hash]bool{}
	base, err := db.Base(ctx, version)
	if err != nil {
		return nil, false, err
	}
	ledger := history.NewLedger(ctx, db.Reader(), base)
	for todo := []stop{{version: version}}; len(todo) > 0; {
		atOnce, parents, askFirst := 1, len(changes) > 0, !whole
		if len(changes) >= longTrail {
			atOnce = trailFetches
		}
		stops := slices.Clone(todo[:min(len(todo), atOnce)])
		todo = todo[len(stops):]
		err := eachAtOnce(ctx, stops, atOnce, func(ctx context.Context, s *stop) error { return t.visit(ctx, s, parents, askFirst) })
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
					on.branch, err = branchOf(ctx, db, s.version, dot)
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
			err := t.follow(ctx, l)
			if err == nil && !l.missed && !silent { // else edits that are here already would give each other parent a whole timeout
				op.Reached(ctx, l.on, 1)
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
	changes, err = orderChanges(ctx, db, changes)
	return changes, whole && !slices.ContainsFunc(changes, Change.IsCopy), err
}

// Each edit on a trail costs several round trips. So once it has longTrail edits, its branches are followed
// trailFetches at a time.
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

func (t trail) visit(ctx context.Context, s *stop, parent, askFirst bool) (err error) {
	db, id := t.db, t.id
	if parent {
		bases := s.version.Bases
		if s.version, err = db.Roots.Trusted(ctx, s.version); errors.Is(err, op.ErrUnreachable) {
			s.missed, s.silent = true, true
			return nil
		} else if err != nil {
			return err
		}
		s.silent = !slices.Equal(s.version.Bases, bases) // it has a stand-in, as no station has vouched for it
	}
	s.state, err = t.getUnlessCollected(ctx, s.version, parent, askFirst)
	if s.missed = parent && (errors.Is(err, core.ErrCollected) || errors.Is(err, core.ErrPastMissing) || t.leavesOut(err)); s.missed {
		return nil
	} else if err != nil {
		return err
	}
	s.dots, err = db.Views.Dots(ctx, s.version, id, s.state)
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

func (t trail) follow(ctx context.Context, l *lead) (err error) {
	l.change, err = changeOf(ctx, t.db, l.on, []byte(t.id))
	if errors.Is(err, errOtherBranch) && !l.forked {
		l.change, err = changeOnBranch(ctx, t.db, l.version, l.on.dot, []byte(t.id))
	}
	if l.missed = t.leavesOut(err); l.missed {
		return nil
	} else if err != nil {
		return err
	}
	return t.tab.add(ctx, &l.change)
}

// getUnlessCollected is get for a root that may well have been collected ashore, which it finds out without
// first waiting for the whole timeout. A root that the caller can do without counts as collected if any station
// has collected it, as the others may then hold only parts. Once there has been one, it asks before it reads.
func (t trail) getUnlessCollected(ctx context.Context, version history.Version, dispensable, askFirst bool) (record.State, error) {
	db := t.db
	if askFirst && db.Roots.PartlyCollected(ctx, version) {
		return record.State{}, core.ErrCollected
	}
	// A question follows a wait, which may have been for the whole timeout.
	aside := op.WithTimeout(ctx, askAfterWaiting)
	if dispensable {
		timeout := op.Timeout(ctx)
		state, err := t.get(op.Within(ctx, core.AskTimeout), version)
		if !errors.Is(err, op.ErrUnreachable) {
			return state, err
		} else if db.Roots.PartlyCollected(ctx, version) { // on a long link that takes more than an aside
			noteCollected(ctx, db, version)
			return state, core.ErrCollected
		} else if timeout > 0 && timeout <= core.AskTimeout { // that was all of it, and a second try could overrun it at every parent
			return state, err
		}
	}
	state, err := t.get(ctx, version)
	if dispensable && errors.Is(err, op.ErrUnreachable) && db.Roots.PartlyCollected(aside, version) {
		noteCollected(ctx, db, version)
		return state, core.ErrCollected
	}
	if dispensable || t.aboard {
		return state, err
	}
	return state, db.Roots.Explain(aside, err, version)
}

// noteCollected gives the search of the commits its time, unless the word that a version was collected is this station's own.
func noteCollected(ctx context.Context, db *atlas.DB, version history.Version) {
	if !db.Config().Ashore || !slices.ContainsFunc(version.Bases, db.IsCollected) {
		op.Reached(ctx, collected(version.Digest()), 1)
	}
}

// collected names the word that a version was collected, by its digest.
type collected chunk.Hash

const askAfterWaiting = 750 * time.Millisecond

// get returns a record's state. What a record shows has no trace of a pending import that was withdrawn, but reading
// that brings its settled state aboard, and with it all that the whole state needs.
func (t trail) get(ctx context.Context, version history.Version) (record.State, error) {
	snapshot, err := t.db.Views.Snapshot(ctx, version, view.SnapshotOptions{AsAboard: t.aboard})
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	keys := prolly.Keys{index.DocKey(nil, []byte(t.id))}
	shown, err := snapshot.States(ctx, keys)
	if err != nil {
		return nil, err
	}
	if !version.IsSettled() {
		whole, held, err := snapshot.With(view.SnapshotOptions{Conflicts: true}).HeldStates(core.Offline(ctx), keys)
		if err == nil && held[0] {
			return whole[0], nil
		}
	}
	return shown[0], nil
}

// A dotOn is a dot and, unless any will do, a commit that is or descends from the one that made it.
type dotOn struct {
	dot    record.Dot
	branch history.Tip
}

// branchOf returns a commit that is or descends from the one that made a dot of a version.
func branchOf(ctx context.Context, db *atlas.DB, version history.Version, dot record.Dot) (history.Tip, error) {
	base, err := db.Base(ctx, version)
	if err != nil {
		return history.Tip{}, err
	}
	chain, err := history.NewLedger(ctx, db.Reader(), base).Chain(dot.Writer)
	if twig, ok := chain.Commit(dot); ok {
		return twig, nil
	} else if dot.Seq > chain.Trunk.Seq {
		return version.Tip(dot.Writer), err
	}
	return chain.Trunk, err
}

func changeOnBranch(ctx context.Context, db *atlas.DB, version history.Version, dot record.Dot, id []byte) (Change, error) {
	branch, err := branchOf(ctx, db, version, dot)
	if err != nil {
		return Change{}, err
	}
	return changeOf(ctx, db, dotOn{dot, branch}, id)
}

var errOtherBranch = errors.New("other commits with that number")

// changeOf returns what the commit of a dot did to a record.
func changeOf(ctx context.Context, db *atlas.DB, on dotOn, id []byte) (Change, error) {
	dot := on.dot
	want := history.Stretch{Writer: dot.Writer, From: dot.Seq, To: dot.Seq}
	if dot.Twin = 0; on.branch.Seq > 0 {
		want = history.StretchTo(dot.Seq-1, on.branch)
	}
	runs, err := db.Commits.FindRuns(ctx, []history.Stretch{want})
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

// withRemains adds what a state still holds of a commit that is not aboard, as a patch, unless an earlier state held more.
func withRemains(changes []Change, state record.State, id string, dot record.Dot) []Change {
	change := Change{Logged: core.Logged{Dot: dot}, Edit: record.Edit{Op: record.Patch, ID: []byte(id)}}
	for _, field := range state.Values() {
		for _, v := range field.Values {
			switch {
			case v.Dot != dot:
			case field.Field == record.DeletedField && string(v.JSON) == "true":
				change.Edit.Op = record.Delete
			case string(v.JSON) == "null":
				change.Edit.Fields = record.AppendField(change.Edit.Fields, record.NameOf(field.Field), record.Text{})
			case field.Field != record.DeletedField:
				change.Edit.Fields = record.AppendField(change.Edit.Fields, record.NameOf(field.Field), record.Text{Bytes: v.JSON})
			}
		}
	}
	i := slices.IndexFunc(changes, func(c Change) bool { return c.Dot == dot })
	if i < 0 {
		return append(changes, change)
	} else if changes[i].unread == 0 && len(change.Edit.Fields) > len(changes[i].Edit.Fields) {
		changes[i] = change
	}
	return changes
}
