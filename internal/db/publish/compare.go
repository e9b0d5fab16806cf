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
	sets     ruleSet // of the source's record
	group    uint64  // stands for its credit
	realID   []byte
	breaches []byte // a rules.Breaches, if it has any
	fields   []byte
}

type kind byte

const (
	absent       kind = iota
	shown             // a record
	withheld          // none, as the rules keep out one that could be there
	gone              // none, and any that is there is of the row's data sets
	deletedSince      // beside any other: a version that is newer than the source has deleted the record
)

// rows are kept by public id.
type rows struct {
	*extsort.Set
	w      *extsort.Writer
	buffer []byte
}

func newRows(space *extsort.Space) *rows {
	set := space.NewSet()
	return &rows{Set: set, w: set.NewWriter()}
}

// add leaves a failure to the writer's Close.
func (s *rows) add(id []byte, r row) {
	b := binary.AppendUvarint(binary.AppendUvarint(append(s.buffer[:0], byte(r.kind)), uint64(r.sets)), r.group)
	s.buffer = append(wire.AppendBytes(wire.AppendBytes(b, r.realID), r.breaches), r.fields...)
	_ = s.w.Add(id, s.buffer)
}

// addBoth adds a row under each id that a record may have in public.
func (s *rows) addBoth(h *hasher, id []byte, r row) {
	s.add(id, r)
	s.add(h.recordID(id), r)
}

func readRow(b []byte) row {
	in := wire.NewReader(b)
	r := row{kind: kind(in.Byte()), sets: ruleSet(in.Uvarint()), group: in.Uvarint(), realID: in.Bytes(), breaches: in.Bytes()}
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

// A cursor reads rows by id.
type cursor struct {
	it    *extsort.Iter
	sets  *ruleSets
	more  bool
	first []byte
}

func newCursor(s *rows, sets *ruleSets) *cursor {
	it := s.Read(nil, nil)
	return &cursor{it: it, sets: sets, more: it.Next()}
}

// take returns the row of an id, which is valid until the next call.
func (c *cursor) take(id []byte) (r row, isDeletedSince bool) {
	var sets ruleSet
	for ; c.more && bytes.Equal(c.it.Key(), id); c.more = c.it.Next() {
		next := readRow(c.it.Value())
		if sets = c.sets.union(sets, next.sets); next.kind == deletedSince {
			isDeletedSince = true
		} else if r.kind == absent || next.kind < r.kind {
			c.first = append(c.first[:0], c.it.Value()...)
			r = readRow(c.first)
		}
	}
	r.sets = sets
	return r, isDeletedSince
}

// An editWriter adds edits to a set by group and then by public id. So their order tells nothing of the real ids.
type editWriter struct {
	*extsort.Writer
	plain uint64 // the group of deletes
}

// add deletes a record that has no fields to put. It leaves a failure to Close.
func (w editWriter) add(id []byte, r row) {
	value := append([]byte{byte(record.Put)}, r.fields...)
	if r.kind != shown {
		r.group, value = w.plain, []byte{byte(record.Delete)}
	}
	_ = w.Add(append(binary.BigEndian.AppendUint64(nil, r.group), id...), value)
}

// compare adds to edits what turns was into want. To withdrawals it adds only what takes out all that is withheld.
func (r *run) compare(ctx context.Context, edits, withdrawals *extsort.Set) error {
	if err := cmp.Or(r.was.w.Close(), r.want.w.Close()); err != nil {
		return err
	}
	wasRows, wantRows := newCursor(r.was, r.occasions.sets), newCursor(r.want, r.occasions.sets)
	defer wasRows.it.Close()
	defer wantRows.it.Close()
	all, least := editWriter{edits.NewWriter(), r.origins.plain}, editWriter{withdrawals.NewWriter(), r.origins.plain}
	var id []byte
	for (wasRows.more || wantRows.more) && ctx.Err() == nil {
		if !wantRows.more || wasRows.more && bytes.Compare(wasRows.it.Key(), wantRows.it.Key()) < 0 {
			id = append(id[:0], wasRows.it.Key()...)
		} else {
			id = append(id[:0], wantRows.it.Key()...)
		}
		was, _ := wasRows.take(id)
		want, isDeletedSince := wantRows.take(id)
		differs := r.count(was, want)
		if differs || r.hasNewRules() {
			r.addBreaches(want)
		}
		if !differs {
			continue
		}
		if all.add(id, want); want.kind == shown && r.traces.releases(id, want.fields) {
			r.released.add(want.realID)
		}
		if want.kind == shown && was.kind != shown && isDeletedSince {
			r.revived.add(want.realID)
		}
		if was.kind == shown {
			r.withdraw(least, id, was, want)
		}
	}
	return cmp.Or(context.Cause(ctx), wasRows.it.Err(), wantRows.it.Err(), all.Close(), least.Close())
}

// count reports whether the public record must be written.
func (r *run) count(was, want row) bool {
	switch {
	case was.kind != shown && want.kind != shown:
		return false
	case was.kind != shown:
		r.result.Added++
	case want.kind != shown:
		r.result.Removed++
	case was.group != want.group || !bytes.Equal(was.fields, want.fields):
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

// generalRemarks are a generalized record's own, so they restate nothing.
var generalRemarks = record.AppendField(record.AppendField(nil, withheldField, quoted("-")), remarkField, quoted("-"))

// withdraw takes out of a public record what the rules withhold, and changes nothing else. It counts what the history keeps.
func (r *run) withdraw(w editWriter, id []byte, was, want row) {
	old, cell := was.fields, cellOfPublic(id, was.fields)
	if cell > 0 {
		old = record.Without(old, generalRemarks)
	}
	sets := want.sets
	if want.kind == absent {
		sets, _ = r.policy.datasets.ofRecord(id, stateOf(old))
	}
	kept, telling := r.policy.fieldsOf(sets).strip(id, stateOf(old))
	switch _, isCredited := r.origins.credits[was.group]; {
	case want.kind == withheld || r.policy.datasets.hide(sets) || telling && !bytes.HasPrefix(id, []byte(hashedPrefix)):
		was.kind = absent
	case bytes.Equal(kept, old):
		return
	case !isCredited: // its credit is out of date, and is not known here
		was.kind = absent
	default:
		was.fields = record.Patched(record.Without(was.fields, old), kept)
	}
	r.result.Exposed++
	w.add(id, was)
}
