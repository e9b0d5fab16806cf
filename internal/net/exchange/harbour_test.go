package exchange

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const quaySegments, quayEntries, quayValue = 8, 100, 1000

// A quay is boats that have met, and the one station that they use.
type quay struct {
	*shore
	boats []*Exchange
	at    []link.Target
}

// newQuay's boats never run out of patience, so that their bytes don't depend on how busy the machine is.
func newQuay(t *testing.T, boats int) *quay {
	q := &quay{shore: newShore(t, 1, quaySegments, quayEntries, quayValue)}
	for range boats {
		boat, l := q.boatAt(q.stations[0]), must(net.Listen("tcp", "127.0.0.1:0"))
		go boat.Node.Serve(l)
		boat.Harbour.Share(l.Addr().(*net.TCPAddr).Port)
		boat.Harbour.offersLimit, boat.Harbour.behindLimit = time.Hour, time.Hour
		eventually(t, "the boats met", func() bool { boat.Harbour.Greet(patient, q.at...); return boat.Harbour.Sharers() == len(q.at) })
		q.boats, q.at = append(q.boats, boat), append(q.at, link.Target{ID: boat.Self.ID(), Addr: l.Addr().String()})
	}
	return q
}

// copies is how many times the station sends the whole tree while f runs.
func (q *quay) copies(f func()) float64 {
	before := sent(q.stations[0])
	f()
	return float64(sent(q.stations[0])-before) / (quaySegments * quayEntries * quayValue)
}

func (q *quay) queryAtOnce(boats []*Exchange) {
	var wg sync.WaitGroup
	for _, boat := range boats {
		wg.Go(func() { q.query(boat) })
	}
	wg.Wait()
}

// queryRange checks that a boat reads some entries, which need not be whole segments.
func (q *quay) queryRange(boat *Exchange, from, to int) {
	key := func(n int) []byte { return fmt.Appendf(nil, "d%07d", n) }
	next, s := from, index.Selection{Range: index.Documents, Spans: prolly.Spans{{Lo: key(from), Hi: key(to)}}}
	err := boat.reader().Scan(patient, fetch.Want{From: history.Tree(q.top), Select: s}, func(k, _ []byte) error {
		if next < to && string(k) == string(key(next)) {
			next++
		}
		return nil
	})
	if err != nil || next != to {
		q.t.Errorf("a boat read from %d to %d, not to %d: %v", from, next, to, err)
	}
}

func TestHarbour_BringsDownOneCopy(t *testing.T) {
	const boats, step = 20, quaySegments * quayEntries / 40
	overlapping := func(q *quay, i int) { q.queryRange(q.boats[i], i*step, (i+boats+1)*step) }
	same := func(q *quay, i int) { q.query(q.boats[i]) }
	for name, c := range map[string]struct {
		query  func(*quay, int)
		atOnce bool
	}{"same at once": {same, true}, "same in turn": {same, false}, "overlapping at once": {overlapping, true}, "overlapping in turn": {overlapping, false}} {
		t.Run(name, func(t *testing.T) {
			q := newQuay(t, boats)
			copies := q.copies(func() {
				var wg sync.WaitGroup
				for i := range boats {
					if wg.Go(func() { c.query(q, i) }); !c.atOnce {
						wg.Wait()
					}
				}
				wg.Wait()
			})
			if t.Logf("%.2f copies", copies); copies > 2 {
				t.Errorf("the station sent %.2f copies", copies)
			}
		})
	}
}

// Each boat's root has another value for one entry of every segment.
func TestHarbour_BoatsOnDifferentRootsShareTheLeavesThatAreTheSame(t *testing.T) {
	for name, atOnce := range map[string]bool{"at once": true, "in turn": false} {
		t.Run(name, func(t *testing.T) {
			q := newQuay(t, 5)
			store, versions := q.stations[0].Store, make([]shore, len(q.boats))
			seen, distinct := map[chunk.Hash]bool{}, 0.0
			for i := range versions {
				edited := slices.Clone(q.segments)
				for n, s := range edited {
					change := prolly.Changes([]prolly.Change{{Key: fmt.Appendf(nil, "d%07d", n*quayEntries+i), Value: []byte("edited")}})
					edited[n] = must(prolly.BuildSegment(patient, store, store, s.Span, []prolly.Subtree{s}, change))
				}
				versions[i] = *q.shore
				versions[i].top = must(prolly.EditTop(patient, store, store, chunk.Hash{}, edited))
				must(q.stations[0].reader().Walk(patient, fetch.Want{From: edited}, func(_ prolly.Subtree, n *prolly.Node) error {
					if c := n.Chunk(); !seen[c.Hash] {
						seen[c.Hash], distinct = true, distinct+float64(len(c.Data))/(quaySegments*quayEntries*quayValue)
					}
					return nil
				}))
			}
			copies := q.copies(func() {
				var wg sync.WaitGroup
				for i, boat := range q.boats {
					if wg.Go(func() { versions[i].query(boat) }); !atOnce {
						wg.Wait()
					}
				}
				wg.Wait()
			})
			if copies > 1.1*distinct {
				t.Errorf("the station sent %.2f copies, where the distinct nodes make %.2f", copies, distinct)
			}
		})
	}
}

