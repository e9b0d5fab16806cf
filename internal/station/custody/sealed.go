package custody

import (
	"sync"
	"time"

	"tidewater/internal/store/chunk"
)

const (
	// maxSealedBytes bounds the sealed bundles that wait for other custodians. It is about a station's part of a large burst.
	maxSealedBytes = 48 << 20
	// sealedLife is how long one waits. A custodian that is only giving way to calls comes before then.
	sealedLife = longestGiveWay + 5*time.Second
)

// sealedBundles lets the custodians of a segment share the work of compressing it, which is most of what serving a copy costs.
// None waits for another. One that falls too far behind has its bundles compressed again. The zero value is empty.
type sealedBundles struct {
	mu      sync.Mutex
	waiting map[chunk.BundleSum]*sealedBundle
	bytes   int
}

type sealedBundle struct {
	sealing sync.Once
	data    []byte
	takers  int // still to come
	counted int // of its bytes
	expiry  *time.Timer
}

// seal is b.Seal for one of so many takers. It reports whether another has done the work. The result must not be changed.
func (s *sealedBundles) seal(b *chunk.Bundle, takers int) (data []byte, shared bool) {
	defer b.Reset()
	sum, shared := b.Sum(), true
	e := s.join(sum, takers)
	e.sealing.Do(func() { e.data, shared = b.Seal(), false })

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting[sum] == e {
		s.bytes, e.counted = s.bytes+len(e.data)-e.counted, len(e.data)
	}
	// Those that are here stay when it is full, as they are what the others will ask for first.
	if e.takers--; e.takers <= 0 || s.bytes > maxSealedBytes {
		s.drop(sum, e)
	}
	return e.data, shared
}

func (s *sealedBundles) join(sum chunk.BundleSum, takers int) *sealedBundle {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.waiting[sum]; e != nil {
		return e
	} else if s.waiting == nil {
		s.waiting = map[chunk.BundleSum]*sealedBundle{}
	}
	e := &sealedBundle{takers: takers}
	s.waiting[sum], e.expiry = e, time.AfterFunc(sealedLife, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.drop(sum, s.waiting[sum]) // a stopped timer may linger, so it doesn't point to the data
	})
	return e
}

func (s *sealedBundles) drop(sum chunk.BundleSum, e *sealedBundle) {
	if e != nil && s.waiting[sum] == e {
		delete(s.waiting, sum)
		s.bytes -= e.counted
		e.expiry.Stop()
	}
}
