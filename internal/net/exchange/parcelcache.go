package exchange

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

const (
	// maxParcelBytes ends the parcel of a segment that is far larger than most.
	maxParcelBytes = 8 << 20
	// Beyond parcelCacheBytes, parcels that nobody is reading are dropped. Beyond
	// maxParcelCacheBytes, those that are being filled are cut short.
	parcelCacheBytes    = 48 << 20
	maxParcelCacheBytes = 160 << 20
	// parcelCacheLife is how long a parcel waits for another reader.
	parcelCacheLife = 30 * time.Second
	// A query hangs up at its last node, before the parcel's end. That has endWait to come, and any other piece drops the parcel.
	endWait = time.Second
)

var errTooLarge = errors.New("there is no room for more of the parcel")

// A shelf has the parcels that are being read or were lately, so that each is
// packed or fetched once however many ask. The zero value is empty.
type parcelCache struct {
	mu      sync.Mutex
	parcels map[chunk.Hash]*parcel
	unread  []*parcel // oldest first
	bytes   int
}

// A parcel's pieces can be read while more are being added.
type parcel struct {
	parcels *parcelCache
	key     chunk.Hash
	own     bool // it is packed here, so it waits for no other station
	stop    context.CancelFunc
	// popular has an element once the parcel has had two readers at a time.
	popular chan struct{}

	// Guarded by the shelf's mu:
	pieces     [][]byte
	bytes      int
	sent       int // pieces, by the fastest reader
	heartbeats int
	changed    chan struct{} // closed and replaced with any of the above
	readers    int
	expiry     *time.Timer // while there are none
	takers     []member.ID // who has asked for it in one crowd, in order
	asked      time.Time
}

// find returns the parcel for a key, or nil. The caller must release it.
func (sh *parcelCache) find(key chunk.Hash) *parcel {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	return sh.hold(key)
}

func (sh *parcelCache) hold(key chunk.Hash) *parcel {
	p := sh.parcels[key]
	if p == nil {
		return nil
	}
	if p.readers++; p.readers == 1 {
		sh.unlist(p)
	} else if len(p.popular) == 0 {
		p.popular <- struct{}{}
	}
	return p
}

func (sh *parcelCache) unlist(p *parcel) {
	if i := slices.Index(sh.unread, p); i >= 0 {
		sh.unread = slices.Delete(sh.unread, i, i+1)
		p.expiry.Stop()
	}
}

// open is find, but starts a parcel that isn't there. fill adds its pieces for
// as long as anyone reads it, whether or not the one who asked first still does.
func (sh *parcelCache) open(key chunk.Hash, own bool, fill func(context.Context, *parcel) error) *parcel {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if p := sh.hold(key); p != nil {
		return p
	}
	if sh.parcels == nil {
		sh.parcels = map[chunk.Hash]*parcel{}
	}
	ctx, stop := context.WithCancel(context.Background())
	p := &parcel{parcels: sh, key: key, own: own, stop: stop, popular: make(chan struct{}, 1), readers: 1, changed: make(chan struct{})}
	sh.parcels[key] = p
	go func() {
		defer stop()
		p.finish(fill(ctx, p))
	}()
	return p
}

func (p *parcel) ended() bool { return len(p.pieces) > 0 && isEnd(p.pieces[len(p.pieces)-1]) }

func (p *parcel) signal() {
	close(p.changed)
	p.changed = make(chan struct{})
}

// add appends a piece that is not the last.
func (p *parcel) add(piece []byte) error {
	sh := p.parcels
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for len(sh.unread) > 0 && (sh.bytes+len(piece) > parcelCacheBytes || memory.Spent()) {
		sh.drop(sh.unread[0])
	}
	if p.readers == 0 {
		sh.drop(p)
		return errTooLarge
	} else if p.bytes+len(piece) > maxParcelBytes || sh.bytes+len(piece) > maxParcelCacheBytes {
		return errTooLarge
	}
	p.pieces, p.bytes, sh.bytes = append(p.pieces, piece), p.bytes+len(piece), sh.bytes+len(piece)
	p.signal()
	return nil
}

