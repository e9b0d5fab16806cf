package tags_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// Copies of a folder are one member.
func TestACopyWithdrawsOnlyTheTagsThatItKnew(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	station, boat, twin := f.Stations[0], f.Join("boat"), f.Join("boat")
	var roots []string
	for generation := range 5 {
		roots = append(roots, station.Rewrite(20, generation+1))
	}
	inherited, both, own, moved := roots[0], roots[1], roots[2], roots[3]
	Must(boat.Tag(Patient, "inherited", inherited))
	boat.Reopen(Options{}, func() {
		twin.Reopen(Options{}, func() {
			Check(t, os.RemoveAll(twin.Dir))
			Check(t, os.CopyFS(twin.Dir, os.DirFS(boat.Dir)))
		})
	})
	Must(twin.Tag(Patient, "both", both))
	Must(boat.Tag(Patient, "both", both))
	Check(t, boat.Untag(Patient, "inherited"))
	Must(twin.Tag(Patient, "own", own))
	Must(boat.Tag(Patient, "both", moved))
	Check(t, boat.Untag(Patient, "both"))

	f.Reopen(Options{Retention: Brief})
	Eventually(t, "the untagged root was collected", func() bool { station.MustCollect(); return station.IsCollected(moved) })
	for i, root := range roots[:3] {
		if station.IsCollected(root) {
			t.Errorf("root %d was collected, although the copy has a tag on it", i)
		}
	}
	Check(t, twin.Untag(Patient, "inherited"))
	Eventually(t, "the root went with its last tag", func() bool { station.MustCollect(); return station.IsCollected(inherited) })
}

func TestATagOfAnothersMergeOutlivesThatPeer(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(50)
	station, merger := f.Stations[0], f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	boat, older := f.Join("boat"), f.Join("boat")
	merger.MustSync()
	own := merger.MustCommit(Put(100))
	station.MustCommit(Put(101))
	merged := Must(merger.Merge(Patient, []string{own, station.MustSync().Root}))
	want := merger.All(merged)
	Eventually(t, "the boat attended", func() bool { return len(station.Core().Node.Attending()) == 1 })
	Check(t, older.Core().DB.Roots.Tag("paper", Must(older.Core().DB.Roots.Resolve(Patient, merged)))) // as older builds did
	Must(boat.Tag(Patient, "paper", merged))
	station.MustCommit(Put(102))
	station.MustSync()
	merger.MustSync()
	Stop(merger)
	boat.Shows("paper", want)
	older.Shows("paper", want)
}

// mergedFork returns a boat that was resumed from a snapshot, and its merge of both its histories, which the station has not settled.
func mergedFork(t *testing.T) (f *Fleet, boat *TestPeer, merged string) {
	f = NewFleet(t, 1, 5)
	f.Stations[0].MarkerPath()
	f.Load(200)
	boat = f.Join("boat")
	boat.MustSync()
	boat.MustCommit(Put(1000))
	note := boat.NoteOfLastCommit()
	Stop(boat)
	restore := boat.BackUp()
	Start(boat)
	boat.MustCommit(Put(1001))
	one := boat.MustSync().Root
	restore()
	Check(t, os.WriteFile(note, nil, 0o600))
	Start(boat)
	return f, boat, Must(boat.Merge(Patient, []string{one, boat.MustCommit(Put(1002))}))
}

