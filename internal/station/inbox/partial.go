package inbox

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/net/partial"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

// A long piece of an upload that is slow or breaks off is saved as far as it has come: here, and at the stations to which
// its run is relayed. The boat's next call at any of them goes on from there.

var partialMethod = link.Method{Name: "relay.partial", Bulk: true, MaxBytes: partial.MaxBytes + 1<<10}

// A partialCopy is more of a chunk that a member is uploading. The answer says whether the receiver has all up to its end.
type partialCopy struct {
	Member member.ID
	Chunk  chunk.Hash
	From   int
	More   []byte // none, from 0, once the chunk is whole
}

func uploadKey(from member.ID, h chunk.Hash) partial.Key {
	return partial.Key{Owner: from.Hex(), Chunk: h}
}

func (ib *Inbox) servePartial(_ context.Context, _ member.Member, p partialCopy) (bool, error) {
	if len(p.More) == 0 {
		ib.x.Partial.Drop(uploadKey(p.Member, p.Chunk))
		return true, nil
	}
	return ib.x.Partial.Save(uploadKey(p.Member, p.Chunk), p.From, p.More), nil
}

// Begun describes the chunks of which a member has uploaded a part.
func (ib *Inbox) Begun(from member.ID) (begun []exchange.Begun) {
	for _, h := range ib.x.Partial.Of(from.Hex()) {
		if start := ib.x.Partial.Load(uploadKey(from, h)); len(start) > 0 {
			begun = append(begun, exchange.Begun{Chunk: h, Prefix: partial.PrefixOf(start)})
		}
	}
	return begun
}

// readLong reads the bytes that follow a piece, of the chunk with hash h. reach is told how many there are so far.
func (u *Upload) readLong(h chunk.Hash, p exchange.Piece, reach func(bytes int)) ([]byte, error) {
	store, key := u.ib.x.Partial, uploadKey(u.stream.Peer().ID, h)
	var start []byte
	if p.Has != (partial.Prefix{}) { // the file may have changed since the boat was told of it
		if start = store.Load(key); !p.Has.Begins(start) {
			return nil, op.Unreachable("this station no longer has the start of chunk %s", h.Short())
		}
		start = start[:p.Has.Length]
	}
	copies := &partialCopies{ib: u.ib, member: u.stream.Peer().ID, chunk: h, to: u.relayedTo, resumed: len(start) > 0}
	save := store.Saver(key)
	arrival := partial.Follow(func(soFar []byte, from int) bool {
		if copies.post(soFar); from == 0 { // a crash would lose the blocks before it
			u.ib.tasks.Spawn(func(context.Context) { _ = u.ib.store.Sync() })
		}
		return save(soFar, from)
	})
	data, err := u.stream.ReadLong(start, p.Size, func(soFar []byte, behind int) {
		arrival.Grew(soFar)
		reach(len(soFar) + behind)
	})
	if err != nil {
		arrival.Broken()
	} else {
		arrival.Whole()
		store.Drop(key)
	}
	copies.end(err == nil)
	return data, err
}

// partialCopies passes a start on as it grows. The upload never waits for that.
type partialCopies struct {
	ib      *Inbox
	member  member.ID
	chunk   chunk.Hash
	to      []member.ID
	resumed bool // so those may have an earlier start

	begun   bool
	soFar   atomic.Pointer[[]byte]
	ended   atomic.Bool
	changed task.Bell
}

// post and end must not overlap.
func (c *partialCopies) post(soFar []byte) {
	c.soFar.Store(&soFar)
	if c.changed.Ring(); !c.begun {
		c.begun = true
		for _, id := range c.to {
			c.ib.tasks.Spawn(func(ctx context.Context) { c.copyTo(ctx, id) })
		}
	}
}

func (c *partialCopies) end(whole bool) {
	if whole && (c.begun || c.resumed) {
		c.post(nil)
	}
	c.ended.Store(true)
	c.changed.Ring()
}

// copyTo gives up on a station that fails. The boat would only send more again there.
func (c *partialCopies) copyTo(ctx context.Context, station member.ID) {
	for sent := 0; ; {
		changed, ended, soFar := c.changed.Listen(), c.ended.Load(), *c.soFar.Load()
		if sent != len(soFar) || soFar == nil {
			sent = min(sent, len(soFar))
			briefly, cancel := context.WithTimeout(ctx, 2*stallTimeout)
			saved, err := link.Call[partialCopy, bool](briefly, c.ib.x.Node, link.Target{ID: station}, partialMethod,
				partialCopy{c.member, c.chunk, sent, soFar[sent:]})
			if cancel(); err != nil || !saved || soFar == nil {
				return
			}
			sent = len(soFar)
		}
		if ended || !task.Await(ctx, time.Hour, changed, nil) {
			return
		}
	}
}

// noteIfBroken has collections spare what has come of an upload, unless that was whole or was refused.
func (u *Upload) noteIfBroken(listed []exchange.Listed, err error) {
	var runs []chunk.Hash
	for _, l := range listed {
		if err != nil && !errors.Is(err, op.ErrBadInput) && u.ib.store.Has(l.Hash) {
			runs = append(runs, l.Hash)
		}
	}
	if len(listed) > 0 {
		u.ib.x.Partial.NoteRuns(u.stream.Peer().ID.Hex(), runs)
	}
}
