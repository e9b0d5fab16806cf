package rescue

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A Filter selects the records whose edits are wanted. The zero value selects all.
type Filter struct {
	IDFrom, IDTo string
	// Match, unless it is nil, tests a live record's values.
	Match func(id []byte, state record.State) bool
}

// HasID reports whether an id is within the filter's bounds.
func (f Filter) HasID(id []byte) bool {
	return string(id) >= f.IDFrom && (f.IDTo == "" || string(id) < f.IDTo)
}

// A selection finds the ids of the edited records that match a filter. One that the unsettled commits leave live is
// tested as it stands. Any other, as a deleted one, matches if the values that it had do, or those of a put of it.
type selection struct {
	db       *atlas.DB
	version  history.Version // the head, with what is set aside
	filter   Filter
	use      purpose
	matching *extsort.Members
	doubted  *extsort.Members // edited by a settled or carried commit, so that they match if no value can be found
	written  *extsort.Writer  // carried puts and patches, and a shut-out peer's: id → time, number, edit
}

// selectIDs adds those ids to matching, and seals it.
func selectIDs(ctx context.Context, db *atlas.DB, f Filter, use purpose, matching *extsort.Members) error {
	version, err := headWithAside(ctx, db)
	if err != nil {
		return err
	}
	space := db.Config().Space
	written := space.NewSet()
	defer written.Close()
	s := selection{db: db, version: version, filter: f, use: use, matching: matching, doubted: space.NewMembers()}
	defer s.doubted.Close()
	live, put, others := space.NewMembers(), space.NewMembers(), space.NewSet()
	defer live.Close()
	defer put.Close()
	defer others.Close()
	if err := cmp.Or(s.testLive(ctx, live), live.Seal()); err != nil {
		return err
	}
	w := others.NewWriter()
	s.written = written.NewWriter()
	if err := cmp.Or(s.testPuts(ctx, live, put, w), w.Close(), s.written.Close(), put.Seal(), s.doubted.Seal()); err != nil {
		return err
	} else if err := s.testPatchedPuts(written); err != nil {
		return err
	}
	head, err := db.Views.Snapshot(ctx, version, view.SnapshotOptions{Tombstones: true})
	if err != nil {
		return err
	}
	defer head.Close()
	err = view.EachKeys(others, func(keys prolly.Keys) error { return s.testKept(ctx, head, keys, put) })
	return cmp.Or(err, matching.Seal())
}

func headWithAside(ctx context.Context, db *atlas.DB) (history.Version, error) {
	aboard, err := db.Views.Unsettled(ctx)
	if err != nil || len(aboard.Aside) == 0 {
		return aboard.Head, err
	}
	pieces := []history.Version{aboard.Head}
	for _, p := range aboard.Aside {
		pieces = append(pieces, p.Parent.With(p.EndTip()))
	}
	return history.Join(ctx, db.Reader(), pieces...)
}

func (s selection) test(id []byte, state record.State) error {
	if !s.filter.Match(id, state) {
		return nil
	}
	return s.matching.Add(id)
}

func (s selection) testPut(e record.Edit) error {
	state, err := record.Apply(nil, nil, e, record.Commit{Dot: record.Dot{Seq: 1}}, func(record.Dot) bool { return false })
	if err != nil {
		return err
	}
	return s.test(e.ID, state)
}

// testLive tests the pending records that are live, and lists them.
func (s selection) testLive(ctx context.Context, live *extsort.Members) error {
	return s.db.Views.EachPendingAt(ctx, s.version, func(r view.PendingRecord) error {
		if !r.State.Live() {
			return nil
		}
		return cmp.Or(live.Add(r.ID), s.test(r.ID, r.State))
	})
}

