package directory

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Each station notes the calls that it took, or was told of. They are gathered when the list of members is asked for.
var (
	membersMethod = link.Method{Name: "directory.members", Least: member.Reader, MaxConcurrent: 2, MaxBytes: 1 << 10}
	callsMethod   = link.Method{Name: "directory.calls", MaxConcurrent: 4, MaxBytes: 1 << 10}
)

const callPrefix = "called/"

// A Call is a member, and when it last called.
type Call struct {
	Member member.Member
	Time   int64 // Unix seconds by the station's clock; 0 if it isn't known
	// Unheard marks, in a gathered list, a station that has not given its calls. It is never stored.
	Unheard bool `cbor:",omitempty"`
}

// isAhead reports whether a call was noted by a wrong clock, or is read by one. Such a note gives way to any news of its member.
func (c Call) isAhead() bool { return c.Time > time.Now().Add(time.Minute).Unix() }

type membersQuestion struct {
	Gather bool          // from the other stations too
	Joined bool          // add those who have joined but are not known to have called
	Linger time.Duration `cbor:",omitempty"` // how long to wait for the stations beyond enough witnesses
	Has    uint64        `cbor:",omitempty"` // the asker's summary
}

// A listed is one line of the answer.
type listed struct {
	Call
	Same bool `cbor:",omitempty"` // in the first: the station's summary is the asker's, so there is nothing to fetch
}

// summary is the same for two peers that have the same roster, and the same entries of those that a role keeps.
func (d *Directory) summary(role member.Role) uint64 {
	_, entries := d.fingerprints(role, nil)
	roster := d.x.Rosters.Roster().Digest()
	return entries + binary.BigEndian.Uint64(roster[:])
}

func noteCalls(store *chunk.Store, calls ...Call) {
	var b chunk.Batch
	for _, c := range calls {
		b.Set(callPrefix+c.Member.ID.Hex(), history.Marshal(Call{Member: c.Member, Time: c.Time}))
	}
	_ = store.Apply(&b) // it is only shown
}

// Known returns the members that this peer has heard of, in order of id.
func (d *Directory) Known(more ...Call) ([]Call, error) {
	roster := d.x.Rosters.Roster()
	var revoked []Call // the first station has no redemption to be known by
	for _, m := range roster.RevokedStations() {
		revoked = append(revoked, Call{Member: m})
	}
	more = append(append(revoked, more...), Call{Member: d.x.Self.Member()})
	for _, s := range slices.Concat(roster.Stations(), roster.Former()) {
		more = append(more, Call{Member: member.Member{ID: s.ID, Role: member.Station, Invite: s.Invite}})
	}
	told := map[member.ID]bool{}
	for _, c := range more {
		told[c.Member.ID] = told[c.Member.ID] || c.Time > 0
	}
	err := history.ScanMeta(d.x.Store, callPrefix, func(_ string, c Call) error {
		if !c.isAhead() || !told[c.Member.ID] {
			more = append(more, c)
		}
		return nil
	})
	latest := map[member.ID]Call{}
	for _, c := range more {
		latest[c.Member.ID] = Call{c.Member, max(c.Time, latest[c.Member.ID].Time), c.Unheard || latest[c.Member.ID].Unheard}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b Call) int { return a.Member.ID.Compare(b.Member.ID) }), err
}

// Members asks the stations for everyone who has joined, and takes in their names and revocations. A boat or reader keeps the answer for Known.
func (d *Directory) Members(ctx context.Context) (calls []Call, err error) {
	d.wantAll()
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
		q := membersQuestion{Gather: true, Joined: true, Linger: linger, Has: d.summary(d.x.Self.Role())}
		list, err := link.Call[membersQuestion, []listed](ctx, d.x.Node, link.Target{ID: id}, membersMethod, q)
		if err == nil && id != d.x.Self.ID() && (len(list) == 0 || !list[0].Same) {
			err = unlessUnsaved(d.pullWithRoster(ctx, id)) // which has just heard the witnesses
		}
		calls := make([]Call, len(list))
		for i, l := range list {
			calls[i] = l.Call
		}
		return calls, err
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

// serveMembers fails unless enough witnesses answer. Every redemption is told to them. It also takes in their names and revocations.
func (d *Directory) serveMembers(ctx context.Context, from member.Member, q membersQuestion) (list []listed, err error) {
	var calls []Call
	var unheard []member.ID
	if q.Gather {
		var mu sync.Mutex
		unheard = slices.Clone(d.stations())
		witnesses := d.x.Rosters.Roster().Witnesses()
		err := d.poll(ctx, d.stations(), enoughToRead(witnesses), min(cmp.Or(q.Linger, stationTimeout), maxLinger), func(ctx context.Context, id member.ID) (bool, error) {
			var wg sync.WaitGroup
			var heard bool
			var hearErr error
			isWitness := slices.Contains(witnesses, id)
			if isWitness {
				wg.Go(func() { heard, hearErr = d.readNames(ctx, id) })
			}
			theirs, err := link.Call[bool, callsAnswer](ctx, d.x.Node, link.Target{ID: id}, callsMethod, isWitness)
			wg.Wait()
			mu.Lock()
			defer mu.Unlock()
			calls = append(calls, theirs.Calls...)
			unheard = slices.DeleteFunc(unheard, func(other member.ID) bool { return other == id && err == nil })
			return theirs.CaughtUp && heard, cmp.Or(err, hearErr)
		})
		if err != nil {
			return nil, err
		}
	}
	own, err := d.serveCalls(ctx, from, q.Joined)
	if err != nil {
		return nil, err
	}
	calls, err = d.Known(append(calls, own.Calls...)...)
	for i, c := range calls {
		c.Unheard = c.Member.ID != d.x.Self.ID() && slices.Contains(unheard, c.Member.ID)
		list = append(list, listed{c, i == 0 && q.Has != 0 && q.Has == d.summary(from.Role)})
	}
	return list, err
}

type callsAnswer struct {
	Calls    []Call
	CaughtUp bool
}

func (d *Directory) serveCalls(_ context.Context, _ member.Member, withJoined bool) (answer callsAnswer, err error) {
	answer.CaughtUp = d.knows()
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
