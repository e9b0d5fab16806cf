package attack

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	inner "tidewater/internal/peer"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// A falseLink is a settled run, described as following a commit that was never made, and a bait that builds on that commit.
type falseLink struct {
	lie, bait signed
	base      history.Root // of the bait
}

// forgeLink settles the records a and b. With resigned, their writer signs the false description too.
func (r *rogue) forgeLink(resigned bool) (l falseLink) {
	a := r.start(r.empty, "a")
	b := r.follow(a, "b")
	must(r.call(r.f.stations[0], r.empty, a, b))
	l.lie = b
	l.lie.Prev = chunk.Hash{1}
	if resigned {
		run := must(history.DecodeRun(b.chunks[0]))
		run.Prev = l.lie.Prev
		l.lie.chunks = []chunk.Chunk{run.Sign(r), b.chunks[1]}
		l.lie.Hash = r.put(l.lie.chunks[0])
	}
	l.base = history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(l.lie.PrevTip()))
	l.bait = r.start(r.keep(l.base), "bait")
	return l
}

// refusesBait hands the bait over, and checks that it has to wait.
func (r *rogue) refusesBait(l falseLink) {
	t, waits := r.f.t, 0
	n, err := r.upload(r.f.stations[0], r.empty, l.bait)(func(n exchange.Notice) bool {
		if n.Waiting != "" {
			waits++
		}
		return n.Result != nil || waits == 2
	})
	if err == nil && n.Result != nil {
		if ids := must(r.f.stations[0].ids(patient, n.Result.Root.Hash.String())); slices.Contains(ids, "bait") {
			t.Fatalf("both leads have sealed a root with %v, and the last builds on a commit that was never made", ids)
		}
	}
	reader := r.f.join("reader")
	reader.holds(must(reader.Sync(patient, tidewater.SyncOptions{Peer: r.f.stations[0].addr})).Root, "a", "b")
}

// tryRelay sends a run as a station that has taken it over would.
func (r *rogue) tryRelay(to *peer, s signed) error {
	stream := must(r.Node.Open(patient, to.target(), link.Method{Name: "relay"}))
	defer stream.Close()
	for _, c := range s.chunks {
		check(r.f.t, stream.Queue(map[int]any{1: c.Data}))
	}
	check(r.f.t, errors.Join(stream.Queue(map[int]any{2: s.Info}), stream.CloseSend()))
	_, err := io.Copy(io.Discard, stream)
	return err
}

// unshelve leaves a station as if it were no custodian of a writer.
func (p *peer) unshelve(run history.Info) {
	var b chunk.Batch
	index := history.RunIndex{Store: inner.Of(p.Peer).Store}
	for _, held := range must(index.Runs(history.StretchTo(0, run.LastTip()))) {
		index.Remove(&b, held)
	}
	check(p.t, index.Store.Apply(&b))
}

func TestAStationsWordOnARunMisleadsNoLeads(t *testing.T) {
	t.Parallel()
	relaying := func(hostile *rogue, l falseLink) {
		for _, s := range hostile.f.stations {
			if s.unshelve(l.lie.Info); hostile.tryRelay(s, l.lie) == nil {
				s.t.Error("a station has taken the false description")
			}
		}
	}
	answering := func(hostile *rogue, l falseLink) {
		hostile.runs = []history.Info{l.lie.Info}
		for _, s := range hostile.f.stations {
			s.unshelve(l.lie.Info)
		}
	}
	for name, c := range map[string]struct {
		resigned bool
		attack   func(*rogue, falseLink)
	}{
		"when_it_relays_the_run":            {false, relaying},
		"when_it_relays_a_signed_false_one": {true, relaying},
		"when_it_is_asked":                  {false, answering},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 2)
			r := f.rogue("boat")
			l, hostile := r.forgeLink(c.resigned), f.enlist()
			for _, method := range []string{"copy", "relay"} {
				hostile.Node.Handle(link.Method{Name: method}, swallow)
			}
			c.attack(hostile, l)
			for _, s := range f.stations {
				s.reopen().serve() // so that it has forgotten what it had seen of the runs
			}
			r.attend().refusesBait(l)
		})
	}
}

// The false description comes in an offer that adds nothing to the root, so no job ever reads its run.
func TestASequencersWordOnARunMisleadsNoPartner(t *testing.T) {
	f := newFleet(t, 2)
	boat := f.rogue("boat")
	l := boat.forgeLink(false)
	base := must(boat.call(f.stations[0], boat.empty)).Root
	streams := make(chan *link.Stream)
	r := f.usurp(func(ctx context.Context, s *link.Stream) error {
		if err := errors.Join(lead(ctx, s), s.Recv(new(epoch.Up)), s.Send(epoch.Down{Live: new([]epoch.Name{})})); err != nil {
			return err
		}
		select {
		case streams <- s:
		case <-ctx.Done():
		}
		<-ctx.Done()
		return nil
	})
	r.keep(l.base)
	r.logOf(l.lie.PrevTip())
	s := <-streams
	partner := s.Peer().ID
	others := slices.DeleteFunc(r.Rosters.Roster().Succession(), func(id member.ID) bool { return id == partner })
	offers := []epoch.Offer{{Runs: []history.Info{l.lie.Info}, Held: true}, {Runs: []history.Info{l.bait.Info}}}
	for _, c := range l.bait.chunks {
		offers[1].Chunks = append(offers[1].Chunks, c.Data)
	}
	a := epoch.Assignment{Flight: 1, Base: base, Offers: offers, Log: must(base.AdvanceLog(patient, r.reader(), r.Store, tipsOf(l.bait)))}
	check(t, s.Send(epoch.Down{Appointment: &epoch.Appointment{Number: 1, Sides: epoch.NewSides(1, others), Partner: partner}}))
	check(t, s.Send(epoch.Down{Assignment: &a}))
	var up epoch.Up
	for up.Outcome == nil || up.Outcome.Half == nil && up.Outcome.Failure == nil {
		up = epoch.Up{}
		check(t, s.Recv(&up))
	}
	if up.Outcome.Half != nil {
		t.Fatal("it signed a root with a commit that builds on one that was never made")
	} else if why := up.Outcome.Failure.Why; why != "it comes to other commits than the sequencer" {
		t.Fatalf("it failed because %s", why)
	}
}

func TestAStationsWordIsNoProofOfAnAncestor(t *testing.T) {
	f := newFleet(t, 2)
	r, boat := f.rogue("boat"), f.join("boat").serve()
	l, hostile := r.forgeLink(false), f.enlist()
	boat.sync(f.stations[0])
	must(boat.Keep(patient, tidewater.Filter{}))
	hostile.runs = []history.Info{l.lie.Info}
	f.alone(nil, func() {
		r.swap(boat, tipsOf(l.bait), []signed{l.bait}, l.base.Hash, l.base.Log)
		boat.holds("", "a", "b")
	})
}