func TestHarbour_ABoatAloneAsksOnlyForItsParcels(t *testing.T) {
	q := newQuay(t, 1)
	before := q.boats[0].Node.Requests()
	if q.query(q.boats[0]); q.boats[0].Node.Requests()-before != 1 || q.boats[0].Node.Requests(deliverMethod.Name) != 1 {
		t.Errorf("it made %d requests", q.boats[0].Node.Requests()-before)
	}
}

func TestHarbour_NoBoatFetchesForAnother(t *testing.T) {
	q := newQuay(t, 2)
	q.queryRange(q.boats[0], 0, quayEntries/2)
	before := q.boats[0].Node.Requests()
	if q.query(q.boats[1]); q.boats[0].Node.Requests() != before || q.served(q.boats[:1], followMethod) == 0 {
		t.Errorf("the neighbour made %d requests, or was not used", q.boats[0].Node.Requests()-before)
	}
}

func TestHarbour_ABoatUnderALimitSharesNothing(t *testing.T) {
	q := newQuay(t, 2)
	q.query(q.boats[0])
	defer q.boats[0].Node.Limit(1<<30, func() {})()
	if copies := q.copies(func() { q.query(q.boats[1]) }); copies < 1 {
		t.Errorf("the station sent only %.2f copies", copies)
	}
	j := must(q.boats[1].newJob(fetch.Want{Select: documents}, nil))
	if left, err := j.follow(patient, q.at[0], q.segments, func(time.Duration) {}); len(left) != len(q.segments) || !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("it left %d of %d segments unsent: %v", len(left), len(q.segments), err)
	}
}

func TestHarbour_APeerThatDoesNotShareIsNoNeighbour(t *testing.T) {
	q := newQuay(t, 1)
	old, l := q.join(member.Boat), must(net.Listen("tcp", "127.0.0.1:0"))
	go old.Node.Serve(l)
	if q.boats[0].Harbour.Greet(patient, link.Target{ID: old.Self.ID(), Addr: l.Addr().String()}); q.boats[0].Harbour.Sharers() != 0 {
		t.Error("it counts as one")
	}
}

// misbehave has the first boat, which holds all, send the first nodes of each walk of segments, and then do something else.
func (q *quay) misbehave(nodes int, then func(ctx context.Context, s *link.Stream, body []byte) error) (did *atomic.Bool) {
	bad, did := q.boats[0], new(atomic.Bool)
	q.query(bad)
	for _, boat := range q.boats[1:] { // so that it is the only one to have anything
		if err := boat.reader().Ensure(patient, fetch.Want{From: history.Tree(q.top), Select: documents, Depth: fetch.Top}); err != nil {
			q.t.Fatal(err)
		}
	}
	link.HandleCall(bad.Node, offersMethod, func(_ context.Context, _ member.Member, req question) ([]offer, error) {
		offers := make([]offer, len(req.From))
		for i := range offers {
			offers[i] = offerHeld | offerComing | offerWanted
		}
		return offers, nil
	})
	bad.Node.Handle(followMethod, func(ctx context.Context, s *link.Stream) error {
		var req question
		if err := s.Recv(&req); err != nil {
			return err
		}
		n := 0
		_, err := traverse(req.From, nil, req.Depth, func(sub prolly.Subtree) (chunk.Chunk, bool, error) {
			frame, c, err := bad.Store.Frame(sub.Hash)
			if n++; n > nodes && err == nil {
				did.Store(true)
				return c, true, then(ctx, s, frame.Body)
			}
			return c, true, errors.Join(err, sendPiece(s, frame.Body))
		})
		return err
	})
	return did
}

// Those that are found out at once cost no second copy, and need no clock.
func TestHarbour_ALiarOrOneThatLeavesIsPassedOver(t *testing.T) {
	for name, then := range map[string]func(*quay, *link.Stream) error{
		"wrong node": func(_ *quay, s *link.Stream) error { return sendPiece(s, chunk.Raw(sampleLeaf("da")).Body) },
		"noise":      func(_ *quay, s *link.Stream) error { return sendPiece(s, []byte("noise")) },
		"lacks all":  func(_ *quay, s *link.Stream) error { return sendPiece(s, nil) },
		"fails":      func(*quay, *link.Stream) error { return errors.New("no") },
		"leaves":     func(q *quay, _ *link.Stream) error { go q.boats[0].Node.Close(); return link.ErrClosed },
	} {
		t.Run(name, func(t *testing.T) {
			q := newQuay(t, 8)
			did := q.misbehave(0, func(_ context.Context, s *link.Stream, _ []byte) error { return then(q, s) })
			if copies := q.copies(func() { q.queryAtOnce(q.boats[1:]) }); copies > 2 || !did.Load() {
				t.Errorf("the station sent %.2f copies; the neighbour was asked: %v", copies, did.Load())
			}
		})
	}
}

