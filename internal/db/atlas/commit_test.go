package atlas

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
)

func same(t testing.TB, got, want map[string]string) {
	t.Helper()
	for id := range maps.Keys(want) {
		if got[id] != want[id] {
			t.Fatalf("record %q is %.300q, want %.300q", id, got[id], want[id])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("got %d records, want %d", len(got), len(want))
	}
}

// sighting returns the id and fields of the nth of many records, on a grid of 20 by 20 degrees.
func sighting(n int) (id, fields string) {
	return fmt.Sprintf("r%07d", n*7919%1000003), fmt.Sprintf(`"scientificName":"Species %d","decimalLongitude":%d.5,"decimalLatitude":%d.5,"eventDate":"%d-06","note":"%s"`,
		n%7, n%20, n/20%20, 1950+n%70, strings.Repeat("n", 100))
}

// sightings returns records from to to, as lines and by id.
func sightings(from, to int) (docs []string, byID map[string]string) {
	byID = map[string]string{}
	for n := from; n < to; n++ {
		id, fields := sighting(n)
		docs = append(docs, doc(id, fields))
		byID[id] = docs[len(docs)-1]
	}
	return docs, byID
}

func TestFromImportToSettledRoot(t *testing.T) {
	p := newSea(t, 6).add()
	docs, want := sightings(0, 2000)
	imported := must(p.Import(ctx, lines(docs...), ImportOptions{Message: "first"}))
	if imported.Lines != 2000 || imported.Edits != 2000 {
		t.Fatalf("imported %+v", imported)
	}
	before := maps.Clone(want)
	gone, _ := sighting(1)
	p.commit(put("new", `"x":1`), patch("new", `"y":2`), remove(gone))
	want["new"] = doc("new", `"x":1,"y":2`)
	delete(want, gone)
	same(t, p.all(p.Head()), want)
	p.verify(p.Head())

	pending := p.Head()
	root := p.settle()
	p.restart()
	if !p.Head().Equal(history.Settled(root.Hash)) {
		t.Fatalf("the head is %v after settling", p.Head())
	}
	p.verify(p.Head())
	same(t, p.all(p.Head()), want)
	same(t, p.all(pending), want)
	same(t, p.all(p.at(imported.Root)), before)

	var changed []string
	check(t, p.Diff(ctx, p.at(imported.Root), p.Head(), func(id, before, after []byte) error {
		changed = append(changed, fmt.Sprint(string(id), " ", before != nil, after != nil))
		return nil
	}))
	if !slices.Equal(changed, []string{"new false true", gone + " true false"}) {
		t.Errorf("the diff is %q", changed)
	}
	if log := must(p.Log(ctx, p.Head(), 0)); len(log) != 2 || log[1].Message != "first" || log[1].Hash != imported.Root {
		t.Errorf("the log is %+v", log)
	}
	if trail, whole, err := p.History(ctx, p.Head(), gone); err != nil || !whole || len(trail) != 2 || trail[1].Hash != imported.Root {
		t.Errorf("the history of a deleted record is %+v", trail)
	}
}

func TestBadInputNamesItsLineAndChangesNothing(t *testing.T) {
	p := newSea(t, 4).add()
	p.commit(put("a", ""), put("big", `"x":"`+strings.Repeat("x", 600<<10)+`"`), put("gone", ""))
	p.commit(remove("gone"))
	head := p.Head()
	var many []string
	for n := range 8000 {
		many = append(many, put(sighting(n)))
	}
	for line, edits := range map[int][]string{
		1:    {patch("nobody", `"x":1`)},
		2:    {put("b", ""), remove("gone")},
		3:    {"", remove("a"), patch("a", `"x":1`)},
		4:    {put("z", ""), "", "", remove("z2"), remove("b2")},
		5:    {"", "", "", "\r", `{"op":`},
		6:    {"", "", "", "", "", patch("big", `"y":"`+strings.Repeat("y", 600<<10)+`"`)},
		7:    {"", "", "", "", "", "", strings.Repeat("x", 9<<20)},
		8001: append(slices.Clone(many), "nonsense"),
		7001: slices.Insert(append(slices.Clone(many), remove("a0")), 7000, remove("z")),
	} {
		_, err := p.Commit(ctx, lines(edits...), nil, "")
		if !errors.Is(err, op.ErrBadInput) || !strings.HasPrefix(err.Error(), fmt.Sprintf("line %d:", line)) {
			t.Errorf("want bad input on line %d, got %.200v", line, err)
		}
	}
	if p.restart(); !p.Head().Equal(head) {
		t.Error("a refused commit moved the head")
	}
}

func TestEditsInOneCommitTakeEffectInOrder(t *testing.T) {
	for _, filler := range []int{0, 12000} {
		sea := newSea(t, 8)
		sea.memory = 256 << 10
		p := sea.add()
		p.commit(put("old", `"x":0`), put("back", `"x":0`), put("gone", ""))
		edits := []string{put("a", `"x":1`), patch("old", `"y":1`), remove("back"), put("brief", ""), patch("gone", `"x":1`)}
		docs, want := sightings(0, filler)
		for _, d := range docs {
			edits = append(edits, `{"op":"put","doc":`+d+`}`)
		}
		edits = append(edits, patch("a", `"y":2`), patch("old", `"y":2,"x":null`), put("back", `"z":1`), remove("brief"), remove("gone"), patch("a", `"x":3`))
		w := must(p.Commit(ctx, lines(edits...), nil, ""))
		if w.Lines != int64(len(edits)) || w.Edits != int64(filler+5) {
			t.Errorf("wrote %+v", w)
		}
		want["a"], want["old"], want["back"] = doc("a", `"x":3,"y":2`), doc("old", `"y":2`), doc("back", `"z":1`)
		same(t, p.all(p.Head()), want)
		same(t, p.all(history.Settled(p.settle().Hash)), want)
	}
}

func TestImportSkipsWhatTheHeadShows(t *testing.T) {
	p := newSea(t, 6).add()
	docs, want := sightings(0, 3000)
	id, _ := sighting(5)
	first := must(p.Import(ctx, lines(append([]string{doc(id, `"replaced":true`)}, docs...)...), ImportOptions{}))
	if first.Lines != 3001 || first.Edits != 3000 {
		t.Errorf("the first import wrote %+v", first)
	}
	for _, state := range []string{"pending", "settled"} {
		if w := must(p.Import(ctx, lines(docs...), ImportOptions{})); w.Edits != 0 || !w.Root.IsZero() {
			t.Errorf("importing %s records again wrote %+v", state, w)
		}
		same(t, p.all(p.Head()), want)
		p.settle()
	}
	want[id], want["new"] = doc(id, `"x":1`), doc("new", "")
	if w := must(p.Import(ctx, lines(append(docs, want[id], want["new"])...), ImportOptions{})); w.Edits != 2 {
		t.Errorf("importing two changes wrote %+v", w)
	}
	same(t, p.all(p.Head()), want)
}

func TestEveryCommitOfALongRunCanBeRead(t *testing.T) {
	p := newSea(t, 6).add()
	roots := map[int]history.Version{}
	for n := range history.MaxCommits + 3 {
		root := p.commit(put("a", fmt.Sprint(`"n":`, n)))
		if n%1024 == 0 || n >= history.MaxCommits-1 {
			roots[n] = must(p.Resolve(ctx, root.String()[:13])).Version
		}
	}
	if tips := p.Head().Tips; len(tips) != 1 {
		t.Errorf("one script made %d writers", len(tips))
	}
	p.restart()
	for n, v := range roots {
		want := map[string]string{"a": doc("a", fmt.Sprint(`"n":`, n))}
		same(t, p.all(p.at(v.Tips[0].Hash)), want)
		same(t, p.all(history.Settled(must(p.Merge(ctx, v)).Hash)), want)
	}
}

func TestWritersReadersAndSettlingAtOnce(t *testing.T) {
	p := newSea(t, 3).add()
	const writers, each = 3, 40
	var wg sync.WaitGroup
	for w := range writers {
		wg.Go(func() {
			id := fmt.Sprint("w", w)
			p.commit(put(id, ""))
			for n := range each {
				root := p.commit(patch(id, fmt.Sprint(`"n":`, n)))
				for _, v := range []history.Version{p.at(root), p.Head()} {
					if got := p.all(v)[id]; got != doc(id, fmt.Sprint(`"n":`, n)) {
						t.Errorf("after writing %d, read %s", n, got)
					}
				}
			}
		})
	}
	wg.Go(func() {
		for range each {
			p.settle()
		}
	})
	wg.Wait()
	p.settle()
	p.verify(p.Head())
	if log := must(p.Log(ctx, p.Head(), 0)); len(log) != writers*(each+1) {
		t.Errorf("the log has %d commits", len(log))
	}
}

func TestALargeImportIsAChainThatJoinsTheHeadWhole(t *testing.T) {
	if sampling() {
		t.Skip("parses 70 MB")
	}
	p := newSea(t, 6).add()
	want, docs := map[string]string{}, []string{doc("0", `"first":true`)}
	for n := range partBlocks*blockBytes>>20 + 6 {
		id := fmt.Sprint(n)
		want[id] = doc(id, `"x":"`+strings.Repeat("x", 1<<20-100)+`"`)
		docs = append(docs, want[id])
	}
	if _, err := p.Import(ctx, lines(append(docs, "{")...), ImportOptions{}); !errors.Is(err, op.ErrBadInput) || !p.Head().IsSettled() {
		t.Fatalf("a bad last line: %v", err)
	}
	w := must(p.Import(ctx, lines(docs...), ImportOptions{}))
	p.restart()
	if tips := p.Head().Tips; len(tips) != 1 || tips[0].Seq != 2 || tips[0].Hash != w.Root {
		t.Errorf("the import left the tips %v", tips)
	}
	same(t, p.all(p.Head()), want)
	settled := p.settle().Hash
	same(t, p.all(history.Settled(settled)), want)
	must(Revert(ctx, p.DB, must(p.Resolve(ctx, settled.String())), "", nil))
	same(t, p.all(p.Head()), map[string]string{})
}

func TestAHistoryThatIsCutShortSaysSo(t *testing.T) {
	p := newSea(t, 6).add()
	p.commit(put("a", `"n":1`))
	first := p.settle()
	p.commit(patch("a", `"n":2`))
	p.settle()
	named, _, err := p.names.Get(first.Hash)
	check(t, err)
	must(p.GiveUp(named))
	if changes, whole, err := p.history(ctx, p.Head(), "a", 2); err != nil || !whole || len(changes) != 2 {
		t.Errorf("a search found %d of 2 edits, whole %v: %v", len(changes), whole, err)
	}
	if changes, whole, err := p.history(ctx, p.Head(), "a", 1); err != nil || whole || len(changes) != 1 {
		t.Errorf("with too many edits to search it found %d, whole %v: %v", len(changes), whole, err)
	}
}
