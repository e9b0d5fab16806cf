package transfer

import (
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/memory"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/store/chunk"
)

const (
	// maxSealedBytes bounds the sealed bundles that wait for other custodians. It is about a station's part of a large burst.
	maxSealedBytes = 32 << 20
	// sealedLife is how long one waits. A custodian that is only giving way to calls comes before then.
	sealedLife = share.LongestGiveWay + 5*time.Second
)

// sealedBundles lets the custodians of a segment share the work of reading and compressing it.
// None waits for another. One that falls too far behind has its bundles compressed again. The zero value is empty.
type sealedBundles struct {
	mu      sync.Mutex
	waiting map[xxh3.Uint128]*sealedBundle
	bytes   int
}

type sealedBundle struct {
	sealing sync.Once
	data    []byte
	nodes   int // of the queue, that are in it
	err     error
	takers  int // still to come
	counted int // of its bytes
	expiry  *time.Timer
}

// A nodeQueue is nodes to be sent.
type nodeQueue struct {
	withBases []chunk.Hash // each delta's bases are among them, as sending those takes less time than making it whole
	alone     []chunk.Hash // the receiver should have their bases, so shortcuts will do
}

func (q nodeQueue) len() int { return len(q.withBases) + len(q.alone) }

func (q nodeQueue) first(n int) nodeQueue {
	first := min(n, len(q.withBases))
	return nodeQueue{q.withBases[:first], q.alone[:n-first]}
}

func (q nodeQueue) after(n int) nodeQueue {
	first := min(n, len(q.withBases))
	return nodeQueue{q.withBases[first:], q.alone[n-first:]}
}

func (q nodeQueue) sum() xxh3.Uint128 {
	h := xxh3.NewSeed(uint64(len(q.withBases)))
	for _, nodes := range [...][]chunk.Hash{q.withBases, q.alone} {
		for i := range nodes {
			_, _ = h.Write(nodes[i][:]) // it never fails
		}
	}
	return h.Sum128()
}

var spareBundles = sync.Pool{New: func() any { return new(chunk.Bundle) }}

// seal makes a bundle of the first n nodes.
func (q nodeQueue) seal(store *chunk.Store, short *shortcuts) (data []byte, n int, err error) {
	b, left := spareBundles.Get().(*chunk.Bundle), q
	defer spareBundles.Put(b)
	defer b.Reset()
	if left.withBases, err = store.Gather(b, q.withBases, nil, bundleBytes); err != nil {
		return nil, 0, err
	}
	if left.alone, err = store.Gather(b, q.alone, short.usable(q.alone, store.Has), bundleBytes); err != nil {
		return nil, 0, err
	}
	return b.Seal(), q.len() - left.len(), nil
}

// take calls seal for one of so many takers of a queue, unless another has. The data must not be changed.
func (s *sealedBundles) take(q nodeQueue, takers int, seal func() ([]byte, int, error)) (data []byte, n int, err error) {
	sum := q.sum()
	e := s.join(sum, takers)
	e.sealing.Do(func() { e.data, e.nodes, e.err = seal() })

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting[sum] == e {
		s.bytes, e.counted = s.bytes+len(e.data)-e.counted, len(e.data)
	}
	// Those that are here stay when it is full, as they are what the others will ask for first.
	if e.takers--; e.takers <= 0 || e.err != nil || s.bytes > maxSealedBytes || memory.Spent() {
		s.drop(sum, e)
	}
	return e.data, e.nodes, e.err
}

func (s *sealedBundles) join(sum xxh3.Uint128, takers int) *sealedBundle {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.waiting[sum]; e != nil {
		return e
	} else if s.waiting == nil {
		s.waiting = map[xxh3.Uint128]*sealedBundle{}
	}
	e := &sealedBundle{takers: takers}
	s.waiting[sum], e.expiry = e, time.AfterFunc(sealedLife, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.drop(sum, s.waiting[sum]) // a stopped timer may linger, so it doesn't point to the data
	})
	return e
}

func (s *sealedBundles) drop(sum xxh3.Uint128, e *sealedBundle) {
	if e != nil && s.waiting[sum] == e {
		delete(s.waiting, sum)
		s.bytes -= e.counted
		e.expiry.Stop()
	}
}
