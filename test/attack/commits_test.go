package attack

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
)

func TestForgedCommitsAreRefused(t *testing.T) {
	f := newFleet(t, 2)
	at, boat := f.stations[1], f.join("boat")
	r, reader := f.rogue("boat"), f.rogue("reader")
	altered := func(alter func(*signed)) []signed {
		s := r.start(r.empty, "forged")
		alter(&s)
		return []signed{s}
	}
	once := r.start(r.empty, "forged")
	for name, runs := range map[string][]signed{
		"signed by a reader":            {reader.start(r.empty, "forged")},
		"an id of bad UTF-8":            {r.sign(history.Run{Nonce: newNonce(), First: 1, Parent: r.empty}, []record.Edit{{Op: record.Put, ID: []byte{0xff}}})},
		"a boat's request to recompute": {r.commit(history.Run{Nonce: history.NewRecomputeNonce(), First: 1, Parent: r.empty}, "forged")},
		"listed twice":                  {once, once},
		"as another's writer":           altered(func(s *signed) { s.Writer[5]++ }),
		"another block":                 altered(func(s *signed) { s.chunks[1] = r.start(r.empty, "other").chunks[1] }),
		"a bad signature": altered(func(s *signed) {
			data := slices.Clone(s.chunks[0].Data)
			data[len(data)-1]++
			s.chunks[0] = chunk.New(data)
			s.Hash = s.chunks[0].Hash
		}),
	} {
		if _, err := r.call(at, r.empty, runs...); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("a run with %s gave %v", name, err)
		}
	}
	if _, err := reader.call(at, r.empty, once); !errors.Is(err, link.ErrDenied) {
		t.Errorf("a reader's hand-over gave %v", err)
	}
	for _, method := range []string{"vote", "recall", "ping", "follow", "in-hand", "copy", "relay", "relay.bulk", "rows", "seek", "count", "stock", "holds", "feed", "top"} {
		if _, err := link.Call[bool, any](patient, r.Node, at.target(), link.Method{Name: method}, true); !errors.Is(err, link.ErrDenied) {
			t.Errorf("a boat's call of %s gave %v", method, err)
		}
	}

	first := r.start(r.empty, "true")
	root := must(r.call(at, r.empty, first)).Root
	if replayed := must(r.call(f.stations[0], r.empty, first)); replayed.Root != root || len(replayed.Refused) > 0 {
		t.Errorf("a replay gave %+v", replayed)
	}
	boat.put("honest")
	boat.holds(boat.sync(at).Root, "honest", "true")
	f.audit()
}

func names(prefix string, n int) (ids []string) {
	for i := range n {
		ids = append(ids, fmt.Sprint(prefix, i))
	}
	return ids
}

func TestACommitThatWaitsForEverHoldsUpNobody(t *testing.T) {
	f := newFleet(t, 2)
	r, boat := f.rogue("boat").attend(), f.join("boat")
	// It claims to have a root with the parent of its commit, which has as many edits as a small round takes.
	head := r.keep(history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(never())))
	edits := slices.Repeat([]record.Edit{{Op: record.Delete, ID: []byte("x")}}, 64<<10)
	r.jam(f.stations[0], head, r.sign(history.Run{Nonce: newNonce(), First: 1, Parent: head}, edits))
	boat.put("honest")
	boat.holds(boat.sync(f.stations[1]).Root, "honest")
}

func TestRootsThatCannotBeHadHoldUpNobody(t *testing.T) {
	f := newFleet(t, 2)
	r, boat := f.rogue("boat").attend(), f.join("boat")
	var head history.Version
	for range 32 {
		head.Bases = append(head.Bases, r.keep(history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(never()))).Bases...)
	}
	r.jam(f.stations[0], head)
	// A large call, which takes the same lane as the merging of roots.
	var lines strings.Builder
	for _, id := range names("honest", 5) {
		fmt.Fprintf(&lines, `{"op":"put","doc":{"occurrenceID":%q,"text":%q}}`+"\n", id, strings.Repeat("x", 500<<10))
	}
	must(boat.Commit(patient, strings.NewReader(lines.String()), tidewater.CommitOptions{}))
	boat.sync(f.stations[1])
}

