package station

import (
	"context"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/station/epoch"
)

// A packetStream passes on what each flush has sent.
type packetStream struct {
	queued  []any
	packets chan []any
}

func (s *packetStream) Queue(message any) error {
	s.queued = append(s.queued, message)
	return nil
}

func (s *packetStream) Flush() error {
	if s.queued != nil {
		s.packets <- s.queued
	}
	s.queued = nil
	return nil
}

func TestMailbox_heldLetters(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*mailbox)
		want [][]any
	}{
		"wait":               {func(*mailbox) { time.Sleep(epoch.PulseInterval) }, nil},
		"go_before_the_next": {func(m *mailbox) { m.post(func() (any, error) { return 2, nil }) }, [][]any{{0, 1, 2}}},
		"go_when_released":   {(*mailbox).release, [][]any{{0, 1}}},
		"go_without_a_pulse": {func(*mailbox) { time.Sleep(longestHold) }, [][]any{{0, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				m, stream := &mailbox{cancel: cancel}, &packetStream{packets: make(chan []any, 3)}
				go m.deliver(ctx, stream, nil)
				for i := range 2 {
					m.add(func() (any, error) { return i, nil }, true)
					synctest.Wait()
				}
				c.then(m)
				synctest.Wait()
				var got [][]any
				for len(stream.packets) > 0 {
					got = append(got, <-stream.packets)
				}
				if !reflect.DeepEqual(got, c.want) {
					t.Errorf("the packets were %v, not %v", got, c.want)
				}
			})
		})
	}
}

func TestMailbox_holdsNoNewHeartbeat(t *testing.T) {
	var m mailbox
	for i, c := range []struct {
		beat    epoch.Heartbeat
		routine bool
	}{{}, {routine: true}, {beat: epoch.Heartbeat{Unfit: true}}, {beat: epoch.Heartbeat{Term: 1}}, {epoch.Heartbeat{Term: 1}, true}} {
		if got := m.isRoutine(epoch.Down{Heartbeat: &c.beat}); got != c.routine {
			t.Errorf("heartbeat %d is routine: %t", i, got)
		}
	}
}
