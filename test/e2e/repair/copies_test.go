package repair_test

import (
	"slices"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/peer"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

// Every custodian has a copy with a fault that its sample has missed. The only right one is on a station that would give it up.
func TestUnsampledCopy(t *testing.T) {
	for name, c := range map[string]struct{ leftOut, retire bool }{
		"wrong/collect": {}, "wrong/retire": {retire: true}, "incomplete/collect": {leftOut: true}, "incomplete/retire": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 4, 4)
			f.Load(10)
			for _, s := range f.Stations {
				s.Core().Note(peer.ScrubKey, peer.ScrubPlace{Began: time.Now()}) // or the scrub would find it
			}
			f.Reopen(tidewater.Options{CacheBytes: 1})
			f.AwaitAllCopies()
			first, second := prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{{1}}), prolly.EncodeLeaf([][]byte{[]byte("x2")}, [][]byte{{2}})
			inner := prolly.EncodeInner(1, []prolly.Ref{{Key: []byte("x1"), Hash: first.Hash, Count: 1}, {Key: []byte("x2"), Hash: second.Hash, Count: 1}})
			segment := prolly.Subtree{Anchor: []byte("x"), Hash: inner.Hash, Count: 2, Kind: prolly.Inner}
			custodians := f.CustodiansOf(segment.Anchor)
			var builder *TestPeer
			for _, s := range f.Stations {
				frames := []chunk.Frame{chunk.Raw(inner), chunk.Raw(first)}
				if !slices.Contains(custodians, s) {
					builder, frames = s, append(frames, chunk.Raw(second))
				} else if !c.leftOut {
					frames = append(frames, chunk.Frame{Hash: second.Hash, Body: chunk.Raw(first).Body})
				}
				Must(s.Core().Store.PutFrames(frames))
				Check(t, s.Core().WorkingStation().Custody().MarkWhole([]prolly.Subtree{segment}))
			}
			for _, s := range f.Stations {
				s.RetainSegment(segment, time.Now().Add(time.Hour))
			}
			if c.retire {
				Check(t, builder.Retire(Patient, ""))
			} else {
				Eventually(t, "the surplus was given up", func() bool {
					builder.CollectWith(Brief)
					return !builder.Core().WorkingStation().Custody().HoldsWhole(segment.Hash)
				})
			}
			for _, s := range custodians {
				if _, err := chunk.GetOne(Patient, s.Core().Store, second.Hash); err != nil {
					t.Errorf("the only right copy was given up before a custodian had it: %v", err)
				}
			}
		})
	}
}

func TestCopiesAreListedAndCompressedOnce(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 10)
	f.Load(8000)
	f.AwaitAllCopies()
	totals := func() (compared, sealed, served float64) {
		return f.Total("tidewater_custody_compared_segments_total"), f.Total("tidewater_custody_sealed_bytes_total"), f.Total("tidewater_custody_served_bytes_total")
	}
	compared, sealed, served := totals()
	f.Stations[0].MustCommit(Patch(1, `"count":1`), Patch(5000, `"count":2`))
	f.Stations[0].MustSync()
	f.AwaitAllCopies()
	if nowCompared, nowSealed, nowServed := totals(); nowCompared != compared || nowServed == served || nowServed-served != 2*(nowSealed-sealed) {
		t.Errorf("%v segments were walked, and %v bytes compressed to serve %v", nowCompared-compared, nowSealed-sealed, nowServed-served)
	}
}
