package publish

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
	"tidewater/internal/store/extsort"
)

// A row says what is under one public id. Of several, the one of the lowest kind counts.
type row struct {
	kind     kind
	stripped bool   // a rule for its own data set has withheld fields of it
	group    uint64 // names its commit's message; 0 if that is not known
	cell     microdegrees
	breaches []byte // a rules.Breaches, if it has any
	fields   []byte
}

type kind byte

const (
	absent     kind = iota
	shown           // a record
	hidden          // none, as the rules hide one that could be there
	released        // none, as the one that may be there has become exact
	recredited      // beside a shown one, whose credit is out of date
)

func (r row) append(dst []byte) []byte {
	stripped := byte(0)
	if r.stripped {
		stripped = 1
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, byte(r.kind), stripped), r.group), uint64(r.cell))
	return append(wire.AppendBytes(dst, r.breaches), r.fields...)
}

func readRow(b []byte) row {
	in := wire.NewReader(b)
	r := row{kind: kind(in.Byte()), stripped: in.Byte() == 1, group: in.Uvarint(), cell: microdegrees(in.Uvarint()), breaches: in.Bytes()}
	r.fields = in.Take(in.Len())
	return r
}

func (r *run) breachesOf(c change) []byte {
	var found rules.Breaches
	if r.Rules.CheckRecord(c.id, c.after, found.Add); found.Count == 0 {
		return nil
	}
	return history.Marshal(found)
}

// A cursor reads the rows of a set by id.
type cursor struct {
	it    *extsort.Iter
	more  bool
	first []byte
}

func newCursor(set *extsort.Set) *cursor {
	it := set.Read(nil, nil)
	return &cursor{it: it, more: it.Next()}
}

// take returns the row of an id, which is valid until the next call.
func (c *cursor) take(id []byte) (r row, isRecredited bool) {
	for ; c.more && bytes.Equal(c.it.Key(), id); c.more = c.it.Next() {
		if kind(c.it.Value()[0]) == recredited {
			isRecredited = true
		} else if r.kind == absent || kind(c.it.Value()[0]) < r.kind {
			c.first = append(c.first[:0], c.it.Value()...)
			r = readRow(c.first)
		}
	}
	return r, isRecredited
}

// compare adds to edits what turns was into want, by group and then by public id. So their order tells nothing of the real ids.
func (r *run) compare(ctx context.Context, edits *extsort.Set) error {
	wasRows, wantRows, w := newCursor(r.was), newCursor(r.want), edits.NewWriter()
	defer wasRows.it.Close()
	defer wantRows.it.Close()
	var id, key []byte
	newRules := !r.sameRules()
	for (wasRows.more || wantRows.more) && ctx.Err() == nil {
		if !wantRows.more || wasRows.more && bytes.Compare(wasRows.it.Key(), wantRows.it.Key()) < 0 {
			id = append(id[:0], wasRows.it.Key()...)
		} else {
			id = append(id[:0], wantRows.it.Key()...)
		}
		was, isRecredited := wasRows.take(id)
		want, _ := wantRows.take(id)
		differs := r.count(was, want, isRecredited)
		if differs || newRules {
			r.addBreaches(want)
		}
		if !differs {
			continue
		}
		if was.kind == shown {
			r.noteLoss(id, was, want)
		}
		value := []byte{byte(record.Put)}
		if want.kind != shown {
			want.group, want.fields, value[0] = r.origins.plain, nil, byte(record.Delete)
		}
		key = append(binary.BigEndian.AppendUint64(key[:0], want.group), id...)
		_ = w.Add(key, append(value, want.fields...)) // a writer's failure sticks
	}
	if r.occasions.wereFormerlyExact() {
		r.result.Exposed = max(r.result.Exposed, 1)
	}
	r.result.Exposed = max(r.result.Exposed, r.last.Untold)
	return cmp.Or(context.Cause(ctx), wasRows.it.Err(), wantRows.it.Err(), w.Close())
}

// count reports whether the public record must be written.
func (r *run) count(was, want row, isRecredited bool) bool {
	switch {
	case was.kind != shown && want.kind != shown:
		return false
	case was.kind != shown:
		r.result.Added++
	case want.kind != shown:
		r.result.Removed++
	case isRecredited || was.group != 0 && was.group != want.group || !bytes.Equal(was.fields, want.fields):
		r.result.Changed++
	default:
		return false
	}
	return true
}

func (r *run) addBreaches(want row) {
	var found rules.Breaches
	if len(want.breaches) == 0 || history.Unmarshal(want.breaches, &found) != nil {
		return
	}
	r.result.Breaches = cmp.Or(r.result.Breaches, new(rules.Breaches))
	for _, b := range found.First {
		r.result.Breaches.Add(b)
	}
	r.result.Breaches.Count += found.Count - int64(len(found.First))
}

// noteLoss asks of a public record that is replaced or removed what its history will give away.
func (r *run) noteLoss(id []byte, was, want row) {
	old := stateOf(was.fields)
	exposed := want.kind == hidden || r.policy.wouldStrip(old, want.stripped)
	if was.cell > 0 {
		exposed = exposed || want.cell > was.cell
	} else {
		cell, _ := r.occasions.cellOf(old, byAll)
		exposed = exposed || cell.now > 0 || want.kind == absent && r.policy.hides(id, old)
		r.occasions.noteFormer(old, stateOf(want.fields))
	}
	if exposed {
		r.result.Exposed++
	} else if want.kind == released {
		r.result.Released++
	}
}

// stateOf returns a live state with no history.
func stateOf(fields []byte) record.State { return append(record.State{0}, fields...) }
