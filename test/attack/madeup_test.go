package attack

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/db/roots"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
)

// forgedRoot has a boat name a sound root whose log has the records a and b, and whose tree has only a.
func forgedRoot(t *testing.T) (f *fleet, root string) {
	f = newFleet(t, 1)
	station, r := f.stations[0], f.rogue("boat").attend()
	station.put("a")
	station.sync(station)
	older := must(r.call(station, r.empty)).Root
	station.put("b")
	station.sync(station)
	forged := r.keep(history.NewRoot(segmentBits, older.Top, must(r.call(station, r.empty)).Root.Log))
	r.claim(history.Named{Hash: forged.Bases[0], Version: forged})
	return f, forged.Bases[0].String()
}

func TestAnyVerifyNoticesARootThatABoatMadeUp(t *testing.T) {
	f, root := forgedRoot(t)
	station, reader := f.stations[0], f.join("reader")
	for _, p := range []*peer{reader, station} {
		for _, o := range []tidewater.VerifyOptions{{}, {Ashore: true}, {Commits: true}} {
			if r, err := p.Verify(patient, root, o); err != nil || r.OK || !strings.Contains(r.Problems[0], "made up") {
				t.Errorf("with %+v, verify gives %+v, %v", o, r, err)
			}
		}
	}
	boat := f.join("boat").serve()
	boat.sync(station)
	merged := must(boat.Merge(patient, []string{boat.put("c")}))
	if r, err := reader.Verify(patient, merged, tidewater.VerifyOptions{}); err != nil || !r.OK || r.Commits != 1 {
		t.Errorf("of a root that a boat has truly merged, verify gives %+v, %v", r, err)
	}
}

func TestMergingAMadeUpRootGivesThatOfItsCommits(t *testing.T) {
	f, root := forgedRoot(t)
	station, boat := f.stations[0], f.join("boat").serve()
	head := boat.sync(station).Root
	for _, p := range []*peer{boat, station} {
		if merged, err := p.Merge(patient, []string{root}); merged != head {
			t.Errorf("it merges to %s, %v; its commits settle to %s", merged, err, head)
		}
		if r, err := p.Verify(patient, root, tidewater.VerifyOptions{}); err != nil || r.OK {
			t.Errorf("once it has been merged, verify gives %+v, %v", r, err)
		}
	}
	merged := must(boat.Merge(patient, []string{root, boat.put("c")}))
	boat.holds(merged, "a", "b", "c")
	if again, err := station.Merge(patient, []string{merged}); again != merged {
		t.Errorf("a boat's true merge %s merges to %s, %v", merged, again, err)
	}
}

func TestMadeUpRoot(t *testing.T) {
	t.Parallel()
	type forgery struct {
		*rogue
		older, newer exchange.Result
	}
	stale := func(g forgery) history.Root { return history.NewRoot(segmentBits, g.older.Root.Top, g.newer.Root.Log) }
	for name, forge := range map[string]func(forgery) (history.Root, history.Named){
		"with_an_older_tree":   func(g forgery) (history.Root, history.Named) { return stale(g), history.Named{} },
		"said_to_be_collected": func(g forgery) (history.Root, history.Named) { return stale(g), history.Named{Collected: true} },
		"said_to_be_a_merge": func(g forgery) (history.Root, history.Named) {
			return stale(g), history.Named{MadeOf: new(history.Settled(g.newer.Root.Hash)), Time: 1}
		},
		"with_another_roots_seal": func(g forgery) (history.Root, history.Named) {
			return stale(g), history.Named{Seal: history.Marshal(g.newer.Seal)}
		},
		"with_a_boats_seal": func(g forgery) (history.Root, history.Named) {
			return stale(g), history.Named{Seal: history.Marshal(g.sealAlone(stale(g).Hash, g.newer.Seal.Terms.Ancestry)), Signers: g.Credential()}
		},
		"with_a_commit_that_nobody_has": func(g forgery) (history.Root, history.Named) {
			return history.NewRoot(segmentBits, g.older.Root.Top, g.logOf(never())), history.Named{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1)
			station, g := f.stations[0], forgery{rogue: f.rogue("boat").attend()}
			for _, id := range []string{"a", "b"} {
				station.put(id)
				station.sync(station)
				g.older, g.newer = g.newer, must(g.call(station, g.empty))
			}
			forged, claim := forge(g)
			claim.Hash, claim.Version = forged.Hash, g.keep(forged)
			g.claim(claim)
			ctx, root := tidewater.WithTimeout(patient, 2*time.Second), forged.Hash.String()
			for _, p := range []*peer{station, f.join("boat")} {
				_, query := p.ids(ctx, root)
				_, get := p.Get(ctx, "a", root)
				_, tag := p.Tag(ctx, "paper", root)
				_, commit := p.Commit(ctx, strings.NewReader(putLine("c")), tidewater.CommitOptions{Parent: root})
				for use, err := range map[string]error{"query": query, "get": get, "tag": tag, "commit": commit} {
					if !errors.Is(err, roots.ErrMadeUp) && !errors.Is(err, tidewater.ErrUnreachable) {
						t.Errorf("a %s gives %v", use, err)
					}
				}
			}
		})
	}
}

// No swap has brought the boat the station's word, nor does anyone in reach have the commits.
func TestANeighboursRootsAreReadAtSea(t *testing.T) {
	f := newFleet(t, 1)
	station, early, late := f.stations[0], f.join("boat"), f.join("boat").serve()
	must(early.Sync(patient, tidewater.SyncOptions{Peer: late.addr}))
	station.put("a")
	station.sync(station)
	settled := late.sync(station).Root
	must(late.Keep(patient, tidewater.Filter{}))
	station.reopen()
	early.holds(settled, "a")
	early.holds(must(late.Merge(patient, []string{late.put("b")})), "a", "b")
}