// testPuts tests each put of the records that are not live, and lists them in put. It lists their other edits' keys in others.
func (s selection) testPuts(ctx context.Context, live, put *extsort.Members, others *extsort.Writer) error {
	unwanted := recovery.NewScript(s.db.Config().Space)
	defer unwanted.Close()
	settled := history.NewPast(ctx, s.db.Reader(), history.Version{Bases: s.version.Bases})
	readable := history.NewPast(ctx, s.db.Reader(), s.version)
	_, err := fill(ctx, s.db, unwanted, func(d record.Dot, e record.Edit) (bool, error) {
		carried := !readable.Has(d)
		switch tested, err := live.Has(e.ID); {
		case err != nil, tested, !s.filter.HasID(e.ID), record.IsTaxon(e.ID), e.Op == record.Seen:
			return false, err
		case e.Op.Whole() && (s.use == forShutOut || carried):
			return false, cmp.Or(put.Add(e.ID), s.noteWritten(d, e))
		case e.Op.Whole():
			return false, cmp.Or(put.Add(e.ID), s.testPut(e))
		case s.use == forShutOut && settled.Has(d), carried:
			if err := s.doubted.Add(e.ID); err != nil {
				return false, err
			}
		}
		if e.Op == record.Patch && (s.use == forShutOut || carried) {
			if err := s.noteWritten(d, e); err != nil {
				return false, err
			}
		}
		return false, others.Add(index.DocKey(nil, e.ID), nil)
	}, s.use)
	return err
}

const writtenHead = 8 + 8

func (s selection) noteWritten(d record.Dot, e record.Edit) error {
	head := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(d.Time)), d.Seq)
	return s.written.Add(e.ID, record.Edit{Op: e.Op, ID: e.ID, Fields: e.Plain()}.Append(head))
}

// testPatchedPuts tests each put as the patches after it leave it. Settled edits are in no pending record that would tell.
func (s selection) testPatchedPuts(written *extsort.Set) error {
	it := written.Read(nil, nil)
	defer it.Close()
	groups := settle.NewGroups(it)
	for _, ok := groups.Peek(); ok; _, ok = groups.Peek() {
		_, edits := groups.Take()
		slices.SortFunc(edits, bytes.Compare)
		if err := s.testInTurn(edits); err != nil {
			return err
		}
	}
	return it.Err()
}

// testInTurn takes the edits of one record. One that has grown too large to test matches.
func (s selection) testInTurn(edits [][]byte) error {
	var puts []record.Edit
	for _, value := range edits {
		e, err := record.DecodeEdit(value[writtenHead:])
		if last := len(puts) - 1; err != nil {
			return err
		} else if e.Op.Whole() {
			puts = append(puts, e)
		} else if last < 0 {
			continue
		} else if puts[last], err = record.Fold(puts[last], e); err != nil {
			return s.matching.Add(e.ID)
		}
	}
	for _, put := range puts {
		if err := s.testPut(put); err != nil {
			return err
		}
	}
	return nil
}

// testKept tests records by the values that the head has of them. It fails for one of which none can be found.
func (s selection) testKept(ctx context.Context, head *view.Snapshot, keys prolly.Keys, put *extsort.Members) error {
	states, held, err := head.HeldStates(ctx, keys)
	var lacked prolly.Keys
	for i := 0; i < len(keys) && err == nil; i++ {
		var wasPut, doubted bool
		if id := index.ID(keys[i]); held[i] && len(states[i]) > 0 {
			err = s.testValues(keys[i], states[i])
		} else if wasPut, err = put.Has(id); wasPut || err != nil {
			continue
		} else if doubted, err = s.doubted.Has(id); doubted {
			err = s.matching.Add(id)
		} else if !held[i] {
			lacked = append(lacked, keys[i])
		}
	}
	if err != nil || len(lacked) == 0 {
		return err
	}
	states, err = head.States(ctx, lacked)
	for i := 0; i < len(lacked) && err == nil; i++ {
		err = s.testValues(lacked[i], states[i])
	}
	return err
}

func (s selection) testValues(key []byte, state record.State) error {
	if len(state) == 0 {
		return nil
	}
	return s.testPut(record.Edit{Op: record.Put, ID: index.ID(key), Fields: state.AppendKept(nil)})
}
