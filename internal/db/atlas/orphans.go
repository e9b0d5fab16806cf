package atlas

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// Once the shore has lost a commit, those that had settled on top of it are orphans: they are in
// this peer's base, and can never settle again. So their edits are listed with the pending ones.
const lostBaseKey = "lost-base"

// A lostBase is what the shore last said that it lacks of the head's bases. It lapses when those change.
type lostBase struct {
	Bases []chunk.Hash
	Lacks []history.Stretch
}

// NoteLostBase saves which commits of the head's bases the shore lacks, when it has said that nobody has some of them.
func (db *DB) NoteLostBase(lacks []history.Stretch) error {
	var b chunk.Batch
	b.Set(lostBaseKey, history.Marshal(lostBase{db.Head().Bases, lacks}))
	return db.persist(&b)
}

// LostBase returns what NoteLostBase was given for a version's bases.
func (db *DB) LostBase(v history.Version) (lacks []history.Stretch, err error) {
	lost, _, err := history.ReadMeta[lostBase](db.store, lostBaseKey)
	if err != nil || !slices.Equal(lost.Bases, v.Bases) {
		return nil, err
	}
	return lost.Lacks, nil
}

// orphans reads this member's own orphans a record at a time, in order of id.
type orphans struct {
	edits *extsort.Set // an id, a zero and the edit's place → its dot's time, writer and number, its parent's index, and the edit
	it    *extsort.Iter
	more  bool
	// aside is set if they are only edits that a repair has left out of the head.
	aside   bool
	bases   []chunk.Hash // of the head
	parents []history.Version
	isOwn   func(record.Dot) bool
	taken   history.Version // the parent of the last edit that was taken
}

// follows reports whether a pending edit has come after the last that was taken. This member's has, if that is set aside and had not seen it.
func (o *orphans) follows(d record.Dot) bool {
	return o.aside && o.taken.Seq(d.Writer) < d.Seq && o.isOwn(d)
}

const (
	placeBytes     = 1 + 8 + 8
	orphanDotBytes = 8 + len(record.Writer{}) + 8
)

func (db *DB) readOrphans(ctx context.Context, head history.Version) (*orphans, error) {
	lacks, err := db.LostBase(head)
	aside := len(lacks) == 0
	for _, t := range db.setAside(Holdings{Head: head, Carried: db.Holdings().Carried}) {
		lacks = append(lacks, history.StretchTo(0, t))
	}
	if err != nil || len(lacks) == 0 {
		return &orphans{}, err
	}
	edits := db.cfg.Space.NewSet()
	w := edits.NewWriter()
	var count uint64
	var parents []history.Version
	for _, stretches := range history.JoinByWriter(lacks) {
		var latest int64 // clocks order the writers, but not the commits of one
		err = cmp.Or(err, db.eachOwnEdit(ctx, stretches[0].Writer, stretches[0].From, stretches[len(stretches)-1].To, func(on history.Version, d record.Dot, e record.Edit) error {
			latest, count = max(latest, d.Time), count+1
			if len(parents) == 0 || !on.Equal(parents[len(parents)-1]) {
				parents = append(parents, on)
			}
			number := binary.BigEndian.AppendUint64
			dot := number(append(number(nil, uint64(d.Time)), d.Writer[:]...), d.Seq)
			return w.Add(number(number(append(slices.Clip(e.ID), 0), uint64(latest)), count), e.Append(number(dot, uint64(len(parents)-1))))
		}))
	}
	if err = cmp.Or(err, w.Close()); err != nil {
		edits.Close()
		return nil, err
	}
	it := edits.Read(nil, nil)
	authors := NewAuthors(db)
	o := &orphans{edits, it, it.Next(), aside, head.Bases, parents, func(d record.Dot) bool { return authors.IsOwn(ctx, d) }, history.Version{}}
	if err := it.Err(); err != nil {
		o.close()
		return nil, err
	}
	return o, nil
}

// eachOwnEdit passes f the edits of some commits of a writer, each with its run's parent, if that writer is one of this member's.
func (db *DB) eachOwnEdit(ctx context.Context, w record.Writer, from, to uint64, f func(history.Version, record.Dot, record.Edit) error) error {
	runs, err := db.runIndex.Runs(history.Stretch{Writer: w, From: from, To: to})
	if err != nil {
		return err
	}
	for _, info := range history.Distinct(runs) {
		c, err := chunk.GetOne(ctx, db.store, info.Hash)
		if err != nil {
			return err
		}
		run, err := history.ParseRun(c)
		if err != nil || run.Author != db.cfg.Signer.PublicKey() {
			return err
		}
		_, _, err = db.merger.ReadRun(ctx, info, func(d record.Dot, e record.Edit) error {
			if d.Seq < from || d.Seq > to {
				return nil
			}
			return f(run.Parent, d, e)
		})
		if from = max(from, info.Last+1); err != nil { // runs may overlap
			return err
		}
	}
	return nil
}

func (o *orphans) close() {
	if o.edits != nil {
		o.it.Close()
		o.edits.Close()
	}
}

func (o *orphans) id() []byte { return o.it.Key()[:len(o.it.Key())-placeBytes] }