// Each of these would outlast the queries' timeout.
func TestHarbour_ASlowOrSilentNeighbourLosesTheRace(t *testing.T) {
	for name, pause := range map[string]time.Duration{"slow": mostBehind * 3 / 4, "silent": time.Hour} {
		t.Run(name, func(t *testing.T) {
			q := newQuay(t, 4)
			var nodes atomic.Int64
			q.misbehave(3, func(ctx context.Context, s *link.Stream, body []byte) error {
				err := op.Sleep(ctx, pause)
				if err == nil && nodes.Add(1) > 0 {
					err = sendPiece(s, body)
				}
				return err
			})
			for _, boat := range q.boats {
				boat.Harbour.behindLimit = mostBehind
			}
			q.queryAtOnce(q.boats[1:])
			for _, boat := range q.boats[1:] {
				if boat.Harbour.meet(q.at[0]); slices.Contains(boat.Harbour.sources(nil), q.at[0]) {
					t.Errorf("it is still a source, after %d late nodes", nodes.Load())
				}
			}
		})
	}
}

// The first boat is nowhere to be seen until the second has gone to a station that sends nothing.
func TestHarbour_ABoatThatIsOvertakenFollows(t *testing.T) {
	q := newQuay(t, 2)
	q.query(q.boats[0])
	late := q.boats[1]
	late.Harbour.meet(link.Target{ID: member.ID{1}, Addr: q.at[0].Addr}) // so that it is not alone
	late.Harbour.drop(q.at[0].ID, 0)
	if err := late.reader().Ensure(patient, fetch.Want{From: history.Tree(q.top), Select: documents, Depth: fetch.Top}); err != nil {
		t.Fatal(err)
	}
	q.stations[0].Node.Handle(deliverMethod, func(ctx context.Context, _ *link.Stream) error {
		late.Harbour.Greet(ctx, q.at[0])
		<-ctx.Done()
		return nil
	})
	if q.query(late); late.Node.Requests(deliverMethod.Name) != 1 || late.Node.Requests(followMethod.Name) == 0 {
		t.Errorf("it asked its station %d times", late.Node.Requests(deliverMethod.Name))
	}
}

func TestHarbour_OneThatDoesNotAnswerIsAskedOnce(t *testing.T) {
	q := newQuay(t, 2)
	var asked atomic.Int64
	link.HandleCall(q.boats[0].Node, offersMethod, func(ctx context.Context, _ member.Member, req question) ([]offer, error) {
		if len(req.From) > 0 { // and so is no greeting
			asked.Add(1)
		}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	q.boats[1].Harbour.offersLimit = offersTimeout
	if q.query(q.boats[1]); asked.Load() > 1 || q.boats[1].Harbour.Sharers() != 0 {
		t.Errorf("it was asked %d times, and %d neighbours are left", asked.Load(), q.boats[1].Harbour.Sharers())
	}
}

func TestHarbour_BadQuestionsAreRefused(t *testing.T) {
	q := newQuay(t, 2)
	for _, bad := range []question{{From: []prolly.Subtree{q.segments[1], q.segments[0]}}, {Depth: fetch.Single}, {Select: index.Selection{Range: 1}}} {
		if _, err := link.Call[question, []offer](patient, q.boats[1].Node, q.at[0], offersMethod, bad); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%+v: %v", bad, err)
		}
	}
}

func TestPace(t *testing.T) {
	const tick = 10 * time.Millisecond
	for _, c := range []struct {
		share float64 // of the rate, for a minute, and then nothing
		want  time.Duration
	}{{0, mostBehind}, {0.5, 2 * mostBehind}, {1.1, time.Minute + mostBehind}, {100, time.Minute + mostBehind}} {
		synctest.Test(t, func(t *testing.T) {
			x := &Exchange{Harbour: &Harbour{behindLimit: mostBehind}}
			p, began := x.newPace(0), time.Now()
			var wg sync.WaitGroup
			defer wg.Wait()
			wg.Go(func() {
				for time.Since(began) < time.Minute {
					time.Sleep(tick)
					p.came(int(c.share * leastRate * tick.Seconds()))
				}
			})
			if p.fallsBehind(nil); (time.Since(began) - c.want).Abs() > 2*tick {
				t.Errorf("at %v of the rate it fell behind after %v, not %v", c.share, time.Since(began), c.want)
			}
		})
	}
}
