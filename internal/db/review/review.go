// Package review says what each member has handed in since a root, and what of that still shows.
package review

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
	"tidewater/internal/net/member"
)

// A HandIn is one member's commits. It counts the records that they edit by how those differ between the two roots, so a
// record that two members have edited counts for both, and one that is as it was for neither.
type HandIn struct {
	Member                  member.Member
	Commits                 int64
	First, Last             int64 // the times of those, in Unix milliseconds
	Added, Changed, Removed int64
	Breaches                rules.Breaches // in those records, as they are at the later root
}

// HandIns lists those of the commits that to has and since lacks, the latest first. The rules may be nil.
func HandIns(ctx context.Context, db *atlas.DB, since, to history.Version, r *rules.Rules) ([]HandIn, error) {
	commits, err := blame.Selection{Since: since}.Log(ctx, db, to, 0)
	if err != nil {
		return nil, err
	}
	all, places := byMember(commits)
	edited := db.Config().Space.NewSet() // id → the place of a member who has edited it
	defer edited.Close()
	w := edited.NewWriter()
	var place [4]byte
	err = blame.EditsOf(ctx, db, commits, func(commit int, e record.Edit) error {
		if e.Op == record.Seen {
			return nil
		}
		binary.BigEndian.PutUint32(place[:], places[commits[commit].Author])
		return w.Add(e.ID, place[:])
	})
	if err = cmp.Or(err, w.Close()); err != nil {
		return nil, err
	}
	it := edited.Read(nil, nil)
	defer it.Close()
	more, editors := it.Next(), []uint32(nil)
	err = db.Views.Diff(ctx, view.DiffQuery{From: since, To: to}, func(d view.Difference) error {
		for editors = editors[:0]; more && bytes.Compare(it.Key(), d.ID) <= 0; more = it.Next() {
			if i := binary.BigEndian.Uint32(it.Value()); bytes.Equal(it.Key(), d.ID) && !slices.Contains(editors, i) {
				editors = append(editors, i)
				all[i].add(d, r)
			}
		}
		return it.Err()
	})
	return all, err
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

func (h *HandIn) add(d view.Difference, r *rules.Rules) {
	switch {
	case !d.Before.Live():
		h.Added++
	case !d.After.Live():
		h.Removed++
	default:
		h.Changed++
	}
	r.CheckRecord(d.ID, d.After, h.Breaches.Add)
}
