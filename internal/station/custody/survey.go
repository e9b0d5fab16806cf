package custody

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	// surveyTimeout is how long a station may take to say which segments it has, before they count as lost.
	surveyTimeout = 5 * time.Second
	// startSpread is how long a station that has just started waits for others that are starting too, before their segments count as lost.
	startSpread = 3 * time.Second
)

// A Survey is what says that a segment is lost: to a custodian, which then asks for a replay, and to the sequencer, which
// plans it. It serves one piece of work. It waits for a silent station only once, and only while some segment is
// not found. That a station seems down only puts it last, if it is talking. It is not safe for concurrent use.
type Survey struct {
	pr       *prover
	inReach  []member.ID // whose segments count
	stations []member.ID // those of them that it asks first
	ask      func(context.Context, member.ID, holdsRequest) (holdsAnswer, error)
	talking  func(member.ID) bool
}

// NewSurvey returns a survey of the stations, apart from hidden ones and those whose links are too thin to use.
func (pr *prover) NewSurvey(hidden []member.ID) *Survey {
	ask := func(ctx context.Context, id member.ID, req holdsRequest) (holdsAnswer, error) {
		return link.Call[holdsRequest, holdsAnswer](ctx, pr.x.Node, link.Target{ID: id}, holdsMethod, req)
	}
	inReach := slices.DeleteFunc(peers.Without(peers.Others(pr.x), hidden...), pr.x.Health.Choked)
	return &Survey{pr, inReach, inReach, ask, pr.isTalking}
}

// Lost returns, in key order, those segments of a root that are not in base, and that no station in reach has.
func (sv *Survey) Lost(ctx context.Context, base, root history.Root) ([]prolly.Subtree, error) {
	added, err := prolly.AddedSegments(ctx, sv.pr.reader, root.Top, base.Top, func([]byte) bool { return true })
	if err != nil {
		return nil, err
	}
	return sv.locate(ctx, added), context.Cause(ctx)
}

// askUp asks the likely holders of some segments, and then all stations. It returns those that none has.
func (sv *Survey) askUp(ctx context.Context, segments []prolly.Subtree) []prolly.Subtree {
	lost := slices.DeleteFunc(slices.Clone(segments), func(seg prolly.Subtree) bool { return sv.pr.HoldsWhole(seg.Hash) })
	sv.stations = peers.Up(sv.pr.x, sv.stations) // a silent station would cost each of a series of replays seconds
	lost, _ = sv.round(ctx, lost, sv.stations, func(anchor []byte) []member.ID { return peers.Sources(sv.pr.x, anchor) })
	lost, _ = sv.askForAll(ctx, lost, sv.stations)
	return lost
}

func (sv *Survey) askForAll(ctx context.Context, segments []prolly.Subtree, ids []member.ID) (lost []prolly.Subtree, answered []member.ID) {
	return sv.round(ctx, segments, ids, func([]byte) []member.ID { return ids })
}

// Locate asks which stations have some segments, and returns those that none in reach has. As a replay or a search would follow, it also asks
// those that may be down no longer. An unlikely one that has a segment is noted as its builder, so that readers and copiers go there. That is how
// a station finds what was not yet copied when it restarted, as the builders' names are not kept on disk.
func (pr *prover) Locate(ctx context.Context, segments []prolly.Subtree) []prolly.Subtree {
	return pr.NewSurvey(nil).locate(ctx, segments)
}

func (sv *Survey) locate(ctx context.Context, segments []prolly.Subtree) []prolly.Subtree {
	lost := sv.askUp(ctx, segments)
	unheard := peers.Without(sv.inReach, sv.stations...)
	askForAll := func(ctx context.Context, ids []member.ID) {
		lost, ids = sv.askForAll(ctx, lost, ids)
		unheard = peers.Without(unheard, ids...)
	}
	if since := sv.pr.serving.Load(); since != nil {
		starting, cancel := context.WithDeadline(ctx, since.Add(startSpread))
		defer cancel()
		for len(lost) > 0 && len(unheard) > 0 && op.Sleep(starting, startSpread/20) == nil {
			askForAll(starting, unheard)
		}
	}
	unheard = slices.DeleteFunc(unheard, func(id member.ID) bool { return !sv.talking(id) })
	if askForAll(ctx, unheard); len(lost) > 0 {
		sv.inReach = peers.Without(sv.inReach, unheard...)
	}
	return lost
}

