package attack

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/test/harness"
)

// clone copies a peer that has just committed, as if with its memory: each of the
// two will find the note that lets it continue the writer, once remind has been called.
func (p *peer) clone() (twin *peer, remind func()) {
	if head.VolatileDir() == "" {
		p.t.Skip("this system has no volatile storage, so no writer outlives its process")
	}
	last := must(p.Status(patient)).Root
	tips := harness.CoreOf(p.Peer).DB.Head().Tips
	note := head.NotePath(tips[slices.IndexFunc(tips, func(t history.Tip) bool { return t.Hash.String() == last })])
	must(os.Stat(note))
	check(p.t, p.Close())
	twin = &peer{t: p.t, dir: p.t.TempDir()}
	check(p.t, os.CopyFS(twin.dir, os.DirFS(p.dir)))
	for _, q := range []*peer{p, twin} {
		q.adopt(tidewater.Open(q.dir, tidewater.Options{}))
	}
	return twin, func() { check(p.t, os.WriteFile(note, nil, 0o600)) }
}

// set commits a value of one field of the record "shared".
func (p *peer) set(value string) string {
	line := fmt.Sprintf(`{"op":"patch","id":"shared","set":{"v":%q}}`, value)
	return must(p.Commit(patient, strings.NewReader(line), tidewater.CommitOptions{})).Root
}

// disputes checks that a root's conflicts are between just the given values, which one writer wrote.
func (p *peer) disputes(root string, values ...string) {
	p.t.Helper()
	var out bytes.Buffer
	check(p.t, p.Conflicts(patient, root, &out))
	_, writer, _ := strings.Cut(out.String(), `"writer"`)
	writer, _, _ = strings.Cut(writer, ",")
	missing := slices.ContainsFunc(values, func(v string) bool { return !strings.Contains(out.String(), `"`+v+`"`) })
	if missing || strings.Count(out.String(), `"value"`) != len(values) || len(values) > 0 && strings.Count(out.String(), writer) != len(values) {
		p.t.Fatalf("the conflicts are %s, and not one writer's %q", &out, values)
	}
}

// alone runs do while only some of the stations are up.
func (f *fleet) alone(side []*peer, do func()) {
	for _, s := range f.stations {
		if !slices.Contains(side, s) && !slices.Contains(f.down, s) {
			f.down = append(f.down, s.reopen())
		}
	}
	f.down = slices.DeleteFunc(f.down, func(s *peer) bool { return slices.Contains(side, s) && s.serve() != nil })
	do()
}

// heal brings up all stations, and waits for a fresh root at each.
func (f *fleet) heal() {
	f.alone(f.stations, func() {})
	reader := f.join("reader")
	for _, s := range f.stations {
		eventually(f.t, "a root was fresh again", func() bool { return must(reader.Sync(patient, tidewater.SyncOptions{Peer: s.addr})).Fresh })
	}
}

func TestAClonedBoatAndItsOriginalBothSync(t *testing.T) {
	f := newFleet(t, 2)
	at, boat := f.stations[1], f.join("boat")
	boat.put("shared")
	boat.sync(at)
	must(boat.Keep(patient, tidewater.Filter{}))
	boat.put("pending") // so they part inside a run
	twin, remind := boat.clone()
	roots := map[string][]string{boat.set("first"): {"shared", "pending"}}
	roots[boat.put("a")] = []string{"shared", "pending", "a"}
	roots[boat.sync(at).Root] = []string{"shared", "pending", "a"}
	remind()
	roots[twin.set("second")] = []string{"shared", "pending"}

	result := twin.sync(at)
	if twin.disputes(result.Root, "first", "second"); result.Conflicts != 1 || result.Carried != 0 {
		t.Errorf("the clone's sync gave %+v", result)
	}
	if changes := must(twin.History(patient, "shared", "")).Changes; len(changes) != 3 {
		t.Errorf("the record's history is %+v", changes)
	}
	// The original has not heard of the fork. It replaces its own value, and not the other.
	boat.set("third")
	boat.disputes(boat.sync(at).Root, "second", "third")
	twin.put("b")
	twin.sync(at)
	twin.set("agreed")
	root := twin.sync(at).Root
	twin.disputes(root)
	boat.holds(boat.sync(at).Root, "shared", "pending", "a", "b")
	reader := f.join("reader")
	if changes := must(reader.History(patient, "shared", root)).Changes; len(changes) != 5 {
		t.Errorf("the record's history is %+v", changes)
	}
	for root, ids := range roots {
		for _, p := range []*peer{boat, twin, reader} {
			p.holds(root, ids...)
		}
	}
	f.audit()
}

