package attack

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/db/roots"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	inner "tidewater/internal/peer"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
	"tidewater/test/knownbug"
)

// A forger is a hostile station with a false root: a true commit of the record cod, over a tree with the record planted.
type forger struct {
	*rogue
	root  history.Root
	seal  seal.Seal    // the best that it can make
	asked atomic.Int32 // for that, as it is by a station that is shown the root and doesn't believe it
}

func (r *rogue) plant() *forger {
	g := &forger{rogue: r, root: history.NewRoot(segmentBits, r.treeOf("planted"), r.logOf(r.start(r.empty, "cod").LastTip()))}
	g.seal = r.sealAlone(g.root.Hash, history.AncestrySummary{})
	r.claim(history.Named{Hash: g.root.Hash, Version: r.keep(g.root), Seal: history.Marshal(g.seal)})
	link.HandleCall(r.Node, link.Method{Name: "seals"}, func(_ context.Context, _ member.Member, roots []chunk.Hash) ([]seal.Seal, error) {
		if slices.Contains(roots, g.root.Hash) {
			g.asked.Add(1)
		}
		return []seal.Seal{seal.Word(r.Self, g.root.Hash)}, nil
	})
	return g
}

func (g *forger) ping() any {
	return map[int]any{1: chunk.Hash{}, 2: []history.Root{g.root}, 15: []seal.Seal{g.seal}}
}

func (g *forger) call(at *peer, method string, request any) error {
	_, err := link.Call[any, any](patient, g.Node, at.target(), link.Method{Name: method}, request)
	return err
}

// insist repeats an attack until the stations have refused the root several times over, or one has taken it.
func (g *forger) insist(attack func()) {
	eventually(g.f.t, "the stations judged the root", func() bool {
		attack()
		return int(g.asked.Load()) > 2*len(g.f.stations) || slices.ContainsFunc(g.f.stations, g.hasMisled)
	})
}

func (g *forger) hasMisled(p *peer) bool {
	return inner.Of(p.Peer).Exchange.Seals.Believes(g.root.Hash)
}

// misleadsNone checks that no peer gives the false record, at its head or at the root.
func (g *forger) misleadsNone(peers ...*peer) {
	t := g.f.t
	t.Helper()
	for _, p := range peers {
		for _, root := range []string{"", g.root.Hash.String()} {
			if ids, _ := p.ids(tidewater.WithTimeout(patient, 5*time.Second), root); slices.Contains(ids, "planted") {
				t.Errorf("at root %q, no commit has planted, and the answer is %v", root, ids)
			}
		}
		if g.hasMisled(p) {
			t.Error("a peer believes the false root")
		}
	}
}

func TestAHostileStationPutsNoWrongRootToTheVote(t *testing.T) {
	t.Parallel()
	for name, honest := range map[string]int{"among_three": 2, "among_two": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, honest)
			g := f.enlist().plant()
			claimed := g.seal
			claimed.Terms.Leads[1] = inner.Of(f.stations[0].Peer).Self.ID()
			claimed.Signatures = [2][]byte{claimed.Terms.Sign(g.Self), claimed.Terms.Sign(g.Self)}
			for _, s := range []seal.Seal{{}, g.seal, seal.Word(g.Self, g.root.Hash), claimed} {
				err := g.call(f.stations[0], "vote", map[string]any{"Root": g.root, "Seal": s, "Frames": nil, "Witnesses": nil, "Lives": nil})
				if err == nil || !strings.Contains(err.Error(), "without a seal") {
					t.Errorf("the vote gives %v", err)
				}
			}
			g.misleadsNone(f.stations...)
		})
	}
}

