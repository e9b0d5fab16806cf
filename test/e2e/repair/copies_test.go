package repair_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/net/exchange"
	"tidewater/internal/peer/upkeep"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

// Every custodian has a copy with a fault that its sample has missed. The only right one is on a station that would give it up.
func TestUnsampledCopy(t *testing.T) {
	for _, name := range []string{"wrong/collect", "wrong/retire", "incomplete/collect", "incomplete/retire", "incomplete/verify"} {
		fault, action, _ := strings.Cut(name, "/")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 4, 4)
			f.Load(10)
			for _, s := range f.Stations {
				s.Core().Note(upkeep.ScrubKey, upkeep.ScrubPlace{Began: time.Now()}) // or the scrub would find it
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
				} else if fault == "wrong" {
					frames = append(frames, chunk.Frame{Hash: second.Hash, Body: chunk.Raw(first).Body})
				}
				Must(s.Core().Store.PutFrames(frames))
				Check(t, s.Core().WorkingStation().Custody().MarkWhole([]prolly.Subtree{segment}))
			}
			for _, s := range f.Stations {
				s.RetainSegment(segment, time.Now().Add(time.Hour))
			}
			switch action {
			case "verify":
				root := Forger{Fleet: f, Root: builder.Core().WorkingStation().Head()}.With(segment)
				_, _ = builder.Verify(Patient, root, tidewater.VerifyOptions{AllCopies: true}) // the forged root is wrong in other ways too
				Eventually(t, "the copy that was read was repaired", func() bool {
					return slices.ContainsFunc(custodians, func(s *TestPeer) bool {
						_, err := chunk.GetOne(Patient, s.Core().Store, second.Hash)
						return err == nil
					})
				})
				return
			case "retire":
				Check(t, builder.Retire(Patient, ""))
			case "collect":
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

// The builder keeps its answer going, and sends nothing. The other custodian has its copy already.
func TestCopyFromASlowBuilderIsTakenFromAPartner(t *testing.T) { copyBesideASlowBuilder(t, false) }

// It does if it has missed a ping just as its turn comes.
func TestCopyFromASlowBuilderIsTakenFromAPartnerThatSeemsDown(t *testing.T) {
	copyBesideASlowBuilder(t, true)
}

func copyBesideASlowBuilder(t *testing.T, partnerSeemsDown bool) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	builder, partner, receiver := f.Stations[0], f.Stations[1], f.Stations[2].Core()
	partnerID := partner.Core().Self.ID()
	leaf := prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{{0}})
	segments := []prolly.Subtree{{Anchor: []byte("x"), Hash: leaf.Hash, Count: 1, Kind: prolly.Leaf}}
	Check(t, partner.Core().Store.Put(leaf, chunk.Chunk{}))
	Check(t, partner.Core().WorkingStation().Custody().MarkWhole(segments))
	hoard(f, builder)
	for _, s := range []*TestPeer{partner, builder} {
		receiver.Exchange.Builders.Note([]exchange.Built{exchange.NewBuilt(s.Core().Self.ID(), [][]byte{segments[0].Anchor})})
	}
	ctx, cancel := context.WithTimeout(Patient, 100*time.Second) // less than a request may take in all
	defer cancel()
	go func() {
		for ; partnerSeemsDown && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			receiver.Exchange.Health.Failed(partnerID)
		}
	}()
	if receiver.WorkingStation().Custody().CopyNow(ctx, segments); !receiver.WorkingStation().Custody().HoldsWhole(leaf.Hash) {
		t.Error("the custodian waited for the builder alone")
	}
}

// withEachNumberOfCopies runs a test on stations that each keep everything. Two build each segment, and the rest are sent copies.
func withEachNumberOfCopies(t *testing.T, segmentBits int, test func(t *testing.T, f *Fleet, copies float64)) {
	t.Parallel()
	for name, copies := range map[string]float64{"three_stations": 1, "four_stations": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 2+int(copies), segmentBits)
			Check(t, f.Stations[0].SetCopies(Patient, len(f.Stations)))
			f.Load(8000)
			f.AwaitAllCopies()
			test(t, f, copies)
		})
	}
}

// Each segment has many new nodes, and so bundles of its own. Smaller ones share those, and no two stations need lack the same.
func TestCopiesAreListedAndCompressedOnce(t *testing.T) {
	withEachNumberOfCopies(t, 20, checkListedAndCompressedOnce)
}

func checkListedAndCompressedOnce(t *testing.T, f *Fleet, copies float64) {
	totals := func() (compared, sealed, served float64) {
		return f.Total("tidewater_custody_compared_segments_total"), f.Total("tidewater_custody_sealed_bytes_total"), f.Total("tidewater_custody_served_bytes_total")
	}
	const records = 16000 // of half as many, two indexes have too few leaves
	Must(f.Stations[0].Import(Patient, Sightings(8000, records), tidewater.ImportOptions{}))
	f.Stations[0].MustSync()
	f.AwaitAllCopies()
	compared, sealed, served := totals()
	var edits []string
	for id := 0; id < records; id += 50 {
		edits = append(edits, Patch(id, `"count":1`))
	}
	f.Stations[0].MustCommit(edits...)
	f.Stations[0].MustSync()
	f.AwaitAllCopies()
	if nowCompared, nowSealed, nowServed := totals(); nowCompared != compared || nowServed == served || nowServed-served != copies*(nowSealed-sealed) {
		t.Errorf("%v segments were walked, and %v bytes compressed to serve %v", nowCompared-compared, nowSealed-sealed, nowServed-served)
	}
}

// Each round rewrites a third of every leaf, so the builders store most leaves whole in one round of three or four.
func TestCopiesCostOnlyTheirEdits(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 12)
	rewrite := func(step int) (served float64) {
		before := f.Total("tidewater_custody_served_bytes_total")
		var edits []string
		for id := 0; id < 6000; id += step {
			edits = append(edits, Patch(id, fmt.Sprintf(`"remarks":"%s"`, rand.Text()+rand.Text()+rand.Text()+rand.Text()+rand.Text()+rand.Text())))
		}
		f.Stations[0].MustCommit(edits...)
		f.Stations[0].MustSync()
		f.AwaitAllCopies()
		return f.Total("tidewater_custody_served_bytes_total") - before
	}
	f.Load(6000)
	rewrite(1)
	first := rewrite(3)
	for round := range 4 {
		if served := rewrite(3); served > 1.5*first {
			t.Errorf("round %d was copied in %.0f bytes, and the first in %.0f", round+2, served, first)
		}
	}
}

func TestBothSidesServeCopies(t *testing.T) {
	withEachNumberOfCopies(t, 6, func(t *testing.T, f *Fleet, _ float64) {
		const served = "tidewater_custody_served_bytes_total"
		second := f.Across(f.Stations[0])
		totals := func() (all, bySecond float64) {
			for _, s := range second {
				bySecond += s.Metric(t, served)
			}
			return f.Total(served), bySecond
		}
		allBefore, secondBefore := totals()
		f.Stations[0].Rewrite(8000, 1)
		f.AwaitAllCopies()
		all, bySecond := totals()
		if part := (bySecond - secondBefore) / (all - allBefore); !(part > 0.25 && part < 0.75) {
			t.Errorf("the partner's side served %.0f%% of the bytes", 100*part)
		}
	})
}
