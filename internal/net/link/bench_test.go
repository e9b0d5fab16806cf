package link

import (
	"context"
	"io"
	"runtime"
	"sync"
	"testing"
	"time"

	"tidewater/internal/net/member"
)

func BenchmarkCall(b *testing.B) {
	f := newFleet(b)
	from, to := f.station(), f.station()
	check(b, callEcho(b.Context(), from, at(to)))
	sent, received := from.Traffic()
	b.ReportAllocs()
	for b.Loop() {
		check(b, callEcho(b.Context(), from, at(to)))
	}
	nowSent, nowReceived := from.Traffic()
	b.ReportMetric(float64(nowSent-sent+nowReceived-received)/float64(b.N), "wire-B/op")
}

func BenchmarkFirstCall(b *testing.B) {
	f := newFleet(b)
	id, to := f.invite(member.Boat), f.station()
	for b.Loop() {
		from := New(id, f.rosters, nil)
		check(b, callEcho(b.Context(), from, at(to)))
		from.Close()
	}
	down, up := to.Traffic()
	b.ReportMetric(float64(up)/float64(b.N), "up-B/op")
	b.ReportMetric(float64(down)/float64(b.N), "down-B/op")
}

func BenchmarkBulk(b *testing.B) {
	f := newFleet(b)
	from, block := f.station(), make([]byte, 1<<20)
	up, down := Method{Name: "up", Bulk: true, MaxBytes: 1 << 50}, Method{Name: "down", Bulk: true}
	for name, to := range map[string]*Node{"socket": f.station(), "self": from} {
		to.Handle(up, func(_ context.Context, s *Stream) error { _, err := io.Copy(io.Discard, s); return err })
		to.Handle(down, func(_ context.Context, s *Stream) (err error) {
			for err == nil {
				_, err = s.Write(block)
			}
			return err
		})
		b.Run(name+"/up", func(b *testing.B) {
			s := must(from.Open(b.Context(), at(to), up))
			defer s.Close()
			for b.SetBytes(int64(len(block))); b.Loop(); {
				must(s.Write(block))
			}
		})
		b.Run(name+"/down", func(b *testing.B) {
			s, into := must(from.Open(b.Context(), at(to), down)), make([]byte, len(block))
			defer s.Close()
			for b.SetBytes(int64(len(block))); b.Loop(); {
				must(io.ReadFull(s, into))
			}
		})
	}
}

func liveMiB() float64 {
	time.Sleep(time.Second)
	runtime.GC()
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc+m.StackInuse) / (1 << 20)
}

// BenchmarkMeshMemory builds one station's part of a full mesh of 250: four
// connections with each other station, the bulk ones used both ways. Both ends
// are in this process, so the station's share is half.
func BenchmarkMeshMemory(b *testing.B) {
	f := newFleet(b)
	hub, block := f.station(), make([]byte, 256<<10)
	var others []*Node
	for range 249 {
		others = append(others, f.station())
	}
	before := liveMiB()
	for b.Loop() {
		var calls sync.WaitGroup
		for _, o := range others {
			calls.Go(func() {
				for _, pair := range [][2]*Node{{hub, o}, {o, hub}} {
					must(Call[string, string](b.Context(), pair[0], at(pair[1]), echo, "ahoy"))
					must(Call[[]byte, []byte](b.Context(), pair[0], at(pair[1]), mirror, block))
				}
			})
		}
		calls.Wait()
	}
	b.ReportMetric((liveMiB()-before)/2, "MiB/station")
}

func BenchmarkIdleBoatMemory(b *testing.B) {
	f := newFleet(b)
	station, before := f.station(), liveMiB()
	for b.Loop() {
		boat := f.node(member.Boat)
		go boat.Attend(b.Context(), station.self.ID())
		must(Call[[]byte, []byte](b.Context(), boat, at(station), mirror, make([]byte, 1<<20)))
	}
	b.ReportMetric((liveMiB()-before)/float64(b.N), "MiB/both-ends")
}