func TestATagOfAMergedForkKeepsTheRootsUnderIt(t *testing.T) {
	t.Parallel()
	f, boat, merged := mergedFork(t)
	Must(boat.Tag(Patient, "paper", merged))
	station := f.Stations[0]
	station.Rewrite(200, 1)
	station.Rewrite(200, 2)
	Eventually(t, "old roots were collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	under := Must(boat.Core().DB.Roots.Tags())["paper"]
	if claims, _, err := boat.Core().DB.Roots.TagClaims(); err != nil || len(claims) != 1 || !under.Hearsay {
		t.Fatalf("the tag is %+v, and claims %v: %v", under, claims, err)
	} else {
		for _, roots := range claims {
			if len(roots) < 2 {
				t.Fatalf("the tag claims only %v", roots)
			}
		}
	}
	if n := len(boat.All("paper")); n != 203 {
		t.Errorf("the tagged root has %d records", n)
	}
}

func TestMerge_OfAForkOutlivesThePeerThatMadeIt(t *testing.T) {
	t.Parallel()
	f, boat, merged := mergedFork(t)
	Must(boat.Tag(Patient, "paper", merged))
	f.Stations[0].MustCommit(Put(2000)) // so that the shore never settles that very root
	f.Stations[0].MustSync()
	boat.MustSync()
	want := boat.All(merged)
	Stop(boat)
	f.Join("boat").Shows(merged, want)
	f.Stations[0].Shows(merged, want)
}

// Nobody else knows what such a root was merged from, so a tag could hold it only while the merger does.
func TestAnothersMergeOfAForkCannotBeTagged(t *testing.T) {
	t.Parallel()
	f, merger, merged := mergedFork(t)
	merger.MustServe(ServeOptions{ManualSync: true})
	Eventually(t, "the boat attended", func() bool { return len(f.Stations[0].Core().Node.Attending()) == 1 })
	other := f.Join("boat")
	if _, err := other.Tag(Patient, "paper", merged); !errors.Is(err, ErrUnreachable) || len(Must(other.Core().DB.Roots.Tags())) > 0 {
		t.Fatalf("a tag was made that needs the merger: %v", err)
	}
	settled := merger.MustSync().Root
	want := merger.All(settled)
	Must(other.Tag(Patient, "paper", settled))
	Stop(merger)
	other.Shows("paper", want)
}

// anothersMerge returns a serving boat, its merge, and a second boat that has tagged that.
func anothersMerge(t *testing.T) (station, merger, tagger *TestPeer, merged string) {
	f := NewFleet(t, 1, 5)
	f.Load(50)
	station, merger, tagger = f.Stations[0], f.Join("boat").MustServe(ServeOptions{ManualSync: true}), f.Join("boat")
	merger.MustSync()
	own := merger.MustCommit(Put(100))
	station.MustCommit(Put(101))
	merged = Must(merger.Merge(Patient, []string{own, station.MustSync().Root}))
	Eventually(t, "the boat attended", func() bool { return len(station.Core().Node.Attending()) == 1 })
	Must(tagger.Tag(Patient, "paper", merged))
	return station, merger, tagger, merged
}

func TestAMergeThatWasCollectedHereIsMadeAgainForATag(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(*TestPeer, string){
		"after a read":  func(p *TestPeer, root string) { Must(p.Get(Patient, IDOf(0), root)) },
		"after a merge": func(p *TestPeer, root string) { Must(p.Merge(Patient, []string{root})) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, merger, boat, merged := anothersMerge(t)
			want := merger.All(merged)
			Check(t, boat.Untag(Patient, "paper"))
			boat.Reopen(Options{Retention: Brief})
			Eventually(t, "the merge was collected", func() bool { boat.MustCollect(); return boat.HasGivenUp(merged) })
			boat.MustCollect()
			boat.Restart()
			use(boat, merged)
			Must(boat.Tag(Patient, "paper", merged))
			Stop(merger)
			if got, err := boat.Ask(Patient, Query{Root: "paper"}); err != nil || !slices.Equal(got, want) {
				t.Errorf("the tag has %d records of %d: %v", len(got), len(want), err)
			}
		})
	}
}

func TestAMergeCanBeSharedOnceTheStationsHaveSettledItToo(t *testing.T) {
	t.Parallel()
	station, merger, boat, merged := anothersMerge(t)
	if _, err := boat.ShareTag(Patient, "all", merged); !errors.Is(err, ErrBadInput) {
		t.Fatalf("a root that only boats have was shared: %v", err)
	}
	if settled := merger.MustSync().Root; settled != merged {
		t.Fatalf("the stations settled %s, and not %s", settled, merged)
	}
	station.MustCommit(Put(102))
	station.MustSync()
	Must(boat.ShareTag(Patient, "all", merged))
}

