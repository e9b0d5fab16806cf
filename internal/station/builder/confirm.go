package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/index"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/opinion"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A job is reported only once a second station has built the same segments. The owner sends its order and its rows
// to another custodian of each, and both build at once. They compare their sums, which include the segments' hashes.
// If the owner has spoiled the rows themselves, both agree, but the sums of the epoch don't.
//
// The custodian keeps what it has built, and so needs no copy of it, unless it had only a part of the old segment.

func confirmMethod(large bool) link.Method {
	if large {
		return link.Method{Name: "confirm.job.bulk", Bulk: true, MaxBytes: math.MaxInt64, Idle: link.Forever}
	}
	return link.Method{Name: "confirm.job", MaxBytes: math.MaxInt64, Idle: link.Forever}
}

// A confirmation is some of a job's tasks, which one other station builds too.
type confirmation struct {
	tasks []int
	poll  *opinion.Poll[settle.Sums]
}

type confirmations []*confirmation

// askToConfirm has other stations begin on an order. Segments that are made again have their hashes already.
func (j *job) askToConfirm(ctx context.Context, order *epoch.Order, rows []*extsort.Set) (all confirmations) {
	if order.Remakes || j.panel.Empty() {
		return nil
	}
	byStation := map[member.ID]*confirmation{}
	for i, t := range order.Tasks {
		first := append(j.panel.SoundFirst(j.fellowCustodians(t.Span.Lo)), member.ID{})[0]
		if byStation[first] == nil {
			byStation[first] = new(confirmation)
			all = append(all, byStation[first])
		}
		byStation[first].tasks = append(byStation[first].tasks, i)
	}
	for _, c := range all {
		part := *order
		part.Tasks, part.Inputs, part.Inline = nil, nil, nil
		for _, i := range c.tasks {
			part.Tasks = append(part.Tasks, order.Tasks[i])
		}
		key := part.Tasks[0].Span.Lo
		stations := j.panel.Others(slices.Values(slices.AppendSeq(j.fellowCustodians(key), j.x.Rosters.Roster().Order(key))))
		c.poll = opinion.Ask[settle.Sums](ctx, j.panel, stations, opinion.Question{Method: confirmMethod(order.Large), Moved: j.moved,
			Send: func(ctx context.Context, stream *link.Stream) error { return j.forward(ctx, stream, &part, rows) }})
	}
	return all
}

// fellowCustodians lists a key's other custodians, from the one whose id follows this station's. So each
// confirms about as much as it builds, and a job's rows go to few stations.
func (b *Builder) fellowCustodians(key []byte) []member.ID {
	ids := slices.SortedFunc(slices.Values(b.x.Rosters.Roster().Custodians(key)), member.ID.Compare)
	at, _ := slices.BinarySearchFunc(ids, b.self, member.ID.Compare)
	return slices.DeleteFunc(slices.Concat(ids[at:], ids[:at]), func(id member.ID) bool { return id == b.self })
}

