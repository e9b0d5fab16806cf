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
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
	"tidewater/internal/net/member"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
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

// A Query asks for the commits that To has and Since lacks.
type Query struct {
	Since, To history.Version
	Rules     *rules.Rules // may be nil
	Collected bool         // only the log of Since is left, so each record is asked about its own past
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
	edited := db.Config().Space.NewSet() // a document's key → the place of a member who has edited it
	defer edited.Close()
	w := edited.NewWriter()
	var place [4]byte
	var key []byte
	err = blame.EditsOf(ctx, db, commits, func(commit int, e record.Edit) error {
		if e.Op == record.Seen {
			return nil
		}
		binary.BigEndian.PutUint32(place[:], places[commits[commit].Author])
		key = index.DocKey(key[:0], e.ID)
		return w.Add(key, place[:])
	})
	if err = cmp.Or(err, w.Close()); err != nil {
		return nil, err
	}
	it := edited.Read(nil, nil)
	defer it.Close()
	more, editors := it.Next(), []uint32(nil)
	count := func(id []byte, was bool, now record.State) error {
		key = index.DocKey(key[:0], id)
		for editors = editors[:0]; more && bytes.Compare(it.Key(), key) <= 0; more = it.Next() {
			if i := binary.BigEndian.Uint32(it.Value()); bytes.Equal(it.Key(), key) && !slices.Contains(editors, i) {
				editors = append(editors, i)
				all[i].add(id, was, now, q.Rules)
			}
		}
		return it.Err()
	}
	if q.Collected {
		return all, eachByItsPast(ctx, db, q.Since, q.To, edited, count)
	}
	diff := view.DiffQuery{From: q.Since, To: q.To, Aboard: q.Aboard}
	return all, db.Views.Diff(ctx, diff, func(d view.Difference) error { return count(d.ID, d.Before.Live(), d.After) })
}

// eachByItsPast passes f some records as they are at to, and whether they still have a value that since held.
func eachByItsPast(ctx context.Context, db *atlas.DB, since, to history.Version, keys *extsort.Set, f func(id []byte, was bool, now record.State) error) error {
	s, err := db.Views.Snapshot(ctx, to, view.SnapshotOptions{})
	if err != nil {
		return err
	}
	defer s.Close()
	past := history.NewPast(ctx, db.Reader(), since)
	return view.EachKeys(keys, func(keys prolly.Keys) error {
		states, err := s.States(ctx, keys)
		for i := 0; i < len(states) && err == nil; i++ {
			was := !states[i].Live()
			states[i].Sources(func(s record.Source) { was = was || past.Has(s.Origin) })
			if id := index.ID(keys[i]); !record.IsTaxon(id) {
				err = f(id, was, states[i])
			}
		}
		return cmp.Or(err, past.Err())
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

func (h *HandIn) add(id []byte, was bool, now record.State, r *rules.Rules) {
	switch {
	case !was:
		h.Added++
	case !now.Live():
		h.Removed++
	default:
		h.Changed++
	}
	r.CheckRecord(id, now, h.Breaches.Add)
}