// unionAndMerge returns two roots that only p knows, and their records. The stations have settled neither set of commits by itself.
func unionAndMerge(f *Fleet, p *TestPeer) (union, merged string, want map[string][]string) {
	base := Must(chunk.ParseHash(p.MustSync().Root))
	var tips []history.Tip
	var boats []*TestPeer
	for n := range 3 {
		boat := f.Join("boat")
		boat.MustSync()
		boat.MustCommit(Put(100 + n))
		boats, tips = append(boats, boat), append(tips, boat.Core().DB.Head().Tips...)
	}
	for _, boat := range boats {
		boat.MustSync()
	}
	p.MustSync()
	union = Must(p.Core().DB.Roots.Name(Patient, history.Settled(base).With(tips[0], tips[2]))).Hash.String()
	merged = Must(p.Merge(Patient, []string{tips[1].Hash.String(), tips[2].Hash.String()}))
	return union, merged, map[string][]string{union: p.All(union), merged: p.All(merged)}
}

func TestRetireHandsOnTheUnionsAndMergesThatItHasNamed(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	_, _, want := unionAndMerge(f, f.Stations[2])
	// The second has only what the first has handed on, and the station that stays joins after that.
	Check(t, f.Stations[2].Retire(Patient, ""))
	f.Drop(f.Stations[2])
	f.Join("boat").ShowsAll(want)
	last := f.Join("station").MustServe(ServeOptions{ManualSync: true})
	leaving := slices.Clone(f.Stations)
	f.Stations = append(f.Stations, last)
	f.AwaitAllCopies()
	reader := f.Join("reader")
	for _, s := range leaving {
		Check(t, s.Retire(Patient, ""))
		reader.MustSync()
		f.Drop(s)
	}
	reader.ShowsAll(want)
	last.ShowsAll(want)
}

func TestATaggedUnionOrMergeOutlivesTheBoatThatNamedIt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	boat := f.Join("boat")
	union, merged, want := unionAndMerge(f, boat)
	Must(boat.Tag(Patient, "union", union))
	Must(boat.Tag(Patient, "merged", merged))
	boat.MustSync()
	Stop(boat)
	f.AwaitAllCopies()
	f.Stations[0].Reopen(f.Stations[0].Options(), f.Stations[0].Wipe)
	f.AwaitAllCopies()
	for _, s := range f.Stations {
		if found := Must(history.Aliases{Store: s.Core().Store}.Find(Patient, "")); len(found) != 2 {
			t.Fatalf("a station has the aliases %v", found)
		}
	}
	other := f.Join("boat")
	other.ShowsAll(want)
	other.Shows(union[:12], want[union])

	other.Reopen(Options{Retention: Brief})
	Eventually(t, "the merge was collected", func() bool { other.MustCollect(); return other.HasGivenUp(merged) })
	other.Restart()
	other.ShowsAll(want)
	f.Stations[0].ShowsAll(want)

	Start(boat)
	Check(t, boat.Untag(Patient, "union"))
	for _, s := range f.Stations {
		Eventually(t, "the alias had gone with its tag", func() bool {
			ofTags := func(root string) int {
				return len(history.Aliases{Store: s.Core().Store}.Of(Must(chunk.ParseHash(root)), "tag/"))
			}
			return ofTags(union) == 0 && ofTags(merged) == 1
		})
	}
}

func TestAliasesThatWereHandedOnOutliveEveryDisk(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 5)
	f.Load(20)
	_, _, want := unionAndMerge(f, f.Stations[3])
	Check(t, f.Stations[3].Retire(Patient, ""))
	f.Drop(f.Stations[3])
	for _, s := range f.Stations {
		f.AwaitAllCopies()
		s.Reopen(s.Options(), s.Wipe)
	}
	f.AwaitAllCopies()
	for _, s := range f.Stations {
		for root := range want {
			if len(Must(history.Aliases{Store: s.Core().Store}.Find(Patient, root))) == 0 {
				t.Fatalf("a station has no alias for %s", root)
			}
		}
	}
	f.Join("boat").ShowsAll(want)
}

func TestABoatThatHasCollectedATaggedMergeDoesNotHideIt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat, other := f.Join("boat"), f.Join("boat")
	_, merged, want := unionAndMerge(f, boat)
	Must(boat.Tag(Patient, "merged", merged))
	boat.MustSync()
	Stop(boat)
	other.Shows(merged, want[merged])
	other.Reopen(Options{Retention: Brief})
	Eventually(t, "the merge was collected", func() bool { other.MustCollect(); return other.HasGivenUp(merged) })
	other.MustServe(ServeOptions{ManualSync: true}).MustSync()
	Eventually(t, "the boat attended", func() bool { return len(f.Stations[0].Core().Node.Attending()) > 0 })
	f.Join("boat").Shows(merged, want[merged])
}

