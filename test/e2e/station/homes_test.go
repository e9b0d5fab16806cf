package station_test

import (
	"encoding/binary"
	"slices"
	"testing"

	. "tidewater"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

func custodyOf(s *TestPeer) *custody.Custodian { return s.Core().WorkingStation().Custody() }

// rehome returns an entry that gives an anchor the first home after some whose custodians are all new, and those.
func rehome(f *Fleet, anchor []byte, after byte) (entry []byte, custodians []*TestPeer) {
	old := f.CustodiansOf(anchor)
	for n := range uint16(5000) {
		key := binary.BigEndian.AppendUint16([]byte{after}, n)
		if custodians = f.CustodiansOf(key); !slices.ContainsFunc(custodians, func(s *TestPeer) bool { return slices.Contains(old, s) }) {
			entry = binary.LittleEndian.AppendUint64(entry, uint64(member.HashKey(anchor)))
			return binary.LittleEndian.AppendUint64(entry, uint64(member.HashKey(key))), custodians
		}
	}
	f.T.Fatal("every group overlaps this one")
	return nil, nil
}

func TestHomes_SplitsStayThroughLosses(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 8, 6)
	f.Load(1000)
	f.AwaitAllCopies()
	founder, boat := f.Stations[0], f.Join("boat")
	old, restore := segmentsOf(founder), f.Stations[6].BackUp()
	boat.MustCommit(Puts(1000, 1600)...)
	root := boat.MustSync().Root
	want := boat.All(root)
	f.AwaitAllCopies()

	splits, stayed := 0, 0
	for _, seg := range segmentsOf(founder) {
		i := slices.IndexFunc(old, func(o prolly.Subtree) bool { return o.Span.Overlaps(seg.Span) })
		if i >= 0 && !slices.Equal(old[i].Anchor, seg.Anchor) {
			if splits++; slices.Equal(f.CustodiansOf(seg.Anchor), f.CustodiansOf(old[i].Anchor)) {
				stayed++
			}
		}
	}
	if splits < 20 || stayed < splits*3/4 {
		t.Fatalf("%d of %d splits have stayed", stayed, splits)
	}

	sum := founder.Core().Rosters.Homes().Sum()
	Stop(f.Stations...)
	restore()
	f.Stations[7].Wipe()
	Start(f.Stations...)
	f.AwaitAllCopies()
	newcomer := f.Join("station").MustServe(ServeOptions{ManualSync: true})
	f.Stations = append(f.Stations, newcomer)
	f.AwaitAllCopies()
	for i, s := range f.Stations {
		if got := s.Core().Rosters.Homes().Sum(); got != sum {
			t.Errorf("station %d has %d homes of %d", i, got.Count, sum.Count)
		}
	}
	awaitCopiesOfSegments(f, 3)
	newcomer.Shows(root, want)
}

// So it is when two sequencers have placed an anchor, on the two sides of a partition.
func TestHomes_ThatComeLateAndDifferMoveTheSegment(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 8, 6)
	f.Load(300)
	want := f.Stations[0].All("")
	awaitCopiesOfSegments(f, 3)
	seg := segmentsOf(f.Stations[0])[1]
	left, _ := rehome(f, seg.Anchor, 1)
	right, readers := rehome(f, seg.Anchor, 2)
	Check(t, custodyOf(f.CustodiansOf(seg.Anchor)[0]).Homes().Take(left))
	Check(t, custodyOf(readers[0]).Homes().Take(right))
	readers[0].Shows("", want)

	sum := func(s *TestPeer) member.HomesSum { return s.Core().Rosters.Homes().Sum() }
	Eventually(t, "the maps agreed", func() bool {
		return !slices.ContainsFunc(f.Stations, func(s *TestPeer) bool { return sum(s) != sum(readers[0]) })
	})
	f.AwaitAllCopies()
	for _, s := range f.CustodiansOf(seg.Anchor) {
		if !custodyOf(s).HoldsWhole(seg.Hash) {
			t.Fatal("all is said to have its copies, while a new custodian lacks the segment")
		}
	}
	awaitCopiesOfSegments(f, 3)
}

// Otherwise each group would drop its copies on the word of the other.
func TestHomes_OnlyCustodiansVouchForASegment(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 8, 6)
	f.Load(300)
	f.AwaitAllCopies()
	seg := segmentsOf(f.Stations[0])[1]
	mistaken := f.CustodiansOf(seg.Anchor)[0]
	entry, others := rehome(f, seg.Anchor, 1)
	for _, s := range others {
		Check(t, s.Core().DB.Merger().Reader.Secure(Patient, fetch.Want{From: []prolly.Subtree{seg}}))
		Check(t, custodyOf(s).MarkWhole([]prolly.Subtree{seg}))
	}
	mistaken.Gate.SetShut(true) // it can ask them, but they can't pull its map
	Check(t, custodyOf(mistaken).Homes().Take(entry))
	for range 3 { // the first may meet the connections that were cut
		mistaken.MustCollect()
	}
	if !custodyOf(mistaken).HoldsWhole(seg.Hash) {
		t.Fatal("a copy was dropped on the word of stations that take theirs for a surplus")
	}
	mistaken.Gate.SetShut(false)
	awaitCopiesOfSegments(f, 3)
}
