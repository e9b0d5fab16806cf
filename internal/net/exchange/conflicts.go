package exchange

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/prolly"
)

// A boat with many records to look at has their conflicts counted ashore. Its station has each segment of conflicts
// counted by one that holds it, so no leaf travels. A count is a pure function of the root, and whoever gets no answer
// reads the leaves and counts them itself.

var conflictsMethod = link.Method{Name: "conflicts", Least: member.Boat}

const (
	// segmentsAtOnce is how many of one count's segments are being counted.
	segmentsAtOnce = 16
	// holderCountTimeout is how long a station waits for a holder's count. A boat waits for each segment's for countStall.
	holderCountTimeout = 2 * time.Second
	countStall         = 5 * time.Second
)

// A ConflictQuery selects the records in which some commits may have met a conflict.
type ConflictQuery struct {
	Root   history.Root
	Since  map[record.Writer]uint64 // each writer's first such commit
	Select index.Selection          // by keys or spans, in the range of conflicts
	// Segment is set between stations. Only that is counted.
	Segment *prolly.Subtree `cbor:",omitempty"`
}

// A ConflictCount is what one segment has of a query's conflicts. Those of all the segments answer it, in order.
type ConflictCount struct {
	Count int64
	IDs   []string `cbor:",omitempty"` // the first
	Last  bool     `cbor:",omitempty"` // stands for no segment: without it, the answer is not whole
}

// A ConflictCounter counts the conflicts in a query's Segment.
type ConflictCounter func(context.Context, ConflictQuery) (count int64, ids []string, err error)

// CountConflicts has a station count a query's conflicts, and list the first of them.
func (x *Exchange) CountConflicts(ctx context.Context, station member.ID, q ConflictQuery) (count int64, ids []string, err error) {
	err = x.watched(ctx, link.Target{ID: station}, conflictsMethod, q, countStall, func(in *watch) error {
		for {
			var found ConflictCount
			if err := in.stream.Recv(&found); err != nil || found.Last {
				return err
			} else if found.Count < int64(len(found.IDs)) {
				return errors.New("it lists more conflicts than it counts")
			}
			count, ids = count+found.Count, append(ids, found.IDs...)
			in.advanced()
		}
	})
	return count, ids, err
}

// ServeConflicts starts answering queries. An answer lists at most mostIDs.
func (x *Exchange) ServeConflicts(count ConflictCounter, mostIDs int) {
	x.Node.Handle(conflictsMethod, func(ctx context.Context, s *link.Stream) error {
		ctx, cancel := context.WithCancel(op.WithTimeout(ctx, gatherTimeout))
		defer cancel()
		var q ConflictQuery
		if err := s.Recv(&q); err != nil {
			return err
		} else if !q.wellFormed() || q.Segment != nil && s.Peer().Role != member.Station {
			return op.BadInput("a count of conflicts must name a root, and some keys or one span in the range of conflicts")
		}
		left := mostIDs
		err := x.eachCount(ctx, q, count, func(found ConflictCount) error {
			found.IDs = found.IDs[:min(len(found.IDs), left)]
			left -= len(found.IDs)
			return s.Send(found)
		})
		if err != nil {
			return err
		}
		return s.Queue(ConflictCount{Last: true})
	})
}

// eachCount passes send the count of each of a query's segments, in order.
func (x *Exchange) eachCount(ctx context.Context, q ConflictQuery, count ConflictCounter, send func(ConflictCount) error) error {
	if q.Segment != nil {
		n, ids, err := count(ctx, q)
		if err != nil {
			return err
		}
		return send(ConflictCount{Count: n, IDs: ids})
	}
	sel, err := q.Select.Selector()
	if err != nil {
		return err
	}
	top := fetch.Want{From: history.Tree(q.Root.Top), Select: q.Select, Depth: fetch.Top}
	if err := x.reader().Ensure(ctx, top); err != nil {
		return err
	}
	segments, err := selectedSegments(ctx, x.Store, top.From, sel)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(segments, segmentsAtOnce) {
		counts := make([]ConflictCount, len(some))
		g, ctx := errgroup.WithContext(ctx)
		for i := range some {
			g.Go(func() (err error) {
				counts[i].Count, counts[i].IDs, err = x.countAtHolder(ctx, q.within(some[i]), sel, count)
				return err
			})
		}
		err := g.Wait()
		for i := 0; err == nil && i < len(counts); i++ {
			err = send(counts[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (q ConflictQuery) wellFormed() bool {
	all, keys, spans := prolly.Span{Lo: []byte{byte(index.Conflicts)}, Hi: []byte{byte(index.Conflicts) + 1}}, q.Select.Keys, q.Select.Spans
	inRange := len(spans) == 0 && len(keys) > 0 && all.Contains(keys[0]) && all.Contains(keys[len(keys)-1]) ||
		len(spans) == 1 && all.Contains(spans[0].Lo) && (all.Contains(spans[0].Hi) || bytes.Equal(spans[0].Hi, all.Hi))
	return inRange && q.Select.Range == 0 && q.Root.Valid()
}

// within returns the query for one of its segments.
func (q ConflictQuery) within(segment prolly.Subtree) ConflictQuery {
	q.Segment = &segment
	q.Select.Keys = slices.DeleteFunc(slices.Clone(q.Select.Keys), func(key []byte) bool { return !segment.Span.Contains(key) })
	return q
}

// countAtHolder counts here if the store has the segment, or the station that should have it gives no answer.
func (x *Exchange) countAtHolder(ctx context.Context, q ConflictQuery, sel prolly.Selector, count ConflictCounter) (int64, []string, error) {
	_, held, _ := fetch.Whole(ctx, x.Store, []prolly.Subtree{*q.Segment}, sel, math.MaxUint64)
	if holders := x.packersOf(label{Segment: *q.Segment}); !held && len(holders) > 0 {
		briefly, cancel := context.WithTimeout(ctx, holderCountTimeout)
		defer cancel()
		if n, ids, err := x.CountConflicts(briefly, holders[0], q); err == nil {
			return n, ids, nil
		}
	}
	return count(ctx, q)
}
