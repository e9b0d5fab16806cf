package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/test/corpus"
)

// eachPath runs a test over every way in which one node can call another.
func eachPath(t *testing.T, test func(t *testing.T, from, to *Node)) {
	t.Parallel()
	t.Run("boat to station", func(t *testing.T) {
		f := newFleet(t)
		test(t, f.node(member.Boat), f.station())
	})
	t.Run("station to station", func(t *testing.T) {
		f := newFleet(t)
		test(t, f.station(), f.station())
	})
	t.Run("station to attending boat", func(t *testing.T) {
		f := newFleet(t)
		station, boat := f.station(), f.node(member.Boat)
		go boat.Attend(t.Context(), station.self.ID())
		eventually(t, "attendance", func() bool { return len(station.Attending()) == 1 })
		test(t, station, boat)
	})
	t.Run("to itself", func(t *testing.T) {
		n := newFleet(t).node(member.Station)
		test(t, n, n)
		if sent, received := n.Traffic(); sent+received > 0 {
			t.Error("it used a socket")
		}
	})
}

func TestStreamsAreFullDuplex(t *testing.T) {
	eachPath(t, func(t *testing.T, from, to *Node) {
		s := must(from.Open(t.Context(), at(to), mirror))
		defer s.Close()
		for _, size := range []int{0, 1, 1000, frameSize, 700_000} {
			want, got := make([]byte, size), []byte(nil)
			rand.Read(want)
			check(t, s.Send(want))
			must(s.Write(want))
			check(t, s.Flush())
			check(t, s.Recv(&got))
			raw := make([]byte, size)
			must(io.ReadFull(s, raw))
			if !bytes.Equal(got, want) || !bytes.Equal(raw, want) {
				t.Fatalf("%d bytes came back changed", size)
			}
		}
		check(t, s.CloseSend())
		if err := s.Recv(new(int)); err != io.EOF || s.Peer() != to.self.Member() {
			t.Fatalf("the end: %v, from %v", err, s.Peer())
		}
	})
}

func TestHandlerErrorsKeepTheirClass(t *testing.T) {
	eachPath(t, func(t *testing.T, from, to *Node) {
		m := Method{Name: "fail", Least: member.Reader, MaxBytes: 1 << 40}
		for _, want := range []error{op.BadInput("bad\nline é"), op.Unreachable("gone"), errors.New(strings.Repeat("%", 9000)), io.EOF} {
			to.Handle(m, func(_ context.Context, s *Stream) error { return errors.Join(s.Queue("first"), want) })
			s := must(from.Open(t.Context(), at(to), m))
			var writeErr error
			for writeErr == nil {
				_, writeErr = s.Write(make([]byte, frameSize))
			}
			var first string
			check(t, s.Recv(&first))
			for _, err := range []error{writeErr, s.Recv(&first)} {
				remote, ok := errors.AsType[*RemoteError](err)
				if !ok || remote.Message == "" || !strings.HasPrefix(want.Error(), remote.Message) || errors.Is(err, io.EOF) ||
					errors.Is(err, op.ErrBadInput) != errors.Is(want, op.ErrBadInput) ||
					errors.Is(err, op.ErrUnreachable) != errors.Is(want, op.ErrUnreachable) {
					t.Fatalf("%.20q became %.80q", want, err)
				}
			}
			s.Close()
		}
		to.Handle(m, func(context.Context, *Stream) error { panic("bug") })
		if _, err := Call[int, int](t.Context(), from, at(to), m, 1); !strings.Contains(err.Error(), "internal error") {
			t.Errorf("a panic became %v", err)
		}
	})
}

func TestACutIsNeverACleanEnd(t *testing.T) {
	eachPath(t, func(t *testing.T, from, to *Node) {
		m, seen := Method{Name: "listen", Least: member.Reader}, make(chan error, 1)
		to.Handle(m, func(_ context.Context, s *Stream) error {
			s.Send("ready")
			_, err := s.ReadByte()
			seen <- err
			return nil
		})
		open := func(ctx context.Context) *Stream {
			s := must(from.Open(ctx, at(to), m))
			check(t, s.Recv(new(string)))
			return s
		}
		wantCut := func(who string, err error) {
			t.Helper()
			if !errors.Is(err, op.ErrUnreachable) || errors.Is(err, io.EOF) {
				t.Errorf("%s got %v", who, err)
			}
		}
		open(t.Context()).Close()
		wantCut("after Close, the handler", <-seen)

		ctx, cancel := context.WithCancelCause(t.Context())
		s, cause := open(ctx), errors.New("changed my mind")
		cancel(cause)
		if err := s.Recv(new(string)); err != cause {
			t.Errorf("after cancelling, the caller got %v", err)
		}
		wantCut("after cancelling, the handler", <-seen)

		s = open(t.Context())
		to.Close()
		wantCut("after the node closed, the handler", <-seen)
		wantCut("after the node closed, the caller", s.Recv(new(string)))
	})
}

func TestBlockedStreamsDoNotStarveOthers(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	boat, station := f.node(member.Boat), f.station()
	deaf := Method{Name: "deaf", Least: member.Reader}
	station.Handle(deaf, func(_ context.Context, s *Stream) error {
		_, err := s.Write(make([]byte, 2*StreamWindow))
		return err
	})
	for range 2 {
		s := must(boat.Open(t.Context(), at(station), deaf))
		defer s.Close()
		go s.Write(make([]byte, 2*StreamWindow))
	}
	eventually(t, "full windows both ways", func() bool {
		sent, received := boat.Traffic()
		return min(sent, received) >= 2*StreamWindow
	})
	must(Call[string, string](t.Context(), boat, at(station), echo, strings.Repeat("x", 200_000)))
}

