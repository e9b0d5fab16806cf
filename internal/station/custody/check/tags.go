package check

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// To check a frame by its hash, a custodian must read its bases, unpack them and hash the whole node, which costs as
// much as the build. But two stations have built each segment, and each has tried every frame as it made it. Where their
// stores were alike, they made the same bytes. So a frame needs no reading if both say that they made just those, and a
// segment no walk if all that each has listed for it has come. One of the two may be faulty, or lie.
// journal/checks-by-two-builders.md has the argument and the measurements.

// A frameTag stands for a frame's hash, its base and its body.
type frameTag uint64

const tagSize = 8

func tagOf(f chunk.Frame) frameTag {
	h := sha256.New()
	h.Write(f.Hash[:])
	h.Write(f.Base[:chunk.StubSize])
	h.Write(f.Body)
	return frameTag(binary.LittleEndian.Uint64(h.Sum(make([]byte, 0, sha256.Size))))
}

var madeMethod = link.Method{Name: "made", MaxConcurrent: 4, MaxBytes: 1 << 20, Bulk: true}

const (
	// madeBatch is how many segments one request names.
	madeBatch = 1 << 14
	// madeTimeout is how long the checks wait for a silent builder, beyond a large fleet's slack.
	madeTimeout = 2 * time.Second
)

// A making is a station's word on a segment that it has built: each node is in an old segment, or one of some frames.
type making struct {
	_        struct{} `cbor:",toarray"`
	Position int      // in the request
	Old      []chunk.Hash
	Tags     []byte
}

func (m making) tags(yield func(frameTag) bool) {
	for b := m.Tags; len(b) >= tagSize && yield(frameTag(binary.LittleEndian.Uint64(b))); {
		b = b[tagSize:]
	}
}

func (c *Checker) serveMade(_ context.Context, _ member.Member, segments []chunk.Hash) (made []making, _ error) {
	room := maxListed * tagSize
	for i, h := range segments {
		if l := c.of(h); l != nil && len(l.tags) <= room {
			made, room = append(made, making{Position: i, Old: l.old, Tags: l.tags}), room-len(l.tags)
		}
	}
	return made, nil
}

// A shipment is what one copy has brought.
type shipment struct {
	segments []prolly.Subtree
	tags     []frameTag
	at       time.Time
}

// A tally compares some shipments with what stations say that they have made.
type tally struct {
	frames   map[frameTag]witnesses
	segments map[chunk.Hash][]fullMaking
}

// witnesses counts different stations, up to two.
type witnesses struct{ last, n uint16 }

// A fullMaking is a station's making of a segment, all of whose frames have come.
type fullMaking struct {
	station uint16
	old     []chunk.Hash
}

func newTally(shipments []shipment) *tally {
	t := &tally{frames: map[frameTag]witnesses{}, segments: map[chunk.Hash][]fullMaking{}}
	for _, sh := range shipments {
		for _, tag := range sh.tags {
			t.frames[tag] = witnesses{}
		}
	}
	return t
}

// add takes a station's making of a segment. Stations are numbered from 1.
func (t *tally) add(station uint16, segment chunk.Hash, m making) {
	all := true
	for tag := range m.tags {
		if w, came := t.frames[tag]; !came {
			all = false
		} else if w.last != station && w.n < 2 {
			t.frames[tag] = witnesses{station, w.n + 1}
		}
	}
	if all && !slices.ContainsFunc(t.segments[segment], func(l fullMaking) bool { return l.station == station }) {
		t.segments[segment] = append(t.segments[segment], fullMaking{station, m.Old})
	}
}

// isRight reports whether a frame gives the node that it names, provided that its base is right.
func (t *tally) isRight(tag frameTag) bool { return t.frames[tag].n >= 2 }

// isComplete reports whether the store has all nodes of a segment, given the segments for which that is known.
func (t *tally) isComplete(segment chunk.Hash, complete func(chunk.Hash) bool) bool {
	n := 0
	for _, l := range t.segments[segment] {
		if !slices.ContainsFunc(l.old, func(h chunk.Hash) bool { return !complete(h) }) {
			n++
		}
	}
	return n >= 2
}

// askBuildersOf has the likely builders of some shipments' segments say what they made.
func (c *Checker) askBuildersOf(ctx context.Context, shipments []shipment) *tally {
	asked := map[member.ID][]chunk.Hash{}
	for _, sh := range shipments {
		for _, seg := range sh.segments {
			for _, id := range peers.Without(peers.Sources(c.x, seg.Anchor), c.x.Self.ID()) {
				asked[id] = append(asked[id], seg.Hash)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, madeTimeout+c.x.Slack())
	defer cancel()
	t := newTally(shipments)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for i, id := range slices.DeleteFunc(slices.Collect(maps.Keys(asked)), c.x.Health.OutOfReach) {
		wg.Go(func() {
			for segments := range slices.Chunk(asked[id], madeBatch) {
				made, _ := link.Call[[]chunk.Hash, []making](ctx, c.x.Node, link.Target{ID: id}, madeMethod, segments) // what it leaves out is read
				mu.Lock()
				for _, m := range made {
					if m.Position >= 0 && m.Position < len(segments) {
						t.add(uint16(i+1), segments[m.Position], m)
					}
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	return t
}

// takeOff drops from the backlog what a tally has proved. Only Loop calls it.
func (c *Checker) takeOff(t *tally) {
	marked, trusted := map[chunk.Hash]bool{}, !c.store.Audited().IsZero() // or any old segment may have lost a node
	for _, makings := range t.segments {
		for _, l := range makings {
			for _, old := range l.old {
				marked[old] = trusted && c.marks.HoldsWhole(old) // first, as a copy joins the backlog before it is marked
			}
		}
	}
	a := &c.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	b, had := &a.backlog, len(a.backlog.frames)
	b.frames = slices.DeleteFunc(b.frames, func(f uncheckedFrame) bool { return t.isRight(f.tag) })
	c.attested.Add(float64(had - len(b.frames)))
	for _, h := range b.segments {
		delete(marked, h)
	}
	proved := map[chunk.Hash]bool{}
	b.segments = slices.DeleteFunc(b.segments, func(h chunk.Hash) bool { // older versions come first
		proved[h] = t.isComplete(h, func(old chunk.Hash) bool { return marked[old] || proved[old] })
		return proved[h]
	})
}
