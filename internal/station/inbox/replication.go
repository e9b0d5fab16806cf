package inbox

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
)

const (
	// streamBytes may wait for each station, and spareBytes more for any. Only then
	// does the sender wait, and with it all the other stations that it has data for.
	streamBytes = 8 << 20
	spareBytes  = 96 << 20
	// messageBytes is the least that a message counts as.
	messageBytes = 1 << 10
	// A stream may have a heartbeat for each messageBytes, and spareHeartbeats more before they are taken for garbage.
	spareHeartbeats = 1 << 12
	// stallTimeout is how long a sender waits for a station that takes nothing.
	stallTimeout = 4 * time.Second
)

// A replicaStream sends messages to one station, which answers by ending the stream
// once they are on its disk, and until then with a zero byte, a heartbeat, now and then while they arrive. It carries
// on after the work that it copies has been confirmed by others, so the slowest copy holds nobody up.
type replicaStream struct {
	station     member.ID
	blamed      bool                // for having failed
	room, spare *semaphore.Weighted // its own, and the station's
	ctx         context.Context
	abandon     context.CancelCauseFunc
	posted      task.Bell

	mu     sync.Mutex
	queue  []posted
	closed bool // nothing more will be posted
}

type posted struct {
	message any
	size    int64
	room    *semaphore.Weighted // that it takes up
}

// A replication is one piece of work's streams. Its owner must call either secure or cancel.
type replication struct {
	ib     *Inbox
	method link.Method
	all    []*replicaStream
	taking map[member.ID]*replicaStream // those of them that can be given more
	moved  func()                       // is called, perhaps concurrently, when a station says that more has arrived

	heardHeartbeat, ended task.Bell
}

func (ib *Inbox) newReplication(m link.Method, moved func()) *replication {
	return &replication{ib: ib, method: m, taking: map[member.ID]*replicaStream{}, moved: moved}
}

// to returns the stream to a station, which it starts if need be. It is not safe for concurrent use.
func (rep *replication) to(id member.ID) *replicaStream {
	if c := rep.taking[id]; c != nil {
		return c
	}
	c := &replicaStream{station: id, room: semaphore.NewWeighted(streamBytes), spare: rep.ib.spareRoom}
	c.ctx, c.abandon = context.WithCancelCause(rep.ib.tasks.Ctx)
	rep.all, rep.taking[id] = append(rep.all, c), c
	context.AfterFunc(c.ctx, rep.ended.Ring)
	rep.ib.tasks.Spawn(func(context.Context) {
		c.abandon(c.deliver(rep.ib.x.Node, id, rep.method, func() { rep.heardHeartbeat.Ring(); rep.moved() }))
		for p, ok, _ := c.take(); ok; p, ok, _ = c.take() {
			p.room.Release(p.size)
		}
	})
	return c
}

var errDelivered = errors.New("delivered")

// deliver returns errDelivered if all went well.
func (c *replicaStream) deliver(node *link.Node, to member.ID, m link.Method, moved func()) error {
	stream, err := node.Open(c.ctx, link.Target{ID: to}, m)
	if err != nil {
		return err
	}
	defer stream.Close()
	var credit atomic.Int64
	answered := make(chan error, 1)
	go func() { answered <- readHeartbeats(stream, &credit, moved) }()
	for {
		posted := c.posted.Listen()
		p, ok, closed := c.take()
		switch {
		case ok:
			credit.Add(p.size / messageBytes)
			if err = stream.Queue(p.message); err == nil && p.size >= 64<<10 {
				err = stream.Flush()
			}
			if p.room.Release(p.size); err != nil {
				return err
			}
		case closed:
			return awaitReceipt(stream, answered)
		case !task.Await(c.ctx, time.Hour, posted, nil):
			return context.Cause(c.ctx)
		}
	}
}

// readHeartbeats returns io.EOF for a receipt. Pulses count only as far as what was sent can explain them, or they could keep a call waiting for ever.
func readHeartbeats(stream *link.Stream, credit *atomic.Int64, moved func()) error {
	for {
		if b, err := stream.ReadByte(); err != nil || b != 0 {
			return err
		}
		if left := credit.Add(-1); left >= 0 {
			moved()
		} else if left < -spareHeartbeats {
			return nil
		}
	}
}

func awaitReceipt(stream *link.Stream, answered <-chan error) error {
	if err := stream.CloseSend(); err != nil {
		return err
	}
	if err := <-answered; err != io.EOF {
		return errors.Join(errors.New("no receipt"), err)
	}
	return errDelivered
}

// take returns the next message if there is one, and whether more may come.
func (c *replicaStream) take() (p posted, ok, closed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ok = len(c.queue) > 0; ok {
		p, c.queue[0] = c.queue[0], posted{}
		c.queue = c.queue[1:]
	}
	return p, ok, c.closed
}

