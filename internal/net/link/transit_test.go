package link

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"tidewater/internal/net/member"
	"tidewater/test/knownbug"
)

func TestLargeAnswersThatNobodyReadsMakeWay(t *testing.T) {
	const size, asked = streamWindow + 4<<20, 10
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

// A walk over huge leaves holds over 1 MiB before it has written any. This shows the cause, and doesn't take that memory.
func TestKnownBugAFewMembersRunHundredsOfRequestsAtOnce(t *testing.T) {
	knownbug.Expect(t, "768 requests run at once", func(t *testing.T) {
		f := newFleet(t)
		station, m := f.station(), Method{Name: "walk", Least: member.Reader}
		station.Handle(m, func(ctx context.Context, s *Stream) error {
			err := s.Send(true)
			<-ctx.Done()
			return err
		})
		running := 0
		for range 12 {
			reader := f.node(member.Reader)
			for range 64 {
				if s := must(reader.Open(t.Context(), at(station), m)); s.Recv(new(bool)) == nil {
					running++
				}
			}
		}
		if running > 700 {
			t.Errorf("%d requests run at once", running)
		}
	})
}
