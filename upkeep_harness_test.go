package tidewater

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater/internal/store/chunk"
)

// brief is a retention that has passed by the time that anybody looks.
const brief = time.Millisecond

// reopen stops a peer, lets meddle at its folder, and starts it with other
// options. If it was serving, it serves again at the same address.
func (p *testPeer) reopen(o Options, meddle ...func()) {
	p.t.Helper()
	check(p.t, p.Close())
	for _, f := range meddle {
		f()
	}
	p.adopt(Open(p.dir, o))
	if p.gate != nil {
		p.gate = &gate{Listener: must(net.Listen("tcp", p.addr())), conns: map[*gatedConn]bool{}}
		check(p.t, p.Serve(p.gate, ServeOptions{ManualSync: true}))
	}
}

func (p *testPeer) wipe() { check(p.t, os.RemoveAll(filepath.Join(p.dir, "store"))) }

// decay flips two bits, which is too many to repair, in each of some records of the packs, at even steps.
func (p *testPeer) decay(step int) func() {
	return func() {
		for _, path := range must(filepath.Glob(filepath.Join(p.dir, "store", "*.pack"))) {
			data := must(os.ReadFile(path))
			for at := step; at < len(data)-step; at += step {
				data[at] ^= 6
			}
			check(p.t, os.WriteFile(path, data, 0o600))
		}
	}
}

// rewrite settles a new tag for each of the sightings from 0 to n, which leaves no leaf as it was.
func (p *testPeer) rewrite(n, generation int) string {
	edits := make([]string, n)
	for i := range edits {
		edits[i] = patch(i, fmt.Sprintf(`"tag":%s`, sighting(generation*n+i)))
	}
	p.commit(edits...)
	return p.sync().Root
}

// all returns every record of a root.
func (p *testPeer) all(root string) []string {
	p.t.Helper()
	lines, err := p.ask(patient, Query{Root: root})
	check(p.t, err)
	return lines
}

// shows checks that a root is sound, and has the given records.
func (p *testPeer) shows(root string, want []string) {
	p.t.Helper()
	if got := p.all(root); len(want) == 0 || !slices.Equal(got, want) {
		p.t.Fatalf("root %s has %d records, which are not the %d that it had", root, len(got), len(want))
	}
	if v := must(p.Verify(patient, root, VerifyOptions{})); !v.OK {
		p.t.Fatalf("root %s: %q", root, v.Problems)
	}
}

func (p *testPeer) isCollected(root string) bool {
	_, err := p.Query(WithTimeout(patient, time.Second), Query{Root: root}, new(bytes.Buffer))
	return errors.Is(err, ErrCollected)
}

// awaitCollected has all stations collect, until each has given up some roots and says so to a read.
func (f *fleet) awaitCollected(roots ...string) {
	f.t.Helper()
	for _, root := range roots {
		for _, s := range f.stations {
			eventually(f.t, "a station had given up an old root", func() bool { s.collect(); return s.hasGivenUp(root) })
		}
		for _, s := range f.stations {
			eventually(f.t, "a read said that its root was collected", func() bool { return s.isCollected(root) })
		}
	}
}

// collect may fail while stations are finding each other again.
func (p *testPeer) collect() (result CollectResult) {
	p.t.Helper()
	eventually(p.t, "a collection ran", func() bool {
		var err error
		if result, err = p.Collect(patient); !errors.Is(err, ErrUnreachable) {
			check(p.t, err)
		}
		return err == nil
	})
	return result
}

// keptChunks collects, and returns how many chunks stayed.
func (p *testPeer) keptChunks() int64 {
	stats, err := p.Peer.collect(patient, p.limits())
	if errors.Is(err, ErrUnreachable) {
		return 1 << 62
	}
	check(p.t, err)
	return stats.Kept
}

func (f *fleet) reopen(o Options) {
	for _, s := range f.stations {
		s.reopen(o)
	}
	f.awaitAllCopies()
}

func (f *fleet) awaitAllCopies() {
	f.t.Helper()
	f.awaitCopies()
	for _, s := range f.stations {
		eventually(f.t, "everything had all its copies", func() bool { return must(s.Status(patient)).AllCopies })
	}
}

// drop stops a station for good.
func (f *fleet) drop(s *testPeer) {
	check(f.t, s.Close())
	f.stations = slices.DeleteFunc(f.stations, func(o *testPeer) bool { return o == s })
}

// metric returns the sum of a counter's or a gauge's values.
func (p *testPeer) metric(t testing.TB, name string) (sum float64) {
	t.Helper()
	for _, family := range must(p.Metrics().Gather()) {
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

// frameIn returns where a pack's first record of a chunk has its hash, or -1. A parent, or a delta on it, may name it earlier.
func frameIn(pack []byte, h chunk.Hash) int {
	const header = 13 // the kind, the payload's length, its checksum and the header's
	for at := header; at < len(pack); at++ {
		next := bytes.Index(pack[at:], h[:])
		if at += next; next < 0 {
			break
		}
		length, sum := binary.LittleEndian.Uint32(pack[at-header+1:]), binary.LittleEndian.Uint32(pack[at-header+5:])
		if end := at + int(length); end <= len(pack) && length > 0 && crc32.Checksum(pack[at:end], crc32.MakeTable(crc32.Castagnoli)) == sum {
			return at
		}
	}
	return -1
}

// corrupt flips a bit in the stored frames of some chunks. A frame follows its hash.
func (p *testPeer) corrupt(chunks map[chunk.Hash]bool) {
	for _, path := range must(filepath.Glob(filepath.Join(p.dir, "store", "*.pack"))) {
		// It is changed in place, as the peer may be appending to it.
		data, pack := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
		for h, doomed := range chunks {
			if at := frameIn(data, h); doomed && at >= 0 {
				at += len(h) + 2
				must(pack.WriteAt([]byte{data[at] ^ 6}, int64(at))) // one bit would be repaired
			}
		}
		check(p.t, pack.Close())
	}
}