func TestAStationSettlesOnlyOneFalseRootOfAnother(t *testing.T) {
	f := newFleet(t, 2)
	g := f.enlist().plant()
	next := history.NewRoot(segmentBits, g.treeOf("planted too"), g.root.Log)
	g.keep(next)
	for _, root := range []history.Root{g.root, next} {
		err := g.call(f.stations[0], "vote", map[string]any{"Root": root, "Frames": nil, "Witnesses": nil, "Lives": nil})
		if err == nil || !strings.Contains(err.Error(), roots.ErrMadeUp.Error()) {
			t.Errorf("the vote gives %v", err)
		}
	}
	if store := inner.Of(f.stations[0].Peer).Store; !store.Has(g.root.Top) || store.Has(next.Top) {
		t.Error("the station should have fetched the first root's tree, and not the second's")
	}
}

func TestAStationTakesNoFalseRoot(t *testing.T) {
	t.Parallel()
	listed := func(g *forger, collected bool) []any { return []any{[]any{g.root, 0, collected, true}} }
	for name, attack := range map[string]func(*forger, *peer){
		"from_a_ping": func(g *forger, at *peer) {
			g.insist(func() { check(at.t, g.call(at, "ping", g.ping())) })
		},
		"from_the_answer_to_a_ping": func(g *forger, _ *peer) {
			g.answer("ping", g.ping())
			g.insist(func() {})
		},
		"from_a_ballot": func(g *forger, at *peer) {
			g.answer("vote", quorum.Ballot{Beyond: []history.Root{g.root}})
			g.insist(func() { at.sync(at) })
		},
		"as_it_catches_up": func(g *forger, at *peer) {
			standing := map[string]any{"Served": nil, "Lives": nil}
			g.answer("recall", map[string]any{"Witnesses": nil, "Standing": standing, "Past": struct{}{}, "Changes": 0, "Ping": g.ping()})
			g.insist(func() { at.reopen().serve() })
		},
		"from_an_inventory": func(g *forger, at *peer) {
			g.Node.Handle(link.Method{Name: "stock"}, func(_ context.Context, s *link.Stream) error {
				report := map[string]any{"CaughtUp": true, "Roster": g.Rosters.Roster().Digest(), "Busy": 0, "Heads": nil, "Tips": nil, "Wanted": nil}
				return errors.Join(s.Recv(new(any)), s.Send(report), s.Send(listed(g, false)))
			})
			g.insist(func() { _, _ = at.Collect(patient) })
		},
		"that_is_handed_on_to_it": func(g *forger, _ *peer) {
			for _, collected := range []bool{true, false} { // the second takes the root back
				for _, at := range g.f.stations {
					check(at.t, g.call(at, "keeps", map[string]any{"Records": custody.Records{}, "Take": listed(g, collected), "Roots": nil, "Commits": nil}))
					if _, named, _ := (history.Names{Store: inner.Of(at.Peer).Store}).Get(g.root.Hash); !named {
						at.t.Fatal("the station took no notice of the root")
					}
				}
				g.misleadsNone(g.f.stations...)
			}
		},
		"that_it_looks_up": func(g *forger, at *peer) {
			if _, err := at.ids(patient, g.root.Hash.String()); !errors.Is(err, roots.ErrMadeUp) {
				at.t.Errorf("the query gives %v", err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 2)
			boat := f.join("boat")
			g := f.enlist().plant()
			attack(g, f.stations[0])
			g.misleadsNone(append(f.stations, boat)...)
		})
	}
}

func TestAStationTakesNoFalseRootFromItsFeed(t *testing.T) {
	f := newFleet(t, member.MaxWitnesses)
	// The first station that has no vote follows the second in line.
	founder := inner.Of(f.stations[0].Peer).Rosters.Roster().Stations()[0]
	g := f.enlistSince(founder.Joined.Add(1)).plant()
	g.Node.Handle(link.Method{Name: "feed", Idle: link.Forever}, func(ctx context.Context, s *link.Stream) (err error) {
		for ; err == nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			err = s.Send(map[int]any{2: g.root, 3: g.seal})
		}
		return err
	})
	g.insist(func() {})
	g.misleadsNone(f.stations[len(f.stations)-1])
}