// By numbers alone, the root of the smaller side has all that the larger side's has.
func TestClonesOnBothSidesOfASplitLoseNothing(t *testing.T) {
	f := newFleet(t, 5)
	boat, other := f.join("boat"), f.join("boat")
	boat.put("shared")
	twin, remind := boat.clone()
	f.alone(f.stations[:3], func() {
		boat.set("short")
		must(boat.Sync(patient, tidewater.SyncOptions{Peer: f.stations[0].addr}))
		must(other.Sync(patient, tidewater.SyncOptions{Peer: f.stations[0].addr}))
	})
	f.alone(f.stations[3:], func() {
		remind()
		twin.set("long")
		twin.put("longer")
		must(twin.Sync(patient, tidewater.SyncOptions{Peer: f.stations[3].addr}))
		// This boat has crossed over. Its commit must wait for the one that it has seen, whatever has that number here.
		other.put("crossed")
		if _, err := other.Sync(tidewater.WithTimeout(patient, time.Second), tidewater.SyncOptions{Peer: f.stations[3].addr}); err == nil {
			t.Error("a sync gave a root without the boat's own")
		}
		twin.holds(must(twin.Sync(patient, tidewater.SyncOptions{Peer: f.stations[3].addr})).Root, "shared", "longer")
	})
	f.heal()
	reader := f.join("reader")
	reader.disputes(reader.sync(f.stations[4]).Root, "short", "long")
	// A commit on a root from before the healing replaces what that root had, and no more.
	must(other.Commit(patient, strings.NewReader(`{"op":"patch","id":"shared","set":{"v":"long"}}`), tidewater.CommitOptions{}))
	root := other.sync(f.stations[3]).Root
	for _, p := range []*peer{boat, twin} {
		p.holds(p.sync(f.stations[1]).Root, "shared", "longer", "crossed")
	}
	reader.disputes(root)
	f.audit()
}

func TestAForkAcrossASplitIsReconciled(t *testing.T) {
	f := newFleet(t, 4)
	r, boats := f.rogue("boat"), []*peer{f.join("boat"), f.join("boat")}
	// Each side gets the longer chain of one writer, so neither root can simply be extended.
	v, w := r.start(r.empty, "v"), r.start(r.empty, "w")
	v2, w2 := r.twin(v, "v2"), r.twin(w, "w2")
	chains := [][]signed{{v, r.follow(v, "x"), w}, {v2, w2, r.follow(w2, "y")}}
	for i, side := range [][]*peer{f.stations[:2], f.stations[2:]} {
		f.alone(side, func() {
			must(r.call(side[0], r.empty, chains[i]...))
			boats[i].put(fmt.Sprint("honest", i))
			must(boats[i].Sync(patient, tidewater.SyncOptions{Peer: side[0].addr}))
		})
	}
	f.heal()
	for i, boat := range boats {
		boat.holds(boat.sync(f.stations[2*i]).Root, "honest0", "honest1", "v", "v2", "w", "w2", "x", "y")
	}
	f.audit()
}

func TestBothChainsInARoundAreApplied(t *testing.T) {
	f := newFleet(t, 2)
	r := f.rogue("boat")
	a := r.start(r.empty, names("a", 100)...) // enough for some to be anchors
	root := must(r.call(f.stations[1], r.empty, a, r.twin(a, names("b", 100)...))).Root
	f.stations[1].holds(root.Hash.String(), slices.Concat(names("a", 100), names("b", 100))...)
	f.audit()
}

