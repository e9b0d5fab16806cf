package bulk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/store/prolly"
)

// A sheet that names no root may be older than any correction, so a cell that differs from one may be an edit or stale.
// Both are kept, as a conflict. No sheet is older than its records' first values, so it replaces those, and its own
// member's. Where it can't be told whether a value is a first one, both are kept too. See
// journal/sheets-keep-both-readings.md.

// corrections finds the values that other members have corrected. It must be closed.
type corrections struct {
	db      *atlas.DB
	ctx     context.Context
	reach   func() context.Context // offline at sea, and once a lookup has failed, so that only one waits
	authors *atlas.Authors
	runs    map[record.Writer][]history.Info
	missed  map[record.Dot]error // the commits whose run, or its parent, could not be found

	unjudged unjudged.Count // the records in which it could not tell a correction from a first value
	lastKey  string         // of those

	opened record.Dot // the first commit of the run whose parent is open. Neighbours mostly share it
	parent *view.Snapshot

	replacing map[record.Dot]map[uint64]bool // by commit, the digests of the ids that it wrote, but for by a plain import
}

func newCorrections(ctx context.Context, db *atlas.DB, offlineIfAtSea func(context.Context) context.Context) *corrections {
	probing := ctx
	if op.Timeout(ctx) > 0 { // a probe would take all of it
		probing = op.Within(ctx, atlas.LookupTimeout)
	}
	reach := sync.OnceValue(func() context.Context { return op.Within(offlineIfAtSea(probing), atlas.LookupTimeout) })
	return &corrections{db: db, ctx: ctx, reach: reach, authors: atlas.NewAuthors(db), runs: map[record.Writer][]history.Info{},
		missed: map[record.Dot]error{}, replacing: map[record.Dot]map[uint64]bool{}}
}

func (c *corrections) close() {
	if c.parent != nil {
		c.parent.Close()
		c.parent = nil
	}
}

func (c *corrections) notes() []unjudged.Note {
	return c.unjudged.Notes("first_values", "record", "kept another member's values in a conflict, as nothing in reach shows "+
		"whether they are corrections; resolve them, or revert this and edit an export")
}

// scopeOf returns the scope in which a patch spares them, and reports whether any differs from the patch's value.
func (c *corrections) scopeOf(e *entry, head *view.Snapshot, fields []byte) (_ record.Scope, contested bool, err error) {
	shares, _ := e.now.ActiveShares()
	if e.now.Crowded() { // a summary doesn't say whose its values are
		err = head.EachShare(c.ctx, e.key, func(s record.Share) error {
			shares = append(shares, s.Only(func(name record.Name) bool { return record.Names(fields, name) }).Clone())
			return nil
		})
	}
	if err != nil {
		return record.Scope{}, false, err
	}
	origins := map[string][]record.Dot{}
	for it := record.Iterate(fields); it.Next(); {
		field := it.Name.String()
		if e.onlyAdds(field, it.Value) {
			continue
		}
		found, err := c.of(e.key, shares, it.Name, e.now.Lookup(it.Name))
		if err != nil {
			return record.Scope{}, false, err
		}
		origins[wholeOf(field)] = append(origins[wholeOf(field)], found...)
	}
	var spared []record.Spare
	for it := record.Iterate(fields); it.Next(); {
		for _, origin := range origins[wholeOf(it.Name.String())] {
			spared = append(spared, record.Spare{Origin: origin, Name: it.Name})
			contested = contested || !it.Value.Equal(e.now.Lookup(it.Name))
		}
	}
	return record.Scope{}.Sparing(spared...), contested, nil
}

// of returns the origins of other members' corrections of a field. One may have removed it, or left it out.
func (c *corrections) of(key []byte, shares []record.Share, name record.Name, value record.Text) (origins []record.Dot, err error) {
	rows := rowsAmong(shares)
	for _, s := range shares {
		if !record.Names(s.Fields, name) && (!s.Omits || record.Names(s.Answered, name)) {
			continue
		}
		corrects := s.Part != 0 && !c.isOwn(s.Dot) // a revert has brought it back
		switch {
		case corrects || c.isOwn(s.Origin):
		case !slices.Contains(rows, s.Origin):
			corrects = true
		default:
			var known bool
			if corrects, known, err = c.rowCorrects(key, s.Origin, name, value); err != nil {
				return nil, err
			} else if !known && (len(rows) > 1 || slices.ContainsFunc(shares, isHidden) || c.mayHaveReplaced(key, s.Dot)) {
				corrects = true
			}
			if corrects && !known && c.lastKey != string(key) {
				c.lastKey = string(key)
				c.unjudged.Add(1, string(index.ID(key)))
			}
		}
		if corrects {
			origins = append(origins, s.Origin)
		}
	}
	return origins, nil
}

