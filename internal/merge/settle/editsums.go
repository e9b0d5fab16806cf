package settle

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// The edits that the documents took are summed from their rows, and again from the signed runs. The second way makes
// no rows, so the two agree only if nothing was altered as those were made, sorted and sent.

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

// SumRuns returns what [Sums.Applied] must be for some parts, from their runs. A commit in two parts of one run counts once.
// It fails with ErrSums if a part misdescribes its run.
func (s Merger) SumRuns(ctx context.Context, parts []history.Part) (total Digest, _ error) {
	runs := PartsByRun(parts)
	sums := make([]Digest, len(runs))
	err := Each(ctx, len(runs), func(ctx context.Context, i int) (err error) {
		sums[i], err = s.sumRun(ctx, runs[i])
		return err
	})
	for _, d := range sums {
		total.Add(d)
	}
	return total, err
}

func (s Merger) sumRun(ctx context.Context, parts []history.Part) (sum Digest, _ error) {
	h, read := rowHead{run: tagOf(parts[0].Hash)}, int64(0)
	run, commits, err := s.readRun(ctx, parts[0].Info, history.ParseRun, func(dot record.Dot, e record.Edit) error {
		if dot.Seq != h.seq {
			h.seq, h.place = dot.Seq, 0
		}
		if h.op, h.time = e.Op, dot.Time; e.Op == record.Seen {
			e.Fields = nil
		}
		if hasCommit(parts, dot.Seq) {
			sum.Add(editDigest(h, e.ID, e.Fields))
		}
		if read%reportEvery == 0 {
			op.Report(ctx, op.Progress{Stage: "checking edits", Unit: "records", Done: read, Total: int64(parts[0].Edits)})
		}
		h.place, read = h.place+1, read+1
		return ctx.Err()
	})
	if err != nil {
		return sum, err
	}
	want := essentials(history.NewInfo(parts[0].Hash, run, commits))
	for _, p := range parts {
		if !bytes.Equal(essentials(p.Info), want) || commits[p.To-p.First] != p.EndTip().Hash {
			return sum, fmt.Errorf("%w: run %s is not as it was described", ErrSums, p.Hash.Short())
		}
	}
	return sum, nil
}

// essentials encodes what a root depends on of a run's description.
func essentials(i history.Info) []byte {
	i.Marks, i.Time, i.Hearsay = nil, 0, false
	return history.Marshal(i)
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