func TestANeighboursNewerRootIsMergedAndVerifiedAtSea(t *testing.T) {
	f := newFleet(t, 1)
	station, early, late := f.stations[0], f.join("boat"), f.join("boat")
	station.put("a")
	station.sync(station)
	early.sync(station)
	station.put("b")
	station.sync(station)
	newer := late.sync(station).Root
	for _, boat := range []*peer{early, late} {
		must(boat.Keep(patient, tidewater.Filter{}))
	}
	station.reopen()
	mine := early.put("c")
	must(early.Sync(patient, tidewater.SyncOptions{Peer: late.serve().addr}))
	if r, err := early.Verify(patient, newer, tidewater.VerifyOptions{}); err != nil || !r.OK {
		t.Errorf("verify gives %+v, %v", r, err)
	}
	merged, err := early.Merge(patient, []string{newer, mine})
	check(t, err)
	early.holds(merged, "a", "b", "c")
}

func TestABoatsMergeOfBothBranchesOfAForkIsMerged(t *testing.T) {
	f := newFleet(t, 1)
	station, boat, r := f.stations[0], f.join("boat").serve(), f.rogue("boat").attend()
	boat.sync(station)
	one := r.start(r.empty, "a")
	other := r.twin(one, "b")
	var tips []string
	for _, run := range []signed{one, other} {
		r.claim(history.Named{Hash: run.Tip, Version: r.empty.With(run.LastTip())})
		boat.holds(run.Tip.String(), string(run.edits[0].ID))
		tips = append(tips, run.Tip.String())
	}
	forked := must(boat.Merge(patient, tips))
	merged, err := station.Merge(patient, []string{forked, station.put("c")})
	check(t, err)
	station.holds(merged, "a", "b", "c")
}

func TestAMadeUpRootIsGivenNoSharedTag(t *testing.T) {
	f, root := forgedRoot(t)
	for _, p := range []*peer{f.join("boat"), f.stations[0]} {
		if _, err := p.ShareTag(patient, "paper", root); err == nil {
			t.Error("it was shared")
		}
	}
}

func TestANeighboursRootIsReadThoughItsStationIsNewToTheReader(t *testing.T) {
	f := newFleet(t, 1)
	early, late := f.join("boat"), f.join("boat").serve()
	must(early.Sync(patient, tidewater.SyncOptions{Peer: late.addr}))
	second := f.join("station").serve()
	second.put("a")
	second.sync(second)
	settled := late.sync(second).Root
	must(late.Keep(patient, tidewater.Filter{}))
	f.stations[0].reopen()
	second.reopen()
	early.holds(settled, "a")
}

func TestANeighboursCommitOnANewerRootIsReadAtSea(t *testing.T) {
	f := newFleet(t, 1)
	station, early, late := f.stations[0], f.join("boat"), f.join("boat").serve()
	must(early.Sync(patient, tidewater.SyncOptions{Peer: late.addr}))
	station.put("a")
	station.sync(station)
	late.sync(station)
	must(late.Keep(patient, tidewater.Filter{}))
	station.reopen()
	root := late.put("b")
	if _, err := early.ids(tidewater.WithTimeout(patient, 2*time.Second), root); err != nil {
		t.Fatalf("the commit's root can't be read: %v", err)
	}
	late.reopen()
	early.reopen().holds(root, "a", "b")
}

func TestANeighboursSwapOnANewerRootIsReadAtSea(t *testing.T) {
	f := newFleet(t, 1)
	station, early, late := f.stations[0], f.join("boat"), f.join("boat").serve()
	must(early.Sync(patient, tidewater.SyncOptions{Peer: late.addr}))
	station.put("a")
	station.sync(station)
	late.sync(station)
	must(late.Keep(patient, tidewater.Filter{}))
	third := f.join("boat")
	station.reopen()
	late.put("b")
	third.put("c")
	must(third.Sync(patient, tidewater.SyncOptions{Peer: late.addr}))
	early.holds(must(late.Status(patient)).Root, "a", "b", "c")
}

// The neighbour has all the commits between the two boats' bases, so the trees of either will do.
func TestANeighboursCommitIsReadOverTheBaseThatIsKept(t *testing.T) {
	for i, keeper := range []string{"the_reader", "the_neighbour"} {
		t.Run(keeper, func(t *testing.T) {
			f := newFleet(t, 1)
			station := f.stations[0]
			station.put("a")
			station.sync(station)
			early, late := f.join("boat"), f.join("boat").serve()
			must(early.Sync(patient, tidewater.SyncOptions{Peer: late.addr}))
			late.put("b")
			late.sync(station)
			must([]*peer{early, late}[i].Keep(patient, tidewater.Filter{}))
			station.reopen()
			early.holds(late.put("c"), "a", "b", "c")
		})
	}
}

func TestABoatFindsItsTaggedRootAtSea(t *testing.T) {
	f, boat, older, _ := twoRoots(t)
	root := must(boat.Tag(patient, "paper", older.Hash.String()))
	boat.holds("paper", "a")
	neighbour := f.join("boat")
	for _, s := range f.stations {
		s.reopen()
	}
	for _, ref := range []string{"paper", root, root[:8]} {
		_, err := boat.ids(tidewater.WithTimeout(patient, 2*time.Second), ref)
		check(t, err)
		boat.reopen().holds(ref, "a")
	}
	must(neighbour.Sync(patient, tidewater.SyncOptions{Peer: boat.serve().addr}))
	neighbour.holds(root, "a")
}
