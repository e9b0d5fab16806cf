package attack

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/link"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// A standby lists what it was told in its next hello, and its collections spare the bases.
func TestMangledUncopiedEpochsCrashNoStandby(t *testing.T) {
	f, m, ids := stocked(t, 2)
	streams := make(chan *link.Stream)
	r := f.usurp(func(ctx context.Context, s *link.Stream) error {
		if err := errors.Join(lead(ctx, s), s.Recv(new(epoch.Up))); err != nil {
			return err
		}
		select {
		case streams <- s:
		case <-ctx.Done():
		}
		<-ctx.Done()
		return nil
	})
	m.stations = r.Rosters.Roster().Succession()
	for range f.stations {
		s := <-streams
		for n := range byte(200) {
			u := m.uncopied()
			u.Name[1] = n // so that there are more than a hello may have
			check(t, s.Send(oneOf(m, epoch.Down{Uncopied: &u}, epoch.Down{Uncopied: &u}, epoch.Down{Uncopied: new(m.uncopied())}, epoch.Down{Release: new(m.name())})))
		}
		// The report shows that the station has read all that.
		check(t, s.Send(epoch.Down{Order: &epoch.Order{Name: epoch.Name{1}, Stage: epoch.Sort}}))
		for up := (epoch.Up{}); up.Report == nil; {
			check(t, s.Recv(&up))
		}
	}
	for _, s := range f.stations {
		must(s.Collect(patient))
	}
	f.recovers(r, ids)
}

// A new sequencer builds the uncopied epochs of a hello again once a large replay finds a segment lost. An epoch is named by its
// logs alone, so one on a false base has the name of the true one that settles the same commit next, which must take none of its work.
func TestFalseUncopiedEpochsMakeNoRoot(t *testing.T) {
	f, m, ids := stocked(t, 3)
	first, stale := f.stations[0], m.root.Top
	for range 330 { // enough edits for a large replay
		first.put(ids...)
	}
	first.sync(first)
	r := f.enlist()
	f.enlist() // which never attaches, so that each term waits for hellos
	m.stations = r.Rosters.Roster().Succession()
	for i, falsify := range []func(history.Root) history.Root{
		func(b history.Root) history.Root { return history.NewRoot(segmentBits, stale, b.Log) },
		func(b history.Root) history.Root { return b },
		func(b history.Root) history.Root { return history.NewRoot(segmentBits, chunk.Hash{}, b.Log) },
		func(b history.Root) history.Root { return history.NewRoot(segmentBits, b.Log, b.Log) },
		func(b history.Root) history.Root { return history.NewRoot(segmentBits+1, b.Top, b.Log) },
	} {
		m.root = must(r.call(first, r.empty)).Root
		more := names(fmt.Sprint(i, "-"), 20)
		run := r.start(r.empty, more...)
		r.relayChunks(run) // so that only the false epoch could settle it
		offer := *heldOffer(1, run).Offer
		offer.Station = r.Self.ID()
		log := must(m.root.AdvanceLog(patient, r.reader(), r.Store, tipsOf(run)))
		name, base := epoch.NameOf(m.root, log, epoch.Sides{}), falsify(m.root)
		hello := &epoch.Hello{Uncopied: []epoch.Uncopied{{Name: name, Base: base, Offers: []epoch.Offer{offer}, Large: true}}}
		for len(hello.Uncopied) < epoch.MaxUncopied {
			hello.Uncopied = append(hello.Uncopied, m.uncopied())
		}
		var s *link.Stream
		eventually(t, "the hello came before the term's work began", func() bool {
			s = r.greetRestarted(first, hello)
			var down epoch.Down
			for down.Live == nil {
				down = epoch.Down{}
				check(t, s.Recv(&down))
			}
			return slices.Contains(*down.Live, name)
		})
		lost := history.NewRoot(segmentBits, r.treeOf(fmt.Sprint("lost", i)), m.root.Log)
		r.keep(lost)
		check(t, s.Send(epoch.Up{Replay: &epoch.Replay{Base: history.NewRoot(segmentBits, chunk.Hash{}, chunk.Hash{}), Root: lost}}))
		var replayed, ordered, givenUp bool // an epoch that stayed dormant would be neither of the last two
		for !replayed || !ordered && !givenUp {
			var down epoch.Down
			if check(t, s.Recv(&down)); down.Order != nil {
				ordered = ordered || down.Order.Epoch == name
				check(t, failing(s, epoch.Broken)(down.Order))
			}
			replayed, givenUp = replayed || down.Replayed != nil, givenUp || down.Release != nil && *down.Release == name
		}
		if ordered != (base == m.root) {
			t.Fatalf("the epoch on base %d was given jobs: %t", i, ordered)
		}
		if root := first.sync(first).Root; root != m.root.Hash.String() {
			t.Fatalf("after base %d, the root went from %s to %s", i, m.root.Hash, root)
		}
		r.answer("in-hand", []record.Writer{run.Writer}) // or the custodians would settle it themselves
		r.relay(run)
		check(t, s.Send(epoch.Up{Offer: &offer}))
		down := outcome(t, s, failing(s, epoch.Broken))
		if ids = slices.Concat(ids, more); down.Answer == nil {
			t.Fatalf("after base %d, the true offer was returned: %+v", i, down.Returned)
		}
		first.holds(down.Answer.Root.Hash.String(), ids...)
		s.Close()
	}
	f.recovers(r, ids)
}

func TestAHelloWithMalformedUncopiedEpochsEndsItsStream(t *testing.T) {
	f, m, ids := stocked(t, 2)
	r := f.enlist()
	for name, uncopied := range map[string][]epoch.Uncopied{
		"a base that isn't its hash": {{Base: history.Root{Hash: m.root.Hash, Top: m.root.Log, Log: m.root.Log, Bits: segmentBits}}},
		"a run that can't be":        {{Base: m.root, Offers: []epoch.Offer{{Runs: []history.Info{{First: 2, Last: 1}}}}}},
		"too many":                   slices.Repeat([]epoch.Uncopied{{Base: m.root}}, epoch.MaxUncopied+1),
	} {
		s := must(r.Node.Open(t.Context(), f.stations[0].target(), followMethod))
		check(t, errors.Join(s.Recv(new(epoch.Down)), s.Send(epoch.Up{Hello: &epoch.Hello{Uncopied: uncopied}})))
		for down := (epoch.Down{}); s.Recv(&down) == nil; {
			if down.Live != nil {
				t.Fatalf("a hello with %s was taken", name)
			}
		}
	}
	f.recovers(r, ids)
}
