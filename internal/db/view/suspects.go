package view

import (
	"bytes"
	"context"
	"slices"

	"tidewater/internal/db/head"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Suspects is the records in which some commits may have met a conflict.
type Suspects struct {
	Since map[record.Writer]uint64 `cbor:",omitempty"` // each writer's first such commit
	// Keys has the records' keys in the range of conflicts, in order. If they are too many, Span has them all instead.
	Keys prolly.Keys  `cbor:",omitempty"`
	Span *prolly.Span `cbor:",omitempty"`
	// Parts are commits whose records a later sync must add, if the one that has handed them over makes no report.
	Parts []history.Part `cbor:",omitempty"`
	// Incomplete says that a note of other such records could not be read.
	Incomplete bool `cbor:",omitempty"`
}

// Empty reports whether there is no record.
func (s Suspects) Empty() bool { return len(s.Keys) == 0 && s.Span == nil }

// Add adds some of the records that the parts have edited.
func (s *Suspects) Add(parts []history.Part, ids []string) {
	for _, id := range ids {
		s.addKey(conflictKey([]byte(id)))
	}
	if s.Keys = settle.SortKeys(s.Keys); s.Since == nil {
		s.Since = map[record.Writer]uint64{}
	}
	for _, p := range parts {
		if from, ok := s.Since[p.Writer]; !ok || p.From < from {
			s.Since[p.Writer] = p.From
		}
	}
}

// AddRange adds all the records that the parts have edited, given the least and the greatest of their ids.
// It does nothing, and reports false, if they are few enough to be listed.
func (s *Suspects) AddRange(parts []history.Part, least, greatest []byte) bool {
	edits := uint64(0)
	for _, p := range parts {
		edits += uint64(p.Edits)
	}
	if edits <= LookupKeys || len(least) == 0 {
		return false
	}
	s.Keys = append(s.Keys, conflictKey(least), conflictKey(greatest))
	s.spanKeys()
	s.Add(parts, nil)
	return true
}

func (s *Suspects) addKey(key []byte) {
	// Few are listed, as other members' conflicts between these ids may be all the atlas's.
	if s.Keys = append(s.Keys, key); s.Span != nil || len(s.Keys) > LookupKeys {
		s.spanKeys()
	}
}

// spanKeys replaces the keys, of which there must be some, with a span that has them.
func (s *Suspects) spanKeys() {
	if s.Span == nil {
		s.Span = &prolly.Span{Lo: s.Keys[0], Hi: s.Keys[0]}
	}
	for _, key := range s.Keys {
		if bytes.Compare(key, s.Span.Lo) < 0 {
			s.Span.Lo = key
		}
		if bytes.Compare(key, s.Span.Hi) >= 0 {
			s.Span.Hi = append(slices.Clip(key), 0)
		}
	}
	s.Keys = s.Keys[:0]
}

// Spanned returns suspects that are not empty as a span, which is short however many they are.
func (s Suspects) Spanned() Suspects {
	if s.Span == nil {
		s.spanKeys()
	}
	return s
}

// Selection selects the suspects in the range of conflicts.
func (s Suspects) Selection() index.Selection {
	if s.Span != nil {
		return index.Selection{Spans: prolly.Spans{*s.Span}}
	}
	return index.Selection{Keys: s.Keys}
}

func conflictKey(id []byte) []byte { return append([]byte{byte(index.Conflicts)}, id...) }

// Suspect adds all the records that some parts have edited. If a part can't be read, that may be any.
func (db *Reader) Suspect(ctx context.Context, s *Suspects, parts []history.Part) {
	for _, p := range parts {
		var err error
		if !p.Hash.IsZero() {
			_, _, err = db.Merger().ReadRun(ctx, p.Info, func(_ record.Dot, e record.Edit) error {
				s.addKey(conflictKey(e.ID))
				return nil
			})
		}
		if err != nil || p.Hash.IsZero() {
			s.Keys, s.Span = nil, &prolly.Span{Lo: conflictKey(nil), Hi: []byte{byte(index.Conflicts) + 1}}
			break
		}
	}
	s.Add(parts, nil)
}

// ConflictsAmong counts the suspects that their commits have edited, and in which one of those
// commits' writers is party to a conflict at a settled root. It lists the first of them.
func (db *Reader) ConflictsAmong(ctx context.Context, root chunk.Hash, s Suspects) (count int64, ids []string, err error) {
	if s.Empty() {
		return 0, nil, nil
	}
	base, err := history.LoadRoot(ctx, db.reader, root)
	if err != nil {
		return 0, nil, err
	}
	return db.ConflictsIn(ctx, root, fetch.Want{From: history.Tree(base.Top), Select: s.Selection()}, s.Since)
}

// ConflictsIn is ConflictsAmong for some subtrees of the root, given the suspects' Selection and Since.
func (db *Reader) ConflictsIn(ctx context.Context, root chunk.Hash, w fetch.Want, since map[record.Writer]uint64) (count int64, ids []string, err error) {
	isParty := func(w record.Writer) bool { return since[w] > 0 }
	wanted := func(key []byte) bool {
		_, listed := slices.BinarySearchFunc(w.Select.Keys, key, bytes.Compare)
		return listed || slices.ContainsFunc(w.Select.Spans, func(s prolly.Span) bool { return s.Contains(key) })
	}
	err = db.reader.Scan(ctx, w, func(key, value []byte) error {
		if !wanted(key) || record.IsTaxon(index.ID(key)) {
			return nil
		}
		state := record.State(value)
		dots, err := db.Dots(ctx, history.Settled(root), string(index.ID(key)), state)
		edited := slices.ContainsFunc(dots, func(d record.Dot) bool { return since[d.Writer] > 0 && d.Seq >= since[d.Writer] })
		found := edited && slices.ContainsFunc(state.Parties(), isParty)
		if edited && err == nil && state.Crowded() { // its summary takes any displaced value for a conflict
			err = db.EachConflict(ctx, history.Settled(root), string(index.ID(key)), func(string, record.Value) error { found = true; return nil })
		}
		if found {
			if count++; len(ids) < settle.MaxConflictIDs {
				ids = append(ids, string(index.ID(key)))
			}
		}
		return err
	})
	return count, ids, err
}

// SuspectLeftBehind adds the records of the commits that the head has left behind, except those of a call that has
// just answered for them. It deletes their notes in b, in which the caller must save s.
// Commits that root is known to lack are left for a later sync.
func (db *Reader) SuspectLeftBehind(ctx context.Context, b *chunk.Batch, s *Suspects, root history.Root, answered []history.Part) (some bool) {
	isAnswered := map[chunk.Hash]uint64{} // by run, from which commit
	for _, p := range answered {
		isAnswered[p.Hash] = p.From
	}
	var notes []history.Part
	err := db.store.ScanMeta(head.LeftBehindPrefix, func(key string, value []byte) error {
		var p history.Part
		if history.Unmarshal(value, &p) == nil {
			notes = append(notes, p)
		} else {
			b.Delete(key)
			s.Incomplete, some = true, true
		}
		return nil
	})
	s.Incomplete = s.Incomplete || err != nil
	var parts []history.Part
	for _, p := range notes {
		if settled, err := root.Tip(ctx, db.reader, p.Writer); err == nil && settled.Seq < p.From {
			continue
		}
		b.Delete(head.LeftBehindKey(p))
		if from, ok := isAnswered[p.Hash]; !ok || p.From < from {
			parts = append(parts, p)
		}
		some = true
	}
	if len(parts) > 0 {
		db.Suspect(ctx, s, parts)
	}
	return some
}
