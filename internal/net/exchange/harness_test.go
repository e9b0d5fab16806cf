package exchange

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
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

var patient = op.WithTimeout(context.Background(), time.Minute)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for start := time.Now(); !happened(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("it never happened that " + what)
		}
	}
}

// A shore is stations that hold one tree as custodians would, and do nothing but answer.
type shore struct {
	t        *testing.T
	founder  *member.Identity
	rosters  *member.RosterStore // shared, as if rosters spread at once
	stations []*Exchange
	top      chunk.Hash
	segments []prolly.Subtree
	entries  int
}

var documents = index.Selection{Range: index.Documents}

// newShore makes segments of so many entries, each with a value of so many random bytes.
func newShore(t *testing.T, stations, segments, entries, valueBytes int) *shore {
	t.Parallel()
	return newLoneShore(t, stations, segments, entries, valueBytes)
}

// newLoneShore is newShore for a test beside which no other may run, as one that spends the process's memory.
func newLoneShore(t *testing.T, stations, segments, entries, valueBytes int) *shore {
	dir := t.TempDir()
	sh := &shore{t: t, founder: must(member.Create(dir, leastParcelBits)), entries: segments * entries}
	sh.rosters = must(member.OpenRosterStore(dir, sh.founder.Atlas()))
	for range stations {
		x, l := sh.join(member.Station), must(net.Listen("tcp", "127.0.0.1:0"))
		go x.Node.Serve(l)
		must(sh.rosters.Merge(must(sh.rosters.Roster().WithStation(x.Self, l.Addr().String(), "", time.Now()))))
		sh.stations = append(sh.stations, x)
	}
	random := rand.NewChaCha8([32]byte{})
	key := func(n int) []byte { return fmt.Appendf(nil, "d%07d", n) }
	for i := range segments {
		changes := make([]prolly.Change, entries)
		for n := range changes {
			changes[n] = prolly.Change{Key: key(i*entries + n), Value: make([]byte, valueBytes)}
			random.Read(changes[n].Value)
		}
		span := prolly.Span{Lo: key(i * entries), Hi: key((i + 1) * entries)}
		for _, id := range sh.rosters.Roster().Custodians(span.Lo) {
			store := sh.station(id).Store
			sh.segments = append(sh.segments[:i], must(prolly.BuildSegment(patient, store, store, span, nil, prolly.Changes(changes))))
		}
	}
	for _, x := range sh.stations {
		sh.top = must(prolly.EditTop(patient, x.Store, x.Store, chunk.Hash{}, sh.segments))
	}
	sh.segments = must(prolly.Segments(patient, sh.stations[0].Store, sh.top, nil))
	return sh
}

func (sh *shore) join(role member.Role) *Exchange {
	self := must(member.Redeem(must(sh.founder.Invite(role))))
	store := must(chunk.Open(sh.t.TempDir(), chunk.Options{Small: true}))
	x := New(self, sh.rosters, link.New(self, sh.rosters, nil), store, slog.New(slog.DiscardHandler))
	x.Serve(nil)
	sh.t.Cleanup(func() { x.Node.Close(); store.Close() })
	return x
}

func (sh *shore) station(id member.ID) *Exchange {
	return sh.stations[slices.IndexFunc(sh.stations, func(x *Exchange) bool { return x.Self.ID() == id })]
}

// boatAt returns a new boat that uses the given station.
func (sh *shore) boatAt(station *Exchange) *Exchange {
	boat := sh.join(member.Boat)
	must(boat.Node.Nearest(patient, func(id member.ID) bool { return id != station.Self.ID() }))
	return boat
}

// query checks that a boat reads every entry, once and in order.
func (sh *shore) query(boat *Exchange) {
	sh.t.Helper()
	n := 0
	anyOrder := !strings.HasPrefix(sh.t.Name(), "TestParcelsInOrder/")
	err := boat.reader().Scan(patient, fetch.Want{From: history.Tree(sh.top), Select: documents, AnyOrder: anyOrder}, func(key, _ []byte) error {
		if want := fmt.Sprintf("d%07d", n); string(key) != want {
			return fmt.Errorf("%s came in place of %s", key, want)
		}
		n++
		return nil
	})
	if err != nil || n != sh.entries {
		sh.t.Errorf("a boat read %d of %d entries: %v", n, sh.entries, err)
	}
}

// strangers lists the stations that don't hold the first segment.
func (sh *shore) strangers() []*Exchange {
	return slices.DeleteFunc(slices.Clone(sh.stations), func(x *Exchange) bool { return x.Store.Has(sh.segments[0].Hash) })
}

// packer returns the station that others ask first for the first segment.
func (sh *shore) packer() *Exchange {
	return sh.station(sh.strangers()[0].packersOf(label{sh.segments[0], documents})[0])
}

// served counts the requests of some methods that have reached any of the peers.
// A node counts one only when it has ended, which may be after its caller has all that it needs.
func (sh *shore) served(peers []*Exchange, methods ...link.Method) (n int64) {
	sum := func(figure func(link.Usage) int64) (n int64) {
		for _, x := range peers {
			for _, u := range x.Node.Usage() {
				if slices.ContainsFunc(methods, func(m link.Method) bool { return m.Name == u.Method }) {
					n += figure(u)
				}
			}
		}
		return n
	}
	eventually(sh.t, "the requests ended", func() bool { return sum(func(u link.Usage) int64 { return u.Running }) == 0 })
	return sum(func(u link.Usage) int64 { return u.Calls })
}

func (sh *shore) plainWalks() int64 { return sh.served(sh.stations, walkMethod, bulkWalkMethod) }
