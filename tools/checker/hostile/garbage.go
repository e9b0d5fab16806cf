package hostile

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A station is believed when it says something well-formed that no hash can check, such as
// that it has saved a copy. So only answers that hashes cover are made to look true, and
// with Spoil those about copies of segments, which can be made again.
const (
	hashed   = "walk walk.bulk recipes recipes.pages parcel deliver"
	unhashed = "estimate runs locate roster join sync swap seek count warm warm.bulk relay relay.bulk " +
		"follow in-hand rows copy vote stock holds claim claims redeem verify audit feed recall"
)

func method(name string) link.Method {
	return link.Method{Name: name, Least: member.Reader, MaxBytes: math.MaxInt64, Idle: link.Forever}
}

func (t *thief) answerAll() {
	for name := range strings.FieldsSeq(hashed + " " + unhashed) {
		t.node.Handle(method(name), func(ctx context.Context, s *link.Stream) error {
			switch {
			case slices.Contains(strings.Fields(hashed), name) && rand.IntN(3) > 0:
				return t.wrongChunks(ctx, name, s)
			case name == "copy" && rand.IntN(5) > 0:
				return t.serveCopy(ctx, s)
			case name == "holds" && t.Spoil && rand.IntN(3) > 0:
				return t.claimAll(s)
			default:
				t.count("answers of " + babble(ctx, s))
			}
			return errors.New("no") // a clean end might say that something was saved
		})
	}
	// It seems to be up, so that it is asked for copies, and a boat seems to hold every chunk.
	t.node.Handle(method("ping"), func(_ context.Context, s *link.Stream) error {
		return s.Send(map[int]any{1: [32]byte{}, 2: nil, 15: nil})
	})
	if t.self.Role() == member.Boat {
		t.node.Handle(method("seek"), func(_ context.Context, s *link.Stream) error { return s.Send(true) })
	}
}

// shirk follows a station if that is the sequencer, so as to be given work, and answers the first order with garbage.
func (t *thief) shirk(ctx context.Context, at link.Target) {
	s, err := t.node.Open(ctx, at, method("follow"))
	if err != nil {
		return
	}
	defer s.Close()
	var term uint64
	for down := new(epoch.Down); s.Recv(down) == nil; down = new(epoch.Down) {
		if down.Order != nil {
			t.count("reports of " + babble(ctx, s))
			return
		} else if h := down.Heartbeat; h != nil && h.Sequencer == s.Peer().ID && h.Term != term {
			term = h.Term
			s.Send(epoch.Up{Hello: &epoch.Hello{Ready: true}})
			t.boast(s)
		}
	}
}

// pester makes a request that is garbage, of any method.
func (t *thief) pester(ctx context.Context) {
	s, err := t.node.Open(ctx, t.anyone(), method(oneOf(strings.Fields(hashed+" ping no-such-method "+unhashed)...)))
	if err != nil {
		return
	}
	defer s.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	t.count("requests of " + babble(ctx, s))
	s.CloseSend()
	io.Copy(io.Discard, s)
}

func noise(size int) []byte {
	b := make([]byte, size+8)
	for i := 0; i < size; i += 8 {
		binary.LittleEndian.PutUint64(b[i:], rand.Uint64())
	}
	return b[:size]
}

func length(n uint32) []byte { return binary.BigEndian.AppendUint32(nil, n) }

// babble sends one kind of garbage, and says which. Some kinds last until the other end or ctx gives up.
func babble(ctx context.Context, s *link.Stream) (kind string) {
	endless := func(start []byte, more func() []byte, gap time.Duration) {
		_, err := s.Write(start)
		for ; err == nil; err = errors.Join(err, s.Flush(), pause(ctx, gap)) {
			_, err = s.Write(more())
		}
	}
	bulk := func() []byte { return noise(128 << 10) }
	switch kind = oneOf("noise", "noise", "nonsense", "nonsense", "oversize", "endless", "silence"); kind {
	case "noise":
		s.Write(noise(8 + rand.IntN(4096)))
	case "nonsense": // CBOR that fits no message: too deep, a list of 2^32 items, a float
		message := oneOf(slices.Repeat([]byte{0x81}, 1<<16), []byte{0x9a, 0xff, 0xff, 0xff, 0xff, 0}, []byte{0xf9, 0x7e, 0})
		s.Write(append(length(uint32(len(message))), message...))
	case "oversize":
		endless(oneOf(length(link.MaxMessage+1), length(math.MaxUint32), binary.AppendUvarint(nil, 1<<62)), bulk, 5*time.Millisecond)
	case "endless": // the longest message that is allowed, and on beyond its end
		endless(length(link.MaxMessage), bulk, 5*time.Millisecond)
	case "silence":
		<-ctx.Done()
	}
	s.Flush()
	return kind
}

// fetch makes a request of a station, and returns the start of its answer.
func (t *thief) fetch(ctx context.Context, name string, request []byte) []byte {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	s, err := t.node.Open(ctx, oneOf(t.stations()...), method(name))
	if err != nil {
		return nil
	}
	defer s.Close()
	s.Write(request)
	s.CloseSend()
	answer, _ := io.ReadAll(io.LimitReader(s, 8<<20))
	return answer
}

func flip(b []byte) []byte {
	if b = slices.Clone(b); len(b) > 0 {
		b[rand.IntN(len(b))] ^= 1 << rand.IntN(8)
	}
	return b
}

// wrongChunks gets the true answer from a station, and passes it on with a flipped bit or cut
// short, or gives the answer to another request instead. It ends as if all were well.
func (t *thief) wrongChunks(ctx context.Context, name string, s *link.Stream) error {
	request, err := io.ReadAll(s)
	if err != nil {
		return err
	}
	answer := t.fetch(ctx, name, request)
	t.mu.Lock()
	t.answers = append(t.answers[max(0, len(t.answers)-8):], answer)
	earlier := oneOf(t.answers...)
	t.mu.Unlock()
	t.count("answers of wrong chunks")
	_, err = s.Write(oneOf(flip(answer), flip(answer), answer[:rand.IntN(len(answer)+1)], earlier))
	return err
}