// post queues a message of about the given size. If the station has failed, it
// does nothing: confirm will find out. It is safe for concurrent use.
func (c *replicaStream) post(message any, size int) {
	p := posted{message, int64(min(max(size, messageBytes), streamBytes)), c.room}
	switch {
	case c.room.TryAcquire(p.size):
	case c.spare.TryAcquire(p.size):
		p.room = c.spare
	default:
		stalled := time.AfterFunc(stallTimeout, func() { c.abandon(op.Unreachable("it stopped taking data")) })
		defer stalled.Stop()
		if c.room.Acquire(c.ctx, p.size) != nil {
			return
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		p.room.Release(p.size)
		return
	}
	c.queue = append(c.queue, p)
	c.posted.Ring()
}

func (c *replicaStream) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.posted.Ring()
}

func (rep *replication) cancel() {
	for _, c := range rep.all {
		c.abandon(context.Canceled)
	}
}

func (c *replicaStream) delivered() bool { return context.Cause(c.ctx) == errDelivered }
func (c *replicaStream) running() bool   { return c.ctx.Err() == nil }

// confirm ends the streams, and waits until in each group one station has given its receipt, or all have failed, or nothing
// has arrived anywhere for some time. It returns the indexes of the groups that have no receipt.
func (rep *replication) confirm(ctx context.Context, groups [][]*replicaStream) (open []int, err error) {
	for _, c := range rep.all {
		c.close()
	}
	timeout := peers.FetchTimeout(rep.ib.x)
	stalled := time.NewTimer(timeout)
	defer stalled.Stop()
	for {
		ended, heardHeartbeat := rep.ended.Listen(), rep.heardHeartbeat.Listen()
		open, waiting := []int(nil), false
		for i, group := range groups {
			if !slices.ContainsFunc(group, (*replicaStream).delivered) {
				open, waiting = append(open, i), waiting || slices.ContainsFunc(group, (*replicaStream).running)
			}
		}
		for _, c := range rep.all {
			if !c.running() && !c.delivered() && !c.blamed && ctx.Err() == nil {
				c.blamed = true
				rep.ib.x.Health.Failed(c.station)
				rep.ib.log.Warn("a station did not take its copy", "peer", c.station, "error", context.Cause(c.ctx))
			}
		}
		if !waiting {
			return open, nil
		}
		select {
		case <-ended:
		case <-heardHeartbeat:
			stalled.Reset(timeout)
		case <-stalled.C:
			return open, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// maxStandIns bounds how many more stations are tried for a copy once its custodians have failed.
const maxStandIns = 8

// secure makes sure that each of some items is on a second station. rep has carried item i to groups[i]. Where none of those
// confirms, it has resend give the item to the next stations in the order of its key. One that is only slow may yet be the first.
func (rep *replication) secure(ctx context.Context, groups [][]member.ID, key func(i int) []byte, resend func(c *replicaStream, i int) error) error {
	ib, carriers := rep.ib, make([][]*replicaStream, len(groups))
	for i, group := range groups {
		for _, id := range group {
			carriers[i] = append(carriers[i], rep.to(id))
		}
	}
	for {
		open, err := rep.confirm(ctx, carriers)
		if err != nil || len(open) == 0 || len(peers.Others(ib.x)) == 0 {
			return err
		}
		rep.taking = map[member.ID]*replicaStream{} // those so far are closed
		for _, i := range open {
			untried := slices.DeleteFunc(ib.standIns(key(i)), func(id member.ID) bool {
				return slices.ContainsFunc(carriers[i], func(c *replicaStream) bool { return c.station == id })
			})
			untried = untried[:min(2, len(untried), maxStandIns+len(groups[i])-len(carriers[i]))]
			if len(untried) == 0 && !slices.ContainsFunc(carriers[i], func(c *replicaStream) bool { return c.running() || c.delivered() }) {
				rep.cancel()
				return op.Unreachable("no second station would take a copy")
			}
			for _, id := range untried {
				if err := resend(rep.to(id), i); err != nil {
					rep.cancel()
					return err
				}
				carriers[i] = append(carriers[i], rep.to(id))
			}
		}
	}
}

// copyHolders returns the other stations that should get a copy of what lies under
// key: its custodians that are up, and then stand-ins until it is on so many stations.
func (ib *Inbox) copyHolders(key []byte, down []member.ID, atLeast int) (ids []member.ID) {
	up := 0
	for i, id := range ib.roster().Rank(key) {
		if i >= ib.roster().Copies() && up >= atLeast {
			break
		}
		if id == ib.self {
			up++
		} else if !ib.x.Health.OutOfReach(id) && !slices.Contains(down, id) {
			ids, up = append(ids, id), up+1
		}
	}
	return ids
}

// standIns returns the other stations in a key's order, those that seem to be up first.
func (ib *Inbox) standIns(key []byte) []member.ID {
	var ids []member.ID
	for _, id := range ib.x.Health.UpFirst(ib.roster().Rank(key)) {
		if id != ib.self {
			ids = append(ids, id)
		}
	}
	return ids
}
