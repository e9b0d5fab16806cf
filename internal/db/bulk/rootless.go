package bulk

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/combine"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/store/extsort"
)

// A sheet that names no root may be of any age, so a cell that differs from its record may be an edit or stale. It can be
// stale only if the record has had another value, so it replaces just those that have never changed. Otherwise both are
// kept, as a conflict, and so they are where the record's past is out of reach. See journal/what-a-file-has-seen.md.

// corrections finds the values that such a sheet may not have seen. It must be closed.
type corrections struct {
	db      *atlas.DB
	ctx     context.Context
	reach   func() context.Context // offline at sea, and once a lookup has failed, so that only one waits
	authors *atlas.Authors
	past    pastReader

	unjudged unjudged.Count // the records in which it could not tell a correction from a first value
	lastKey  string         // of those
}

// newCorrections takes the keys of the sheet's records.
func newCorrections(ctx context.Context, db *atlas.DB, keys *extsort.Set, offlineIfAtSea func(context.Context) context.Context) *corrections {
	probing := ctx
	if op.Timeout(ctx) > 0 { // a probe would take all of it
		probing = op.Within(ctx, atlas.LookupTimeout)
	}
	reach := sync.OnceValue(func() context.Context { return op.Within(offlineIfAtSea(probing), atlas.LookupTimeout) })
	return &corrections{db: db, ctx: ctx, reach: reach, authors: atlas.NewAuthors(db), past: newPastReader(db, keys)}
}

func (c *corrections) close() { c.past.close() }

func (c *corrections) notes() []unjudged.Note {
	return c.unjudged.Notes("first_values", "record", "kept their values in a conflict, as nothing in reach shows "+
		"whether those are corrections; resolve them, or revert this and give --root, or edit an export")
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
		found, err := c.of(shares, undoingsIn(e.now), e.questionOf(it.Name, it.Value))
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

// A question is whether a record has had another value than the one that a cell would replace.
type question struct {
	key     []byte
	name    record.Name
	isOther func(record.Text) bool // than that; it is never asked of a null
	adds    bool                   // the cell only has more measurements
	asked   map[record.Dot]bool
}

func (e *entry) questionOf(name record.Name, cell record.Text) *question {
	now := e.now.Lookup(name)
	q := &question{key: e.key, name: name, asked: map[record.Dot]bool{}, isOther: func(was record.Text) bool { return !was.Equal(now) }}
	if name.String() == combine.Field {
		q.isOther, q.adds = e.otherMeasurements(cell), e.onlyAdds(cell)
	}
	return q
}

func (q *question) isAnsweredBy(fields []byte) bool {
	for it := record.Iterate(fields); it.Next(); {
		if bytes.Equal(it.Name, q.name) {
			return !it.Value.IsNull() && q.isOther(it.Value)
		}
	}
	return false
}

// isFilledInBy reports whether a write has given the field to a record that was there without it.
func (q *question) isFilledInBy(s record.Share, earlier record.State) bool {
	return !q.adds && s.Part == 0 && s.Mark != record.MarkWithdrawn && record.Names(s.Fields, q.name) &&
		earlier.Live() && earlier.Lookup(q.name).IsNull()
}

// of returns the origins of a field's corrections. One may have removed it, or left it out.
func (c *corrections) of(shares, undoings []record.Share, q *question) (origins []record.Dot, err error) {
	rows, undone := rowsAmong(shares), false
	for i := 0; i < len(undoings) && !undone; i++ {
		if undone, err = c.followsAnother(q, undoings[i], undoings); err != nil {
			return nil, err
		}
	}
	for _, s := range shares {
		if !record.Names(s.Fields, q.name) && (!s.Omits || record.Names(s.Answered, q.name)) {
			continue
		}
		// Another member's edit is spared even if it is the first value, as the sheet may have been filled in before it.
		corrects := undone || !q.adds && (s.Part != 0 && !c.isOwn(s.Dot) || !slices.Contains(rows, s.Origin) && !c.isOwn(s.Origin))
		if clear(q.asked); !corrects {
			if corrects, err = c.followsAnother(q, s, shares); err != nil {
				return nil, err
			}
		}
		if corrects {
			origins = append(origins, s.Origin)
		}
	}
	if undone && origins == nil { // so there is nothing to be in conflict with
		return nil, op.BadInput("record %q may have lost its %s by a revert, and the file may be older than that, so nothing was changed; "+
			"give the root that it was made from as --root", index.ID(q.key), q.name)
	}
	return origins, nil
}

// followsAnother reports whether the record had another value at any time before one of its shares was written, or may
// have. A write leaves no trace of what it replaced, so that is read from the record's past.
func (c *corrections) followsAnother(q *question, s record.Share, among []record.Share) (bool, error) {
	if q.asked[s.Dot] {
		return false, nil
	}
	q.asked[s.Dot] = true
	earlier, edits, err := c.past.before(c.reach(), q.key, s.Dot)
	if errors.Is(err, op.ErrUnreachable) || errors.Is(err, core.ErrCollected) {
		return c.mayFollowAnother(q, s, among, err), nil
	} else if err != nil || earlier.Crowded() || slices.ContainsFunc(edits, q.isAnsweredBy) {
		return true, err
	} else if len(earlier) == 0 {
		return false, nil
	} else if q.isFilledInBy(s, earlier) && !c.isOwn(s.Dot) { // which is spared as a patch is
		return true, nil
	}
	shares, err := earlier.Shares()
	if err != nil || slices.ContainsFunc(shares, func(s record.Share) bool { return q.isAnsweredBy(s.Fields) }) {
		return true, err
	}
	for _, s := range shares {
		if isPatch(s) && s.Stamp == 0 && s.Part == 0 && !record.Names(s.Fields, q.name) {
			continue
		} else if follows, err := c.followsAnother(q, s, shares); follows || err != nil {
			return true, err
		}
	}
	return false, nil
}

// mayFollowAnother is followsAnother for a share whose past can't be read. Only a record's one row, of an import that
// has replaced nothing, is sure to be its first. Commits are kept when their parents have been collected.
func (c *corrections) mayFollowAnother(q *question, s record.Share, among []record.Share, why error) bool {
	if errors.Is(why, op.ErrUnreachable) {
		c.giveUp()
	}
	if len(rowsAmong(among)) == 1 && !slices.ContainsFunc(among, isHidden) {
		replaced, err := c.past.mayHaveReplaced(c.reach(), q.key, s.Dot)
		if err != nil {
			c.giveUp()
		} else if !replaced {
			return false
		}
	}
	if c.lastKey != string(q.key) {
		c.lastKey = string(q.key)
		c.unjudged.Add(1, string(index.ID(q.key)))
	}
	return true
}

// undoingsIn returns what reverts have written to a record. One that takes a row back uncovers the values under it, whose
// own past doesn't show that row.
func undoingsIn(state record.State) []record.Share {
	shares, _ := state.Shares() // a crowded record has none to give
	return slices.DeleteFunc(shares, func(s record.Share) bool { return s.Part == 0 && s.Mark != record.MarkWithdrawn })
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

// giveUp has later lookups ask no peer.
func (c *corrections) giveUp() { c.reach = func() context.Context { return core.Offline(c.ctx) } }