func TestABoatCarriesBothBranchesAshore(t *testing.T) {
	f := newFleet(t, 1)
	boat, carrier := f.join("boat"), f.join("boat").serve()
	boat.put("shared")
	twin, remind := boat.clone()
	boat.set("first")
	remind()
	twin.set("second")
	twin.put("b")
	for _, p := range []*peer{boat, twin, boat} {
		must(p.Sync(patient, tidewater.SyncOptions{Peer: carrier.addr}))
	}
	boat.holds("", "shared") // it carries the other branch, and still shows its own
	carrier.put("own")
	result := carrier.sync(f.stations[0])
	carrier.holds(result.Root, "shared", "b", "own")
	carrier.disputes(result.Root, "first", "second")
	for _, p := range []*peer{carrier, boat, twin} {
		if again := p.sync(f.stations[0]); again.Root != result.Root || again.Carried != 0 {
			t.Errorf("a later sync gave %+v", again)
		}
	}
	f.audit()
}

func TestAPeerMergesTwoBranchesAsStationsDo(t *testing.T) {
	f := newFleet(t, 1)
	at, boat := f.stations[0], f.join("boat")
	boat.put("shared")
	twin, remind := boat.clone()
	first := boat.set("first")
	boat.sync(at)
	remind()
	second := twin.set("second")
	if _, err := twin.Commit(patient, strings.NewReader(putLine("x")), tidewater.CommitOptions{Parent: first}); err == nil {
		t.Error("a commit put another branch in the place of the head's")
	}
	merged := must(twin.Merge(patient, []string{first, second}))
	twin.disputes(merged, "first", "second")
	if _, err := twin.Commit(patient, strings.NewReader(putLine("x")), tidewater.CommitOptions{Parent: merged}); err == nil || must(twin.Status(patient)).Root != second {
		t.Errorf("the head took a merge that is not settled for its base: %v", err)
	}
	twin.sync(at)
	must(twin.Commit(patient, strings.NewReader(putLine("later")), tidewater.CommitOptions{Parent: merged}))
	root := twin.sync(at).Root
	twin.holds(root, "shared", "later")
	if again := must(boat.Merge(patient, []string{second, first})); again != merged {
		t.Errorf("the same commits were merged to %s and %s", merged, again)
	}
	if v := must(boat.Verify(patient, root, tidewater.VerifyOptions{Since: merged})); !v.OK {
		t.Error(v.Problems)
	}
	f.audit()
}

// Inboxes deliver a writer at a time, so a commit may reach the coordinator apart from its branch.
func TestACommitWaitsForTheBranchThatItHadSeen(t *testing.T) {
	f := newFleet(t, 2)
	r, at, boat := f.rogue("boat"), f.stations[1], f.join("boat")
	shown := r.start(r.empty, "shown")
	withheld := r.twin(shown, "ancestor")
	must(r.call(at, r.empty, shown))
	unmade := history.Tip{Writer: shown.Writer, Seq: 1, Hash: chunk.Hash{1}}
	r.jam(at, r.empty, r.start(r.empty.With(withheld.LastTip()), "child"), r.start(r.empty.With(unmade), "orphan"))
	boat.put("honest")
	boat.holds(boat.sync(at).Root, "shown", "honest")
	must(r.call(at, r.empty, withheld))
	eventually(t, "the commit followed its branch", func() bool { return slices.Contains(must(at.ids(patient, "")), "child") })
	boat.holds(boat.sync(at).Root, "shown", "honest", "ancestor", "child")
	f.audit()
}

// splitClones settles a short branch on one side of a split, and a longer one on the other. That side is up at the end.
func splitClones(f *fleet, short, long *peer) (shortRoot string) {
	boat := f.join("boat")
	boat.put("shared")
	twin, remind := boat.clone()
	call := func(at *peer, boats ...*peer) (root string) {
		for _, p := range boats {
			root = must(p.Sync(patient, tidewater.SyncOptions{Peer: at.addr})).Root
		}
		return root
	}
	f.alone(f.stations[:2], func() {
		boat.put("short")
		shortRoot = call(f.stations[0], boat, short)
		must(short.Keep(patient, tidewater.Filter{}))
	})
	f.alone(f.stations[2:], func() {
		remind()
		twin.put("long")
		twin.put("longer")
		call(f.stations[2], twin, long)
		must(long.Keep(patient, tidewater.Filter{}))
	})
	return shortRoot
}