// forward sends an order, and then its rows as they arrive. The other station may need the old segments from this one.
func (j *job) forward(ctx context.Context, stream *link.Stream, order *epoch.Order, rows []*extsort.Set) error {
	select {
	case <-j.fetched:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err := stream.Send(order); err != nil {
		return err
	}
	for spans := SpansOf(order.Tasks); len(spans) > 0; {
		here, err := j.arrivals.await(ctx, prolly.Span{Lo: spans[0].Lo, Hi: append(slices.Clip(spans[0].Lo), 0)})
		if err == nil {
			err = j.sendRows(ctx, stream, &packer{sets: rows, spans: spans.Intersect(prolly.Spans{here})}, order.Large)
		}
		if err != nil || len(here.Hi) == 0 {
			return err
		}
		spans = spans.Intersect(prolly.Spans{{Lo: here.Hi}})
	}
	return nil
}

// await fails unless other stations come to the same sums, of which there is one for each of the job's tasks.
func (all confirmations) await(sums []settle.Sums) error {
	errs := make([]error, len(all))
	var waiting sync.WaitGroup
	for k, c := range all {
		waiting.Go(func() {
			var own settle.Sums
			for _, i := range c.tasks {
				own.Add(sums[i])
			}
			agreed, err := c.poll.Agreed(own)
			if errs[k] = err; agreed != own {
				errs[k] = fmt.Errorf("%w: two other stations have built its segments otherwise", settle.ErrSums)
			}
		})
	}
	waiting.Wait()
	return cmp.Or(errs...)
}

func (all confirmations) close() {
	for _, c := range all {
		c.poll.Close()
	}
}

func (b *Builder) serveConfirm(ctx context.Context, stream *link.Stream) error {
	order := new(epoch.Order)
	if err := stream.Recv(order); err != nil {
		return err
	} else if order.Stage == epoch.Sort || !(epoch.Down{Order: order}).WellFormed() {
		return op.BadInput("the order is malformed")
	}
	defer b.db.Work()()
	j := &job{Builder: b, began: time.Now(), first: order, fetched: make(chan struct{}), owner: [][32]byte{stream.Peer().ID},
		pulled: b.merger.Space.NewSet(), room: roomPerHolder(1, min(op.Workers(), len(order.Tasks)))}
	defer j.pulled.Close()
	var outcome settle.Outcome
	err := opinion.Give(ctx, b.panel, stream, func(ctx context.Context, progress *opinion.Progress) (_ settle.Sums, err error) {
		j.progress = progress
		outcome, err = j.buildAgain(ctx, stream, order)
		return outcome.Total(), err
	})
	if err != nil {
		return err
	}
	var whole []prolly.Subtree
	for i, seg := range outcome.Segments {
		if j.holdsWhole(order.Tasks[i]) {
			whole = append(whole, seg)
		}
	}
	return b.markBuilt(whole)
}

// buildAgain does an order with the rows that its owner sends.
func (j *job) buildAgain(ctx context.Context, stream *link.Stream, order *epoch.Order) (settle.Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	from := epoch.Source{Holder: stream.Peer().ID, Name: order.Name}
	j.arrivals.expect(from)
	var outcome settle.Outcome
	built := make(chan error, 1)
	go func() {
		err := j.prepare(ctx, order)
		if close(j.fetched); err == nil {
			outcome, err = j.apply(ctx, order, []*extsort.Set{j.pulled}, nil)
		}
		if built <- err; err != nil {
			cancel()
		}
	}()
	stream.Watch(epoch.MovedInterval, j.moved)
	j.arrivals.end(j.takeRows(ctx, stream, order.Large, epoch.Pull{Holder: from.Holder, Names: []epoch.Name{from.Name}}, new(epoch.Pulled)))
	err := <-built
	return outcome, err
}

// Up to fewRows touch so little of their segments that only those nodes are fetched.
const fewRows = 4096

// prepare gets what the station lacks of the old segments, and tries for as long as the owner waits.
// A small job also waits for its rows, as it holds large work back while it runs.
func (j *job) prepare(ctx context.Context, order *epoch.Order) error {
	old, spans := j.lackedBy(order)
	j.progress.SetBehind(len(old) > 0)
	defer j.progress.SetBehind(false)
	if !order.Large {
		if _, err := j.arrivals.await(ctx, prolly.Span{}); err != nil || len(old) == 0 {
			return err
		}
	}
	try := func() error {
		return j.fetchOld(ctx, j.x.Glancing(), j.copyOwn(ctx, slices.Clone(old)), spans, j.owner...)
	}
	// A custodian is sent the rest later. A stand-in isn't, and its copy may be the only second one.
	standsIn := slices.ContainsFunc(old, func(seg prolly.Subtree) bool { return !j.custody.InCustody(seg.Anchor) })
	if !order.Large && !standsIn && j.pulled.Rows() <= fewRows {
		keys, err := KeysOf(j.pulled)
		if err != nil {
			return err
		}
		j.inPart = map[chunk.Hash]bool{}
		for _, seg := range old {
			j.inPart[seg.Hash] = true
		}
		touched := index.Selection{Keys: settle.SortKeys(keys)}
		try = func() error { return j.x.Glancing().Ensure(ctx, fetch.Want{From: old, Select: touched, Hint: j.owner}) }
	}
	for {
		if err := try(); !errors.Is(err, op.ErrUnreachable) || op.Sleep(ctx, epoch.MovedInterval) != nil {
			return err
		}
	}
}

// holdsWhole reports whether the station has all of the segment that a task makes, and not only its new nodes.
func (j *job) holdsWhole(t prolly.Task) bool {
	return !slices.ContainsFunc(t.Old, func(seg prolly.Subtree) bool { return j.inPart[seg.Hash] })
}