func TestStationsAnswerFromNoFalseAliasAndKeepOnlySoMany(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat, liar := f.Join("boat"), f.Join("reader")
	union, merged, _ := unionAndMerge(f, boat)
	aliasOf := func(root string) history.Alias {
		alias, _ := history.AliasOf(Patient, boat.Core().Store, Must(boat.Core().DB.Roots.Resolve(Patient, root)))
		return alias
	}
	u, m := aliasOf(union), aliasOf(merged)
	madeUp := *m.Merged
	madeUp.Log = Must(history.LogOf(Patient, boat.Core().Store, u.Version))
	base := Must(history.LoadRoot(Patient, boat.Core().Store, u.Version.Bases[0]))
	falseBase := history.NewRoot(base.Bits, chunk.Hash{}, base.Log)
	Check(t, f.Stations[0].Core().Store.Put(falseBase.Chunk(), chunk.Chunk{}))
	passed := Must(history.Beyond(Patient, boat.Core().Store, boat.Core().DB.Empty(), base))[0]
	passed.Hash = u.Hash
	claim := func(aliases ...history.Alias) {
		c := exchange.Claim{Tags: map[string][]chunk.Hash{}, Aliases: map[string]history.Alias{}}
		for i, alias := range aliases {
			id := fmt.Sprint(len(aliases), "-", i)
			c.Tags[id], c.Aliases[id] = nil, alias
		}
		Must(liar.Core().Exchange.ClaimAt(Patient, f.Stations[0].Core().Self.ID(), c))
	}
	liar.MustSync()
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
	aliases := history.Aliases{Store: f.Stations[0].Core().Store}
	var b chunk.Batch
	aliases.Delete(&b, "union/"+boat.Core().Self.ID().Hex(), u)
	aliases.Delete(&b, "merge/"+boat.Core().Self.ID().Hex(), m) // which leaves only what the liar has said
	Check(t, aliases.Store.Apply(&b))
	if found := Must(aliases.Find(Patient, "")); len(found) > 0 {
		t.Fatalf("the station believes %v", found)
	}
	claim(u, m)
	if found := Must(aliases.Find(Patient, "")); len(found) != 2 {
		t.Fatalf("the station believes %v, and not the two true aliases", found)
	}
}

func TestUnion_OutlivesItsStationsDisk(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	s := f.Stations[2]
	_, _, want := unionAndMerge(f, s)
	f.AwaitAllCopies()
	s.Reopen(s.Options(), s.Wipe)
	f.AwaitAllCopies()
	s.ShowsAll(want)
}

func TestKnownBugAnUntaggedUnionIsLostWithAllWitnessesDisks(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "could not find root", func(t *testing.T) {
		f := NewFleet(t, 3, 5)
		f.Load(20)
		union, _, _ := unionAndMerge(f, f.Stations[2])
		for _, s := range f.Stations {
			f.AwaitAllCopies()
			s.Reopen(s.Options(), s.Wipe)
		}
		f.AwaitAllCopies()
		_, err := f.Stations[0].Ask(WithTimeout(Patient, 3*time.Second), Query{Root: union})
		Check(t, err)
	})
}

func TestUnion_OutlivesItsBoatAndTheStationThatItCalled(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(5)
	founder, tern, skua := f.Stations[0], f.Join("boat").MustServe(ServeOptions{ManualSync: true}), f.Join("boat")
	tern.MustCommit(Put(100))
	skua.MustCommit(Put(101))
	union := skua.SyncWith(tern.Addr()).Root
	want := skua.All(union)
	skua.MustCommit(Put(102))
	skua.MustSync()
	Stop(tern, skua)
	f.Join("reader").Shows(union, want)
	heir := f.Join("station").MustServe(ServeOptions{})
	f.Stations = append(f.Stations, heir)
	f.AwaitAllCopies()
	Check(t, founder.Retire(Patient, ""))
	f.Drop(founder)
	heir.Shows(union, want)
}