// isTalking reports whether a station has just been heard from, and is not behind with an answer. It may have failed lately all the same.
func (pr *prover) isTalking(id member.ID) bool {
	return pr.x.Node.HeardSince(id, time.Now().Add(-peers.PingTimeout)) && pr.x.Node.Silence(id) < peers.PingTimeout/3
}

// round asks each of some stations about the segments that it may hold, until all are found. It returns the rest, and who answered.
func (sv *Survey) round(ctx context.Context, segments []prolly.Subtree, ids []member.ID, holders func(anchor []byte) []member.ID) (_ []prolly.Subtree, answered []member.ID) {
	places, sought := map[member.ID][]*prolly.Subtree{}, map[chunk.Hash]bool{}
	for i, seg := range segments {
		sought[seg.Hash] = true
		for _, id := range holders(seg.Anchor) {
			places[id] = append(places[id], &segments[i])
		}
	}
	defer op.Waiting(ctx)()
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout+sv.pr.x.Slack())
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, id := range slices.DeleteFunc(slices.Clone(ids), func(id member.ID) bool { return places[id] == nil }) {
		wg.Go(func() {
			held, err := sv.heldBy(ctx, id, places[id])
			mu.Lock()
			defer mu.Unlock()
			for _, h := range held {
				delete(sought, h)
			}
			if len(sought) == 0 {
				cancel()
			} else if err != nil {
				sv.stations = peers.Without(sv.stations, id)
			} else {
				answered = append(answered, id)
			}
		})
	}
	wg.Wait()
	return slices.DeleteFunc(segments, func(seg prolly.Subtree) bool { return !sought[seg.Hash] }), answered
}

// heldBy returns those of some segments that a station has, and notes it as their builder if it is no likely holder.
func (sv *Survey) heldBy(ctx context.Context, id member.ID, segments []*prolly.Subtree) (held []chunk.Hash, _ error) {
	var req holdsRequest
	for _, seg := range segments {
		req.Segments = append(req.Segments, seg.Hash)
	}
	answer, err := sv.ask(ctx, id, req)
	if err != nil {
		return nil, err
	}
	var unexpected [][]byte
	for _, at := range answer.Segments {
		if at < 0 || at >= len(segments) {
			continue
		}
		if held = append(held, segments[at].Hash); !slices.Contains(peers.Sources(sv.pr.x, segments[at].Anchor), id) {
			unexpected = append(unexpected, segments[at].Anchor)
		}
	}
	sv.pr.x.Builders.Note([]exchange.Built{exchange.NewBuilt(id, unexpected)})
	return held, nil
}

// WholeBefore returns base if it has lost no segments since the stations' checkpoints, or else the newest of those that hasn't.
// The station that asks for a replay knows only that its own share of the base is whole.
func (sv *Survey) WholeBefore(ctx context.Context, base history.Root, checkpoints []chunk.Hash) history.Root {
	pr := sv.pr
	named, _, _ := history.Names{Store: pr.store}.Get(base.Hash)
	var older []history.Named
	for _, h := range checkpoints {
		if n, ok, _ := (history.Names{Store: pr.store}).Get(h); ok && !n.Collected && h != base.Hash && isShort(n, named) {
			older = append(older, n)
		}
	}
	roots := append(pr.containedIn(ctx, base, older), base)
	for _, root := range slices.Backward(roots[1:]) {
		if lost, err := sv.Lost(ctx, roots[0], root); err == nil && len(lost) == 0 {
			return root
		}
	}
	return roots[0]
}
