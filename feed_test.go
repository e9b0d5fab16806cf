package tidewater

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/station/quorum"
)

func (p *testPeer) usage(method string) link.Usage {
	all := p.node.Usage()
	return all[slices.IndexFunc(all, func(u link.Usage) bool { return u.Method == method })]
}

func TestRootsSpreadByFeedsAlsoOnceAFeederIsLost(t *testing.T) {
	f := newFleet(t, 7, 4)
	f.load(300)
	boat, next := f.join("boat"), 300
	// A station that had to fetch a root would ask the sequencer. A busy machine may make one do so now and then.
	spreads := func(up []*testPeer) func() bool {
		return func() bool {
			sequencer := f.stations[slices.IndexFunc(f.stations, func(s *testPeer) bool { return s.self.ID() == up[0].station.Sequencer() })]
			before := sequencer.usage("walk").Calls + sequencer.usage("walk.bulk").Calls
			boat.commit(put(next))
			next++
			root := boat.syncWith(sequencer.addr()).Root
			for _, s := range up {
				eventually(t, "a station learned of the root", func() bool { return must(s.Status(patient)).Base == root })
			}
			return sequencer.usage("walk").Calls+sequencer.usage("walk.bulk").Calls == before
		}
	}
	eventually(t, "a root reached all stations unasked", spreads(f.stations))

	feeder := slices.IndexFunc(f.stations, func(s *testPeer) bool { return s.usage("feed").Running == 2 })
	if feeder < 0 {
		t.Fatal("no witness feeds the two stations that are none")
	}
	check(t, f.stations[feeder].Close())
	eventually(t, "a root reached all the others unasked", spreads(slices.Delete(slices.Clone(f.stations), feeder, feeder+1)))
}

// If its followers turned to the sequencer instead, that would have a quarter of a large fleet to serve.
func TestAWitnessThatMissesAVoteStillBringsItsFollowersTheRoot(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 7, 4)
	f.load(300)
	var feeder *testPeer
	eventually(t, "a witness fed the two stations that are none", func() bool {
		at := slices.IndexFunc(f.stations, func(s *testPeer) bool { return s.usage("feed").Running == 2 })
		feeder = f.stations[max(at, 0)]
		return at >= 0
	})
	refuse := func(context.Context, *link.Stream) error { return errors.New("no") }
	feeder.node.Handle(link.Method{Name: "vote"}, refuse)
	follower := f.stations[6]
	feed := must(follower.node.Open(t.Context(), link.Target{ID: feeder.self.ID()}, link.Method{Name: "feed", Idle: link.Forever}))
	defer feed.Close()
	check(t, feed.CloseSend())

	f.stations[0].commit(put(300))
	root := f.stations[0].sync().Root
	defer time.AfterFunc(time.Minute, func() { feed.Close() }).Stop()
	for announced := ""; announced != root; {
		var bulletin struct {
			Frames   any                     `cbor:"1,keyasint,omitempty"`
			Root     history.Root            `cbor:"2,keyasint,omitzero"`
			Ancestry history.AncestrySummary `cbor:"3,keyasint,omitzero"`
			Copies   any                     `cbor:"4,keyasint,omitempty"`
		}
		if err := feed.Recv(&bulletin); err != nil {
			t.Fatalf("the root was never announced: %v", err)
		}
		announced = bulletin.Root.Hash.String()
	}
}

// A busy follower keeps only the last announcement, so an older root would take the place of the head.
func TestAWitnessDoesNotAnnounceARootThatItLearnsAfterALaterOne(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 4)
	f.load(50)
	sequencer, witness := f.stations[0], f.stations[1]
	old, to := sequencer.workingStation().Head(), link.Target{ID: witness.self.ID()}
	sequencer.commit(put(50))
	sequencer.sync()
	f.awaitAllCopies()
	feed := must(sequencer.node.Open(t.Context(), to, link.Method{Name: "feed", Idle: link.Forever}))
	defer feed.Close()
	check(t, feed.CloseSend())
	defer time.AfterFunc(time.Minute, func() { feed.Close() }).Stop()
	announced := func() (root history.Root) {
		for root.Hash.IsZero() {
			var bulletin struct {
				Frames   any                     `cbor:"1,keyasint,omitempty"`
				Root     history.Root            `cbor:"2,keyasint,omitzero"`
				Ancestry history.AncestrySummary `cbor:"3,keyasint,omitzero"`
				Copies   any                     `cbor:"4,keyasint,omitempty"`
			}
			check(t, feed.Recv(&bulletin))
			root = bulletin.Root
		}
		return root
	}
	announced() // the head, with which every feed begins

	late := map[string]any{"Root": old, "Ancestry": history.AncestrySummary{}, "Frames": nil, "Witnesses": witness.x.Rosters.Roster().Witnesses(), "Lives": nil}
	must(link.Call[any, quorum.Ballot](patient, sequencer.node, to, link.Method{Name: "vote"}, late))
	sequencer.commit(put(51))
	for newest, root := sequencer.sync().Root, old; root.Hash.String() != newest; {
		if root = announced(); root == old {
			t.Fatal("a root was announced after one that holds it")
		}
	}
}
