package attack

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/store/extsort"
	"tidewater/test/testnet"
)

const segmentBits = 5

// patient is for what must succeed, however busy the machine.
var patient = tidewater.WithTimeout(context.Background(), 45*time.Second)

// must unwraps a result. Its panic shows the failing line.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// A fleet is the honest stations of one atlas. The first holds the key, and coordinates.
type fleet struct {
	t        *testing.T
	stations []*peer
	down     []*peer // those of them that are not serving
}

// A peer is an honest member.
type peer struct {
	*tidewater.Peer
	t         *testing.T
	dir, addr string
}

func newFleet(t *testing.T, stations int) *fleet {
	t.Parallel()
	return startFleet(t, stations)
}

func startFleet(t *testing.T, stations int) *fleet {
	founder := &peer{t: t, dir: t.TempDir()}
	founder.adopt(tidewater.Init(founder.dir, segmentBits, tidewater.Options{}))
	f := &fleet{t: t, stations: []*peer{founder.serve()}}
	for len(f.stations) < stations {
		f.stations = append(f.stations, f.join("station").serve())
	}
	for _, s := range f.stations {
		eventually(t, "the stations met", func() bool { return len(must(s.Status(patient)).Stations) == stations })
	}
	return f
}

func (f *fleet) join(role string) *peer {
	p, founder := &peer{t: f.t, dir: f.t.TempDir()}, f.stations[0]
	p.adopt(tidewater.Join(patient, p.dir, must(founder.Invite(patient, role)), founder.addr, tidewater.Options{}))
	return p
}

func (p *peer) adopt(opened *tidewater.Peer, err error) {
	check(p.t, err)
	p.Peer = opened
	p.t.Cleanup(func() { check(p.t, opened.Close()) })
}

// serve listens where the peer did before, if it has.
func (p *peer) serve() *peer {
	var l net.Listener
	if p.addr == "" {
		l = testnet.Listen()
	} else {
		l = must(net.Listen("tcp", p.addr))
	}
	p.addr = l.Addr().String()
	check(p.t, p.Serve(l, tidewater.ServeOptions{ManualSync: true}))
	return p
}

func (p *peer) reopen() *peer {
	check(p.t, p.Close())
	p.adopt(tidewater.Open(p.dir, tidewater.Options{}))
	return p
}

func putLine(id string) string {
	return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"n":1}}`, id)
}

// put commits new records.
func (p *peer) put(ids ...string) string {
	var lines bytes.Buffer
	for _, id := range ids {
		lines.WriteString(putLine(id) + "\n")
	}
	return must(p.Commit(patient, &lines, tidewater.CommitOptions{})).Root
}

// sync calls at a station, and wants a fresh root.
func (p *peer) sync(at *peer) tidewater.SyncResult {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(patient, time.Minute) // a stuck request holds its place for two
	defer cancel()
	result, err := p.Sync(ctx, tidewater.SyncOptions{Peer: at.addr})
	check(p.t, err)
	if !result.Fresh {
		p.t.Fatalf("root %s is not fresh", result.Root)
	}
	return result
}

// ids lists the records of a root.
func (p *peer) ids(ctx context.Context, root string) (ids []string, err error) {
	var out bytes.Buffer
	_, err = p.Query(ctx, tidewater.Query{Root: root, Fields: []string{"occurrenceID"}}, &out)
	for line := range strings.Lines(out.String()) {
		ids = append(ids, strings.Split(line, `"`)[3])
	}
	slices.Sort(ids)
	return ids, err
}

// holds checks that a root has exactly the given records.
func (p *peer) holds(root string, want ...string) {
	p.t.Helper()
	got, err := p.ids(patient, root)
	check(p.t, err)
	if slices.Sort(want); !slices.Equal(got, want) {
		p.t.Fatalf("root %q has records %q, not %q", root, got, want)
	}
}

// audit checks that the newest root is, to the byte, what one peer computes from the commits in its log.
func (f *fleet) audit() {
	f.t.Helper()
	auditor := f.rogue("reader")
	root := must(auditor.call(f.stations[0], auditor.empty)).Root
	db := must(atlas.Open(patient, core.Config{
		Store: auditor.Store, Space: extsort.NewSpace(f.t.TempDir(), 16<<20), Bits: segmentBits,
		Network: auditor.Exchange, Authorize: func(*history.Run) error { return nil },
	}, atlas.Hooks{}))
	defer db.Close()
	tips := must(root.Ends(patient, db.Merger().Reader))
	versions := []history.Version{auditor.empty}
	for _, tip := range tips {
		versions = append(versions, auditor.empty.With(tip))
	}
	if again := must(db.Roots.Merge(patient, versions...)); again != root {
		f.t.Fatalf("the stations settled root %s, but its commits make %s", root.Hash.Short(), again.Hash.Short())
	}
}
