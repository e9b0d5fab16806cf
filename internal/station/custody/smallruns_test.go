package custody

import (
	"slices"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// holding returns a custodian whose store lists some runs of one writer.
func holding(t *testing.T, runs ...history.Info) *prover {
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	var b chunk.Batch
	for i, run := range runs {
		run.Hash[0] = byte(i)
		history.RunIndex{}.Add(&b, run)
	}
	if err := store.Apply(&b); err != nil {
		t.Fatal(err)
	}
	return &prover{base: &base{store: store}}
}

func TestSmallSpans(t *testing.T) {
	small := func(first, last uint64) history.Info { return history.Info{First: first, Last: last} }
	large := func(seq uint64) history.Info { return history.Info{First: seq, Last: seq, Edits: 1 << 20} }
	for name, c := range map[string]struct {
		runs []history.Info
		want []span
	}{
		"joined":              {[]history.Info{small(1, 3), small(1, 2), small(4, 9)}, []span{{First: 1, Last: 9}}},
		"around a gap":        {[]history.Info{small(1, 3), small(5, 9)}, []span{{First: 1, Last: 3}, {First: 5, Last: 9}}},
		"around a large run":  {[]history.Info{small(1, 3), large(4), small(5, 9)}, []span{{First: 1, Last: 3}, {First: 5, Last: 9}}},
		"beside other branch": {[]history.Info{small(1, 9), large(4)}, nil},
	} {
		if got, err := holding(t, c.runs...).smallSpans(history.Stretch{From: 1, To: 9}); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}

func TestAskingAfterAWritersRunsCostsTheirNumber(t *testing.T) {
	allocations := func(n uint64) float64 {
		var runs []history.Info
		var asked []commits
		for seq := range n {
			runs = append(runs, history.Info{First: seq + 1, Last: seq + 1})
			asked = append(asked, commits{First: seq + 1, Tip: runs[seq].LastTip()})
		}
		cu := holding(t, runs...)
		return testing.AllocsPerRun(1, func() {
			held, err := cu.runsOf(asked, func(history.Info) bool { return true })
			for _, c := range asked {
				if near := held[c.Tip.Writer].near(c); err != nil || len(near) != 1 || near[0].First != c.First {
					t.Fatalf("%d runs are near commit %d: %v", len(near), c.First, err)
				}
			}
		})
	}
	if few, many := allocations(100), allocations(800); many > 10*few {
		t.Errorf("100 runs take %v allocations, and 800 take %v", few, many)
	}
}
