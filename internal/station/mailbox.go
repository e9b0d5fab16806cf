package station

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewater/internal/net/link"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/task"
)

// The sequencer of a large fleet spends more on packets than on what they say. So routine messages wait for one that is
// sent anyway: a station's pulse, or the acknowledgement of it. See journal/stages-among-hundreds.md.

const (
	// maxLetters bounds the messages that wait for a station that doesn't read.
	maxLetters = 1 << 15
	// longestHold is how long a routine message waits if no pulse comes.
	longestHold = epoch.PulseInterval + epoch.TickInterval
)

// A letter makes a message just before it is sent, which for an order may take some work.
type letter func() (any, error)

// A mailbox is the messages that wait for one stream. One that is nil drops them.
type mailbox struct {
	cancel context.CancelFunc
	posted task.Bell
	said   *epoch.Heartbeat // the last that was posted; under the driver's lock

	mu      sync.Mutex
	letters []letter
	held    []letter    // that come after those, and wait for a release
	timer   *time.Timer // that ends their wait; nil unless some do
}

func (m *mailbox) close() {
	if m != nil {
		m.cancel()
	}
}

// post has a letter sent at once, after any that are held.
func (m *mailbox) post(l letter) { m.add(l, false) }

// add posts a letter, or holds it until the next release.
func (m *mailbox) add(l letter, hold bool) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.held = append(m.held, l); len(m.letters)+len(m.held) > maxLetters {
		m.cancel()
	}
	if !hold {
		m.releaseLocked()
	} else if m.timer == nil {
		m.timer = time.AfterFunc(longestHold, m.release)
	}
}

// release posts the letters that are held.
func (m *mailbox) release() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.releaseLocked()
}

func (m *mailbox) releaseLocked() {
	if m.timer != nil {
		m.timer.Stop()
	}
	if len(m.held) > 0 {
		m.letters, m.held, m.timer = append(m.letters, m.held...), nil, nil
		m.posted.Ring()
	}
}

// isRoutine reports whether a message from the sequencer can wait. A heartbeat can if it repeats the last.
func (m *mailbox) isRoutine(down epoch.Down) bool {
	if m == nil || down.Heartbeat == nil {
		return down.Routine()
	}
	last := m.said
	m.said = down.Heartbeat
	return last != nil && *last == *down.Heartbeat
}

// A sender is the writing half of a link.Stream.
type sender interface {
	Queue(message any) error
	Flush() error
}

// deliver sends the letters until the stream fails or ctx ends. For one that is too large, it sends what instead returns, unless that is nil.
func (m *mailbox) deliver(ctx context.Context, stream sender, instead func(message any, err error) any) error {
	for {
		posted := m.posted.Listen()
		m.mu.Lock()
		letters := m.letters
		m.letters = nil
		m.mu.Unlock()
		for _, l := range letters {
			// A new stream wouldn't help a message that can't be made or sent. A letter that fails has told whoever waits for it.
			message, err := l()
			if err != nil {
				continue
			}
			for err = stream.Queue(message); errors.Is(err, link.ErrTooLarge); {
				if message, err = instead(message, err), nil; message != nil {
					err = stream.Queue(message)
				}
			}
			if err != nil {
				return err
			}
		}
		if err := stream.Flush(); err != nil {
			return err
		}
		select {
		case <-posted:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
