package flight

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// A seal has the root's ancestry summary, which plans and heads go by. So each lead must know it to be true.
//
// The partner stamps the root, and the sequencer checks that. A line's number is a hash of both leads, and of a random
// number from each. So if either is honest, no other pair has the line, and that one has seen every root in it.

// maxLines bounds those that the sequencer keeps. It can forget them only together with its seed.
const maxLines = 64

// lines is a station's records of them, in both its parts.
type lines struct {
	seed atomic.Uint64 // as sequencer

	stamping sync.Mutex
	own      history.Line
	salt     uint64

	checking sync.Mutex
	accepted map[uint64]*history.Line
}

func lineOf(leads [2]member.ID, seed, salt uint64) uint64 {
	sum := chunk.Sum(history.Marshal([]any{"line", leads, seed, salt}))
	return binary.BigEndian.Uint64(sum[:])
}

// Seed returns the sequencer's part in the number of a line. It is safe for concurrent use.
func (r *Runner) Seed() uint64 { return r.lines.seed.Load() }

// stamp returns the summary of a root, and the salt of its line. That is new unless the root holds the last.
func (r *Runner) stamp(ctx context.Context, root history.Root, leads [2]member.ID, s epoch.Stamping) (history.AncestrySummary, uint64) {
	l := &r.lines
	l.stamping.Lock()
	defer l.stamping.Unlock()
	if l.own.ID != lineOf(leads, s.Seed, l.salt) || !l.own.Extends(ctx, r.ancestry.AtHand(), root) {
		l.salt = rand.Uint64()
		l.own = history.Line{ID: lineOf(leads, s.Seed, l.salt)}
	}
	return l.own.Stamp(r.ancestry, root, s.Holds), l.salt
}

// accept reports whether the partner's summary is true. If not, the next line is a new one.
func (r *Runner) accept(ctx context.Context, a epoch.Countersign) bool {
	l, summary := &r.lines, a.Half.Terms.Ancestry
	if a.Stamp == nil {
		return summary.Own == history.Stamp{} && len(summary.Holds) == 0
	}
	l.checking.Lock()
	defer l.checking.Unlock()
	id := lineOf(a.Half.Terms.Leads, r.Seed(), a.Half.Salt)
	if l.accepted[id] == nil {
		l.accepted[id] = &history.Line{ID: id}
	}
	ok := l.accepted[id].Accept(ctx, r.ancestry, a.Root, summary, a.Stamp.Holds)
	if !ok || len(l.accepted) > maxLines {
		l.seed.Store(rand.Uint64())
		clear(l.accepted)
	}
	return ok
}

func (r *Runner) half(ctx context.Context, root history.Root, sides epoch.Sides, leads [2]member.ID, s *epoch.Stamping) (h epoch.Half) {
	if h.Terms = (seal.Terms{Root: root.Hash, Leads: leads, Sides: sides.Hash()}); s != nil {
		h.Terms.Ancestry, h.Salt = r.stamp(ctx, root, leads, *s)
	}
	h.Signature = h.Terms.Sign(r.x.Self)
	return h
}

func (r *Runner) sign(ctx context.Context, a epoch.Sign) epoch.Event {
	return epoch.Signed{Flight: a.Flight, Half: r.half(ctx, a.Root, a.Sides, [2]member.ID{a.Sequencer, r.self}, a.Stamp)}
}

// countersign gives the whole seal to the station's keeper.
func (r *Runner) countersign(ctx context.Context, a epoch.Countersign) epoch.Event {
	sealed, err := r.complete(ctx, a)
	if err == nil && !r.x.Seals.IsCurrent(sealed) {
		err = errors.New("the roster has changed")
	} else if err == nil {
		r.x.Seals.Take(sealed)
	}
	return epoch.Sealed{Flight: a.Flight, Err: textOf(err)}
}

func (r *Runner) complete(ctx context.Context, a epoch.Countersign) (seal.Seal, error) {
	leads := [2]member.ID{r.self, a.Partner}
	if a.Partner.IsZero() {
		h := r.half(ctx, a.Root, a.Sides, leads, a.Stamp)
		return seal.Seal{Terms: h.Terms, Signatures: [2][]byte{h.Signature}}, nil
	}
	switch t := a.Half.Terms; {
	case t.Root != a.Root.Hash || t.Leads != leads || t.Sides != a.Sides.Hash() || !a.Sides.Apart(r.self, a.Partner):
		return seal.Seal{}, errors.New("it has signed other terms")
	case !t.SignedBy(1, a.Half.Signature):
		return seal.Seal{}, errors.New("its signature is false")
	case !r.accept(ctx, a):
		return seal.Seal{}, errors.New("its ancestry summary can't be proved")
	}
	return seal.Seal{Terms: a.Half.Terms, Signatures: [2][]byte{a.Half.Terms.Sign(r.x.Self), a.Half.Signature}}, nil
}
