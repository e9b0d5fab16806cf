package atlas

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/store/chunk"
)

func TestACommitIsListedBeforeThoseThatItHadSeenWhateverTheClocks(t *testing.T) {
	sea := newSea(t, 4)
	station, boat := sea.add(), sea.add()
	station.clock.Store(9_000_000)
	boat.clock.Store(5_000_000)
	want := []chunk.Hash{station.commit(put("r", `"x":1`))}
	check(t, boat.Advance(ctx, station.settle()))
	for i := range 3 {
		boat.clock.Add(-1_000_000)
		if want = slices.Insert(want, 0, boat.commit(patch("r", fmt.Sprint(`"x":`, i)))); i == 1 {
			boat.restart() // so that the last has another writer
		}
	}
	changes, _, err := boat.History(ctx, boat.Head(), "r")
	if check(t, err); !slices.EqualFunc(changes, want, func(c Change, h chunk.Hash) bool { return c.Hash == h }) {
		t.Error("the history is out of order")
	}
	for limit := 1; limit <= len(want); limit++ {
		if log := must(boat.Log(ctx, boat.Head(), limit)); !slices.EqualFunc(log, want[:limit], func(c Logged, h chunk.Hash) bool { return c.Hash == h }) {
			t.Errorf("a log of %d is out of order", limit)
		}
	}
}

// slowAmongMany returns a peer on which many writers have edited a record. The last edit, which it returns, has seen them all, and has the earliest time.
func slowAmongMany(t *testing.T) (*peer, chunk.Hash) {
	p := newSea(t, 4).add()
	p.clock.Store(1_000_000)
	empty := p.Head()
	for range maxCompared + 1 {
		must(p.Commit(ctx, lines(put("r", `"x":1`)), &empty, ""))
	}
	p.settle()
	p.restart()
	p.clock.Store(0)
	return p, p.commit(patch("r", `"x":2`))
}

func TestAHistoryOfManyWritersIsInOrder(t *testing.T) {
	p, last := slowAmongMany(t)
	if changes, _, err := p.History(ctx, p.Head(), "r"); err != nil || changes[0].Hash != last {
		t.Errorf("the last edit is not the first listed: %v", err)
	}
}

func TestALogOfManyWritersIsInOrder(t *testing.T) {
	if p, last := slowAmongMany(t); must(p.Log(ctx, p.Head(), 1))[0].Hash != last {
		t.Error("the last commit is not the first listed")
	}
}

func TestALogOfManyWritersReadsFewOfTheirParents(t *testing.T) {
	sea := newSea(t, 4)
	station, reader := sea.add(), sea.add()
	var want []chunk.Hash
	for n := range maxCompared + 20 {
		station.restart() // so that each has a writer, and a parent, of its own
		want = slices.Insert(want, 0, station.commit(put(fmt.Sprint(n), "")))
		station.settle()
	}
	if log := must(reader.Log(ctx, station.Head(), 1)); log[0].Hash != want[0] || reader.fetched.Load() > maxCompared/2 {
		t.Errorf("it fetched %d chunks, to list commit %s", reader.fetched.Load(), log[0].Hash.Short())
	}
	station.restart()
	station.clock.Store(0)
	want = slices.Insert(want, 0, station.commit(put("slow", "")))
	station.settle()
	if log := must(reader.Log(ctx, station.Head(), 0)); !slices.EqualFunc(log, want, func(c Logged, h chunk.Hash) bool { return c.Hash == h }) {
		t.Error("the log is out of order")
	}
}

func TestAPartOfAnImportIsNotReverted(t *testing.T) {
	if sampling() {
		t.Skip("it writes 70 MB")
	}
	p := newSea(t, 4).add()
	docs, pad := make([]string, 70), `"pad":"`+strings.Repeat("x", 1_000_000)+`"`
	for i := range docs {
		docs[i] = doc(fmt.Sprint("r", i), pad)
	}
	whole := must(p.Import(ctx, lines(docs...), ImportOptions{})).Root
	log := must(p.Log(ctx, p.Head(), 0))
	_, err := Revert(ctx, p.DB, must(p.Resolve(ctx, log[1].Hash.String())), "", nil)
	if !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), whole.String()) {
		t.Errorf("undoing the first commit gives %v", err)
	}
	if must(Revert(ctx, p.DB, must(p.Resolve(ctx, whole.String())), "", nil)); len(p.all(p.Head())) > 0 {
		t.Error("undoing the import has left records")
	}
}

func TestAnImportOfARecordTooLargeForOneEditIsRevertedWhole(t *testing.T) {
	p := newSea(t, 4).add()
	pad := strings.Repeat("x", 700_000)
	docs := []string{doc("a", ""), doc("b", `"x":"`+pad+`","y":"`+pad+`","z":"`+pad+`"`), doc("c", "")}
	for _, replace := range []bool{false, true} {
		whole := must(p.Import(ctx, lines(docs...), ImportOptions{Replace: replace})).Root
		for _, part := range must(p.Log(ctx, p.Head(), 3))[1:] {
			if _, err := Revert(ctx, p.DB, must(p.Resolve(ctx, part.Hash.String())), "", nil); !errors.Is(err, op.ErrBadInput) {
				t.Fatalf("undoing a part gives %v", err)
			}
		}
		if n := must(Revert(ctx, p.DB, must(p.Resolve(ctx, whole.String())), "", nil)).Edits; n != 3 || len(p.all(p.Head())) > 0 {
			t.Fatalf("undoing the import made %d edits", n)
		}
	}
}