// By numbers alone, the root with the longer branch holds the other.
func TestALongerBranchDoesNotPassForAShorter(t *testing.T) {
	f := newFleet(t, 4)
	short, long := f.join("boat").serve(), f.join("boat")
	shortRoot := splitClones(f, short, long)
	if result, err := short.Sync(tidewater.WithTimeout(patient, time.Second), tidewater.SyncOptions{Peer: f.stations[2].addr}); err == nil {
		short.holds(result.Root, "shared", "short", "long", "longer")
	}
	short.put("on short")
	must(long.Sync(patient, tidewater.SyncOptions{Peer: short.addr}))
	long.holds("", "shared", "long", "longer")
	f.heal()
	_, err := long.Commit(patient, strings.NewReader(putLine("x")), tidewater.CommitOptions{Parent: shortRoot})
	if !errors.Is(err, tidewater.ErrUnreachable) {
		t.Errorf("a commit on the other branch gave %v", err)
	}
	long.holds("", "shared", "long", "longer")
	long.sync(f.stations[0])
	must(long.Commit(patient, strings.NewReader(putLine("x")), tidewater.CommitOptions{Parent: shortRoot}))
	long.holds("", "shared", "short", "on short", "long", "longer", "x")
}

// Calls without runs share one request for a root, unless they stand on commits that the head lacks.
func TestAnIdleCallKeepsItsShorterBranch(t *testing.T) {
	f := newFleet(t, 1)
	r := f.rogue("boat").attend()
	long := r.start(r.empty, "long")
	must(r.call(f.stations[0], r.empty, long, r.follow(long, "longer")))
	base := r.keep(history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(r.twin(long, "short").LastTip())))
	f.stations[0].holds(must(r.call(f.stations[0], base)).Root.Hash.String(), "long", "longer", "short")
}

// A log can't show that the newer base holds the older, as a third writer has gone on between them.
func TestABoatAtSeaReadsCommitsOnABaseThatItNeverHad(t *testing.T) {
	f := newFleet(t, 1)
	at, third, older, newer, last := f.stations[0], f.join("boat"), f.join("boat"), f.join("boat"), f.join("boat")
	for i, p := range []*peer{older, newer, last} {
		third.put(fmt.Sprint(i))
		third.sync(at)
		p.sync(at)
		must(p.Keep(patient, tidewater.Filter{}))
	}
	f.alone(nil, func() {
		older.put("at sea")
		must(older.reopen().Sync(patient, tidewater.SyncOptions{Peer: newer.reopen().serve().addr}))
		newer.holds("", "0", "1", "at sea")
		must(last.Sync(patient, tidewater.SyncOptions{Peer: newer.addr}))
		last.holds("", "0", "1", "2", "at sea")
	})
}

func TestASwapBringsAShorterBranch(t *testing.T) {
	f := newFleet(t, 1)
	r, carrier, other := f.rogue("boat"), f.join("boat").serve(), f.join("boat").serve()
	long := r.start(r.empty, "long")
	longer, short := r.follow(long, "longer"), r.twin(long, "short")
	r.swap(carrier, tipsOf(longer), []signed{long, longer})
	r.swap(other, tipsOf(short), []signed{short})
	must(carrier.Sync(patient, tidewater.SyncOptions{Peer: other.addr}))
	check(t, other.Close())
	carrier.holds(carrier.sync(f.stations[0]).Root, "long", "longer", "short")
}

// To defer it would take it out of the caller's head, which must only grow.
func TestAPendingCommitIsNeverDeferred(t *testing.T) {
	f := newFleet(t, 1)
	caller, author := f.rogue("boat"), f.rogue("boat")
	if result, err := caller.call(f.stations[0], caller.empty, author.start(author.empty.With(never()))); !errors.Is(err, tidewater.ErrUnreachable) {
		t.Errorf("the call gave %+v, %v", result, err)
	}
}

