package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"tidewater/internal/store/chunk"
)

// A Bucket is the names whose hashes start with the same three hex digits.
type Bucket uint16

// Buckets is how many there are. With 200,000 roots, each has about 50.
const Buckets = 1 << 12

func (b Bucket) digits() string { return fmt.Sprintf("%03x", uint16(b)) }

// IsShoreRoot reports whether n is a settled root that no version of this peer's stands for.
func (n Named) IsShoreRoot() bool { return n.Version.IsSettled() && n.MadeOf == nil }

// A NameIndex sums up a store's [Names] in memory. Nearly all names of an old atlas are collected roots of the shore. It has
// only a sum of those for each bucket, and the other names whole. Its first use reads all names, and any later one
// only the buckets that have changed. It is safe for concurrent use.
type NameIndex struct {
	Store *chunk.Store
	Read  func(Named) // unless it is nil, hears of each name that is read for the summary

	mu      sync.Mutex
	token   uint64 // for ChangedMeta
	buckets map[Bucket]bucketSummary
}

type bucketSummary struct {
	live       []Named // never changed, so it may be read without the lock
	collected  uint64
	unreadable error
}

// EachLive calls f for every name but the shore's collected roots, in order. Like ScanMeta, it ends with
// ErrUnreadableMeta if one can't be read.
func (x *NameIndex) EachLive(f func(Named) error) error {
	var lists [][]Named
	var unreadable error
	err := x.eachBucket(func(_ Bucket, s bucketSummary) {
		lists, unreadable = append(lists, s.live), cmp.Or(unreadable, s.unreadable)
	})
	for _, live := range lists {
		for i := 0; i < len(live) && err == nil; i++ {
			err = f(live[i])
		}
	}
	return cmp.Or(err, unreadable)
}

// CollectedSums returns a sum of the shore's collected roots for each bucket that has any.
func (x *NameIndex) CollectedSums() (map[Bucket]uint64, error) {
	sums := map[Bucket]uint64{}
	err := x.eachBucket(func(b Bucket, s bucketSummary) {
		if s.collected != 0 {
			sums[b] = s.collected
		}
	})
	return sums, err
}

// EachCollected calls f for the shore's collected roots in the buckets whose sums are not the given ones.
// It returns the sums as of before it read those.
func (x *NameIndex) EachCollected(unless map[Bucket]uint64, f func(Named) error) (map[Bucket]uint64, error) {
	sums, err := x.CollectedSums()
	for b := Bucket(0); b < Buckets && err == nil; b++ {
		if sums[b] == 0 || sums[b] == unless[b] {
			continue
		}
		err = Names{x.Store}.Each(b.digits(), func(named Named) error {
			if !named.Collected || !named.IsShoreRoot() {
				return nil
			}
			return f(named)
		})
	}
	return sums, err
}

// Refresh reads what has changed. Every other method does so too.
func (x *NameIndex) Refresh() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.refresh()
}

func (x *NameIndex) eachBucket(f func(Bucket, bucketSummary)) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if err := x.refresh(); err != nil {
		return err
	}
	for b := range Bucket(Buckets) {
		if s, ok := x.buckets[b]; ok {
			f(b, s)
		}
	}
	return nil
}

func (x *NameIndex) refresh() (err error) {
	changed, known, token := x.Store.ChangedMeta(namePrefix, x.token)
	stale := map[string]bool{} // by their first digits
	if x.token = token; known {
		for key := range changed {
			stale[bucketOfKey(key).digits()] = true
			delete(x.buckets, bucketOfKey(key))
		}
	} else {
		x.buckets = map[Bucket]bucketSummary{}
		for _, digit := range hexDigits {
			stale[string(digit)] = true
		}
	}
	for digits := range stale {
		err = errors.Join(err, x.Store.ScanMeta(namePrefix+digits, x.add))
	}
	if err != nil {
		x.token = 0
	}
	return err
}

func (x *NameIndex) add(key string, value []byte) error {
	var named Named
	s := x.buckets[bucketOfKey(key)]
	if err := Unmarshal(value, &named); err != nil {
		s.unreadable = unreadable(key, err)
	} else if named.Collected && named.IsShoreRoot() {
		sum := chunk.Sum(binary.BigEndian.AppendUint64(named.Hash[:], s.collected))
		s.collected = binary.BigEndian.Uint64(sum[:]) | 1
	} else {
		s.live = append(s.live, named)
	}
	if x.buckets[bucketOfKey(key)] = s; x.Read != nil {
		x.Read(named)
	}
	return nil
}

func bucketOfKey(key string) Bucket {
	b, _ := strconv.ParseUint(key[len(namePrefix):min(len(key), len(namePrefix)+3)], 16, 16) // Names writes no other keys
	return Bucket(b)
}
