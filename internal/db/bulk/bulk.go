// Package bulk corrects many records with one command.
//
// Each command reads one root, works out plain patches and deletes, and makes one ordinary commit on that root. So it
// replaces only the values that it read, whatever is written meanwhile becomes a conflict, and one revert undoes it.
// Of a conflict it has read only the value that is shown, so the others stay.
package bulk

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/store/chunk"
)

// Options are what all corrections have in common.
type Options struct {
	Parent  string // the root to read and commit on; empty for the head
	Message string
	DryRun  bool
	Ask     bool // fail as [atlas.DB.Confirm] does
}

// A Result describes a correction.
type Result struct {
	Root    chunk.Hash // the commit's or, of a dry run, the one that was read
	Records int64      // that matched, or that the rows name
	Changed int64      // those of them that show otherwise afterwards
	Sample  []Change   // the first of those, for a dry run

	Conflicted   int64 // the changes that are in conflict with a value which wasn't shown
	Unclassified bool  // see atlas.DB.LacksTaxa
	Unjudged     []unjudged.Note
}

// A Change is a record as JSON, before and after. After is nil if it is deleted.
type Change struct {
	ID            string
	Before, After []byte
	Unshown       map[string][]json.RawMessage // by field, the first values that are in conflict with those of Before
	Conflicted    bool                         // it is counted in Result.Conflicted
}

// sampleSize bounds Result.Sample, and each list of Change.Unshown.
const sampleSize = 10

// A correction collects the edits of one command.
type correction struct {
	Options
	version  history.Version
	emit     func(record.Edit) error
	unshown  func(id []byte, state record.State, f func(record.Name, record.Value)) error
	complete func(e record.Edit, state, stored record.State) (record.Edit, error) // as the commit would
	lineages atlas.Lineages
	result   Result
	scratch  []byte
}

// run has plan work out a correction's edits, and commits them. It commits even none, so that a revert of the root
// that it returns never undoes another command.
func run(ctx context.Context, db *atlas.DB, o Options, plan func(context.Context, *correction) error) (Result, error) {
	if err := db.MayWrite(o.Message); err != nil && !o.DryRun {
		return Result{}, err
	}
	defer db.Work()()
	trees := fetch.AsBestEffort(ctx, nil)
	root, release, err := db.Roots.ResolveToRead(trees, o.Parent)
	defer release()
	if err != nil {
		return Result{}, err
	}
	c := &correction{Options: o, version: root.Version, result: Result{Root: root.Hash}}
	c.unshown = func(id []byte, state record.State, f func(record.Name, record.Value)) error {
		return db.Views.EachUnshown(trees, c.version, id, state, f)
	}
	c.complete = func(e record.Edit, state, stored record.State) (record.Edit, error) {
		return c.lineages.Complete(trees, db, c.version, e, state, stored)
	}
	edits := func(emit func(record.Edit) error) error { c.emit = emit; return plan(trees, c) }
	if o.DryRun {
		err = edits(func(record.Edit) error { return nil })
		return c.result, err
	}
	lines, err := db.LinesOf(edits, o.Message)
	if err != nil {
		return Result{}, err
	}
	defer lines.Close()
	if o.Ask {
		lines.AskFirst()
	}
	written, err := lines.Commit(ctx, root.Hash.String())
	c.result.Root = written.Root
	return c.result, err
}

// Update patches each record that matches with fields, which are those of a patch.
func Update(ctx context.Context, db *atlas.DB, f index.Filter, fields []byte, o Options) (Result, error) {
	return eachMatch(ctx, db, f, o, func(c *correction, id []byte, s record.State) error { return c.patch(id, s, fields) })
}

func eachMatch(ctx context.Context, db *atlas.DB, f index.Filter, o Options,
	edit func(*correction, []byte, record.State) error) (Result, error) {
	m, err := index.Compile(f)
	if err != nil {
		return Result{}, err
	}
	return run(ctx, db, o, func(ctx context.Context, c *correction) error {
		reading, err := db.Views.Query(ctx, c.version, view.Query{Filter: f, UnderRows: true}, func(key []byte, state record.State) error {
			c.result.Records++
			changed := c.result.Changed
			if err := edit(c, index.ID(key), state); err != nil || c.result.Changed == changed {
				return err
			}
			return m.CheckEdit(index.ID(key), state)
		})
		c.result.Unjudged = reading.Unjudged()
		c.result.Unclassified = err == nil && db.Views.LacksTaxa(ctx, c.version, f)
		return err
	})
}

// A contest takes a record's unshown values, and then says whether an edit stays in conflict with any.
type contest interface {
	add(record.Name, record.Value)
	contests() bool
}

// count adds an edit to the result. It reports whether that is contested.
func (c *correction) count(e record.Edit, state record.State, by contest) (bool, error) {
	sampled, change := c.countChange(), Change{}
	if sampled {
		change = Change{ID: string(e.ID), Before: state.AppendJSON(nil, e.ID), Unshown: map[string][]json.RawMessage{}}
	}
	err := c.unshown(e.ID, state, func(name record.Name, v record.Value) {
		by.add(name, v)
		values := change.Unshown[name.String()]
		isListed := slices.ContainsFunc(values, func(listed json.RawMessage) bool { return bytes.Equal(listed, v.JSON) })
		if sampled && !isListed && len(values) < sampleSize {
			change.Unshown[name.String()] = append(values, bytes.Clone(v.JSON))
		}
	})
	if change.Conflicted = by.contests(); change.Conflicted {
		c.result.Conflicted++
	}
	if sampled && e.Op == record.Patch && err == nil {
		e, err = c.complete(e, state, state)
		change.After = record.AppendJSON(nil, e.ID, record.Patched(state.AppendShown(nil), e.Fields))
	}
	if sampled {
		c.result.Sample = append(c.result.Sample, change)
	}
	return change.Conflicted, err
}

// countChange reports whether the change belongs in the sample.
func (c *correction) countChange() bool {
	c.result.Changed++
	return c.DryRun && c.result.Changed <= sampleSize
}
