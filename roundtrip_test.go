package tidewater

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"
)

const near, far = 150 * time.Millisecond, 1150 * time.Millisecond

// BenchmarkColdQuery counts a boat's requests, and the round trips that it waits
// for: how much longer the whole answer takes for each second more of distance.
// The links only delay. tools/portcall has times over links that also have a
// rate, lose packets and start slowly.
func BenchmarkColdQuery(b *testing.B) {
	for _, segmentBits := range []int{8, 16} {
		f := newFleet(b, 1, segmentBits)
		f.load(700_000)
		station := f.stations[0]
		root := station.sync().Root
		for _, q := range []struct {
			name   string
			filter Filter
		}{
			{"box", Filter{BBox: "0,0,10,20"}},
			{"small-box", Filter{BBox: "0,0,1,1"}},
			{"ids", Filter{IDTo: "r05"}},
			{"box+years", Filter{BBox: "0,0,10,20", From: "1951"}},
			{"box+years+species", Filter{BBox: "0,0,20,20", From: "1951", Species: []string{"Species 1", "Species 2", "Species 3", "Species 4"}}},
		} {
			b.Run(fmt.Sprintf("bits=%d/%s", segmentBits, q.name), func(b *testing.B) {
				for b.Loop() {
					query := Query{Filter: q.filter, Root: root}
					from, beyond := coldQuery(b, station, near, query), coldQuery(b, station, far, query)
					b.ReportMetric(float64(from.leaves), "leaves")
					b.ReportMetric(float64(from.requests), "requests")
					b.ReportMetric(float64(from.first.Milliseconds()), "ms-to-first")
					b.ReportMetric(float64(from.last.Milliseconds()), "ms-to-last")
					b.ReportMetric(float64(beyond.last-from.last)/float64(far-near), "round-trips")
				}
			})
		}
	}
}

func coldQuery(b *testing.B, station *testPeer, roundTrip time.Duration, q Query) *stopwatch {
	boat := &testPeer{t: b, dir: b.TempDir()}
	boat.adopt(Join(patient, boat.dir, must(station.Invite(patient, "boat")), delayed(b, station.addr(), roundTrip), boat.options()))
	defer boat.Close()
	before, s := boat.node.Requests(), &stopwatch{start: time.Now()}
	s.leaves = must(boat.Query(patient, q, s)).Plan.Leaves
	s.last, s.requests = time.Since(s.start), boat.node.Requests()-before
	return s
}

// A stopwatch notes when it is first written to.
type stopwatch struct {
	start            time.Time
	first, last      time.Duration
	leaves, requests int64
}

func (s *stopwatch) Write(p []byte) (int, error) {
	if s.first == 0 {
		s.first = time.Since(s.start)
	}
	return len(p), nil
}

// delayed returns an address that leads to addr, a round trip away.
func delayed(t testing.TB, addr string, roundTrip time.Duration) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	go func() {
		for boat, err := l.Accept(); err == nil; boat, err = l.Accept() {
			shore := must(net.Dial("tcp", addr))
			go copyLate(boat, shore, roundTrip/2)
			go copyLate(shore, boat, roundTrip/2)
		}
	}()
	return l.Addr().String()
}

func copyLate(to io.WriteCloser, from io.Reader, delay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan packet, 1<<12)
	defer close(underWay)
	go func() {
		defer to.Close()
		for p := range underWay {
			time.Sleep(time.Until(p.due))
			to.Write(p.data) // the other direction's reader sees any failure
		}
	}()
	for {
		data := make([]byte, 64<<10)
		n, err := from.Read(data)
		if underWay <- (packet{data[:n], time.Now().Add(delay)}); err != nil {
			return
		}
	}
}
