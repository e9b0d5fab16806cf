package attack

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/store/chunk"
)

// veryManyTips is one more than the CBOR library reads by default.
func veryManyTips() []history.Tip {
	tips := make([]history.Tip, 1<<17+1)
	for i := range tips {
		tips[i] = history.Tip{Seq: 1, Hash: chunk.Sum(nil)}
		binary.BigEndian.PutUint32(tips[i].Writer[4:], uint32(i+1))
	}
	return tips
}

//test:norace
func TestACommitWithVeryManyTipsLeavesEveryInboxReadable(t *testing.T) {
	f := newFleet(t, 3)
	at, r, late := f.stations[0], f.rogue("boat").attend(), f.rogue("boat").attend()
	tips := veryManyTips()
	// A station doesn't say "handed over" while it lacks the base, but the commit is in its inbox once it is said to wait.
	taken := func(n exchange.Notice) bool { return n.HandedOver || n.Waiting != "" }
	claimed := r.keep(history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(tips...)))
	_, _ = r.upload(at, claimed, r.start(r.empty.With(tips...), "x"))(taken)
	check(t, r.Node.Close())
	check(t, at.Revoke(patient, r.Self.ID().Hex()))

	// Another boat leaves a commit that must wait for its parent, and sails. Only an inbox can have it settled.
	other := f.rogue("boat")
	parent := other.start(other.empty, "parent")
	base := late.keep(history.NewRoot(segmentBits, chunk.Hash{}, late.logOf(parent.LastTip())))
	must(late.upload(at, base, late.start(base, "child"))(taken))
	check(t, late.Node.Close())
	for _, s := range f.stations {
		s.reopen().serve()
	}
	must(other.call(at, other.empty, parent))

	settled := func() bool { return slices.Contains(must(at.ids(patient, "")), "child") }
	for end := time.Now().Add(time.Minute); !settled() && time.Now().Before(end); {
		time.Sleep(200 * time.Millisecond)
	}
	if !settled() {
		t.Errorf("the commit in the inbox has not settled after a minute: %.200q", must(at.Status(patient)).Waiting[:1])
	}
	for i, s := range f.stations {
		if _, err := s.Collect(patient); err != nil {
			t.Errorf("gc on station %d: %v", i, err)
		}
	}
}

//test:norace
func TestASwappedCommitWithVeryManyTipsLeavesTheShelfReadable(t *testing.T) {
	f := newFleet(t, 1)
	boat, r := f.join("boat").serve(), f.rogue("boat")
	run := r.start(r.empty.With(veryManyTips()...), "x")
	r.swap(boat, nil, []signed{run})
	boat.put("own")
	root := boat.reopen().sync(f.stations[0]).Root
	boat.put("later")
	if _, err := boat.ids(patient, root[:12]); err != nil {
		t.Errorf("query --root %s: %v", root[:12], err)
	}
	if _, err := boat.Collect(patient); err != nil {
		t.Errorf("gc: %v", err)
	}
	if _, err := boat.Query(patient, tidewater.Query{Count: true}, nil); err != nil {
		t.Errorf("query: %v", err)
	}
}
