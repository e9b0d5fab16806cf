package directory

import "maps"

// Large directories are compared in buckets, so that one new entry doesn't cost the fingerprints of all.
const (
	// buckets weighs the 290 bytes of sums in every question against the 1 kB that one bucket of 4,000 names lists.
	buckets = 32
	// fewEntries is how many fingerprints are listed whole, as sums would save little.
	fewEntries = 4 * buckets
)

// bucketSums adds up the fingerprints in each bucket.
func bucketSums(entries map[uint64]Entry) []uint64 {
	sums := make([]uint64, buckets)
	for fingerprint := range entries {
		sums[fingerprint%buckets] += fingerprint
	}
	return sums
}

// alikeBuckets returns a bit for each bucket whose sums agree. theirs is another peer's, and may have any length.
func alikeBuckets(theirs, ours []uint64) (alike uint32) {
	if len(theirs) != len(ours) {
		return 0
	}
	for i, sum := range ours {
		if theirs[i] == sum {
			alike |= 1 << i
		}
	}
	return alike
}

// dropBuckets deletes the entries of the buckets whose bits are set.
func dropBuckets(entries map[uint64]Entry, bits uint32) {
	maps.DeleteFunc(entries, func(fingerprint uint64, _ Entry) bool { return bits>>(fingerprint%buckets)&1 == 1 })
}
