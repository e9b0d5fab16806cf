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
	if s := c.stream; len(s) >= 4 {
		c.stream = s[4:]
		return uint64(binary.BigEndian.Uint32(s))
	}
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

// split is the part of an interval's width that stands for yes.
func (o *Odds) split(width uint64) uint64 { return width >> 16 * uint64(int32(o.lean)+1<<15) }

// learn takes in an answer: no is -1 for no, and 0 for yes.
func (o *Odds) learn(no int32) {
	lean := int32(o.lean)
	// Rounding away from the old estimate lets it reach the limit.
	step := ((maxLean-(lean^no-no))*oddsRates[uint8(o.seen)] + 1<<15 - 1) >> 15
	o.lean, o.seen = int16(lean+(step^no-no)), min(o.seen+1, oddsMemory)
}

// Flag codes the answer to a question. It branches on the answer, as its caller will.
func (c *Coder) Flag(o *Odds, yes bool) bool {
	split := o.split(c.width)
	if c.Decoding {
		yes = c.low < split
	}
	if yes {
		if o.learn(0); split >= 1<<32 {
			c.width = split
		} else {
			c.Narrow(0, split)
		}
		return true
	}
	o.learn(-1)
	c.Narrow(split, c.width-split)
	return false
}

// SurelyYes is a decoder's Flag for a yes from which the odds have nothing left to learn. In any other
// case it reads nothing, and reports false. It is small enough to be inlined.
func (c *Coder) SurelyYes(o Odds) bool {
	split := c.width >> 16 * (maxLean + 1<<15)
	if o != (Odds{maxLean, oddsMemory}) || !c.Decoding || c.low >= split || split < 1<<32 {
		return false
	}
	c.width = split
	return true
}

// Tree codes the low n bits of v, each under the odds for the bits above it.
// It needs 2^n odds.
//
// These are the inner loops, so they keep the interval in registers, and select
// by masks: the branch predictor can't guess bits that are worth coding.
func (c *Coder) Tree(o []Odds, n int, v uint64) uint64 {
	if c.Decoding {
		return c.decodeTree(o, n)
	}
	low, width, node := c.low, c.width, uint64(1)
	for i := n - 1; i >= 0; i-- {
		b := v >> (i & 63) & 1
		split, no := o[node].split(width), b-1
		o[node].learn(int32(no))
		var carry uint64
		low, carry = bits.Add64(low, split&no, 0)
		if width, node = split^(split^(width-split))&no, node<<1|b; carry != 0 {
			c.carry()
		}
		if width < 1<<32 {
			c.low = low
			c.shift()
			low, width = c.low, width<<32
		}
	}
	c.low, c.width = low, width
	return node - 1<<n
}

func (c *Coder) decodeTree(o []Odds, n int) uint64 {
	low, width, node := c.low, c.width, uint64(1)
	for range n {
		split := o[node].split(width)
		_, b := bits.Sub64(low, split, 0)
		no := b - 1
		o[node].learn(int32(no))
		low, width, node = low-split&no, split^(split^(width-split))&no, node<<1|b
		if width < 1<<32 {
			low, width = low<<32|c.read32(), width<<32
		}
	}
	c.low, c.width = low, width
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
		unit, part := c.width>>step, v>>n&(1<<step-1) // as Uniform, without its division
		if c.Decoding {
			part = c.Target(unit, 1<<step)
		}
		c.Narrow(part*unit, unit)
		out = out<<step | part
	}
	return out
}

// Unlikely reports whether a yes has less than three chances in ten.
func (o *Odds) Unlikely() bool { return o.lean < -1<<16/5 }