func TestExcessRequestsWaitWithoutSendingTheirData(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	boat, station := f.node(member.Boat), f.station()
	const requests, size = 10, 1 << 20
	m, release := Method{Name: "pair", Least: member.Reader, MaxConcurrent: 2}, make(chan struct{})
	var running atomic.Int32
	HandleCall(station, m, func(_ context.Context, _ member.Member, b []byte) (int, error) {
		defer running.Add(-1)
		if running.Add(1) > 2 {
			t.Error("more than two ran at once")
		}
		<-release
		return len(b), nil
	})
	var calls sync.WaitGroup
	for i := range requests {
		calls.Go(func() {
			if n, err := Call[[]byte, int](t.Context(), boat, at(station), m, make([]byte, size)); n != size {
				t.Errorf("got %d, %v", n, err)
			}
		})
		eventually(t, "the first two run", func() bool { return running.Load() >= int32(min(i+1, 2)) })
	}
	eventually(t, "the rest queue", func() bool { sent, _ := boat.Traffic(); return sent > 2*size+(requests-2)*queuedAllowance })
	check(t, callEcho(t.Context(), boat, at(station)))
	if sent, _ := boat.Traffic(); sent > 3*size {
		t.Errorf("%d bytes were sent while only two requests ran", sent)
	}
	close(release)
	calls.Wait()
}

func TestTheQueueIsBounded(t *testing.T) {
	t.Parallel()
	n, m := newFleet(t).node(member.Station), Method{Name: "one", MaxConcurrent: 1}
	release, results := make(chan struct{}), make(chan error)
	HandleCall(n, m, func(context.Context, member.Member, int) (int, error) { <-release; return 0, nil })
	for range 1 + maxQueued + 1 {
		go func() {
			_, err := Call[int, int](t.Context(), n, at(n), m, 0)
			results <- err
		}()
	}
	if err := <-results; !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("the request too many got %v", err)
	}
	close(release)
	for range 1 + maxQueued {
		check(t, <-results)
	}
}

func TestRequestsAreLimitedInSizeAndIdleness(t *testing.T) {
	eachPath(t, func(t *testing.T, from, to *Node) {
		small := Method{Name: "small", Least: member.Reader, MaxBytes: 100}
		HandleCall(to, small, func(_ context.Context, _ member.Member, b []byte) (int, error) { return len(b), nil })
		must(Call[[]byte, int](t.Context(), from, at(to), small, make([]byte, 100-lengthSize-2)))
		for _, size := range []int{100 - lengthSize - 1, 1 << 20} {
			if _, err := Call[[]byte, int](t.Context(), from, at(to), small, make([]byte, size)); !errors.Is(err, op.ErrBadInput) {
				t.Errorf("%d bytes: %v", size, err)
			}
		}
		brisk := Method{Name: "brisk", Least: member.Reader, Idle: 50 * time.Millisecond}
		to.Handle(brisk, func(_ context.Context, s *Stream) error { s.ReadByte(); return nil })
		s := must(from.Open(t.Context(), at(to), brisk))
		defer s.Close()
		if err := s.Recv(new(int)); !errors.Is(err, op.ErrUnreachable) {
			t.Errorf("an idle caller got %v", err)
		}
		to.Handle(brisk, func(_ context.Context, s *Stream) error { time.Sleep(4 * brisk.Idle); return s.Send(1) })
		must(Call[int, int](t.Context(), from, at(to), brisk, 0))
	})
}

func TestManyCallersShareConnections(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	from := f.station()
	to, relay := f.stationBehind()
	var calls sync.WaitGroup
	for range 100 {
		calls.Go(func() {
			for _, m := range []Method{echo, mirror} {
				if got, err := Call[string, string](t.Context(), from, at(to), m, "x"); got != "x" {
					t.Errorf("%s: %v", m.Name, err)
				}
			}
		})
	}
	calls.Wait()
	if n := len(from.allConns()); n != 2 || relay.connections() > 10 {
		t.Errorf("%d connections of %d dialled; want one plain and one bulk", n, relay.connections())
	}
}

type cannedEnd struct{ io.Reader }

func (cannedEnd) send([]byte, bool) error { return nil }
func (cannedEnd) abort()                  {}

func FuzzRecv(f *testing.F) {
	corpus.Add(f, []byte("\x00\x00\x00\x02\x41a\x00\x00\x00\x01\x01"))
	corpus.Add(f, []byte("\x04\xff\xff\xff\x00"))
	corpus.Add(f, []byte("\x00\x00"))
	n := &Node{codec: newCodec()}
	f.Fuzz(func(t *testing.T, b []byte) {
		s := n.newStream(new(conn), cannedEnd{bytes.NewReader(b)})
		for first := true; ; first = false {
			err := s.Recv(new(any))
			if err == io.EOF && first != (len(b) == 0) || err != nil && err != io.EOF && !errors.Is(err, op.ErrBadInput) {
				t.Fatal(err)
			}
			if err != nil {
				return
			}
		}
	})
}
