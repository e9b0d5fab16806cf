package extsort

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"tidewater/internal/base/wire"
)

// Keys share long prefixes and lie far apart in memory, so comparing them whole
// is slow. The sort instead copies a digit of each key, from where the keys
// start to differ, into its entry, sorts by that, and repeats within ties.

// digitBytes of a key fill the top of a digit. The low byte counts the key's
// remaining bytes, up to digitBytes+1, so that a key sorts before its extensions.
const digitBytes = 7

func digit(rest []byte) uint64 {
	if len(rest) > digitBytes {
		return binary.BigEndian.Uint64(rest)&^0xff | (digitBytes + 1)
	}
	var padded [8]byte
	copy(padded[:], rest)
	return binary.BigEndian.Uint64(padded[:]) | uint64(len(rest))
}

// sort orders entries whose keys agree in their first depth bytes.
func (b *buffer) sort(entries []entry, depth int) {
	// This pass comes first as it doesn't branch on the keys, so its cache misses overlap.
	if differing := b.setDigits(entries, depth); differing == 0 {
		shared := b.key(entries[0])[depth:]
		for i := len(entries) - 1; i > 0; i-- {
			shared = shared[:wire.CommonPrefix(shared, b.key(entries[i])[depth:])]
		}
		depth += len(shared)
		b.setDigits(entries, depth)
	}
	if !slices.IsSortedFunc(entries, func(a, b entry) int { return cmp.Compare(a.digit, b.digit) }) {
		sortDigits(entries)
	}
	for len(entries) > 0 {
		d, ties := entries[0].digit, 1
		for ties < len(entries) && entries[ties].digit == d {
			ties++
		}
		if ties > 1 && byte(d) > digitBytes {
			b.sort(entries[:ties], depth+digitBytes)
		}
		entries = entries[ties:]
	}
}

// setDigits returns the bits in which the digits at a depth differ.
func (b *buffer) setDigits(entries []entry, depth int) (differing uint64) {
	for i, e := range entries {
		entries[i].digit = digit(b.key(e)[depth:])
		differing |= entries[i].digit ^ entries[0].digit
	}
	return differing
}

// sortDigits is a quicksort whose partitions don't branch on the data. Random
// pivots keep any input from being a bad one.
func sortDigits(entries []entry) {
	for len(entries) > 12 {
		a, b, c := randomDigit(entries), randomDigit(entries), randomDigit(entries)
		pivot := max(min(a, b), min(max(a, b), c))
		below := partition(entries, pivot)
		if below == 0 {
			// The pivot is the least digit: set its ties aside. Its low byte
			// is small, so adding one can't overflow.
			below = partition(entries, pivot+1)
		} else {
			sortDigits(entries[:below])
		}
		entries = entries[below:]
	}
	for i, e := range entries {
		for ; i > 0 && entries[i-1].digit > e.digit; i-- {
			entries[i] = entries[i-1]
		}
		entries[i] = e
	}
}

func randomDigit(entries []entry) uint64 { return entries[rand.IntN(len(entries))].digit }

// partition moves the entries below limit to the front, and counts them.
func partition(entries []entry, limit uint64) int {
	below := 0
	for i, e := range entries {
		entries[i] = entries[below]
		entries[below] = e
		_, borrow := bits.Sub64(e.digit, limit, 0)
		below += int(borrow)
	}
	return below
}
