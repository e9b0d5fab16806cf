package atlas_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/revert"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
)

func TestFromImportToSettledRoot(t *testing.T) {
	p := NewSea(t, 6).Add()
	docs, want := Sightings(0, 2000)
	imported := Must(importer.New(p.DB).Import(ctx, Lines(docs...), importer.Options{Message: "first"}))
	if imported.Lines != 2000 || imported.New != 2000 {
		t.Fatalf("imported %+v", imported)
	}
	before := maps.Clone(want)
	gone, _ := Sighting(1)
	p.CommitLines(Put("new", `"x":1`), Patch("new", `"y":2`), Remove(gone))
	want["new"] = Doc("new", `"x":1,"y":2`)
	delete(want, gone)
	Same(t, p.All(p.Head()), want)
	p.CheckSound(p.Head())

	pending := p.Head()
	root := p.Settle()
	p.Restart()
	if !p.Head().Equal(history.Settled(root.Hash)) {
		t.Fatalf("the head is %v after settling", p.Head())
	}
	p.CheckSound(p.Head())
	Same(t, p.All(p.Head()), want)
	Same(t, p.All(pending), want)
	Same(t, p.All(p.At(imported.Root)), before)

	var changed []string
	Check(t, p.Views.Diff(ctx, view.DiffQuery{From: p.At(imported.Root), To: p.Head()}, func(d view.Difference) error {
		changed = append(changed, fmt.Sprint(string(d.ID), " ", d.Before.Live(), d.After.Live()))
		return nil
	}))
	if !slices.Equal(changed, []string{"new false true", gone + " true false"}) {
		t.Errorf("the diff is %q", changed)
	}
	if log := Must(blame.Log(ctx, p.DB, p.Head(), 0)); len(log) != 2 || log[1].Message != "first" || log[1].Hash != imported.Root {
		t.Errorf("the log is %+v", log)
	}
	if trail, whole, err := blame.History(ctx, p.DB, p.Head(), gone); err != nil || !whole || len(trail) != 2 || trail[1].Hash != imported.Root {
		t.Errorf("the history of a deleted record is %+v", trail)
	}
}

func TestBadInputNamesItsLineAndChangesNothing(t *testing.T) {
	p := NewSea(t, 4).Add()
	p.CommitLines(Put("a", ""), Put("big", `"x":"`+strings.Repeat("x", 600<<10)+`"`), Put("gone", ""))
	p.CommitLines(Remove("gone"))
	head := p.Head()
	var many []string
	for n := range 8000 {
		many = append(many, Put(Sighting(n)))
	}
	for line, edits := range map[int][]string{
		1:    {Patch("nobody", `"x":1`)},
		2:    {Put("b", ""), Remove("gone")},
		3:    {"", Remove("a"), Patch("a", `"x":1`)},
		4:    {Put("z", ""), "", "", Remove("z2"), Remove("b2")},
		5:    {"", "", "", "\r", `{"op":`},
		6:    {"", "", "", "", "", Patch("big", `"y":"`+strings.Repeat("y", 600<<10)+`"`)},
		7:    {"", "", "", "", "", "", strings.Repeat("x", 9<<20)},
		8001: append(slices.Clone(many), "nonsense"),
		7001: slices.Insert(append(slices.Clone(many), Remove("a0")), 7000, Remove("z")),
	} {
		_, err := p.Commit(ctx, Lines(edits...), nil, "")
		if !errors.Is(err, op.ErrBadInput) || !strings.HasPrefix(err.Error(), fmt.Sprintf("line %d:", line)) {
			t.Errorf("want bad input on line %d, got %.200v", line, err)
		}
	}
	if p.Restart(); !p.Head().Equal(head) {
		t.Error("a refused commit moved the head")
	}
}

func TestEditsInOneCommitTakeEffectInOrder(t *testing.T) {
	for _, filler := range []int{0, 12000} {
		sea := NewSea(t, 8)
		sea.Memory = 256 << 10
		p := sea.Add()
		p.CommitLines(Put("old", `"x":0`), Put("back", `"x":0`), Put("gone", ""))
		edits := []string{Put("a", `"x":1`), Patch("old", `"y":1`), Remove("back"), Put("brief", ""), Patch("gone", `"x":1`)}
		docs, want := Sightings(0, filler)
		for _, d := range docs {
			edits = append(edits, `{"op":"put","doc":`+d+`}`)
		}
		edits = append(edits, Patch("a", `"y":2`), Patch("old", `"y":2,"x":null`), Put("back", `"z":1`), Remove("brief"), Remove("gone"), Patch("a", `"x":3`))
		w := Must(p.Commit(ctx, Lines(edits...), nil, ""))
		if w.Lines != int64(len(edits)) || w.Edits != int64(filler+5) {
			t.Errorf("wrote %+v", w)
		}
		want["a"], want["old"], want["back"] = Doc("a", `"x":3,"y":2`), Doc("old", `"y":2`), Doc("back", `"z":1`)
		Same(t, p.All(p.Head()), want)
		Same(t, p.All(history.Settled(p.Settle().Hash)), want)
	}
}

