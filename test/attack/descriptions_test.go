package attack

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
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
		l.lie = r.resign(b, l.lie.Prev)
	}
	l.base = history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(l.lie.PrevTip()))
	l.bait = r.start(r.keep(l.base), "bait")
	return l
}

// resign signs a run again, as following another commit. Its tip stays the same.
func (r *rogue) resign(s signed, prev chunk.Hash) signed {
	run := must(history.DecodeRun(s.chunks[0]))
	run.Prev, s.Prev = prev, prev
	s.chunks = []chunk.Chunk{run.Sign(r), s.chunks[1]}
	s.Hash = r.put(s.chunks[0])
	return s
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
	r, s := f.usurpStream()
	r.keep(l.base)
	r.logOf(l.lie.PrevTip())
	offers := []epoch.Offer{{Runs: []history.Info{l.lie.Info}, Held: true}, inlineOffer(l.bait)}
	outcome := r.assignTo(s, base, offers, l.bait)
	if outcome.Half != nil {
		t.Fatal("it signed a root with a commit that builds on one that was never made")
	} else if why := outcome.Failure.Why; why != "it comes to other commits than the sequencer" {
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

// The station sorts the run for its own side, which therefore makes a root. Its lead must not remember that as holding the base.
func TestARootFromAFalseDescriptionIsNotTakenToHoldItsBase(t *testing.T) {
	f := newFleet(t, 2)
	boat := f.rogue("boat")
	settled := boat.start(boat.empty, "a")
	base := must(boat.call(f.stations[0], boat.empty, settled)).Root
	lie := boat.follow(boat.twin(settled, "other"), "cod")
	lie.Prev, lie.Parent = settled.Tip, boat.empty.With(settled.LastTip())
	made := must(boat.rootFor(&epoch.Assignment{Base: base, Offers: []epoch.Offer{{Runs: []history.Info{lie.Info}}}}))
	r := f.enlist()
	r.serveRows(rowsFor(lie, lie.edits[0]))
	r.relayChunks(lie)
	s := r.attachBeside(t.Context())
	check(t, s.Send(heldOffer(1, lie)))
	if outcome(t, s, holding(s, lie, failing(s, epoch.Broken))).Answer != nil {
		t.Error("the run was settled")
	}
	for _, at := range f.stations {
		if inner.Of(at.Peer).DB.Ancestry().Summaries.Prove(made.Hash, base.Hash) {
			t.Error("a lead takes a root with one branch of a fork to hold the other")
		}
	}
}

// The log of the root has a later number than the twin's commit, but on the other branch.
func TestABoatLetsGoOfItsCommitsOnNoStationsWord(t *testing.T) {
	for name, later := range map[string][]string{"with_the_same_number": nil, "with_a_later_number": {"b"}} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 2)
			boat := f.join("boat")
			boat.put("shared")
			twin, remind := boat.clone()
			for _, id := range append([]string{"a"}, later...) {
				boat.put(id)
			}
			boat.sync(f.stations[0])
			remind()
			twin.put("twin")
			r := f.enlist()
			result := must(r.call(f.stations[0], r.empty))
			_, _ = twin.Sync(patient, tidewater.SyncOptions{Peer: r.answerCalls(func(exchange.Hello) exchange.Result { return result })})
			want := append([]string{"shared", "a", "twin"}, later...)
			twin.holds(must(twin.Sync(patient, tidewater.SyncOptions{Peer: f.stations[0].addr})).Root, want...)
		})
	}
}

// As for the first calls after an upgrade, whose bases have no ancestry summary.
func TestTwoStationsWordsSaveABoatFetchingRuns(t *testing.T) {
	f := newFleet(t, 3)
	r, boat := f.rogue("boat"), f.join("boat")
	a := r.start(r.empty, "a")
	b := r.follow(a, "b")
	root := must(r.call(f.stations[0], r.empty, a, b)).Root
	boat.sync(f.stations[0])
	core, other := inner.Of(boat.Peer), r.twin(a, "other").LastTip()
	if lacking := must(core.DB.Ancestry().Lacks(patient, root, []history.Tip{a.LastTip(), other})); !slices.Equal(lacking, []history.Tip{other}) {
		t.Errorf("the root is said to lack %v", lacking)
	}
	if core.Store.Has(b.Hash) {
		t.Error("the boat has fetched the run")
	}
}

