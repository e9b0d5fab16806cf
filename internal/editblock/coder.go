package editblock

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A coder is an arithmetic encoder or decoder, with a heap of text on the side.
//
// It narrows an interval of the given width, and moves 32 bits to or from the
// stream whenever the width falls below 2^32. Any bytes decode to something,
// and the stream continues with zeros for ever, so a decoder's loops must be
// bounded by what they produce: see spend.
type coder struct {
	decoding bool
	failed   bool
	width    uint64
	low      uint64 // encoding: the interval's start; decoding: the stream's offset in it
	stream   []byte // written so far, or still unread
	heap     []byte // likewise
	budget   int    // decoding: how many more bytes of edits there may be
}

func newEncoder() *coder { return &coder{width: 1<<64 - 1} }

func newDecoder(stream, heap []byte) *coder {
	c := &coder{decoding: true, width: 1<<64 - 1, stream: stream, heap: heap, budget: MaxRaw}
	c.low = c.read32()<<32 | c.read32()
	return c
}

func (c *coder) read32() uint64 {
	var word [4]byte
	c.stream = c.stream[copy(word[:], c.stream):]
	return uint64(binary.BigEndian.Uint32(word[:]))
}

// spend accounts for n decoded bytes, and reports whether decoding may go on.
func (c *coder) spend(n int) bool {
	if c.budget -= n; c.budget < 0 {
		c.failed = true
	}
	return !c.failed
}

// narrow keeps the part of the interval that has the given start and width.
func (c *coder) narrow(start, width uint64) {
	if c.decoding {
		c.low -= start
	} else if c.low += start; c.low < start {
		c.carry()
	}
	if c.width = width; width < 1<<32 {
		c.shift()
	}
}

func (c *coder) carry() {
	for i := len(c.stream) - 1; i >= 0; i-- {
		if c.stream[i]++; c.stream[i] != 0 {
			return
		}
	}
}

func (c *coder) shift() {
	if c.decoding {
		c.low = c.low<<32 | c.read32()
	} else {
		c.stream = binary.BigEndian.AppendUint32(c.stream, uint32(c.low>>32))
		c.low <<= 32
	}
	c.width <<= 32
}

// finish ends the stream at a point of the interval that needs few bytes.
func (c *coder) finish() []byte {
	mask := uint64(1)<<(bits.Len64(c.width)-1) - 1
	c.narrow(-c.low&mask, c.width)
	return bytes.TrimRight(binary.BigEndian.AppendUint64(c.stream, c.low), "\x00")
}

// An odds learns how often a yes-or-no question is answered yes. It starts as
// an average of all answers, and ends as one of the last few hundred.
// The zero value is even odds.
type odds struct {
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
func (c *coder) bit(o *odds, b uint64) uint64 {
	lean := int32(o.lean)
	split := c.width >> 16 * uint64(lean+1<<15)
	if c.decoding {
		_, b = bits.Sub64(c.low, split, 0)
	}
	no := b - 1
	// Rounding away from the old estimate lets it reach the limit.
	step := (maxLean - (lean ^ int32(no) - int32(no))) * oddsRates[uint8(o.seen)]
	step = (step + 1<<15 - 1) >> 15
	o.lean, o.seen = int16(lean+(step^int32(no)-int32(no))), min(o.seen+1, oddsMemory)
	start, width := split&no, split^(split^(c.width-split))&no
	if c.decoding && width >= 1<<32 {
		c.low, c.width = c.low-start, width
	} else {
		c.narrow(start, width)
	}
	return b
}

func (c *coder) flag(o *odds, yes bool) bool { return c.bit(o, uint64(one(yes))) != 0 }

func one(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// tree codes the low n bits of v, each under the odds for the bits above it.
// It needs 2^n odds.
func (c *coder) tree(o []odds, n int, v uint64) uint64 {
	node := uint64(1)
	for i := n - 1; i >= 0; i-- {
		node = node<<1 | c.bit(&o[node], v>>i&1)
	}
	return node - 1<<n
}

// maxUniformBits leaves the narrowest interval eight bits to round in.
const maxUniformBits = 24

// uniform codes one of n equally likely values, n being at most 2^maxUniformBits.
func (c *coder) uniform(n, v uint64) uint64 {
	unit := c.width / n
	if c.decoding {
		v = min(c.low/unit, n-1)
	}
	c.narrow(v*unit, unit)
	return v
}

// raw codes the low n bits of v as they are.
func (c *coder) raw(n int, v uint64) (out uint64) {
	for n > 0 {
		step := min(n, maxUniformBits)
		n -= step
		out = out<<step | c.uniform(1<<step, v>>n&(1<<step-1))
	}
	return out
}

// text passes bytes, none of them zero, through the heap.
func (c *coder) text(b []byte) []byte {
	if !c.decoding {
		c.heap = append(append(c.heap, b...), 0)
		return b
	}
	b, rest, ok := bytes.Cut(c.heap, []byte{0})
	c.heap, c.failed = rest, c.failed || !ok
	return b
}
