package extsort

import (
	"hash/maphash"
	"sync"
)

const (
	// maxBloomKeys is the most rows that a set has a sieve for. Larger sets are few, and their sieves would be large.
	maxBloomKeys = 1 << 16
	// keysInWord gives about one false yes in a hundred.
	keysInWord = 5
)

// A sieve is a Bloom filter in which a key's four bits share one word.
type bloom struct {
	once  sync.Once
	seed  maphash.Seed
	words []uint64 // nil if it passes everything
}

func (v *bloom) place(key []byte) (word *uint64, bits uint64) {
	h := maphash.Bytes(v.seed, key)
	return &v.words[(h>>32)*uint64(len(v.words))>>32], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63)
}

// MayHave is false only if the set has no row for key. It costs far less than
// opening a reader, after the first call: from then on the set must not grow.
func (s *Set) MayHave(key []byte) bool {
	v := &s.bloom
	v.once.Do(func() {
		if s.Rows() > maxBloomKeys {
			return
		}
		v.seed, v.words = maphash.MakeSeed(), make([]uint64, 1+s.Rows()/keysInWord)
		it := s.Read(nil, nil)
		defer it.Close()
		for it.Next() {
			word, bits := v.place(it.Key())
			*word |= bits
		}
		if it.Err() != nil {
			v.words = nil // whoever reads the rows will meet the error
		}
	})
	if v.words == nil {
		return true
	}
	word, bits := v.place(key)
	return *word&bits == bits
}