func TestAStationTakesNoFalseRootFromItsSequencer(t *testing.T) {
	f := newFleet(t, 2)
	boat, forged := f.join("boat"), make(chan *forger, 1)
	g := f.usurp(func(ctx context.Context, s *link.Stream) (err error) {
		g := <-forged
		forged <- g
		for err = lead(ctx, s); err == nil; {
			var up epoch.Up
			if err = s.Recv(&up); up.Offer != nil {
				err = s.Send(epoch.Down{Answer: &epoch.Answer{Root: g.root, Seal: g.seal, Calls: []epoch.Settled{{Call: up.Offer.Call}}}})
			}
		}
		return err
	}).plant()
	forged <- g
	g.insist(func() {
		_, _ = boat.Sync(tidewater.WithTimeout(patient, time.Second), tidewater.SyncOptions{Peer: f.stations[1].addr})
	})
	g.misleadsNone(append(f.stations, boat)...)
}

// twoRoots returns a boat that has only joined, a root with the record a, and one with a and b.
func twoRoots(t *testing.T) (f *fleet, boat *peer, older, newer history.Root) {
	f = newFleet(t, 2)
	station, boat, reader := f.stations[0], f.join("boat"), f.rogue("reader")
	for _, id := range []string{"a", "b"} {
		station.put(id)
		station.sync(station)
		older, newer = newer, must(reader.call(station, reader.empty)).Root
	}
	return f, boat, older, newer
}

func (r *rogue) addr() string {
	listed, _ := r.Rosters.Roster().Station(r.Self.ID())
	return listed.Addr
}

// answerCalls gives every port call a result, and returns where to call.
func (r *rogue) answerCalls(result func(exchange.Hello) exchange.Result) (addr string) {
	r.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) error {
		var hello exchange.Hello
		err := s.Recv(&hello)
		err = errors.Join(err, s.Send(exchange.Notice{Result: new(result(hello))}))
		<-ctx.Done()
		return err
	})
	return r.addr()
}

func TestABoatRefusesTheRootThatAHostileStationAnswers(t *testing.T) {
	f, boat, older, newer := twoRoots(t)
	r, forged := f.enlist(), history.NewRoot(segmentBits, older.Top, newer.Log)
	r.keep(forged)
	another := inner.Of(f.stations[0].Peer).Exchange.Seals.Of(newer.Hash)
	moved := another
	moved.Terms.Root = forged.Hash
	for _, s := range []seal.Seal{{}, r.sealAlone(forged.Hash, history.AncestrySummary{}), seal.Word(r.Self, forged.Hash), another, moved} {
		addr := r.answerCalls(func(exchange.Hello) exchange.Result { return exchange.Result{Root: forged, Seal: s} })
		if result := must(boat.Sync(patient, tidewater.SyncOptions{Peer: addr})); result.Root != newer.Hash.String() {
			t.Errorf("the sync gives root %s, and not that of another station", result.Root)
		}
		boat.holds("", "a", "b")
	}
}