// A busy machine only makes the wait longer.
func TestATagInPortGetsNoSecondTimeoutToBeClaimed(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	link.HandleCall(f.Stations[0].Core().Node, exchange.ClaimMethod, func(ctx context.Context, _ member.Member, _ exchange.Claim) (exchange.ClaimAnswer, error) {
		return exchange.ClaimAnswer{}, op.Sleep(ctx, time.Hour)
	})
	Eventually(t, "the boat was in port", boat.Core().Online)
	began := time.Now()
	Must(boat.Tag(op.Charge(op.WithTimeout(Patient, timeout), timeout), "paper", ""))
	if took := time.Since(began); took > timeout*3/4 {
		t.Errorf("it waited for %v, though its timeout was spent", took)
	}
}

func TestAClaimThatIsCutShortIsReportedAndMadeByTheNextSync(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	f := NewFleet(t, 1, 5)
	boat, answers := f.Join("boat"), new(atomic.Bool)
	link.HandleCall(f.Stations[0].Core().Node, exchange.ClaimMethod,
		func(ctx context.Context, _ member.Member, c exchange.Claim) (answer exchange.ClaimAnswer, _ error) {
			if !answers.Load() {
				return answer, op.Sleep(ctx, time.Hour)
			}
			for _, roots := range c.Tags { // it has collected them meanwhile
				answer.Late = append(answer.Late, roots...)
			}
			return answer, nil
		})
	Must(boat.Core().Exchange.Nearest(Patient))
	Must(boat.Tag(op.Charge(op.WithTimeout(Patient, timeout), timeout), "paper", ""))
	if said := fmt.Sprint(boat.Core().Troubles()); !strings.Contains(said, "have not heard of the latest tags") {
		t.Errorf("its status says %s", said)
	}
	answers.Store(true)
	if late := boat.MustSync().LateTags; !slices.Equal(late, []string{"paper"}) {
		t.Errorf("the sync calls these tags late: %v", late)
	}
}

// A busy machine may take longer than a claim is given, so one try that hears will do.
func TestATagInPortWhoseTimeoutIsSpentStillHearsThatItCameTooLate(t *testing.T) {
	t.Parallel()
	const timeout = time.Minute
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	root := Must(boat.Core().DB.Roots.Resolve(Patient, "")).Hash
	link.HandleCall(f.Stations[0].Core().Node, exchange.ClaimMethod, func(ctx context.Context, _ member.Member, _ exchange.Claim) (exchange.ClaimAnswer, error) {
		return exchange.ClaimAnswer{Late: []chunk.Hash{root}}, op.Sleep(ctx, time.Second)
	})
	Eventually(t, "the tag was said to be late", func() bool {
		Must(boat.Core().Exchange.Nearest(Patient))
		_, err := boat.Tag(op.Charge(op.WithTimeout(Patient, timeout), timeout), "paper", "")
		return errors.Is(err, ErrCollected)
	})
}

// A busy machine only makes the wait longer, so one quick try will do.
func TestATagAtSeaGetsNoSecondTimeoutToBeClaimed(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	link.HandleCall(f.Stations[0].Core().Node, exchange.ClaimMethod, func(ctx context.Context, _ member.Member, _ exchange.Claim) (exchange.ClaimAnswer, error) {
		return exchange.ClaimAnswer{}, op.Sleep(ctx, time.Hour)
	})
	Eventually(t, "a tag whose timeout was spent ended soon", func() bool {
		f.CutOff(true)
		Eventually(t, "the boat was at sea", func() bool { return !boat.Core().Online() })
		f.CutOff(false)
		began := time.Now()
		Must(boat.Tag(op.Charge(op.WithTimeout(Patient, timeout), timeout), "paper", ""))
		return time.Since(began) <= timeout*3/4
	})
}

func TestATagDoesNotWaitOutAClaimThatUpkeepIsMaking(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	f.CutOff(true)
	Eventually(t, "the boat was at sea", func() bool { return !boat.Core().Online() })
	boat.Core().Tags.Claiming.Lock()
	release := time.AfterFunc(time.Minute, boat.Core().Tags.Claiming.Unlock)
	Must(boat.Tag(op.WithTimeout(Patient, 100*time.Millisecond), "paper", ""))
	if !release.Stop() {
		t.Fatal("it waited for the other claim to end")
	}
	boat.Core().Tags.Claiming.Unlock()
	if _, differ, due := boat.Core().Tags.Unclaimed(); !differ || !due {
		t.Error("the tag would not be claimed later")
	}
}
