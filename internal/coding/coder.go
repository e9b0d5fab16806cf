// Package coding has the parts that the codecs of edits and of nodes share: an
// adaptive arithmetic coder, models of integers for it, and a dictionary.
//
// One method serves both directions. It takes the value to write, which
// decoding ignores, and returns the value written or read, so the two sides
// can't update their models differently. Stored edit blocks depend on every
// detail of the coder and the models.
package coding

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A Coder is an arithmetic encoder or decoder.
//
// It narrows an interval of the given width, and moves 32 bits to or from the
// stream whenever the width falls below 2^32. Any bytes decode to something,
// and the stream continues with zeros for ever, so a decoder's loops must be
// bounded by what they produce.
type Coder struct {
	Decoding bool
	width    uint64
	low      uint64 // encoding: the interval's start; decoding: the stream's offset in it
	stream   []byte // written so far, or still unread
}

// NewEncoder starts a stream.
func NewEncoder() Coder { return Coder{width: 1<<64 - 1} }

// NewDecoder reads what Finish returned.
func NewDecoder(stream []byte) Coder {
	c := Coder{Decoding: true, width: 1<<64 - 1, stream: stream}
	c.low = c.read32()<<32 | c.read32()
	return c
}

// Bits is how much an encoder has written.
func (c *Coder) Bits() int { return 8*len(c.stream) + 64 - bits.Len64(c.width) }

// Unread is how many bytes a decoder has yet to look at.
func (c *Coder) Unread() int { return len(c.stream) }

func (c *Coder) read32() uint64 {
	var word [4]byte
	c.stream = c.stream[copy(word[:], c.stream):]
	return uint64(binary.BigEndian.Uint32(word[:]))
}

// Unit is the width of one of n equal shares of the interval.
func (c *Coder) Unit(n uint64) uint64 { return c.width / n }

// Target is the one of n such shares in which a decoder's stream lies.
func (c *Coder) Target(unit, n uint64) uint64 { return min(c.low/unit, n-1) }

// Narrow keeps the part of the interval that has the given start and width.
func (c *Coder) Narrow(start, width uint64) {
	if c.Decoding {
		c.low -= start
	} else if c.low += start; c.low < start {
		c.carry()
	}
	if c.width = width; width < 1<<32 {
		c.shift()
	}
}

func (c *Coder) carry() {
	for i := len(c.stream) - 1; i >= 0; i-- {
		if c.stream[i]++; c.stream[i] != 0 {
			return
		}
	}
}

func (c *Coder) shift() {
	if c.Decoding {
		c.low = c.low<<32 | c.read32()
	} else {
		c.stream = binary.BigEndian.AppendUint32(c.stream, uint32(c.low>>32))
		c.low <<= 32
	}
	c.width <<= 32
}

// Finish ends the stream at a point of the interval that needs few bytes.
func (c *Coder) Finish() []byte {
	mask := uint64(1)<<(bits.Len64(c.width)-1) - 1
	c.Narrow(-c.low&mask, c.width)
	return bytes.TrimRight(binary.BigEndian.AppendUint64(c.stream, c.low), "\x00")
}

// An Odds learns how often a yes-or-no question is answered yes. It starts as
// an average of all answers, and ends as one of the last few hundred.
// The zero value is even odds.
type Odds struct {
	lean int16 // the chance of yes, less a half, in 65536ths
	seen uint16
}

const (
	oddsMemory = 255
	maxLean    = 1<<15 - 16
)

// oddsRates[n] is 1/(n+1.5), in 32768ths.
var oddsRates = func() (rates [oddsMemory + 1]int32) {
	for n := range rates {
		rates[n] = int32(1 << 16 / (2*n + 3))
	}
	return rates
}()

// bit codes 0 or 1. It is the inner loop, so it selects by masks: the branch
// predictor can't guess bits that are worth coding.
func (c *Coder) bit(o *Odds, b uint64) uint64 {
	lean := int32(o.lean)
	split := c.width >> 16 * uint64(lean+1<<15)
	if c.Decoding {
		_, b = bits.Sub64(c.low, split, 0)
	}
	no := b - 1
	// Rounding away from the old estimate lets it reach the limit.
	step := (maxLean - (lean ^ int32(no) - int32(no))) * oddsRates[uint8(o.seen)]
	step = (step + 1<<15 - 1) >> 15
	o.lean, o.seen = int16(lean+(step^int32(no)-int32(no))), min(o.seen+1, oddsMemory)
	start, width := split&no, split^(split^(c.width-split))&no
	if c.Decoding && width >= 1<<32 {
		c.low, c.width = c.low-start, width
	} else {
		c.Narrow(start, width)
	}
	return b
}

// Flag codes the answer to a question.
func (c *Coder) Flag(o *Odds, yes bool) bool {
	var b uint64
	if yes {
		b = 1
	}
	return c.bit(o, b) != 0
}

// Tree codes the low n bits of v, each under the odds for the bits above it.
// It needs 2^n odds.
func (c *Coder) Tree(o []Odds, n int, v uint64) uint64 {
	node := uint64(1)
	for i := n - 1; i >= 0; i-- {
		node = node<<1 | c.bit(&o[node], v>>i&1)
	}
	return node - 1<<n
}

// MaxUniformBits leaves the narrowest interval eight bits to round in.
const MaxUniformBits = 24

// Uniform codes one of n equally likely values, n being at most 2^MaxUniformBits.
func (c *Coder) Uniform(n, v uint64) uint64 {
	unit := c.Unit(n)
	if c.Decoding {
		v = c.Target(unit, n)
	}
	c.Narrow(v*unit, unit)
	return v
}

// Raw codes the low n bits of v as they are.
func (c *Coder) Raw(n int, v uint64) (out uint64) {
	for n > 0 {
		step := min(n, MaxUniformBits)
		n -= step
		out = out<<step | c.Uniform(1<<step, v>>n&(1<<step-1))
	}
	return out
}