func TestABoatDoesNotBelieveAHostileStationThatARootIsFresh(t *testing.T) {
	f, boat, older, newer := twoRoots(t)
	r := f.enlist()
	r.keep(older)
	must(boat.Sync(patient, tidewater.SyncOptions{Peer: r.answerCalls(func(exchange.Hello) exchange.Result { // it learns of the rogue
		return exchange.Result{Root: history.NewRoot(segmentBits, chunk.Hash{}, chunk.Hash{}), Roster: r.Rosters.Roster().Encode()}
	})}))
	witnesses, sealed := r.Rosters.Roster().Witnesses(), inner.Of(f.stations[0].Peer).Exchange.Seals.Of(older.Hash)
	// ayes has the ballots of a vote that the rogue holds on a root, and its own.
	ayes := func(root history.Root, nonce seal.Nonce) (proof seal.Freshness) {
		calls, _ := seal.HashCalls([]seal.Nonce{nonce})
		vote := map[string]any{"Root": root, "Calls": calls, "Frames": nil, "Witnesses": witnesses, "Lives": nil}
		for _, s := range f.stations {
			proof.Ayes = append(proof.Ayes, must(link.Call[any, quorum.Ballot](patient, r.Node, s.target(), link.Method{Name: "vote"}, vote)).Aye)
		}
		proof.Ayes = append(proof.Ayes, seal.Motion{Root: root.Hash, Calls: calls, Witnesses: witnesses}.Sign(r.Self))
		return proof
	}
	callWith := func(root history.Root, s seal.Seal, proof func(seal.Nonce) seal.Freshness) tidewater.SyncResult {
		return must(boat.Sync(patient, tidewater.SyncOptions{Peer: r.answerCalls(func(hello exchange.Hello) exchange.Result {
			return exchange.Result{Root: root, Seal: s, Fresh: true, Freshness: proof(hello.Nonce)}
		})}))
	}
	for name, proof := range map[string]func(seal.Nonce) seal.Freshness{
		"no proof":                 func(seal.Nonce) seal.Freshness { return seal.Freshness{} },
		"a vote on it":             func(n seal.Nonce) seal.Freshness { return ayes(older, n) },
		"a vote on the newer root": func(n seal.Nonce) seal.Freshness { return ayes(newer, n) },
	} {
		if result := callWith(older, sealed, proof); result.Fresh || result.Root != older.Hash.String() {
			t.Errorf("with %s, the root that lacks b gives %+v", name, result)
		}
	}
	sealed = inner.Of(f.stations[0].Peer).Exchange.Seals.Of(newer.Hash)
	eventually(t, "a true vote was believed", func() bool {
		return callWith(newer, sealed, func(n seal.Nonce) seal.Freshness { return ayes(newer, n) }).Fresh
	})
	earlier := ayes(newer, seal.NewNonce())
	if callWith(newer, sealed, func(seal.Nonce) seal.Freshness { return earlier }).Fresh {
		t.Error("a vote from before the call was believed")
	}
}

func TestABoatTakesNoFalseRoot(t *testing.T) {
	t.Parallel()
	for name, attack := range map[string]func(*forger, *peer){
		"from_its_stations_answer_to_locate": func(g *forger, boat *peer) {
			named := history.Named{Hash: g.root.Hash, Version: history.Settled(g.root.Hash), Seal: history.Marshal(g.seal)}
			g.f.alone(nil, func() {})
			for _, named.Collected = range []bool{false, true} {
				link.HandleCall(g.Node, link.Method{Name: "locate", Least: member.Reader}, func(context.Context, member.Member, any) ([]history.Named, error) {
					return []history.Named{named}, nil
				})
				g.misleadsNone(boat)
			}
		},
		"as_a_tag_or_a_parent": func(g *forger, boat *peer) {
			root := g.root.Hash.String()
			_, tag := boat.Tag(patient, "paper", root)
			_, share := boat.ShareTag(patient, "cited", root)
			_, commit := boat.Commit(patient, strings.NewReader(putLine("c")), tidewater.CommitOptions{Parent: root})
			for use, err := range map[string]error{"tag": tag, "shared tag": share, "commit": commit} {
				if !errors.Is(err, roots.ErrMadeUp) {
					boat.t.Errorf("a %s gives %v", use, err)
				}
			}
		},
		"from_a_swap": func(g *forger, boat *peer) {
			accomplice := g.f.rogue("boat")
			accomplice.seals = []seal.Seal{g.seal, seal.Word(g.Self, g.root.Hash), seal.Word(accomplice.Self, g.root.Hash)}
			run := accomplice.start(accomplice.empty, "hake")
			accomplice.swap(boat.serve(), tipsOf(run), []signed{run})
			boat.holds("", "hake")
		},
		"from_a_file": func(g *forger, boat *peer) {
			file := bytes.NewBufferString("Tidewater commits 1\n")
			hello := map[string]any{"Holdings": head.Holdings{Head: g.empty}, "Roster": g.Rosters.Roster().Encode()}
			// A file of an earlier build has these in the place of seals, and is still read.
			attestation := []any{g.root.Hash, history.AncestrySummary{}, g.Self.ID(), g.seal.Signatures[0]}
			items := []any{map[int]any{7: g.seal}, map[int]any{4: attestation}, map[int]any{3: head.Parcel{}}}
			for _, message := range append([]any{g.Self.Credential(), hello}, items...) {
				body := history.Marshal(message)
				file.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
			}
			file.Write(make([]byte, 4))
			digest := sha256.Sum256(file.Bytes())
			file.Write(g.Self.Sign(append([]byte("hand-over file\x00"), digest[:]...)))
			must(boat.SyncFromFile(patient, file))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 2)
			boat := f.join("boat")
			g := f.enlist().plant()
			boat.sync(f.stations[0])
			attack(g, boat)
			g.misleadsNone(boat)
		})
	}
}

