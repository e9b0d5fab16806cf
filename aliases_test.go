package tidewater

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/store/chunk"
	"tidewater/test/knownbug"
)

// unionAndMerge returns two roots that only p knows, and their records. The stations have settled neither set of commits by itself.
func (f *fleet) unionAndMerge(p *testPeer) (union, merged string, want map[string][]string) {
	base := must(chunk.ParseHash(p.sync().Root))
	var tips []history.Tip
	var boats []*testPeer
	for n := range 3 {
		boat := f.join("boat")
		boat.sync()
		boat.commit(put(100 + n))
		boats, tips = append(boats, boat), append(tips, boat.db.Head().Tips...)
	}
	for _, boat := range boats {
		boat.sync()
	}
	p.sync()
	union = must(p.db.Name(patient, history.Settled(base).With(tips[0], tips[2]))).Hash.String()
	merged = must(p.Merge(patient, []string{tips[1].Hash.String(), tips[2].Hash.String()}))
	return union, merged, map[string][]string{union: p.all(union), merged: p.all(merged)}
}

func (p *testPeer) showsAll(want map[string][]string) {
	p.t.Helper()
	for root, records := range want {
		p.shows(root, records)
	}
}

func TestRetireHandsOnTheUnionsAndMergesThatItHasNamed(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	_, _, want := f.unionAndMerge(f.stations[2])
	// The second has only what the first has handed on, and the station that stays joins after that.
	check(t, f.stations[2].Retire(patient, ""))
	f.drop(f.stations[2])
	f.join("boat").showsAll(want)
	last := f.join("station").serve(ServeOptions{ManualSync: true})
	leaving := slices.Clone(f.stations)
	f.stations = append(f.stations, last)
	f.awaitAllCopies()
	reader := f.join("reader")
	for _, s := range leaving {
		check(t, s.Retire(patient, ""))
		reader.sync()
		f.drop(s)
	}
	reader.showsAll(want)
	last.showsAll(want)
}

func TestATaggedUnionOrMergeOutlivesTheBoatThatNamedIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	boat := f.join("boat")
	union, merged, want := f.unionAndMerge(boat)
	must(boat.Tag(patient, "union", union))
	must(boat.Tag(patient, "merged", merged))
	boat.sync()
	stop(boat)
	f.awaitAllCopies()
	f.stations[0].reopen(f.stations[0].options(), f.stations[0].wipe)
	f.awaitAllCopies()
	for _, s := range f.stations {
		if found := must(history.Aliases{Store: s.store}.Find(patient, "")); len(found) != 2 {
			t.Fatalf("a station has the aliases %v", found)
		}
	}
	other := f.join("boat")
	other.showsAll(want)
	other.shows(union[:12], want[union])

	other.reopen(Options{Retention: brief})
	eventually(t, "the merge was collected", func() bool { other.collect(); return other.hasGivenUp(merged) })
	other.restart()
	other.showsAll(want)
	f.stations[0].showsAll(want)

	start(boat)
	check(t, boat.Untag(patient, "union"))
	for _, s := range f.stations {
		eventually(t, "the alias had gone with its tag", func() bool { return len(must(history.Aliases{Store: s.store}.Find(patient, ""))) == 1 })
	}
}

func TestAliasesThatWereHandedOnOutliveEveryDisk(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 5)
	f.load(20)
	_, _, want := f.unionAndMerge(f.stations[3])
	check(t, f.stations[3].Retire(patient, ""))
	f.drop(f.stations[3])
	for _, s := range f.stations {
		f.awaitAllCopies()
		s.reopen(s.options(), s.wipe)
	}
	f.awaitAllCopies()
	for _, s := range f.stations {
		for root := range want {
			if len(must(history.Aliases{Store: s.store}.Find(patient, root))) == 0 {
				t.Fatalf("a station has no alias for %s", root)
			}
		}
	}
	f.join("boat").showsAll(want)
}

func TestABoatThatHasCollectedATaggedMergeDoesNotHideIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	boat, other := f.join("boat"), f.join("boat")
	_, merged, want := f.unionAndMerge(boat)
	must(boat.Tag(patient, "merged", merged))
	boat.sync()
	stop(boat)
	other.shows(merged, want[merged])
	other.reopen(Options{Retention: brief})
	eventually(t, "the merge was collected", func() bool { other.collect(); return other.hasGivenUp(merged) })
	other.serve(ServeOptions{ManualSync: true}).sync()
	eventually(t, "the boat attended", func() bool { return len(f.stations[0].node.Attending()) > 0 })
	f.join("boat").shows(merged, want[merged])
}

func TestStationsAnswerFromNoFalseAliasAndKeepOnlySoMany(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	boat, liar := f.join("boat"), f.join("reader")
	union, merged, _ := f.unionAndMerge(boat)
	aliasOf := func(root string) history.Alias {
		alias, _ := history.AliasOf(patient, boat.store, must(boat.db.Resolve(patient, root)))
		return alias
	}
	u, m := aliasOf(union), aliasOf(merged)
	madeUp := *m.Merged
	madeUp.Log = must(history.LogOf(patient, boat.store, u.Version))
	base := must(history.LoadRoot(patient, boat.store, u.Version.Bases[0]))
	falseBase := history.NewRoot(base.Bits, chunk.Hash{}, base.Log)
	check(t, f.stations[0].store.Put(falseBase.Chunk(), chunk.Chunk{}))
	passed := must(history.Beyond(patient, boat.store, boat.db.Empty(), base))[0]
	passed.Hash = u.Hash
	claim := func(aliases ...history.Alias) {
		c := exchange.Claim{Tags: map[string][]chunk.Hash{}, Aliases: map[string]history.Alias{}}
		for i, alias := range aliases {
			id := fmt.Sprint(len(aliases), "-", i)
			c.Tags[id], c.Aliases[id] = nil, alias
		}
		must(liar.x.ClaimAt(patient, f.stations[0].self.ID(), c))
	}
	liar.sync()
	claim(
		history.Alias{Hash: u.Hash},
		history.Alias{Hash: u.Hash, Version: m.Version},
		history.Alias{Hash: u.Hash, Version: u.Version.With(passed)},
		history.Alias{Hash: u.Hash, Version: history.Settled(falseBase.Hash).With(u.Version.Tips...)},
		history.Alias{Hash: u.Hash, Version: m.Version, Merged: m.Merged},
		history.Alias{Hash: m.Hash, Version: u.Version, Merged: m.Merged},
		history.Alias{Hash: m.Hash, Version: u.Version, Merged: &madeUp},
	)
	claim(slices.Repeat([]history.Alias{u}, exchange.MaxAliasBytes/len(history.Marshal(u))+1)...)
	aliases := history.Aliases{Store: f.stations[0].store}
	if found := must(aliases.Find(patient, "")); len(found) > 0 {
		t.Fatalf("the station believes %v", found)
	}
	claim(u, m)
	if found := must(aliases.Find(patient, "")); len(found) != 2 {
		t.Fatalf("the station believes %v, and not the two true aliases", found)
	}
}

func TestKnownBugAnUntaggedUnionIsLostWithItsStationsDisk(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "could not find root", func(t *testing.T) {
		f := newFleet(t, 3, 5)
		f.load(20)
		s := f.stations[2]
		union, _, _ := f.unionAndMerge(s)
		f.awaitAllCopies()
		s.reopen(s.options(), s.wipe)
		f.awaitAllCopies()
		_, err := s.ask(WithTimeout(patient, 3*time.Second), Query{Root: union})
		check(t, err)
	})
}
