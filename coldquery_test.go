package tidewater

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// Requests bound round trips from above. Segments of four entries make the deepest tree for the fewest records.
func TestAColdQueryTakesFewRequestsWhateverTheDepth(t *testing.T) {
	t.Parallel()
	for _, segmentBits := range []int{2, 16} {
		f := newFleet(t, 1, segmentBits)
		f.load(800)
		root := f.stations[0].sync().Root
		for most, filter := range map[int64]Filter{1: west, 2: {BBox: west.BBox, Species: []string{"Species 3"}, From: "1960"}} {
			boat := f.join("reader")
			boat.background.Wait() // Join stops waiting for the directory after a while, and those requests are not the query's
			before := boat.node.Requests()
			boat.answers(Query{Filter: filter}, f.stations[0], root)
			if n := boat.node.Requests() - before; n > most {
				t.Errorf("with %d segment bits, %+v took %d requests", segmentBits, filter, n)
			}
		}
	}
}

func TestABrokenQueryResumes(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	const records = 4000
	f.load(records)
	station, unbroken, boat := f.stations[0], f.join("boat"), f.join("boat")
	whole := unbroken.received(func() { must(unbroken.ask(patient, Query{})) })
	sprung := station.gate.arm(trap{bytes: int(whole * 9 / 10), receiver: boat, chunks: records / 32 / 3})
	came := boat.received(func() { boat.answers(Query{}, station, "") })
	if !sprung() || came > whole*17/10 {
		t.Errorf("cut: %v; %d bytes came for an answer of %d", sprung(), came, whole)
	}
}

func TestAQueryThatIsCutForGoodIsUnreachable(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	f.load(1000)
	boat := f.join("boat")
	f.stations[0].gate.arm(trap{bytes: 1000 * noiseBytes / 2, receiver: boat, thenShut: true})
	if got, err := boat.ask(hasty, Query{}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("%d records: %v", len(got), err)
	}
}

// lie has p answer walks with an honest peer's answer, altered. It returns the number of lies so far.
func (p *testPeer) lie(honest *testPeer, alter func(answer []byte) []byte) *atomic.Int64 {
	lies := new(atomic.Int64)
	for _, name := range []string{"walk", "walk.bulk"} {
		m := link.Method{Name: name, Least: member.Reader}
		p.node.Handle(m, func(ctx context.Context, s *link.Stream) error {
			source, err := p.node.Open(ctx, link.Target{Addr: honest.addr()}, m)
			if err != nil {
				return err
			}
			defer source.Close()
			_, err = io.Copy(source, s)
			if err = errors.Join(err, source.CloseSend()); err != nil {
				return err
			}
			answer, err := io.ReadAll(source)
			if err == nil {
				lies.Add(1)
				_, err = s.Write(alter(answer))
			}
			return err
		})
	}
	return lies
}

func TestAPeerThatSendsWrongOrTooFewChunksIsPassedOver(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 8)
	f.load(600)
	station := f.stations[0]
	honest, liar := f.join("boat").serve(ServeOptions{ManualSync: true}), f.join("boat").serve(ServeOptions{ManualSync: true})
	must(honest.Keep(patient, Filter{}))
	top := must(history.LoadRoot(patient, station.store, station.db.Head().Bases[0])).Top
	target := func(p *testPeer) link.Target { return link.Target{ID: p.self.ID(), Addr: p.addr()} }
	for name, alter := range map[string]func([]byte) []byte{
		"a flipped bit":    func(b []byte) []byte { b[len(b)*2/3] ^= 1; return b },
		"half":             func(b []byte) []byte { return b[:len(b)/2] },
		"nothing":          func([]byte) []byte { return nil },
		"marks of lacking": func(b []byte) []byte { return make([]byte, len(b)) },
	} {
		// A station that is told to try the liar first. On a busy machine it may pass the
		// liar over as stalled before the lie is told, so stations ask until one has been.
		lies := liar.lie(station, alter)
		eventually(t, name+": a station was lied to", func() bool {
			asker := f.join("station")
			asker.node.Alias(liar.self.ID(), liar.addr())
			everything := fetch.Want{From: history.Tree(top), Hint: [][32]byte{liar.self.ID()}}
			before := lies.Load()
			check(t, asker.db.Merger().Reader.Ensure(patient, everything))
			if missing := must(fetch.Missing(patient, asker.store, everything.From, nil, fetch.Leaves)); len(missing) > 0 {
				t.Errorf("%s: after %d lies, a station lacks %d subtrees", name, lies.Load()-before, len(missing))
			}
			if lies.Load() == before && !asker.x.Health.Down(liar.self.ID()) {
				t.Fatalf("%s: the station never tried the liar", name)
			}
			return lies.Load() > before
		})

		// A boat at sea that met the liar last.
		lies = liar.lie(honest, alter)
		boat := f.join("boat")
		boat.x.Meet(target(honest))
		boat.x.Meet(target(liar))
		f.cutOff(true)
		if boat.answers(Query{}, station, ""); lies.Load() == 0 {
			t.Errorf("%s: the boat never asked the liar", name)
		}
		f.cutOff(false)
	}
}

func TestARootThatOnlyAnAttendingBoatHoldsIsFound(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 6)
	f.load(400)
	boat := f.join("boat")
	must(boat.Keep(patient, west))
	pending := boat.commit(patch(1, `"count":1`), remove(2), put(2000))
	merged := must(boat.Merge(patient, []string{pending})) // its new nodes are nowhere else
	want := must(boat.ask(patient, Query{Filter: west}))
	boat.serve(ServeOptions{ManualSync: true}).gate.setShut(true) // as if behind NAT
	eventually(t, "the boat attended a station", func() bool {
		return slices.ContainsFunc(f.stations, func(s *testPeer) bool { return len(s.node.Attending()) > 0 })
	})
	elsewhere := f.stations[slices.IndexFunc(f.stations, func(s *testPeer) bool { return len(s.node.Attending()) == 0 })]
	for _, asker := range []*testPeer{elsewhere, f.join("reader")} {
		for _, root := range []string{merged, pending} {
			if got, err := asker.ask(patient, Query{Filter: west, Root: root}); err != nil || !slices.Equal(got, want) {
				t.Errorf("at %s, a %s got %d records that are not the boat's %d: %v", root, asker.self.Role(), len(got), len(want), err)
			}
		}
	}
	if must(boat.Status(patient)).Pending != 1 {
		t.Error("the boat's commit did not stay pending")
	}
}
