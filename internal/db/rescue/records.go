package rescue

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A Record is one that unsettled commits touch.
type Record struct {
	ID    []byte
	State record.State // nil unless a commit of the head touches it
	// Unchecked and IfAlive are as in atlas.PendingRecord.
	Unchecked bool
	IfAlive   record.State
	Last      record.Dot
	Op        record.Op // of the last edit: put, patch or delete
	// Edits are lines which, committed on the head's base, do to the record what those commits did. Where no lines
	// can do that without their commits' headers, a commit refuses them.
	Edits [][]byte
}

// EachRecord passes f, in order of id, the records that the commits of [Write] touch, but for those set aside.
// Each is valid during the call. It ends with core.ErrPartial if it has left out commits that may have settled.
func EachRecord(ctx context.Context, db *atlas.DB, f func(Record) error) error {
	defer db.Work()()
	h := db.Commits.Holdings()
	doubted, doubt := maybeSettled(ctx, db, h)
	h.Carried = history.WithoutTips(h.Carried, doubted)
	outside, err := readOutside(ctx, db, h)
	if err != nil {
		return err
	}
	defer outside.close()
	pass := func(r view.PendingRecord) error { return f(recordOf(r)) }
	passOutside := func(r view.PendingRecord) error { return pass(outside.withState(ctx, db, r)) }
	err = db.Views.EachPending(ctx, func(r view.PendingRecord) error {
		if err := outside.eachBefore(r.ID, passOutside); err != nil {
			return err
		}
		if outside.more && bytes.Equal(outside.id(), r.ID) {
			earlier, err := outside.take()
			if err != nil {
				return err
			}
			if r.Serial = r.Serial && earlier.Serial; r.Edits != nil {
				r.Edits = append(earlier.Edits, r.Edits...)
			}
		}
		return pass(r)
	})
	if err != nil {
		return err
	}
	return cmp.Or(outside.eachBefore(nil, passOutside), doubt)
}

// maybeSettled returns this member's carried commits that the base holds, or has the numbers of. In the second case it
// also returns core.ErrPartial: they have most likely settled, but only a station can prove that they are no fork.
func maybeSettled(ctx context.Context, db *atlas.DB, h head.Holdings) ([]history.Tip, error) {
	base := history.Version{Bases: h.Head.Bases}
	past := history.NewPast(ctx, db.Reader(), base)
	passed := slices.DeleteFunc(recovery.OwnCarried(ctx, db, h), func(t history.Tip) bool { return past.Seq(t.Writer) < t.Seq })
	if len(passed) == 0 {
		return nil, nil
	}
	forks, err := db.Ancestry().VersionLacks(core.Briefly(ctx), base, passed)
	if err != nil {
		return passed, core.ErrPartial
	}
	return history.WithoutTips(passed, forks), nil
}

func recordOf(p view.PendingRecord) Record {
	r := Record{ID: p.ID, State: p.State, Unchecked: p.Unchecked, IfAlive: p.IfAlive, Op: record.Delete, Edits: linesOf(p)}
	if n := len(p.Edits); n > 0 {
		r.Last, r.Op = p.Edits[n-1].Dot, p.Edits[n-1].Simplified().Op
		if p.Edits[n-1].Undoes() && p.State.Live() { // it took back only one commit's values
			r.Op = record.Patch
		}
	} else if p.State.Dots(func(d record.Dot) { r.Last = d }); p.State.Live() {
		r.Op = record.Put
	}
	return r
}

func linesOf(r view.PendingRecord) (lines [][]byte) {
	n := len(r.Edits)
	if r.Serial && n == 1 && r.Edits[0].Op == record.Import {
		return [][]byte{importSide(r.Edits[0]).line(r.Edits[0].Edit)}
	}
	if !r.Serial || !foldsWell(r.Edits) {
		for _, e := range r.Edits {
			lines = append(lines, withKey([]byte(`"`+listedLine+`"`), e.AppendExactJSON(nil)))
		}
		if n == 0 {
			lines = [][]byte{[]byte(keyPrefix + `"` + listedLine + `"}`)}
		}
		return lines
	}
	for _, e := range r.Edits {
		lines = append(lines, e.AppendJSON(nil))
	}
	if n > 1 && r.Edits[n-1].Op == record.Delete { // in one commit with the others, it would leave no values to come back
		lines[n-1] = side{After: true}.line(r.Edits[n-1].Edit)
	}
	return lines
}