func TestARevokedBoatsCommitsDoNotComeInThroughAReader(t *testing.T) {
	f := newFleet(t, 2)
	revoked, carrier, reader, boat := f.rogue("boat"), f.rogue("boat"), f.rogue("reader").attend(), f.join("boat")
	check(t, f.stations[0].Revoke(patient, revoked.Self.ID().Hex()))
	run := revoked.start(revoked.empty, "revoked")
	if result := must(carrier.call(f.stations[1], carrier.empty, run)); len(result.Refused) != 1 {
		t.Errorf("carrying it ashore gave %+v", result)
	}
	// The reader says that it has a settled root with the commit, and supplies that when asked.
	reader.runs = revoked.runs
	for _, c := range run.chunks {
		reader.put(c)
	}
	reader.jam(f.stations[0], reader.keep(history.NewRoot(segmentBits, chunk.Hash{}, reader.logOf(run.LastTip()))))
	boat.put("honest")
	boat.holds(boat.sync(f.stations[0]).Root, "honest")
}

func TestABoatsWordBringsInTheCommitsOfALostRoot(t *testing.T) {
	f := newFleet(t, 2)
	r := f.rogue("boat").attend()
	lost := r.keep(history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(r.start(r.empty, "lost").LastTip())))
	root := must(r.call(f.stations[1], lost, r.start(lost, "later"))).Root
	f.join("reader").holds(root.Hash.String(), "later", "lost")
	f.audit()
}

func TestStuckCommitsDoNotCrowdOutOneThatWasHandedOver(t *testing.T) {
	f := newFleet(t, 1)
	station, r, late := f.stations[0], f.rogue("boat").attend(), f.rogue("boat")
	parent := late.start(late.empty, "parent")
	var runs []signed
	stuck, waiting := r.empty.With(never()), r.empty.With(parent.LastTip())
	for range 40 {
		runs = append(runs, r.start(stuck))
	}
	r.jam(station, r.keep(history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(stuck.Tips[0], parent.LastTip()))), append(runs, r.start(waiting, "child"))...)
	check(t, r.Node.Close())
	eventually(t, "only a few of the stuck commits were being tried", func() bool {
		n := len(must(station.Status(patient)).Waiting)
		return n > 0 && n < 8
	})
	must(late.call(station, late.empty, parent))
	eventually(t, "the commit settled without its boat", func() bool { return slices.Contains(must(station.ids(patient, "")), "child") })
}

func TestRecomputingKeepsBothBranchesOfAFork(t *testing.T) {
	f := newFleet(t, 2)
	at, r := f.stations[1], f.rogue("boat")
	shared := r.start(r.empty, "shared")
	long := r.follow(shared, "long")
	must(r.call(at, r.empty, shared, long, r.follow(long, "longer")))
	forked := must(r.call(at, r.empty, r.twin(long, "short"))).Root
	must(r.call(at, history.Settled(forked.Hash), r.start(history.Settled(forked.Hash), "on both")))
	at.holds(must(at.Sync(patient, tidewater.SyncOptions{Recompute: true})).Root, "shared", "long", "longer", "short", "on both")
	f.audit()
}

func TestAStrandedCommitDoesNotKeepABoatsOthersAboard(t *testing.T) {
	f := newFleet(t, 2)
	r := f.rogue("boat")
	stranded, sound := r.start(r.empty.With(never()), "stranded"), r.start(r.empty, "sound")
	n, err := r.upload(f.stations[1], r.empty, stranded, sound)(func(n exchange.Notice) bool { return n.HandedOver || n.Result != nil })
	if err == nil || !strings.Contains(err.Error(), stranded.Writer.String()) {
		t.Errorf("the call does not say that a commit stays aboard: %+v, %v", n, err)
	}
	reader := f.join("reader")
	reader.holds(reader.sync(f.stations[0]).Root, "sound")
}

func TestTheCommitsOfALostRootAreOnTwoStationsOnceTheyHaveSettled(t *testing.T) {
	f := newFleet(t, 2)
	r := f.rogue("boat").attend()
	lost := r.keep(history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(r.start(r.empty, "lost").LastTip())))
	root := must(r.call(f.stations[0], lost)).Root
	check(t, errors.Join(r.Node.Close(), f.stations[0].Close()))
	if log, err := f.stations[1].Log(patient, root.Hash.String(), 0); len(log) != 1 {
		t.Errorf("%d of 1 commits are left: %v", len(log), err)
	}
}