// upTo passes f the records before a pending one, and then that, with its orphans' edits first. Without one, it passes all that are left.
func (o *orphans) upTo(pending *PendingRecord, f func(PendingRecord) error) error {
	for o.more && (pending == nil || bytes.Compare(o.id(), pending.ID) <= 0) {
		isPending := pending != nil && bytes.Equal(o.id(), pending.ID)
		var later PendingRecord
		if isPending {
			later = *pending
		}
		r, err := o.take(isPending, later)
		if err == nil && isPending && !slices.ContainsFunc(pending.wipes, o.follows) {
			pending.Edits = append(r.Edits, pending.Edits...)
		} else if err == nil && !isPending {
			err = f(r)
		}
		if err != nil {
			return err
		}
	}
	if pending == nil {
		return nil
	}
	return f(*pending)
}

// unpatched returns the fields of the last record taken that no patch has written since.
func (o *orphans) unpatched(fields []byte, steps []settle.Step) (left []byte) {
	written := map[string]bool{}
	for _, s := range steps {
		if s.Edit.Op == record.Patch && o.follows(s.Dot) {
			for it := record.Iterate(s.Edit.Fields); it.Next(); {
				written[it.Name.String()] = true
			}
		}
	}
	for it := record.Iterate(fields); it.Next(); {
		if !written[it.Name.String()] {
			left = record.AppendField(left, it.Name, it.Value)
		}
	}
	return left
}

// An orphan is one edit, or several in a row that were made on the same bases, as one.
type orphan struct {
	edit   record.Edit
	dot    record.Dot // of the last
	parent history.Version
	under  *orphan // what a delete has taken the place of. Its tombstone keeps those values
}

// withOrphan adds a record's next edit, as part of the one before if it had seen that.
func withOrphan(all []orphan, next orphan) []orphan {
	if n := len(all) - 1; n >= 0 && slices.Equal(all[n].parent.Bases, next.parent.Bases) {
		last := all[n]
		if both, err := record.Fold(last.edit, next.edit); err == nil && (last.dot.Writer == next.dot.Writer || next.parent.Seq(last.dot.Writer) >= last.dot.Seq) {
			if next.edit.Op == record.Delete {
				if next.under = last.under; last.edit.Op != record.Delete {
					next.under = &last
				}
			}
			all, next.edit = all[:n], both
		}
	}
	return append(all, next)
}

// take returns the next record, without a state: that is in the base's trees, which are lost too.
// Its lines share no side with those of later, which is what is pending of it.
func (o *orphans) take(isPending bool, later PendingRecord) (r PendingRecord, err error) {
	var imported record.Edit
	var sides []orphan
	for r.ID = bytes.Clone(o.id()); o.more && bytes.Equal(o.id(), r.ID); o.more = o.it.Next() {
		value := o.it.Value()
		e, err := record.DecodeEdit(value[orphanDotBytes+8:])
		if err != nil {
			return r, err
		}
		r.LastOp, r.Last = e.Op, record.Dot{Time: int64(binary.BigEndian.Uint64(value)), Writer: record.Writer(value[8:]), Seq: binary.BigEndian.Uint64(value[orphanDotBytes-8:])}
		if o.taken = o.parents[binary.BigEndian.Uint64(value[orphanDotBytes:])]; e.Op == record.Import {
			imported = e.Clone()
		} else {
			r.Edits = append(r.Edits, e.AppendJSON(nil))
			sides = withOrphan(sides, orphan{edit: e.Clone(), dot: r.Last, parent: o.taken})
		}
	}
	// An import yields to edits by hand, whenever those were made. They need the record, so it must then be in their commit.
	switch {
	case imported.ID == nil && o.aside: // the base may lack their record, and they have seen nothing that is pending
		r.Edits = nil
		// A delete that comes after other lines has seen their roots too, so one that was made on an older root can't.
		older := slices.ContainsFunc(sides, func(s orphan) bool { return !slices.Equal(s.parent.Bases, o.bases) })
		var under []orphan
		for _, s := range sides {
			if s.under != nil && !older {
				under = append(under, *s.under)
			}
		}
		// If any edit is beside the deletes, the record is back, and they must not come after that.
		gone := !later.State.Live() && !slices.ContainsFunc(sides, func(s orphan) bool { return s.edit.Op != record.Delete })
		for i, s := range append(under, sides...) {
			if s.edit.Op == record.Patch && len(s.edit.Fields) > 0 {
				if s.edit.Fields = o.unpatched(s.edit.Fields, later.steps); len(s.edit.Fields) == 0 {
					continue
				}
			}
			how := Rescue{Side: len(later.Edits) + i, After: gone && len(under) > 0 && i >= len(under)}
			if !slices.Equal(s.parent.Bases, o.bases) {
				how.Root = s.parent.Bases[0].String()
			}
			r.Edits = append(r.Edits, how.line(s.edit))
		}
	case imported.ID == nil:
	case len(r.Edits) == 0 && !isPending:
		r.Edits = [][]byte{Rescue{Import: replacedBy(imported)}.line(imported)}
	default:
		r.Edits = slices.Insert(r.Edits, 0, imported.AppendJSON(nil))
	}
	return r, o.it.Err()
}