// foldsWell reports whether serial edits do the same as one commit's lines.
func foldsWell(edits []view.PendingEdit) bool {
	size, afterPut := 0, false
	for i, e := range edits {
		afterPut, size = e.Op == record.Put || afterPut && e.Op == record.Patch, size+e.Size()
		switch {
		case e.Op > record.Delete, e.Credit != credit.Credit{}, i > 0 && size > record.MaxSize/2:
			return false
		case !e.IsLine(): // a line has no scope
			return false
		case i > 0 && edits[i-1].Op == record.Delete && e.Op != record.Put:
			return false
		case afterPut && len(e.Unset()) > 0: // folded into the put, that would leave nothing to conflict with
			return false
		}
	}
	return true
}

// An outside reads the edits of the commits of outsideHead, a record at a time.
type outside struct {
	edits *extsort.Set // an id, a zero and a serial number → the index of the edit's commit, and the edit
	it    *extsort.Iter
	more  bool
	dots  []record.Dot
	// serial is set for orphans, whose edits can only be made again on whatever the stations have.
	serial bool
	head   *view.Snapshot // nil until it is needed
}

const placeBytes = 1 + 8

func readOutside(ctx context.Context, db *atlas.DB, h head.Holdings) (*outside, error) {
	lacks, err := db.Commits.LostBase(h.Head)
	if err != nil {
		return nil, err
	}
	parts, err := outsideHead(ctx, db, h, lacks, forList)
	if err == nil && len(lacks) > 0 {
		err = restateParents(ctx, db, parts, lacks)
	}
	if err != nil {
		return nil, err
	}
	o := &outside{edits: db.Config().Space.NewSet(), serial: len(h.Carried) == 0}
	w := o.edits.NewWriter()
	var serial uint64
	for _, p := range history.PastFirst(parts) {
		if err != nil || p.Hash.IsZero() {
			continue
		}
		_, err = db.ReadRun(ctx, p.Info, func(d record.Dot, e record.Edit) error {
			if d.Seq < p.From || d.Seq > p.To || e.Op == record.Seen {
				return nil
			}
			if serial++; len(o.dots) == 0 || o.dots[len(o.dots)-1] != d {
				o.dots = append(o.dots, d)
			}
			key := binary.BigEndian.AppendUint64(append(slices.Clip(e.ID), 0), serial)
			return w.Add(key, e.Append(binary.BigEndian.AppendUint32(nil, uint32(len(o.dots)-1))))
		})
	}
	err = cmp.Or(err, w.Close())
	o.it = o.edits.Read(nil, nil)
	o.more = o.it.Next()
	if err = cmp.Or(err, o.it.Err()); err != nil {
		o.close()
		return nil, err
	}
	return o, nil
}

func (o *outside) close() {
	o.it.Close()
	if o.edits.Close(); o.head != nil {
		o.head.Close()
	}
}

// withState gives a record that has only such edits the state that they leave. It is unchecked if that is not aboard.
func (o *outside) withState(ctx context.Context, db *atlas.DB, r view.PendingRecord) view.PendingRecord {
	if ctx = core.Offline(ctx); o.head == nil {
		o.head, _ = db.Views.Snapshot(ctx, db.Head(), view.SnapshotOptions{Tombstones: true})
	}
	known := false
	if o.head != nil {
		states, err := o.head.States(ctx, prolly.Keys{index.DocKey(nil, r.ID)})
		if known = err == nil; known {
			r.State = states[0]
		}
	}
	for _, e := range r.Edits {
		if !o.serial || !known { // the head has the edits of orphans
			r.State, _ = record.Apply(nil, r.State, e.Edit, record.Commit{Dot: e.Dot, Exact: true}, func(record.Dot) bool { return true })
		}
	}
	isWhole := func(e view.PendingEdit) bool { return e.Op.Whole() || e.Op == record.Delete }
	if !known && !slices.ContainsFunc(r.Edits, isWhole) {
		r.State, r.Unchecked = nil, true
	}
	return r
}

func (o *outside) id() []byte { return o.it.Key()[:len(o.it.Key())-placeBytes] }

// eachBefore passes f the records before an id, or all that are left if it is nil.
func (o *outside) eachBefore(id []byte, f func(view.PendingRecord) error) error {
	for o.more && (id == nil || bytes.Compare(o.id(), id) < 0) {
		r, err := o.take()
		if err == nil {
			err = f(r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (o *outside) take() (view.PendingRecord, error) {
	r := view.PendingRecord{ID: bytes.Clone(o.id()), Serial: o.serial}
	for ; o.more && bytes.Equal(o.id(), r.ID); o.more = o.it.Next() {
		e, err := record.DecodeEdit(bytes.Clone(o.it.Value()[4:]))
		if err != nil {
			return r, err
		}
		r.Edits = append(r.Edits, view.PendingEdit{Edit: e, Dot: o.dots[binary.BigEndian.Uint32(o.it.Value())]})
	}
	return r, o.it.Err()
}
