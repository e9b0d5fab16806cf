package tags_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func TestMerge_OutlivesThePeerThatMadeIt(t *testing.T) {
	t.Parallel()
	for name, maker := range map[string]func(*Fleet) *TestPeer{
		"station": func(f *Fleet) *TestPeer { return f.Stations[2] },
		"boat":    func(f *Fleet) *TestPeer { return f.Join("boat") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 3, 5)
			f.Load(20)
			p, reader := maker(f), f.Join("reader")
			_, merged, want := unionAndMerge(f, p)
			p.MustSync()
			f.AwaitAllCopies()
			f.Stations[0].Reopen(f.Stations[0].Options(), f.Stations[0].Wipe)
			f.AwaitAllCopies()
			f.Drop(p)
			reader.Shows(merged, want[merged])
			Stop(reader)
			Stop(f.Stations[1:]...)
			f.Stations[0].Shows(merged, want[merged])
		})
	}
}

func TestMerge_AtSeaIsToldAtTheNextCall(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	base := boat.MustSync().Root
	f.CutOff(true)
	boat.Restart()
	var roots []string
	for n := range 3 {
		roots = append(roots, Must(boat.Commit(Patient, strings.NewReader(Put(n)), CommitOptions{Parent: base})).Root)
	}
	merged := Must(boat.Merge(Patient, roots[:2]))
	want := boat.All(merged)
	f.CutOff(false)
	boat.MustSync()
	Stop(boat)
	f.Join("reader").Shows(merged, want)
	f.Stations[0].Shows(merged, want)
}

func TestMerge_IsCollectedOnEveryPeer(t *testing.T) {
	t.Parallel()
	t.Run("with_the_root_under_it", func(t *testing.T) { collectMerge(t, false) })
	t.Run("over_a_tagged_root", func(t *testing.T) { collectMerge(t, true) })
}

func collectMerge(t *testing.T, baseStays bool) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	maker := f.Stations[2]
	_, merged, _ := unionAndMerge(f, maker)
	named, _, err := history.Names{Store: maker.Core().Store}.Get(Must(chunk.ParseHash(merged)))
	base := Must(named, err).MadeOf.Bases[0].String()
	f.Stations[0].Rewrite(20, 1)
	if baseStays {
		Must(maker.Tag(Patient, "base", base))
	}
	o := maker.Options()
	o.Retention = Brief
	f.Reopen(o)
	if !baseStays {
		f.AwaitCollected(base)
	}
	for _, s := range f.Stations {
		Eventually(t, "a station had let the merge expire", func() bool {
			s.MustCollect()
			return Must(history.Aliases{Store: s.Core().Store}.Find(Patient, merged))[0].Collected
		})
	}
	Eventually(t, "its maker had collected it", func() bool { maker.MustCollect(); return maker.HasGivenUp(merged) })
	boat := f.Join("boat")
	read := func(when string) {
		for i, p := range []*TestPeer{f.Stations[0], f.Stations[1], boat} {
			if _, err := p.Ask(Patient, Query{Root: merged}); !errors.Is(err, ErrCollected) {
				t.Errorf("while %s, a read on peer %d ends with: %v", when, i, err)
			}
		}
	}
	read("its maker is up")
	Stop(maker)
	read("its maker is gone")
}

func TestMerge_ThatWasCollectedHereIsGotFromAStationThatSettledIt(t *testing.T) {
	t.Parallel()
	_, merger, boat, merged := anothersMerge(t)
	Check(t, boat.Untag(Patient, "paper"))
	boat.Reopen(Options{Retention: Brief})
	Eventually(t, "the merge was collected", func() bool { boat.MustCollect(); return boat.HasGivenUp(merged) })
	if settled := merger.MustSync().Root; settled != merged {
		t.Fatalf("the stations settled %s, and not %s", settled, merged)
	}
	boat.Restart()
	want := Must(merger.Get(Patient, IDOf(100), merged))
	if got, err := boat.Get(Patient, IDOf(100), merged); err != nil || string(got.Doc) != string(want.Doc) {
		t.Errorf("the record is %s, and not %s: %v", got.Doc, want.Doc, err)
	}
}

func TestMerge_OutlastsItsTag(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	station, maker := f.Stations[0], f.Join("boat")
	Must(maker.Tag(Patient, "base", maker.MustSync().Root))
	merged := Must(maker.Merge(Patient, []string{maker.MustCommit(Put(100))}))
	Must(maker.Tag(Patient, "paper", merged))
	station.MustCommit(Put(101))
	station.MustSync()
	maker.MustSync()
	time.Sleep(2 * time.Second) // a merge's age is counted in seconds
	station.CollectWith(Brief)
	Check(t, maker.Untag(Patient, "paper"))
	Stop(maker)
	if _, err := f.Join("reader").Ask(Patient, Query{Root: merged}); err != nil {
		t.Errorf("just after its tag went, a read says: %v", err)
	}
}