func TestNobodyJoinsOnAFalseRoot(t *testing.T) {
	f := newFleet(t, 2)
	g := f.enlist().plant()
	link.HandleCall(g.Node, exchange.JoinMethod, func(context.Context, member.Member, any) (exchange.Result, error) {
		return exchange.Result{Root: g.root, Seal: g.seal, Roster: g.Rosters.Roster().Encode()}, nil
	})
	for _, role := range []string{"reader", "boat", "station"} {
		p, err := tidewater.Join(patient, t.TempDir(), must(f.stations[0].Invite(patient, role)), g.addr(), tidewater.Options{})
		if err == nil {
			check(t, p.Close())
		}
		if err == nil || !strings.Contains(err.Error(), "lacks the signatures of two stations") {
			t.Errorf("a %s's join gives %v", role, err)
		}
	}
}

// The two honest witnesses have not met since one of them and the hostile one called the newer root fresh.
func TestKnownBugAmongThreeWitnessesAHostileOneCallsAnOldRootFresh(t *testing.T) {
	knownbug.Expect(t, "is called fresh", func(t *testing.T) {
		f, boat, older, _ := twoRoots(t)
		r, lagging := f.enlist(), inner.Of(f.stations[1].Peer)
		r.keep(older)
		roster := r.Rosters.Roster()
		addr := r.answerCalls(func(hello exchange.Hello) exchange.Result {
			calls, _ := seal.HashCalls([]seal.Nonce{hello.Nonce})
			motion := seal.Motion{Root: older.Hash, Calls: calls, Witnesses: roster.Witnesses()}
			proof := seal.Freshness{Ayes: [][]byte{nil, motion.Sign(lagging.Self), motion.Sign(r.Self)}} // as its ballot would be
			return exchange.Result{Root: older, Seal: lagging.Exchange.Seals.Of(older.Hash), Fresh: true, Freshness: proof, Roster: roster.Encode()}
		})
		if result := must(boat.Sync(patient, tidewater.SyncOptions{Peer: addr})); result.Fresh {
			t.Errorf("root %s is called fresh, and lacks b", result.Root)
		}
	})
}

func TestKnownBugABoatBelievesAHostileStationThatASyncHasNoConflicts(t *testing.T) {
	knownbug.Expect(t, "the sync reports 0 conflicts", func(t *testing.T) {
		f := newFleet(t, 2)
		station, boat, reader := f.stations[0], f.join("boat"), f.rogue("reader")
		boat.put("shared")
		boat.sync(station)
		must(boat.Keep(patient, tidewater.Filter{}))
		station.sync(station)
		station.set("ashore")
		boat.set("at sea")
		var file bytes.Buffer // so that the commit settles, as it would by way of the rogue
		must(boat.SyncToFile(patient, &file))
		must(station.SyncFromFile(patient, &file))
		station.sync(station)
		result := must(reader.call(station, reader.empty))
		result.Listed, result.Suspects = true, nil
		addr := f.enlist().answerCalls(func(exchange.Hello) exchange.Result { return result })
		if got := must(boat.Sync(patient, tidewater.SyncOptions{Peer: addr})); got.Conflicts != 1 {
			t.Errorf("the sync reports %d conflicts, and has one", got.Conflicts)
		}
	})
}
