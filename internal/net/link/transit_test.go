package link

import (
	"context"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/net/member"
)

func TestLargeAnswersThatNobodyReadsMakeWay(t *testing.T) {
	const size, asked = StreamWindow + 4<<20, 10
	f := newFleet(t)
	station, idle, honest := f.station(), f.node(member.Reader), f.node(member.Reader)
	m, ended := Method{Name: "leaf", Least: member.Reader}, atomic.Int32{}
	station.Handle(m, func(_ context.Context, s *Stream) error {
		defer ended.Add(1)
		_, err := s.Write(make([]byte, size))
		return err
	})
	ask := func(from *Node) *Stream {
		s := must(from.Open(t.Context(), at(station), m))
		must(s.ReadByte())
		return s
	}
	for range asked {
		ask(idle)
	}
	eventually(t, "the oldest were cut", func() bool { return ended.Load() == asked-mostInTransit/(answerCopies*size) })
	if n, err := io.Copy(io.Discard, ask(honest)); n != size-1 || err != nil {
		t.Errorf("one that reads gets %d more bytes: %v", n, err)
	}
}

// runningWalks has some readers each begin so many requests that never end, and returns how many run.
// A walk over huge leaves holds over 1 MiB before it has written any. These don't take that memory.
func runningWalks(t *testing.T, f *fleet, station *Node, readers, each int) (running int) {
	m := Method{Name: "walk", Least: member.Reader}
	station.Handle(m, func(ctx context.Context, s *Stream) error {
		err := s.Send(true)
		<-ctx.Done()
		return err
	})
	var all sync.WaitGroup
	var count atomic.Int32
	for range readers {
		reader := f.node(member.Reader)
		all.Go(func() {
			for range each {
				if s := must(reader.Open(t.Context(), at(station), m)); s.Recv(new(bool)) == nil {
					count.Add(1)
				}
			}
		})
	}
	all.Wait()
	return int(count.Load())
}

func TestCrowd_AFewMembersDoNotRunHundredsOfRequests(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	if running := runningWalks(t, f, f.station(), 12, 64); running < 12+fairPlaces+sparePlaces || running > 120 {
		t.Errorf("%d requests run at once", running)
	}
}

// The budget of memory has room for all these, so only the places bound them. It is the process's, so no test runs beside this one.
func TestCrowd_MembersShareTheSparePlaces(t *testing.T) {
	runtime.GC()
	f := newFleet(t)
	if running := runningWalks(t, f, f.station(), 2, 64); running != 40 {
		t.Errorf("%d requests run at once", running)
	}
}

func TestCrowd_AMemberIsServedWhileAnotherHoldsTheSparePlaces(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	station, honest, m := f.station(), f.node(member.Boat), Method{Name: "slow", Least: member.Reader}
	runningWalks(t, f, station, 1, fairPlaces+sparePlaces)
	HandleCall(station, m, func(context.Context, member.Member, bool) (bool, error) {
		time.Sleep(standstill / 20)
		return true, nil
	})
	var calls sync.WaitGroup
	for range 200 { // which take longer than a standstill
		calls.Go(func() {
			if _, err := Call[bool, bool](t.Context(), honest, at(station), m, true); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}

// Each runs one, and the others as far as the budget of memory goes.
func TestCrowd_ManyMembersDoNotRunHundredsOfRequests(t *testing.T) {
	const members = 90
	f := newFleet(t)
	running := runningWalks(t, f, f.station(), members, 8)
	if drawn := (running - members) * walkBytes; drawn < crowdFloor || drawn > memory.Ceiling {
		t.Errorf("%d requests run at once", running)
	}
}