// The boat's station gathers the words, and gives its own twice, and one in another's name.
func TestOneStationsWordsVouchForNoRun(t *testing.T) {
	f := newFleet(t, 2)
	r, boat := f.rogue("boat"), f.join("boat")
	l, hostile := r.forgeLink(false), f.enlist()
	boat.sync(f.stations[0])
	digests := []chunk.Hash{chunk.Sum(l.lie.Essence())}
	signature := hostile.Self.Sign(slices.Concat([]byte("runs\x00"), history.Marshal(digests)))
	own, honest := []any{hostile.Self.ID(), digests, signature}, inner.Of(f.stations[0].Peer).Self
	f.alone(nil, func() {})
	vouches := func(second []any) bool {
		hostile.Node.Handle(link.Method{Name: "vouch-runs", Least: member.Reader}, func(_ context.Context, s *link.Stream) error {
			return s.Send([]any{own, second})
		})
		return len(inner.Of(boat.Peer).Exchange.Vouched(patient, []history.Info{l.lie.Info})) > 0
	}
	eventually(t, "two true words counted", func() bool {
		return vouches([]any{honest.ID(), digests, honest.Sign(slices.Concat([]byte("runs\x00"), history.Marshal(digests)))})
	})
	if vouches(own) || vouches([]any{honest.ID(), digests, signature}) {
		t.Error("one station has vouched for the run")
	}
}

// A lead never reads a large run, and must still know what it follows, or every large call would cost a search for runs.
func TestALeadLearnsWhatALargeRunFollowsFromItsOffer(t *testing.T) {
	f, m, _ := stocked(t, 2)
	boat := f.join("boat")
	boat.put("small")
	boat.putLarge("large")
	r, s := f.usurpStream()
	at := f.stations[slices.IndexFunc(f.stations, func(p *peer) bool { return inner.Of(p.Peer).Self.ID() == s.Peer().ID })]
	ctx, cancel := context.WithCancel(patient)
	var calling sync.WaitGroup
	calling.Go(func() { _, _ = boat.Sync(ctx, tidewater.SyncOptions{Peer: at.addr}) }) // the rogue never answers
	offer := r.awaitUp(s, func(up epoch.Up) bool { return up.Offer != nil && up.Offer.Held }).Offer
	cancel()
	calling.Wait()
	knowsLink := func(k history.Ancestry, run history.Info) bool {
		lacking, err := k.AtHand().VersionLacks(patient, history.Version{Tips: []history.Tip{run.LastTip()}}, []history.Tip{run.PrevTip()})
		return err == nil && len(lacking) == 0
	}
	fresh := history.NewAncestry(r.Store, r.Store, nil)
	if fresh.Learn(offer.Proofs); offer.Runs[len(offer.Runs)-1].First == 1 || !knowsLink(fresh, offer.Runs[len(offer.Runs)-1]) {
		t.Errorf("the offer of %d runs has %d proofs, which don't show what the last follows", len(offer.Runs), len(offer.Proofs))
	}

	proofOf := func(run signed) history.RunProof {
		var digest history.EditDigest
		digest.Add(run.edits[0])
		return history.RunProof{Run: run.chunks[0].Data, Digests: []chunk.Hash{digest.Sum()}}
	}
	proved, forged := r.follow(r.start(r.empty, "a"), "b"), r.resign(r.follow(r.start(r.empty, "c"), "d"), chunk.Hash{1})
	r.assignTo(s, m.root, []epoch.Offer{{Held: true, Proofs: []history.RunProof{proofOf(proved), proofOf(forged)}}}, proved)
	if k := inner.Of(at.Peer).DB.Ancestry(); !knowsLink(k, proved.Info) || knowsLink(k, forged.Info) {
		t.Errorf("the partner knows the true link: %t, and the false one: %t", knowsLink(k, proved.Info), knowsLink(k, forged.Info))
	}
}
