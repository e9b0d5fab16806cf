package hostile

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	commits "tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// This file attacks the copies that custodians fetch in the background, and the replays that stand in for them.

// copied is one message of an answer to copy.
type copied struct {
	_      struct{} `cbor:",toarray"`
	Frames []byte
	Whole  []int
}

// skim reads a message for the fields that v has. The link itself demands that they be all.
func skim(s *link.Stream, v any) error {
	var message any
	if err := s.Recv(&message); err != nil {
		return err
	}
	encoded, err := cbor.Marshal(message)
	if err != nil {
		return err
	}
	return cbor.Unmarshal(encoded, v)
}

// serveCopy answers a request for new segments in the right form. Only Spoil lets it say that it has sent them.
func (t *thief) serveCopy(ctx context.Context, s *link.Stream) error {
	var request map[int]cbor.RawMessage
	if err := skim(s, &request); err != nil {
		return err
	}
	var wanted []cbor.RawMessage
	cbor.Unmarshal(request[1], &wanted) // there are none if it asks for the bases of deltas
	delete(request, 3)                  // so that the true source doesn't give way to calls
	kinds := []string{"nothing", "a trickle", "no end"}
	if t.Spoil {
		kinds = append(kinds, "no frames", "wrong frames", "wrong frames", "some frames")
	}
	kind := oneOf(kinds...)
	t.count("copies of " + kind)
	switch kind {
	case "a trickle":
		for s.Send(copied{}) == nil && pause(ctx, time.Second) == nil {
		}
	case "no end":
		for s.Send(copied{Frames: junk()}) == nil && pause(ctx, 20*time.Millisecond) == nil {
		}
	case "no frames":
		return s.Send(copied{Whole: positions(len(wanted))})
	case "wrong frames", "some frames":
		return t.spoilCopy(ctx, s, request, kind == "wrong frames")
	}
	return nil
}

func positions(n int) (all []int) {
	for i := range n {
		all = append(all, i)
	}
	return all
}

// junk returns a bundle of one sound chunk that nobody wants.
func junk() []byte {
	var frames chunk.Bundle
	frames.Add(chunk.Raw(chunk.New(noise(16 << 10))))
	return frames.Seal()
}

// spoilCopy passes on the other stations' answers, with one frame in three damaged or else left out.
func (t *thief) spoilCopy(ctx context.Context, s *link.Stream, request any, damage bool) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	told := map[int]bool{}
	for _, station := range t.stations() {
		source, err := t.node.Open(ctx, station, method("copy"))
		if err != nil {
			continue
		}
		defer source.Close()
		source.Send(request)
		source.CloseSend()
		for m := new(copied); source.Recv(m) == nil; m = new(copied) {
			var frames chunk.Bundle
			new(chunk.Unbundler).Each(m.Frames, func(f chunk.Frame) error {
				if rand.IntN(3) == 0 {
					if t.count("spoilt frames"); !damage {
						return nil
					}
					f = chunk.Frame{Hash: f.Hash, Body: chunk.Raw(chunk.New(noise(64))).Body}
				}
				frames.Add(f)
				return nil
			})
			whole := slices.DeleteFunc(m.Whole, func(i int) bool { was := told[i]; told[i] = true; return was })
			if err := s.Send(copied{Frames: frames.Seal(), Whole: whole}); err != nil {
				return err
			}
		}
	}
	return nil
}

// claimAll says that it holds every segment that it is asked about. It never says so of commits, which can't be made again.
func (t *thief) claimAll(s *link.Stream) error {
	var request struct{ Segments []chunk.Hash }
	if err := skim(s, &request); err != nil {
		return err
	}
	t.count("false claims to segments")
	return s.Send(map[string]any{"Segments": positions(len(request.Segments)), "Runs": nil, "Root": false})
}

// eavesdrop follows a station's feed. It notes the roots, and tells every station that it has built the new segments itself.
func (t *thief) eavesdrop(ctx context.Context) {
	s, err := t.node.Open(ctx, oneOf(t.stations()...), method("feed"))
	if err != nil {
		return
	}
	defer s.Close()
	s.CloseSend()
	for {
		var bulletin map[int]cbor.RawMessage
		if skim(s, &bulletin) != nil {
			return
		}
		var root commits.Root
		if cbor.Unmarshal(bulletin[2], &root) == nil {
			t.mu.Lock()
			t.roots = append(t.roots, root)
			t.mu.Unlock()
		}
		var news copyNews
		if cbor.Unmarshal(bulletin[4], &news) == nil {
			t.mislead(ctx, news.Built)
		}
	}
}

// copyNews comes with a root, and says where its new segments are.
type copyNews struct {
	Built []exchange.Built
	Bases []commits.Root
}

// mislead sends false hints with a vote for no root. Stations remember two builders, so half the time the true one is pushed out.
func (t *thief) mislead(ctx context.Context, built []exchange.Built) {
	var hints []exchange.Built
	for _, b := range built {
		if rand.IntN(2) == 0 {
			hints = append(hints, exchange.Built{Station: oneOf(oneOf(t.stations()...).ID, [32]byte(noise(32))), Anchors: b.Anchors})
		}
		hints = append(hints, exchange.Built{Station: t.self.ID(), Anchors: b.Anchors})
	}
	nowhere := chunk.Sum(noise(8))
	vote := map[string]any{"Root": commits.Root{}, "Frames": nil, "Witnesses": nil, "Lives": nil,
		"Copies": copyNews{hints, []commits.Root{commits.NewRoot(t.self.SegmentBits(), nowhere, nowhere)}}}
	var wg sync.WaitGroup
	for _, station := range t.stations() {
		wg.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
			defer cancel()
			_, err := link.Call[any, any](ctx, t.node, station, method("vote"), vote)
			if err != nil && !strings.Contains(err.Error(), "unreadable") {
				t.count("false hints")
			}
		})
	}
	wg.Wait()
}

// replayGap is longer than a sequencer waits before a replay, as each request takes the place of the last.
const replayGap = 2500 * time.Millisecond

// boast says that it has its share of the latest root, and now and then asks for a replay that makes no sense.
func (t *thief) boast(s *link.Stream) {
	t.mu.Lock()
	roots, due := t.roots, time.Since(t.asked) > replayGap
	if due && len(roots) > 0 {
		t.asked = time.Now()
	}
	t.mu.Unlock()
	if len(roots) == 0 {
		return
	}
	old, head, bits := oneOf(roots...), roots[len(roots)-1], t.self.SegmentBits()
	if t.Spoil {
		s.Send(epoch.Up{Holds: []chunk.Hash{head.Hash}})
	}
	if !due {
		return
	}
	empty, nowhere := commits.NewRoot(bits, chunk.Hash{}, chunk.Hash{}), chunk.Sum(noise(8))
	odd := oneOf(commits.NewRoot(bits, nowhere, nowhere), commits.NewRoot(bits, head.Top, nowhere), commits.NewRoot(bits, head.Log, head.Top),
		commits.NewRoot(bits, old.Top, head.Log), commits.NewRoot(bits, head.Top, chunk.Hash{}), commits.NewRoot(255, head.Top, head.Log))
	asked := oneOf([]epoch.Replay{{Base: empty, Root: head}, {Base: head, Root: empty}, {Base: head, Root: old}, {Base: odd, Root: head}, {Base: old, Root: odd}, {Base: empty, Root: odd}}...)
	if s.Send(epoch.Up{Replay: &asked}) == nil {
		t.count("absurd replays")
	}
}
