// Package multisha computes the SHA-256 of many messages side by side.
//
// One hash is a chain of steps that each wait for the last, so it leaves most of a core idle. A kernel for the
// processor's vector unit advances several hashes at once, each in a lane. Where there is no kernel, and under the
// build tag purego, every message goes to crypto/sha256. journal/rewriting-leaves.md has the measurements.
package multisha

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"math"
)

const (
	maxLanes  = 16
	blockSize = sha256.BlockSize
)

// states holds the eight words of each lane's hash so far.
type states [8][maxLanes]uint32

// A kernel advances each of its lanes by so many blocks.
type kernel struct {
	name   string
	lanes  int
	fewest int // busy lanes with which it is faster than crypto/sha256
	run    func(s *states, at *[maxLanes]*byte, blocks int, k *constants)
}

// Parallel reports whether a Hasher is any faster than crypto/sha256 on this processor.
func Parallel() bool { return len(kernels) > 0 }

// A Message is data on its way through a Hasher.
type Message struct {
	Data []byte // the Hasher writes past its end, and may move it to do so
	Sum  [sha256.Size]byte
	Done bool // Sum is set
}

// A Hasher keeps some messages in flight. The zero value is ready. It is for one goroutine.
type Hasher struct {
	states states
	at     [maxLanes]*byte
	lanes  [maxLanes]lane
	busy   int
	kernel *kernel // nil for the best
	digest hash.Hash
}

type lane struct {
	*Message        // nil if it is free
	rest     []byte // of the padded data
}

// Add starts on m, which must be left alone until it is Done. Any call may finish earlier messages.
func (h *Hasher) Add(m *Message) {
	if m.Done = !Parallel(); m.Done {
		m.Sum = sha256.Sum256(m.Data)
		return
	} else if h.kernel == nil {
		h.kernel = &kernels[0]
	}
	i := 0
	for h.lanes[i].Message != nil {
		i++
	}
	padded := pad(m.Data)
	m.Data, h.lanes[i] = padded[:len(m.Data)], lane{m, padded}
	for j, word := range initial {
		h.states[j][i] = word
	}
	for h.busy++; h.busy == h.kernel.lanes; {
		h.advance()
	}
}

func pad(data []byte) []byte {
	padding := [blockSize]byte{0x80}
	n := 1 + (blockSize-9-len(data))&(blockSize-1)
	return binary.BigEndian.AppendUint64(append(data, padding[:n]...), 8*uint64(len(data)))
}

// Drain finishes every message.
func (h *Hasher) Drain() {
	for h.busy > 0 && h.busy >= h.kernel.fewest {
		h.advance()
	}
	for i := 0; h.busy > 0; i++ {
		if h.lanes[i].Message != nil {
			h.finishAlone(i)
			h.free(i)
		}
	}
}

// advance runs the kernel until a message ends. Free lanes hash a busy one's bytes, in vain.
func (h *Hasher) advance() {
	lanes, n := h.lanes[:h.kernel.lanes], math.MaxInt
	var shortest *byte
	for _, l := range lanes {
		if l.Message != nil && len(l.rest) < n {
			shortest, n = &l.rest[0], len(l.rest)
		}
	}
	for i, l := range lanes {
		if h.at[i] = shortest; l.Message != nil {
			h.at[i] = &l.rest[0]
		}
	}
	n = min(n, 64<<10) // a kernel can't be preempted
	h.kernel.run(&h.states, &h.at, n/blockSize, &roundConstants)
	for i := range lanes {
		l := &lanes[i]
		if l.Message == nil {
			continue
		}
		if l.rest = l.rest[n:]; len(l.rest) == 0 {
			h.appendState(l.Sum[:0], i)
			h.free(i)
		}
	}
}

func (h *Hasher) appendState(dst []byte, lane int) []byte {
	for j := range h.states {
		dst = binary.BigEndian.AppendUint32(dst, h.states[j][lane])
	}
	return dst
}

func (h *Hasher) free(i int) {
	h.lanes[i].Done = true
	h.lanes[i] = lane{}
	h.busy--
}

// finishAlone hands a lane's state to crypto/sha256, in the form that package hash promises to go on reading.
func (h *Hasher) finishAlone(i int) {
	const magic = "sha\x03"
	l := h.lanes[i]
	done := (len(l.Data)+8)/blockSize*blockSize + blockSize - len(l.rest)
	if done > 0 && done <= len(l.Data) {
		if h.digest == nil {
			h.digest = sha256.New()
		}
		state := h.appendState(append(make([]byte, 0, len(magic)+sha256.Size+blockSize+8), magic...), i)
		state = binary.BigEndian.AppendUint64(state[:len(state)+blockSize], uint64(done))
		if h.digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(state) == nil {
			h.digest.Write(l.Data[done:])
			h.digest.Sum(l.Sum[:0])
			return
		}
	}
	l.Sum = sha256.Sum256(l.Data)
}
