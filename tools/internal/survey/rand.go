package survey

import "math/bits"

// A stream keeps the random choices for one kind of thing apart from the others.
type stream uint64

const (
	streamGround stream = iota + 1
	streamCruise
	streamHaul
	streamEvent
	streamRecord
	streamID
	streamTaxon
	streamVoyage
	streamEdit
	streamSample
	streamMedia
)

// rng is SplitMix64: one word of state, so that seeding one for each record costs nothing.
type rng uint64

func newRand(seed uint64, s stream, index uint64) rng {
	return rng(mix(mix(seed<<8|uint64(s)) + index))
}

func (w *World) rand(s stream, index uint64) rng { return newRand(w.Seed, s, index) }

// mix is a bijection, so distinct inputs give distinct ids.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (r *rng) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	return mix(uint64(*r))
}

func (r *rng) below(n int64) int64 {
	hi, _ := bits.Mul64(r.next(), uint64(n))
	return int64(hi)
}

func (r *rng) between(lo, hi int64) int64 { return lo + r.below(hi-lo) }

// bell is within ±width, and most often near 0.
func (r *rng) bell(width int64) int64 {
	up, down := r.below(width), r.below(width)
	return up - down
}

// sparse has about one bit in eight set.
func (r *rng) sparse() uint32 {
	a, b, c := r.next(), r.next(), r.next()
	return uint32(a & b & c)
}

// zipf is below 2^octaves-1. Each octave is as likely as the others, so rank n has a
// weight within a factor of two of 1/n.
func (r *rng) zipf(octaves int64) uint32 {
	low := int64(1) << r.below(octaves)
	return uint32(low + r.below(low) - 1)
}

func pick(r *rng, words []string) string { return words[r.below(int64(len(words)))] }