// heartbeat tells the readers that the parcel is slow, not stalled.
func (p *parcel) heartbeat() {
	p.parcels.mu.Lock()
	defer p.parcels.mu.Unlock()
	p.heartbeats++
	p.signal()
}

func (p *parcel) finish(err error) {
	p.parcels.mu.Lock()
	defer p.parcels.mu.Unlock()
	end := endWhole
	if errors.Is(err, errTooLarge) {
		end = endTooLarge
	} else if err != nil {
		end = endBroken
		p.parcels.forget(p) // the next to ask starts afresh
	}
	if end == endWhole && slices.Contains(p.parcels.unread, p) {
		p.expiry.Reset(parcelCacheLife)
	}
	p.pieces = append(p.pieces, []byte{end})
	p.signal()
}

func (sh *parcelCache) forget(p *parcel) {
	if sh.parcels[p.key] == p {
		delete(sh.parcels, p.key)
	}
}

// drop frees a parcel that has no readers.
func (sh *parcelCache) drop(p *parcel) {
	sh.forget(p)
	sh.unlist(p)
	sh.bytes, p.bytes = sh.bytes-p.bytes, 0
	p.stop()
}

func (p *parcel) release() {
	sh := p.parcels
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if p.readers--; p.readers > 0 {
		return
	}
	life := parcelCacheLife
	if len(p.pieces) == 0 || sh.parcels[p.key] != p {
		sh.drop(p)
		return
	} else if !p.ended() {
		life = endWait
	}
	sh.unread = append(sh.unread, p)
	p.expiry = time.AfterFunc(life, func() {
		sh.mu.Lock()
		defer sh.mu.Unlock()
		if p.readers == 0 {
			sh.drop(p)
		}
	})
}

// await returns once ready, which is called with the shelf locked, is true.
func (p *parcel) await(ctx context.Context, ready func() bool) error {
	for {
		p.parcels.mu.Lock()
		done, changed := ready(), p.changed
		p.parcels.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// A cursor is one reader's place in a parcel.
type cursor struct {
	*parcel
	next, heard int // pieces and heartbeats so far
}

// poll returns the next piece, or a heartbeat if there has been one instead. With neither, it returns what to wait for.
// The reader must have sent the piece before.
func (c *cursor) poll() (piece []byte, changed <-chan struct{}) {
	c.parcels.mu.Lock()
	defer c.parcels.mu.Unlock()
	if c.next > c.sent {
		c.sent = c.next
		c.signal()
	}
	if c.next < len(c.pieces) {
		piece, c.next = c.pieces[c.next], c.next+1
	} else if c.heard < c.heartbeats {
		piece = []byte{pieceHeartbeat}
	}
	c.heard = c.heartbeats
	return piece, c.changed
}

// read passes send each piece up to the last, and the heartbeats while it waits for one.
func (p *parcel) read(ctx context.Context, send func(piece []byte) error) error {
	for c := (cursor{parcel: p}); ; {
		piece, changed := c.poll()
		if piece != nil {
			if err := send(piece); err != nil || isEnd(piece) {
				return err
			}
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// crowdGap is the pause between two askers after which they are not of one crowd.
const crowdGap = 3 * time.Second

// enlist returns those of the crowd who asked for the parcel before id first did.
func (p *parcel) enlist(id member.ID) (ahead []member.ID) {
	p.parcels.mu.Lock()
	defer p.parcels.mu.Unlock()
	if time.Since(p.asked) > crowdGap {
		p.takers = nil
	}
	p.asked = time.Now()
	if i := slices.Index(p.takers, id); i >= 0 {
		return p.takers[:i]
	}
	ahead, p.takers = p.takers, append(p.takers, id)
	return ahead
}
