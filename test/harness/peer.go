package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/peer"

	"tidewater"
	"tidewater/internal/net/link"
	"tidewater/test/testnet"
)

// A TestPeer is a peer that can be restarted, behind a gate.
type TestPeer struct {
	*tidewater.Peer
	T    testing.TB
	Dir  string
	Gate *Gate
}

// CoreOf returns the inside of a peer.
func CoreOf(p *tidewater.Peer) *peer.Peer { return peer.Of(p) }

// Core returns the inside of the peer, as it was last opened.
func (p *TestPeer) Core() *peer.Peer { return CoreOf(p.Peer) }

func (p *TestPeer) Options() tidewater.Options {
	return tidewater.Options{Log: slog.New(slog.NewTextHandler(p.T.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))}
}

func (p *TestPeer) Adopt(opened *tidewater.Peer, err error) {
	p.T.Helper()
	Check(p.T, err)
	p.Peer = opened
	p.T.Cleanup(func() { Check(p.T, opened.Close()) })
}

func (p *TestPeer) MustServe(o tidewater.ServeOptions) *TestPeer {
	p.Gate = &Gate{Listener: testnet.Listen(), conns: map[*gatedConn]bool{}}
	Check(p.T, p.Serve(p.Gate, o))
	return p
}

func (p *TestPeer) Addr() string { return p.Gate.Addr().String() }

func (p *TestPeer) Restart() {
	Check(p.T, p.Close())
	p.Adopt(tidewater.Open(p.Dir, p.Options()))
}

func (p *TestPeer) MustCommit(edits ...string) string {
	p.T.Helper()
	c, err := p.Commit(Patient, strings.NewReader(strings.Join(edits, "\n")), tidewater.CommitOptions{})
	Check(p.T, err)
	return c.Root
}

func (p *TestPeer) MustSync() tidewater.SyncResult { return p.SyncWith("") }

func (p *TestPeer) SyncWith(addr string) tidewater.SyncResult {
	p.T.Helper()
	result, err := p.Sync(Patient, tidewater.SyncOptions{Peer: addr})
	Check(p.T, err)
	return result
}

// Ask returns an answer's lines, sorted.
func (p *TestPeer) Ask(ctx context.Context, q tidewater.Query) ([]string, error) {
	var out bytes.Buffer
	_, err := p.Query(ctx, q, &out)
	return slices.Sorted(strings.Lines(out.String())), err
}

// Answers checks that p answers q as another peer's scan of a root does, and not with nothing.
func (p *TestPeer) Answers(q tidewater.Query, other *TestPeer, root string) {
	p.T.Helper()
	got, err := p.Ask(Patient, q)
	Check(p.T, err)
	want := Must(other.Ask(Patient, tidewater.Query{Filter: q.Filter, Root: root, Scan: true}))
	if len(want) == 0 || !slices.Equal(got, want) {
		p.T.Fatalf("%+v gave %d records, which are not the %d of a scan", q, len(got), len(want))
	}
}

func (p *TestPeer) Has(id string) bool {
	_, err := p.Get(Patient, id, "")
	if !errors.Is(err, tidewater.ErrNotFound) {
		Check(p.T, err)
	}
	return err == nil
}

// Received returns how many bytes reach p while f runs.
func (p *TestPeer) Received(f func()) int64 {
	_, before := p.Core().Node.Traffic()
	f()
	_, after := p.Core().Node.Traffic()
	return after - before
}

// Reopen stops a peer, lets meddle at its folder, and starts it with other
// options. If it was serving, it serves again at the same address.
func (p *TestPeer) Reopen(o tidewater.Options, meddle ...func()) {
	p.T.Helper()
	Check(p.T, p.Close())
	for _, f := range meddle {
		f()
	}
	p.Adopt(tidewater.Open(p.Dir, o))
	if p.Gate != nil {
		p.Gate = &Gate{Listener: Must(net.Listen("tcp", p.Addr())), conns: map[*gatedConn]bool{}}
		Check(p.T, p.Serve(p.Gate, tidewater.ServeOptions{ManualSync: true}))
	}
}

// Rewrite settles a new tag for each of the sightings from 0 to n, which leaves no leaf as it was.
func (p *TestPeer) Rewrite(n, generation int) string {
	edits := make([]string, n)
	for i := range edits {
		edits[i] = Patch(i, fmt.Sprintf(`"tag":%s`, Sighting(generation*n+i)))
	}
	p.MustCommit(edits...)
	return p.MustSync().Root
}

// All returns every record of a root.
func (p *TestPeer) All(root string) []string {
	p.T.Helper()
	lines, err := p.Ask(Patient, tidewater.Query{Root: root})
	Check(p.T, err)
	return lines
}

// Shows checks that a root is sound, and has the given records.
func (p *TestPeer) Shows(root string, want []string) {
	p.T.Helper()
	if got := p.All(root); len(want) == 0 || !slices.Equal(got, want) {
		p.T.Fatalf("root %s has %d records, which are not the %d that it had", root, len(got), len(want))
	}
	if v := Must(p.Verify(Patient, root, tidewater.VerifyOptions{})); !v.OK {
		p.T.Fatalf("root %s: %q", root, v.Problems)
	}
}

func (p *TestPeer) IsCollected(root string) bool {
	_, err := p.Query(tidewater.WithTimeout(Patient, time.Second), tidewater.Query{Root: root}, new(bytes.Buffer))
	return errors.Is(err, tidewater.ErrCollected)
}

// MustCollect may fail while stations are finding each other again.
func (p *TestPeer) MustCollect() (result tidewater.CollectResult) {
	p.T.Helper()
	Eventually(p.T, "a collection ran", func() bool {
		var err error
		if result, err = p.Collect(Patient); !errors.Is(err, tidewater.ErrUnreachable) {
			Check(p.T, err)
		}
		return err == nil
	})
	return result
}

// KeptChunks collects, and returns how many chunks stayed.
func (p *TestPeer) KeptChunks() int64 {
	stats, err := CoreOf(p.Peer).Upkeep.CollectWithin(Patient, p.Core().Upkeep.Limits())
	if errors.Is(err, tidewater.ErrUnreachable) {
		return 1 << 62
	}
	Check(p.T, err)
	return stats.Kept
}

// Metric returns the sum of a counter's or a gauge's values.
func (p *TestPeer) Metric(t testing.TB, name string) (sum float64) {
	t.Helper()
	for _, family := range Must(p.Metrics().Gather()) {
		if family.GetName() == name {
			for _, m := range family.Metric {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue() + float64(m.GetHistogram().GetSampleCount())
			}
			return sum
		}
	}
	t.Fatalf("there is no metric %s", name)
	return 0
}

func (p *TestPeer) ShowsAll(want map[string][]string) {
	p.T.Helper()
	for root, records := range want {
		p.Shows(root, records)
	}
}

func (p *TestPeer) Usage(method string) link.Usage {
	all := p.Core().Node.Usage()
	return all[slices.IndexFunc(all, func(u link.Usage) bool { return u.Method == method })]
}

// A Cost is what one station has done.
type Cost [5]int64

func (p *TestPeer) Cost() Cost {
	stats := p.Core().Store.Stats()
	sent, received := p.Core().Node.Traffic()
	return Cost{stats.ChunksRead, stats.ChunksWritten, sent, received, p.Served("ping")}
}

// Served returns how many requests of a method p has been asked.
func (p *TestPeer) Served(method string) int64 {
	usage := p.Core().Node.Usage()
	u := usage[slices.IndexFunc(usage, func(u link.Usage) bool { return u.Method == method })]
	return u.Calls + u.Running
}
