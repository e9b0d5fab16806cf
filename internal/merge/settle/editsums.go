package settle

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// The documents count each edit once, however many rows bring it. Their sum shows whether two sides were given the same rows.

func editDigest(h rowHead, id, fields []byte) Digest {
	var buf [256]byte
	b := append(append(buf[:0], h.run[:]...), byte(h.op))
	for _, n := range [...]uint64{h.seq, h.place, uint64(h.time)} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return digestOf(append(digestOf(fields).append(b), id...))
}

// noteEdits adds the different edits that the rule takes from one document's rows.
func (s *Sums) noteEdits(rule Rule, key []byte, rows [][]byte) {
	var few [8]Digest
	edits := few[:0]
	for _, row := range rows {
		if d, ok := rule.Digest(index.ID(key), row); ok {
			edits = append(edits, d)
		}
	}
	slices.SortFunc(edits, func(a, b Digest) int { return slices.Compare(a[:], b[:]) })
	for _, d := range slices.Compact(edits) {
		s.Edits++
		s.Applied.Add(d)
	}
}

// noteManyEdits is noteEdits for a document whose rows may not fit in memory.
func (s Merger) noteManyEdits(sums *Sums, rule Rule, key []byte, sets []*extsort.Set) (err error) {
	edits := s.Space.NewSet()
	defer edits.Close()
	rows, w := extsort.Merge(sets, key, append(bytes.Clone(key), 0)), edits.NewWriter()
	defer rows.Close()
	var buf [16]byte
	for err == nil && rows.Next() {
		if d, ok := rule.Digest(index.ID(key), rows.Value()); ok {
			err = w.Add(d.append(buf[:0]), nil)
		}
	}
	if err = cmp.Or(err, rows.Err(), w.Close()); err != nil {
		return err
	}
	it := edits.Read(nil, nil)
	defer it.Close()
	for last := buf[:0]; it.Next(); last = append(last[:0], it.Key()...) {
		if d := it.Key(); !bytes.Equal(d, last) {
			sums.Edits++
			sums.Applied.Add(Digest{binary.LittleEndian.Uint64(d), binary.LittleEndian.Uint64(d[8:])})
		}
	}
	return it.Err()
}

func hasCommit(parts []history.Part, seq uint64) bool {
	for i := range parts {
		if parts[i].From <= seq && seq <= parts[i].To {
			return true
		}
	}
	return false
}

// PartsByRun groups parts by their runs.
func PartsByRun(parts []history.Part) (runs [][]history.Part) {
	places := map[chunk.Hash]int{}
	for _, p := range parts {
		if _, seen := places[p.Hash]; !seen {
			places[p.Hash], runs = len(runs), append(runs, nil)
		}
		runs[places[p.Hash]] = append(runs[places[p.Hash]], p)
	}
	return runs
}
