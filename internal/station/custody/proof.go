package custody

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// askToVouch has a station read its copies (vouch.go). It waits for as long as that gets on, and tells advanced of it.
func (pr *prover) askToVouch(ctx context.Context, id member.ID, req vouchRequest, advanced func()) (vouchAnswer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := peers.NewWatch(holdsTimeout, cancel)
	defer silence.Stop()
	stream, err := pr.x.Node.Open(ctx, link.Target{ID: id}, vouchMethod)
	if err != nil {
		return vouchAnswer{}, err
	}
	defer stream.Close()
	for err = stream.Send(req); err == nil; {
		var a vouchAnswer
		if err = stream.Recv(&a); err == nil && a.Done {
			return a, nil
		} else if err == nil {
			silence.Reset(holdsTimeout)
			advanced()
		}
	}
	return vouchAnswer{}, err
}

// askEachToVouch returns the answers that came. It may call advanced from several goroutines at once.
func (pr *prover) askEachToVouch(ctx context.Context, ids []member.ID, req func(member.ID) vouchRequest, advanced func()) map[member.ID]vouchAnswer {
	answers := map[member.ID]vouchAnswer{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, id := range ids {
		wg.Go(func() {
			if a, err := pr.askToVouch(ctx, id, req(id), advanced); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = a
			}
		})
	}
	wg.Wait()
	return answers
}

// prove returns the part of a confirmed surplus that may go: the runs and whole segments of which all custodians
// have just read their copies, and the parts of segments, which are only a cache.
func (pr *prover) prove(ctx context.Context, sur surplus, advanced func()) surplus {
	var whole, parts []prolly.Subtree
	for _, seg := range sur.segments {
		if pr.HoldsWhole(seg.Hash) {
			whole = append(whole, seg)
		} else {
			parts = append(parts, seg)
		}
	}
	slices.SortStableFunc(whole, share.ByAnchor) // so that a segment's versions are in one request
	roster := pr.roster().Digest()
	safe := pr.confirmBy(ctx, surplus{whole, sur.runs}, func(ctx context.Context, ids []member.ID, req func(member.ID) holdsRequest) map[member.ID]holdsAnswer {
		held := map[member.ID]holdsAnswer{}
		for id, a := range pr.askEachToVouch(ctx, ids, func(id member.ID) vouchRequest { return vouchRequest{Holds: req(id)} }, advanced) {
			held[id] = a.Holds
		}
		return held
	})
	if pr.roster().Digest() != roster { // those that answered first may be counting on this station by now
		safe = surplus{}
	}
	safe.segments = append(safe.segments, parts...)
	return safe
}

// maxFailedProofs is how often the others' reading may end in a failure, and still renew a retirement's timeout.
const maxFailedProofs = 3

// A proof is what the other stations have read since this one was asked to retire.
type proof struct {
	roster   chunk.Hash          // under which they did
	read     map[chunk.Hash]bool // segments, runs and roots
	oldLogs  bool
	failures int
}

// proveHandedOn has the others read their copies of what they say that they hold, and counts what they could not.
func (h *handing) proveHandedOn(ctx context.Context, sur surplus, roots []chunk.Hash) (left leftovers) {
	p, began, advanced := &h.proof, time.Now(), h.advanced
	if roster := h.roster().Digest(); p.roster != roster {
		p.roster, p.read, p.oldLogs = roster, map[chunk.Hash]bool{}, false
	}
	if p.failures >= maxFailedProofs {
		advanced = func() {}
	}
	first := len(p.read) == 0
	sur.segments = slices.DeleteFunc(sur.segments, func(seg prolly.Subtree) bool { return p.read[seg.Hash] })
	sur.runs = slices.DeleteFunc(sur.runs, func(run history.Info) bool { return p.read[run.Hash] })
	safe := h.prove(ctx, sur, advanced)
	for _, seg := range safe.segments {
		p.read[seg.Hash] = true
	}
	for _, run := range safe.runs {
		p.read[run.Hash] = true
	}
	left.segments, left.runs = len(sur.segments)-len(safe.segments), len(sur.runs)-len(safe.runs)

	roots = slices.DeleteFunc(roots, func(root chunk.Hash) bool { return p.read[root] || h.early != nil && !h.early[root] })
	for batch := range slices.Chunk(roots, holdsBatch) {
		unread := h.countUnread(ctx, h.remainingKeepers(), vouchRequest{Roots: batch}, advanced)
		for _, root := range batch {
			p.read[root] = unread == 0
		}
		left.roots += unread
	}
	if collected, err := h.names.CollectedSums(); !p.oldLogs && (err != nil || len(collected) > 0) {
		unread := h.countUnread(ctx, peers.Up(h.x, peers.Others(h.x)), vouchRequest{OldLogs: true}, advanced)
		p.oldLogs, left.roots = unread == 0, left.roots+unread
	}
	if left.count() > 0 {
		p.failures++
	} else if left.outdated = first && time.Since(began) > peers.PingTimeout; left.outdated {
		advanced()
	}
	return left
}

// countUnread has some stations read the same things, and counts what they could not. No answer counts as one.
func (pr *prover) countUnread(ctx context.Context, ids []member.ID, req vouchRequest, advanced func()) int {
	answers := pr.askEachToVouch(ctx, ids, func(member.ID) vouchRequest { return req }, advanced)
	unread := len(ids) - len(answers)
	for _, a := range answers {
		unread += min(max(a.Unread, 0), holdsBatch)
	}
	return unread
}