func TestARevokedBranchIsTakenIfACommitBuildsOnIt(t *testing.T) {
	f := newFleet(t, 1)
	r, boat := f.rogue("boat"), f.join("boat").serve()
	long := r.start(r.empty, "long")
	short := r.twin(long, "short")
	must(r.call(f.stations[0], r.empty, long, r.follow(long, "longer")))
	r.swap(boat, tipsOf(short), []signed{short})
	boat.put("own")
	check(t, f.stations[0].Revoke(patient, r.Self.ID().Hex()))
	boat.holds(boat.sync(f.stations[0]).Root, "long", "longer", "short", "own")
}

// Stations would wait for ever for the commit that was never made, and so for all that the boat wrote afterwards.
func TestABoatsWordIsNoProofOfAnAncestor(t *testing.T) {
	f := newFleet(t, 1)
	r, boat, l := f.rogue("boat"), f.join("boat").serve(), must(net.Listen("tcp", "127.0.0.1:0"))
	go r.Node.Serve(l)
	a := r.start(r.empty, "a")
	b := r.follow(a, "b")
	must(r.call(f.stations[0], r.empty, a, b))
	boat.sync(f.stations[0])
	must(boat.Keep(patient, tidewater.Filter{}))
	b.Prev = chunk.Hash{1}
	base := r.keep(history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(b.PrevTip())))
	bait := r.start(base, "bait")
	r.runs = []history.Info{b.Info}
	r.seals = []seal.Seal{r.sealAlone(base.Bases[0], history.AncestrySummary{Own: history.Stamp{Line: 1, N: 1}, Holds: []history.Stamp{{Line: 1, N: 1}}}),
		r.sealAlone(must(chunk.ParseHash(must(boat.Status(patient)).Root)), history.AncestrySummary{Holds: []history.Stamp{{Line: 1, N: 2}}})}
	f.alone(nil, func() {
		_, _ = boat.Sync(patient, tidewater.SyncOptions{Peer: l.Addr().String()}) // they have met
		r.swap(boat, tipsOf(bait), []signed{bait}, base.Bases[0], must(history.LoadRoot(patient, r.Store, base.Bases[0])).Log)
		boat.holds("", "a", "b")
	})
}

// The carrier's base has another commit with the number of one that it is given a commit on.
func TestACommitIsCarriedWithTheBranchThatItBuildsOn(t *testing.T) {
	f := newFleet(t, 1)
	r, boat, carrier := f.rogue("boat"), f.join("boat").serve(), f.join("boat")
	ashore := r.start(r.empty, "a")
	must(r.call(f.stations[0], r.empty, ashore, r.follow(ashore, "b")))
	carrier.sync(f.stations[0])
	atSea := r.twin(ashore, "c")
	r.swap(boat, tipsOf(atSea), []signed{atSea})
	boat.put("d")
	must(carrier.Sync(patient, tidewater.SyncOptions{Peer: boat.addr}))
	carrier.holds("", "a", "b")
	carrier.holds(carrier.sync(f.stations[0]).Root, "a", "b", "c", "d")
	f.audit()
}

// Whoever has a boat's key, as a copy of its folder does, can have it given a run of its own that never settles.
func TestABoatSyncsWhileItCarriesAStrandedRunOfItsOwn(t *testing.T) {
	f := newFleet(t, 1)
	boat, other := f.join("boat"), f.join("boat").serve()
	thief := f.rogue("boat")
	thief.key = must(member.Load(boat.dir))
	stolen := thief.follow(thief.start(thief.empty), "stranded")
	thief.swap(other, tipsOf(stolen), []signed{stolen})
	must(boat.Sync(patient, tidewater.SyncOptions{Peer: other.addr}))
	boat.put("own")
	result := boat.sync(f.stations[0])
	if boat.holds(result.Root, "own"); result.Carried != 1 {
		t.Errorf("the sync gave %+v", result)
	}
}
