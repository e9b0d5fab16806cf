package directory

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// A station tells most witnesses of the calls that it takes, so that the list of members has them while it is down.
var calledMethod = link.Method{Name: "directory.called", MaxConcurrent: 2, MaxBytes: 4 << 20}

// tellInterval is how long calls are gathered for one message.
const tellInterval = time.Second

// untoldCalls are those that most witnesses have yet to hear of.
type untoldCalls struct {
	mu      sync.Mutex
	calls   map[member.ID]Call
	telling bool
}

// NoteCall notes that a member has joined or synced at this station just now. A crash may lose that.
func (d *Directory) NoteCall(m member.Member) {
	call, u := Call{Member: m, Time: time.Now().Unix()}, &d.untold
	noteCalls(d.x.Store, call)
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.telling {
		u.calls, u.telling = map[member.ID]Call{}, true
		d.x.Node.Go(d.tellCalls)
	}
	u.calls[m.ID] = call
}

// tellCalls returns once all are told.
func (d *Directory) tellCalls(ctx context.Context) {
	for u, more := &d.untold, true; more && op.Sleep(ctx, tellInterval) == nil; {
		u.mu.Lock()
		told := maps.Clone(u.calls)
		u.mu.Unlock()
		err := d.sendCalls(ctx, slices.Collect(maps.Values(told)))
		u.mu.Lock()
		maps.DeleteFunc(u.calls, func(id member.ID, c Call) bool { return err == nil && told[id] == c })
		more = len(u.calls) > 0
		u.telling = more
		u.mu.Unlock()
	}
}

func (d *Directory) sendCalls(ctx context.Context, calls []Call) error {
	witnesses := d.x.Rosters.Roster().Witnesses()
	return d.poll(ctx, witnesses, majority(witnesses), tellInterval, func(ctx context.Context, id member.ID) (bool, error) {
		return link.Call[[]Call, bool](ctx, d.x.Node, link.Target{ID: id}, calledMethod, calls)
	})
}

// callsAtOnce is well within what calledMethod takes.
const callsAtOnce = 4096

// HandOnCalls tells most witnesses of all the calls that this station knows of. It has retired, and may be the last that does.
func (d *Directory) HandOnCalls(ctx context.Context) error {
	calls, _ := d.Known() // those that can be read
	for some := range slices.Chunk(calls, callsAtOnce) {
		err := exchange.Retry(ctx, "hand on the members' last calls", func(ctx context.Context, _ func()) (bool, error) {
			err := d.sendCalls(ctx, some)
			return err == nil, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) serveCalled(_ context.Context, _ member.Member, calls []Call) (bool, error) {
	d.untold.mu.Lock()
	defer d.untold.mu.Unlock()
	noteCalls(d.x.Store, slices.DeleteFunc(calls, func(c Call) bool {
		known, _, _ := history.ReadMeta[Call](d.x.Store, callPrefix+c.Member.ID.Hex())
		return known.Time >= c.Time && !known.isAhead()
	})...)
	return true, nil
}