func TestImportSkipsWhatTheHeadShows(t *testing.T) {
	p := NewSea(t, 6).Add()
	docs, want := Sightings(0, 3000)
	id, _ := Sighting(5)
	first := Must(importer.New(p.DB).Import(ctx, Lines(append(slices.Clip(docs), Doc(id, `"again":true`))...), importer.Options{}))
	if first.Lines != 3001 || first.New != 3001 || first.Numbered.Count != 1 {
		t.Errorf("the first import wrote %+v", first)
	}
	docs, want[id+"#2"] = append(docs, Doc(id, `"again":true`)), Doc(id+"#2", `"again":true`)
	for _, state := range []string{"pending", "settled"} {
		if w := Must(importer.New(p.DB).Import(ctx, Lines(docs...), importer.Options{})); w.Unchanged != 3001 || p.LastRun(w.Root).Edits != 0 {
			t.Errorf("importing %s records again wrote %+v", state, w)
		}
		Same(t, p.All(p.Head()), want)
		p.Settle()
	}
	want[id], want["new"] = Doc(id, `"x":1`), Doc("new", "")
	docs[5] = want[id]
	if w := Must(importer.New(p.DB).Import(ctx, Lines(append(docs, want["new"])...), importer.Options{})); p.LastRun(w.Root).Edits != 2 {
		t.Errorf("importing two changes wrote %+v", w)
	}
	Same(t, p.All(p.Head()), want)
}

func TestEveryCommitOfALongRunCanBeRead(t *testing.T) {
	p := NewSea(t, 6).Add()
	roots := map[int]history.Version{}
	for n := range history.MaxCommits + 3 {
		root := p.CommitLines(Put("a", fmt.Sprint(`"n":`, n)))
		if n%1024 == 0 || n >= history.MaxCommits-1 {
			roots[n] = Must(p.Roots.Resolve(ctx, root.String()[:13])).Version
		}
	}
	if tips := p.Head().Tips; len(tips) != 1 {
		t.Errorf("one script made %d writers", len(tips))
	}
	p.Restart()
	for n, v := range roots {
		want := map[string]string{"a": Doc("a", fmt.Sprint(`"n":`, n))}
		Same(t, p.All(p.At(v.Tips[0].Hash)), want)
		Same(t, p.All(history.Settled(Must(p.Roots.Merge(ctx, v)).Hash)), want)
	}
}

//test:race
func TestWritersReadersAndSettlingAtOnce(t *testing.T) {
	p := NewSea(t, 3).Add()
	const writers, each = 3, 40
	var wg sync.WaitGroup
	for w := range writers {
		wg.Go(func() {
			id := fmt.Sprint("w", w)
			p.CommitLines(Put(id, ""))
			for n := range each {
				root := p.CommitLines(Patch(id, fmt.Sprint(`"n":`, n)))
				for _, v := range []history.Version{p.At(root), p.Head()} {
					if got := p.All(v)[id]; got != Doc(id, fmt.Sprint(`"n":`, n)) {
						t.Errorf("after writing %d, read %s", n, got)
					}
				}
			}
		})
	}
	wg.Go(func() {
		for range each {
			p.Settle()
		}
	})
	wg.Wait()
	p.Settle()
	p.CheckSound(p.Head())
	if log := Must(blame.Log(ctx, p.DB, p.Head(), 0)); len(log) != writers*(each+1) {
		t.Errorf("the log has %d commits", len(log))
	}
}

func TestALargeImportIsAChainThatJoinsTheHeadWhole(t *testing.T) {
	if Sampling() {
		t.Skip("parses 70 MB")
	}
	p := NewSea(t, 6).Add()
	want, docs := map[string]string{}, []string{}
	for n := range atlas.PartBytes>>20 + 6 {
		id := fmt.Sprint(n)
		want[id] = Doc(id, `"x":"`+strings.Repeat("x", 1<<20-100)+`"`)
		docs = append(docs, want[id])
	}
	docs, want["0#2"] = append(docs, Doc("0", `"last":true`)), Doc("0#2", `"last":true`)
	if _, err := importer.New(p.DB).Import(ctx, Lines(append(docs, "{")...), importer.Options{}); !errors.Is(err, op.ErrBadInput) || !p.Head().IsSettled() {
		t.Fatalf("a bad last line: %v", err)
	}
	w := Must(importer.New(p.DB).Import(ctx, Lines(docs...), importer.Options{}))
	p.Restart()
	if tips := p.Head().Tips; len(tips) != 1 || tips[0].Seq != 2 || tips[0].Hash != w.Root {
		t.Errorf("the import left the tips %v", tips)
	}
	Same(t, p.All(p.Head()), want)
	settled := p.Settle().Hash
	Same(t, p.All(history.Settled(settled)), want)
	Must(revert.Run(ctx, p.DB, Must(p.Roots.Resolve(ctx, settled.String())), revert.Options{}))
	Same(t, p.All(p.Head()), map[string]string{})
}
