package attack

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Whatever a boat is given at sea, its own commits must settle, and it must go on swapping.
func TestASwapCannotPoisonABoat(t *testing.T) {
	// give swaps a commit on a made-up root, with all that root's chunks.
	give := func(r *rogue, boat *peer, root history.Root) {
		s := r.start(r.keep(root), "rogue")
		r.swap(boat, tipsOf(s), []signed{s}, slices.DeleteFunc([]chunk.Hash{root.Hash, root.Log}, chunk.Hash.IsZero)...)
	}
	attacks := map[string]func(r *rogue, boat *peer){
		"a parent that never comes": func(r *rogue, boat *peer) {
			s := r.start(r.empty.With(never()), "rogue")
			r.swap(boat, tipsOf(s), []signed{s})
		},
		"two commits that are each other's parent": func(r *rogue, boat *peer) {
			a := r.start(r.empty)
			b := r.start(r.empty.With(a.LastTip()), "rogue")
			a = r.commit(history.Run{Nonce: a.nonce, First: 1, Parent: r.empty.With(b.LastTip())}, "rogue")
			r.swap(boat, tipsOf(a, b), []signed{a, b})
		},
		"a commit after a gap": func(r *rogue, boat *peer) {
			s := r.follow(r.start(r.empty), "rogue")
			r.swap(boat, tipsOf(s), []signed{s})
		},
		"a base that nobody has": func(r *rogue, boat *peer) {
			s := r.start(history.Settled(chunk.Sum(nil)), "rogue")
			r.swap(boat, tipsOf(s), []signed{s})
		},
		"a base with commits that never come": func(r *rogue, boat *peer) {
			give(r, boat, history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(never())))
		},
		"a base of another atlas": func(r *rogue, boat *peer) {
			give(r, boat, forgeLoser(r.empty.Bases[0], segmentBits+1))
		},
		"a base with a malformed log": func(r *rogue, boat *peer) {
			give(r, boat, history.NewRoot(segmentBits, chunk.Hash{}, r.put(prolly.EncodeLeaf([][]byte{{1}}, [][]byte{{1}}))))
		},
		"a base that only the boat has": func(r *rogue, boat *peer) {
			give(r, boat, forgeLoser(r.empty.Bases[0], segmentBits))
		},
		"a tip with a wrong hash": func(r *rogue, boat *peer) {
			s := r.start(r.empty, "rogue")
			tip := s.LastTip()
			tip.Hash[31]++
			r.swap(boat, []history.Tip{tip}, []signed{s})
		},
		"a commit after one that nobody made": func(r *rogue, boat *peer) {
			a := r.start(r.empty, "rogue")
			must(r.call(r.f.stations[0], r.empty, a))
			boat.sync(r.f.stations[0])
			s := r.commit(history.Run{Nonce: a.nonce, First: 2, Prev: chunk.Sum(nil), Parent: r.empty}, "rogue")
			r.swap(boat, tipsOf(s), []signed{s})
		},
		"a base that misnames a settled commit": func(r *rogue, boat *peer) {
			a := r.start(r.empty, "rogue")
			must(r.call(r.f.stations[0], r.empty, a, r.follow(a, "rogue")))
			boat.sync(r.f.stations[0])
			give(r, boat, history.NewRoot(segmentBits, chunk.Hash{}, r.logOf(history.Tip{Writer: a.Writer, Seq: 1, Hash: chunk.Sum(nil)})))
		},
		"a longer chain than the one ashore": func(r *rogue, boat *peer) {
			a := r.start(r.empty, "rogue")
			must(r.call(r.f.stations[0], r.empty, r.twin(a, "twin")))
			b := r.follow(a, "rogue")
			r.swap(boat, tipsOf(b), []signed{a, b})
		},
	}
	for name, attack := range attacks {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1)
			boat, other := f.join("boat").serve(), f.join("boat")
			boat.put("before")
			attack(f.rogue("boat"), boat)
			boat.put("after")
			_, err := other.Sync(patient, tidewater.SyncOptions{Peer: boat.addr})
			check(t, err)
			root := boat.reopen().sync(f.stations[0]).Root // as a command, with no peer running
			if ids := must(other.ids(patient, other.sync(f.stations[0]).Root)); !slices.Contains(ids, "before") || !slices.Contains(ids, "after") {
				t.Fatalf("only %q are settled", ids)
			}
			if status := must(boat.Status(patient)); status.Root != root {
				t.Fatalf("the boat's head is not root %s: %+v", root, status)
			}
			for _, p := range []*peer{boat, f.stations[0]} {
				_, err := p.Collect(patient)
				check(t, err)
			}
		})
	}
}

// forgeLoser returns a root of no commits that loses the tie with the given one.
func forgeLoser(to chunk.Hash, bits int) history.Root {
	for top := chunk.Sum(nil); ; top = chunk.Sum(top[:]) {
		if root := history.NewRoot(bits, top, chunk.Hash{}); root.Hash.Compare(to) > 0 {
			return root
		}
	}
}

func TestAnotherBoatsGarbageIsNotTheCallersBadInput(t *testing.T) {
	f := newFleet(t, 1)
	boat, r, l := f.join("boat"), f.rogue("boat"), must(net.Listen("tcp", "127.0.0.1:0"))
	go r.Node.Serve(l)
	r.Node.Handle(link.Method{Name: "swap", Least: member.Boat}, func(_ context.Context, s *link.Stream) error {
		_, err := s.Write([]byte{0xff, 0xff, 0xff, 0xff})
		return errors.Join(err, s.Flush())
	})
	_, err := boat.Sync(patient, tidewater.SyncOptions{Peer: l.Addr().String()})
	if err == nil || errors.Is(err, tidewater.ErrBadInput) || !strings.Contains(err.Error(), "sent a message of") {
		t.Fatalf("the swap ended with: %v", err)
	}
}
