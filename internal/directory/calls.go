package directory

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
)

// Each station notes only the calls that it took. They are gathered when the list of members is asked for.
var (
	membersMethod = link.Method{Name: "directory.members", Least: member.Reader, MaxConcurrent: 2, MaxBytes: 1 << 10}
	callsMethod   = link.Method{Name: "directory.calls", MaxConcurrent: 4, MaxBytes: 1 << 10}
)

const callPrefix = "called/"

// A Call is a member, and when it last called.
type Call struct {
	Member member.Member
	Time   int64 // Unix seconds by the station's clock; 0 if it isn't known
}

type membersQuestion struct {
	Gather bool          // from the other stations too
	Joined bool          // add those who have joined but are not known to have called
	Linger time.Duration `cbor:",omitempty"` // how long to wait for the stations beyond enough witnesses
}

// NoteCall notes that a member has joined or synced just now. A crash may lose that.
func NoteCall(store *chunk.Store, m member.Member) { noteCalls(store, Call{m, time.Now().Unix()}) }

func noteCalls(store *chunk.Store, calls ...Call) {
	var b chunk.Batch
	for _, c := range calls {
		b.Set(callPrefix+c.Member.ID.Hex(), history.Marshal(c))
	}
	_ = store.Apply(&b) // it is only shown
}

// Known returns the members that this peer has heard of, in order of id.
func (d *Directory) Known(more ...Call) ([]Call, error) {
	more = append(more, Call{Member: d.x.Self.Member()})
	roster := d.x.Book.Roster()
	for _, s := range slices.Concat(roster.Stations(), roster.Former()) {
		more = append(more, Call{Member: member.Member{ID: s.ID, Role: member.Station, Invite: s.Invite}})
	}
	err := history.ScanNotes(d.x.Store, callPrefix, func(_ string, c Call) error { more = append(more, c); return nil })
	latest := map[member.ID]Call{}
	for _, c := range more {
		latest[c.Member.ID] = Call{c.Member, max(c.Time, latest[c.Member.ID].Time)}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b Call) int { return a.Member.ID.Compare(b.Member.ID) }), err
}

// Members asks the stations for everyone who has joined. A boat or reader keeps the answer for Known.
func (d *Directory) Members(ctx context.Context) (calls []Call, err error) {
	ctx, stalled := op.Watch(ctx)
	err = d.Ashore(ctx, "list the members", func(ctx context.Context, id member.ID) (err error) {
		calls, err = d.askMembers(ctx, id, stalled)
		return err
	})
	if err != nil {
		return nil, err
	}
	if calls, err = d.Known(calls...); err == nil && d.x.Self.Role() != member.Station {
		noteCalls(d.x.Store, calls...)
	}
	return calls, err
}

// longestGap is longer than the time between two reports of a list that keeps arriving.
const longestGap = 1250 * time.Millisecond

// askMembers asks a station. If nothing has come for half the timeout, a boat asks others beside it, and takes
// the first list. That is later than a station lingers, so a long list seldom comes twice over a slow link.
func (d *Directory) askMembers(ctx context.Context, id member.ID, stalled func() bool) ([]Call, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ask := func(id member.ID, linger time.Duration) ([]Call, error) {
		q := membersQuestion{Gather: true, Joined: true, Linger: linger}
		return link.Call[membersQuestion, []Call](ctx, d.x.Node, link.Target{ID: id}, membersMethod, q)
	}
	var wg sync.WaitGroup
	spare := make(chan []Call, 1)
	wg.Go(func() {
		eighth, asked := cmp.Or(op.Timeout(ctx), op.FirstContactTimeout)/8, []member.ID{id}
		stalled() // what came before this request doesn't count
		for wait := 4 * eighth; id != d.x.Self.ID() && op.Sleep(ctx, eighth) == nil; {
			if wait -= eighth; !stalled() {
				wait = max(4*eighth, longestGap)
			}
			if wait > 0 {
				continue
			}
			other, err := d.x.Node.Nearest(ctx, func(id member.ID) bool { return slices.Contains(asked, id) })
			if err != nil {
				return
			}
			asked = append(asked, other)
			wg.Go(func() {
				if calls, err := ask(other, d.LingerFor(ctx, other)/4); err == nil {
					offer(spare, calls)
					cancel()
				}
			})
		}
	})
	calls, err := ask(id, d.LingerFor(ctx, id))
	cancel()
	if wg.Wait(); err != nil && len(spare) > 0 {
		return <-spare, nil
	}
	return calls, err
}

// serveMembers fails unless enough witnesses answer. Every redemption is told to them.
func (d *Directory) serveMembers(ctx context.Context, from member.Member, q membersQuestion) (calls []Call, err error) {
	if q.Gather {
		var mu sync.Mutex
		witnesses := d.x.Book.Roster().Witnesses()
		err := d.poll(ctx, d.stations(), enoughToRead(witnesses), min(cmp.Or(q.Linger, stationTimeout), maxLinger), func(ctx context.Context, id member.ID) (bool, error) {
			theirs, err := link.Call[bool, callsAnswer](ctx, d.x.Node, link.Target{ID: id}, callsMethod, slices.Contains(witnesses, id))
			mu.Lock()
			defer mu.Unlock()
			calls = append(calls, theirs.Calls...)
			return theirs.CaughtUp, err
		})
		if err != nil {
			return nil, err
		}
	}
	own, err := d.serveCalls(ctx, from, q.Joined)
	if err != nil {
		return nil, err
	}
	return d.Known(append(calls, own.Calls...)...)
}

type callsAnswer struct {
	Calls    []Call
	CaughtUp bool
}

func (d *Directory) serveCalls(_ context.Context, _ member.Member, withJoined bool) (answer callsAnswer, err error) {
	answer.CaughtUp = d.CaughtUp()
	if withJoined {
		members, err := d.joined()
		if err != nil {
			return answer, err
		}
		for _, m := range members {
			answer.Calls = append(answer.Calls, Call{Member: m})
		}
	}
	answer.Calls, err = d.Known(answer.Calls...)
	return answer, err
}
