// Package review says what each member has handed in since a root, and what of that still shows.
package review

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
	"tidewater/internal/net/member"
)

// A HandIn is one member's commits. It counts the records that differ between the two roots by a value which that member
// wrote. So a record may count for two members, and what is undone or written over counts for nobody.
type HandIn struct {
	Member                  member.Member
	Commits                 int64
	First, Last             int64 // the times of those, in Unix milliseconds
	Added, Changed, Removed int64
	Breaches                rules.Breaches // in those values
}

// A Query asks for the commits that To has and Since lacks.
type Query struct {
	Since, To history.Version
	Rules     *rules.Rules // may be nil
	Aboard    bool         // ask no other peer, and fail with ErrPartial if that is not enough
}

// HandIns lists those commits by member, the latest first.
func HandIns(ctx context.Context, db *atlas.DB, q Query) ([]HandIn, error) {
	if q.Aboard {
		ctx = core.Offline(ctx)
	}
	commits, err := blame.Selection{Since: q.Since, Aboard: q.Aboard}.Log(ctx, db, q.To, 0)
	if err != nil {
		return nil, err
	}
	all, places := byMember(commits)
	edited := db.Config().Space.NewSet() // by a record's id, its edits
	defer edited.Close()
	w := edited.NewWriter()
	var value []byte
	err = blame.EditsOf(ctx, db, commits, func(commit int, e record.Edit) error {
		if e.Op == record.Seen {
			return nil
		}
		value = appendEdit(value[:0], commit, e)
		return w.Add(e.ID, value)
	})
	if err = cmp.Or(err, w.Close()); err != nil {
		return nil, err
	}
	it := edited.Read(nil, nil)
	defer it.Close()
	more, edits := it.Next(), []edit(nil)
	cancelled := cancelledAmong(commits)
	isRevert := func(commit int) bool { return commits[commit].Kind == history.Revert }
	return all, db.Views.Diff(ctx, view.DiffQuery{From: q.Since, To: q.To, Aboard: q.Aboard}, func(d view.Difference) error {
		for edits = edits[:0]; more && bytes.Compare(it.Key(), d.ID) <= 0; more = it.Next() {
			if bytes.Equal(it.Key(), d.ID) {
				edits = append(edits, readEdit(it.Value()))
			}
		}
		if len(edits) == 0 {
			return it.Err()
		}
		var authors map[cell]int
		if len(edits) > 1 {
			authors = authorsOf(d.Before, edits, isRevert)
			standing := slices.DeleteFunc(slices.Clone(edits), func(e edit) bool { return cancelled[e.commit] })
			maps.Copy(authors, authorsOf(d.Before, standing, isRevert)) // the others count only for what a revert has left
		}
		count(d, q.Rules, func(c cell) *HandIn {
			commit, known := authors[c]
			for _, adding := range []cell{alive, saved} {
				if !known && !d.Before.Live() { // it was there from the start
					commit, known = authors[adding]
				}
			}
			if !known { // the last edit has brought it to light
				commit = edits[len(edits)-1].commit
			}
			return &all[places[commits[commit].Author]]
		})
		return it.Err()
	})
}

// byMember counts some commits, of which the newest is first, and gives each author's place.
func byMember(commits []core.Logged) (all []HandIn, places map[[32]byte]uint32) {
	places = map[[32]byte]uint32{}
	for _, c := range commits {
		if _, met := places[c.Author]; !met {
			places[c.Author] = uint32(len(all))
			all = append(all, HandIn{Member: member.Member{ID: c.Author, Invite: c.Invite}, First: c.Time, Last: c.Time,
				Breaches: rules.Breaches{First: []rules.Breach{}}})
		}
		h := &all[places[c.Author]]
		h.Commits, h.First, h.Last = h.Commits+1, min(h.First, c.Time), max(h.Last, c.Time)
	}
	return all, places
}

// count adds a record to the hand-ins of the members who wrote what differs in it.
func count(d view.Difference, r *rules.Rules, authorOf func(cell) *HandIn) {
	if !d.After.Live() {
		authorOf(dead).Removed++
		return
	}
	var counted []*HandIn
	if !d.Before.Live() {
		counted = append(counted, authorOf(alive))
		counted[0].Added++
	}
	written := map[string]*HandIn{}
	for name := range d.Fields() {
		h := authorOf(cellOf(name, d.After.Lookup(name)))
		if written[string(name)] = h; !slices.Contains(counted, h) {
			counted = append(counted, h)
			h.Changed++
		}
	}
	r.CheckRecord(d.ID, d.After, func(b rules.Breach) {
		h := written[string(record.NameOf(b.Field))]
		if strings.HasPrefix(b.Field, rules.MeasurementPrefix) {
			h = cmp.Or(h, written[string(rules.MeasurementsField)], written[string(record.NameOf("measurementValue"))])
		}
		if h == nil && !d.Before.Live() { // it lacks that field
			h = authorOf(cellOf(record.NameOf(b.Field), record.Text{}))
		}
		if h != nil {
			h.Breaches.Add(b)
		}
	})
}