// rowsAmong returns the origins of a record's whole writes. An old commit has no stamp, so then any may be one,
// unless it is plainly a patch.
func rowsAmong(shares []record.Share) (origins []record.Dot) {
	stamped := slices.ContainsFunc(shares, func(s record.Share) bool { return s.Stamp != 0 })
	for _, s := range shares {
		if s.Stamp != 0 || !stamped && !isPatch(s) {
			origins = append(origins, s.Origin)
		}
	}
	return slices.Compact(origins)
}

// isPatch reports whether a share without a stamp has what no whole write has: the name of a row, or a null of its own.
func isPatch(s record.Share) bool {
	for it := record.Iterate(s.Fields); s.Part == 0 && it.Next(); {
		if it.Value.IsNull() {
			return true
		}
	}
	return s.Rows.Any()
}

func isHidden(s record.Share) bool { return len(s.Hiders) > 0 }

func (c *corrections) isOwn(d record.Dot) bool {
	return c.db.Commits.HasWrittenAs(d.Writer) || c.authors.IsOwn(c.reach(), d)
}

// rowCorrects reports whether a whole write has changed a field, or has repeated a correction of it. It leaves no trace
// of what it replaced, so that is read at its parent.
func (c *corrections) rowCorrects(key []byte, row record.Dot, name record.Name, value record.Text) (corrects, known bool, err error) {
	earlier, err := c.before(key, row)
	switch {
	case errors.Is(err, op.ErrUnreachable):
		c.giveUp()
		return false, false, nil
	case errors.Is(err, core.ErrCollected):
		return false, false, nil
	case err != nil || !earlier.Live():
		return false, true, err
	case !earlier.Lookup(name).Equal(value):
		return true, true, nil
	}
	shares, _ := earlier.ActiveShares() // a crowded record has none to give
	origins, err := c.of(key, shares, name, value)
	return origins != nil, true, err
}

// mayHaveReplaced reports whether a commit's whole write of a record may have removed anything. An import that lists no
// writer only hides, and commits are kept when their parents have been collected.
func (c *corrections) mayHaveReplaced(key []byte, d record.Dot) bool {
	ids, read := c.replacing[d]
	if !read {
		ids = map[uint64]bool{}
		commit := []history.Stretch{{Writer: d.Writer, From: d.Seq, To: d.Seq}}
		err := blame.EachEdit(c.reach(), c.db, commit, func(run history.Info, _ record.Dot, e record.Edit) error {
			if _, listed := record.CutReplaced(e.Fields); e.Op != record.Import || listed != nil || run.IsOld() {
				ids[xxh3.Hash(e.ID)] = true
			}
			return nil
		})
		if err != nil {
			ids = nil
			c.giveUp()
		}
		c.replacing[d] = ids
	}
	return ids == nil || ids[xxh3.Hash(index.ID(key))]
}

// giveUp has later lookups ask no peer.
func (c *corrections) giveUp() { c.reach = func() context.Context { return core.Offline(c.ctx) } }

// before returns a record as it was before the run that has a commit. A run leaves its writer whole, so no other member
// has seen a state in between.
func (c *corrections) before(key []byte, d record.Dot) (record.State, error) {
	if c.missed[d] != nil {
		return nil, c.missed[d]
	}
	run, err := c.runOf(d)
	if err != nil {
		c.missed[d] = err
		return nil, err
	}
	if first := (record.Dot{Writer: run.Writer, Seq: run.First}); c.parent == nil || c.opened != first {
		c.close()
		if c.parent, err = c.db.Views.Snapshot(c.reach(), run.Parent, view.SnapshotOptions{}); err != nil {
			c.missed[d] = err
			return nil, err
		}
		c.opened = first
	}
	states, err := c.parent.States(c.reach(), prolly.Keys{key})
	if err = c.db.Roots.Explain(c.reach(), err, run.Parent); errors.Is(err, core.ErrCollected) {
		c.missed[d] = err
	}
	if err != nil {
		return nil, err
	}
	return slices.Clone(states[0]), nil
}

func (c *corrections) runOf(d record.Dot) (history.Info, error) {
	has := func(run history.Info) bool { return run.First <= d.Seq && d.Seq <= run.Last }
	if at := slices.IndexFunc(c.runs[d.Writer], has); at >= 0 {
		return c.runs[d.Writer][at], nil
	}
	runs, err := c.db.Commits.FindRuns(c.reach(), []history.Stretch{{Writer: d.Writer, From: d.Seq, To: d.Seq}})
	if err != nil || !slices.ContainsFunc(runs, has) {
		return history.Info{}, cmp.Or(err, op.ErrUnreachable)
	}
	c.runs[d.Writer] = append(c.runs[d.Writer], runs...)
	return runs[slices.IndexFunc(runs, has)], nil
}
