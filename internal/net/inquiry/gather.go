package inquiry

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/merge/sift"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A gathering puts one question to the custodians of its segments.
type gathering struct {
	*Shore
	question sift.Question
	digest   chunk.Hash
	segments []prolly.Subtree
	silence  time.Duration
	// forItself is set if this peer is the asker. A station needs nobody to confirm its own word.
	forItself bool
	advanced  func()
}

// A share is the segments that have the same custodians, in the order in which those are asked.
type share struct {
	custodians []member.ID
	places     []uint32
}

// shares divides the segments that have no answer yet.
func (g *gathering) shares(answered map[uint32]bool) map[string]*share {
	shares, roster, self := map[string]*share{}, g.x.Rosters.Roster(), g.x.Self.ID()
	for i, segment := range g.segments {
		if answered[uint32(i)] {
			continue
		}
		ids := g.x.Health.UpFirst(roster.Custodians(segment.Anchor))
		if at := slices.Index(ids, self); at >= 0 && g.forItself {
			ids[0], ids[at] = self, ids[0]
			slices.SortFunc(ids[1:], member.ID.Compare)
		} else {
			slices.SortFunc(ids[:min(2, len(ids))], member.ID.Compare) // which are asked at once
		}
		var key []byte
		for _, id := range ids {
			key = append(key, id[:]...)
		}
		if shares[string(key)] == nil {
			shares[string(key)] = &share{custodians: ids}
		}
		shares[string(key)].places = append(shares[string(key)].places, uint32(i))
	}
	return shares
}

// gather passes f, one at a time, a statement for each share that can have one.
func (g *gathering) gather(ctx context.Context, answered map[uint32]bool, f func(opened)) {
	var wg sync.WaitGroup
	var mu sync.Mutex
	for _, s := range g.shares(answered) {
		wg.Go(func() {
			if o, ok := g.agree(ctx, s); ok {
				mu.Lock()
				defer mu.Unlock()
				f(o)
			}
		})
	}
	wg.Wait()
}

// agree returns the statement of two custodians who agree, or of an atlas's only station. It asks two, and another
// whenever one fails, differs, or takes twice as long as the first.
func (g *gathering) agree(ctx context.Context, s *share) (_ opened, ok bool) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies, unasked, awaited, began := make(chan *opened, len(s.custodians)), s.custodians, 0, time.Now()
	askNext := func() {
		if len(unasked) > 0 {
			id := unasked[0]
			unasked, awaited = unasked[1:], awaited+1
			asking.Go(func() { replies <- g.statementOf(ctx, id, s.places) })
		}
	}
	hasOwnWord := g.forItself && slices.Contains(s.custodians, g.x.Self.ID())
	if askNext(); !hasOwnWord {
		askNext()
	}
	var heard []opened
	var late <-chan time.Time
	for awaited > 0 {
		var o *opened
		select {
		case <-late:
		case o = <-replies:
			awaited--
		}
		if o == nil {
			askNext()
			continue
		} else if hasOwnWord && o.signedBy(g.x.Self.ID()) || g.convinces(*o) {
			return *o, true
		}
		if i := slices.IndexFunc(heard, func(h opened) bool { return h.digest == o.digest }); i >= 0 {
			o.Signatures = append(o.Signatures, heard[i].Signatures...)
			g.noteOutvoted(slices.Delete(heard, i, i+1))
			return *o, true
		}
		if heard = append(heard, *o); awaited == 0 {
			askNext()
		}
		late = time.After(max(time.Since(began), g.silence/2))
	}
	return opened{}, false
}

func (g *gathering) noteOutvoted(statements []opened) {
	for _, o := range statements {
		g.x.Log.Warn("a station has signed an answer that two others contradict; check that station, or revoke it",
			"station", o.Signatures[0].Station)
	}
}

// statementOf returns nil if the custodian gives none that holds.
func (g *gathering) statementOf(ctx context.Context, id member.ID, places []uint32) *opened {
	var statement Statement
	var err error
	if id == g.x.Self.ID() {
		statement, err = g.state(ctx, places)
	} else {
		p := patience{g.silence, max(standstill, g.silence), len(places)}
		err = g.call(ctx, link.Target{ID: id}, SiftMethod, Request{Question: g.question, Places: places}, p, func(r Reply) error {
			if statement.Body != nil {
				return errors.New("it says more than it was asked")
			}
			if g.advanced(); r.Statement != nil {
				statement = *r.Statement
			}
			return nil
		})
	}
	var o opened
	if err == nil {
		o, err = statement.open(g.x.Rosters.Roster(), g.digest)
	}
	if err == nil && len(o.Signatures) == 1 && o.signedBy(id) && int(o.Total) == len(g.segments) && slices.Equal(o.Places, places) {
		return &o
	}
	g.x.Log.Debug("a custodian gave no statement", "station", id, "error", err)
	return nil
}
