package blame_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/revert"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

func TestACommitIsListedBeforeThoseThatItHadSeenWhateverTheClocks(t *testing.T) {
	sea := NewSea(t, 4)
	station, boat := sea.Add(), sea.Add()
	station.Clock.Store(9_000_000)
	boat.Clock.Store(5_000_000)
	want := []chunk.Hash{station.CommitLines(Put("r", `"x":1`))}
	Check(t, boat.Keeper.Advance(ctx, station.Settle()))
	for i := range 3 {
		boat.Clock.Add(-1_000_000)
		if want = slices.Insert(want, 0, boat.CommitLines(Patch("r", fmt.Sprint(`"x":`, i)))); i == 1 {
			boat.Restart() // so that the last has another writer
		}
	}
	changes, _, err := blame.History(ctx, boat.DB, boat.Head(), "r")
	if Check(t, err); !slices.EqualFunc(changes, want, func(c blame.Change, h chunk.Hash) bool { return c.Hash == h }) {
		t.Error("the history is out of order")
	}
	for limit := 1; limit <= len(want); limit++ {
		if log := Must(blame.Log(ctx, boat.DB, boat.Head(), limit)); !slices.EqualFunc(log, want[:limit], func(c core.Logged, h chunk.Hash) bool { return c.Hash == h }) {
			t.Errorf("a log of %d is out of order", limit)
		}
	}
}

const manyWriters = 128

// slowAmongMany returns a peer on which many writers have edited a record. The last edit, which it returns, has seen
// them all, and has the earliest time.
func slowAmongMany(t *testing.T) (*Peer, chunk.Hash) {
	p := NewSea(t, 4).Add()
	p.Clock.Store(1_000_000)
	empty := p.Head()
	for range manyWriters + 1 {
		Must(p.Commit(ctx, Lines(Put("r", `"x":1`)), &empty, ""))
	}
	p.Settle()
	p.Restart()
	p.Clock.Store(0)
	return p, p.CommitLines(Patch("r", `"x":2`))
}

func TestAHistoryOfManyWritersIsInOrder(t *testing.T) {
	p, last := slowAmongMany(t)
	if changes, _, err := blame.History(ctx, p.DB, p.Head(), "r"); err != nil || changes[0].Hash != last {
		t.Errorf("the last edit is not the first listed: %v", err)
	}
}

func TestALogOfManyWritersIsInOrder(t *testing.T) {
	if p, last := slowAmongMany(t); Must(blame.Log(ctx, p.DB, p.Head(), 1))[0].Hash != last {
		t.Error("the last commit is not the first listed")
	}
}

func TestALogOfManyWritersReadsFewOfTheirParents(t *testing.T) {
	sea := NewSea(t, 4)
	station, reader := sea.Add(), sea.Add()
	var want []chunk.Hash
	for n := range manyWriters + 20 {
		station.Restart() // so that each has a writer, and a parent, of its own
		want = slices.Insert(want, 0, station.CommitLines(Put(fmt.Sprint(n), "")))
		station.Settle()
	}
	if log := Must(blame.Log(ctx, reader.DB, station.Head(), 1)); log[0].Hash != want[0] || reader.Fetched.Load() > manyWriters/2 {
		t.Errorf("it fetched %d chunks, to list commit %s", reader.Fetched.Load(), log[0].Hash.Short())
	}
	station.Restart()
	station.Clock.Store(0)
	want = slices.Insert(want, 0, station.CommitLines(Put("slow", "")))
	station.Settle()
	if log := Must(blame.Log(ctx, reader.DB, station.Head(), 0)); !slices.EqualFunc(log, want, func(c core.Logged, h chunk.Hash) bool { return c.Hash == h }) {
		t.Error("the log is out of order")
	}
}

func TestAShortLogIsTheStartOfTheWhole(t *testing.T) {
	p, random := NewSea(t, 4).Add(), rand.New(rand.NewPCG(1, 2))
	parents := []history.Version{p.Head()}
	for n := range 2 * manyWriters {
		p.Clock.Add(1000)
		parent := parents[max(0, len(parents)-1-random.IntN(4))] // an older one takes a new writer
		if Must(p.Commit(ctx, Lines(Put(fmt.Sprint(n), "")), &parent, "")); n%8 == 7 {
			p.Settle()
			parents = append(parents, p.Head())
		}
	}
	whole := Must(blame.Log(ctx, p.DB, p.Head(), 0))
	for _, limit := range []int{1, 7, 40} {
		log := Must(blame.Log(ctx, p.DB, p.Head(), limit))
		if !slices.EqualFunc(log, whole[:limit], func(a, b core.Logged) bool { return a.Hash == b.Hash }) {
			t.Errorf("a log of %d is not the start of the whole", limit)
		}
	}
}

func TestAPartOfAnImportIsNotReverted(t *testing.T) {
	if Sampling() {
		t.Skip("it writes 70 MB")
	}
	p := NewSea(t, 4).Add()
	docs, pad := make([]string, 70), `"pad":"`+strings.Repeat("x", 1_000_000)+`"`
	for i := range docs {
		docs[i] = Doc(fmt.Sprint("r", i), pad)
	}
	whole := Must(importer.New(p.DB).Import(ctx, Lines(docs...), importer.Options{})).Root
	log := Must(blame.Log(ctx, p.DB, p.Head(), 0))
	_, err := revert.Run(ctx, p.DB, Must(p.Roots.Resolve(ctx, log[1].Hash.String())), revert.Options{})
	if !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), whole.String()) {
		t.Errorf("undoing the first commit gives %v", err)
	}
	if Must(revert.Run(ctx, p.DB, Must(p.Roots.Resolve(ctx, whole.String())), revert.Options{})); len(p.All(p.Head())) > 0 {
		t.Error("undoing the import has left records")
	}
}

func TestAnImportOfARecordTooLargeForOneEditIsRevertedWhole(t *testing.T) {
	p := NewSea(t, 4).Add()
	pad := strings.Repeat("x", 700_000)
	docs := []string{Doc("a", ""), Doc("b", `"x":"`+pad+`","y":"`+pad+`","z":"`+pad+`"`), Doc("c", "")}
	for _, replace := range []bool{false, true} {
		whole := Must(importer.New(p.DB).Import(ctx, Lines(docs...), importer.Options{Replace: replace})).Root
		for _, part := range Must(blame.Log(ctx, p.DB, p.Head(), 3))[1:] {
			if _, err := revert.Run(ctx, p.DB, Must(p.Roots.Resolve(ctx, part.Hash.String())), revert.Options{}); !errors.Is(err, op.ErrBadInput) {
				t.Fatalf("undoing a part gives %v", err)
			}
		}
		if n := Must(revert.Run(ctx, p.DB, Must(p.Roots.Resolve(ctx, whole.String())), revert.Options{})).Records; n != 3 || len(p.All(p.Head())) > 0 {
			t.Fatalf("undoing the import made %d edits", n)
		}
	}
}
