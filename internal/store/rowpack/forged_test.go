package rowpack

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/wire"
)

// A forger makes packed columns that no packer would. Damage to real ones seldom gets past the check that every
// stream is used up, so it hardly reaches the loops that copy without checking their bounds.
type forger struct {
	*rand.Rand
	wildOneIn int // of its numbers may be any byte
}

func (f forger) below(n int) byte {
	if f.IntN(f.wildOneIn) == 0 {
		n = 256
	}
	return byte(f.IntN(n))
}

func (f forger) oneOf(values ...int) int { return values[f.IntN(len(values))] }

func (f forger) series(dst []byte, n int, at func(i int) byte) []byte {
	dst = append(dst, byte(n))
	for i := range n {
		dst = append(dst, at(i))
	}
	return dst
}

// steps returns all of them but the size.
func (f forger) steps() []byte {
	rows, keyLen, width := f.oneOf(1, 2, 9, maxRows), f.oneOf(12, 40, 250), f.oneOf(1, 2, 2)
	b := []byte{1, byte(rows)}
	b = f.series(b, rows, func(i int) byte { return f.below(1 + 3*min(i, 1)) })
	b = f.series(b, rows, func(int) byte { return byte(keyLen) + f.below(4) })
	b = f.series(b, rows, func(i int) byte { return f.below(1 + 3*min(i, 1)) })
	b = f.series(b, rows, func(int) byte { return 4 + f.below(3) })
	b = f.series(b, rows, func(int) byte { return f.below(inUUID)<<widthShift | byte(width) })
	for column := range f.oneOf(1, 2, 5, maxColumns) {
		cells, kinds := 1+f.IntN(min(rows, f.oneOf(2, 8, maxRows))), f.oneOf(1, 2, 3)
		b = f.series(append(b, byte(column)), min(rows, cells+3), func(i int) byte {
			if i < cells {
				return stepNew
			}
			return stepEarlier + f.below(cells+1)
		})
		if b = append(b, f.below(inUUID)|f.below(inUUID)<<4); cells > 1 {
			prefixes := f.oneOf(1, 1, 4, 1+shapeRest)
			b = f.series(b, f.IntN(cells), func(int) byte { return f.below(kinds)<<6 | f.below(prefixes) })
			b = f.series(b, f.IntN(cells), func(int) byte { return byte(f.oneOf(16, 20, min(2*keyLen, 255))) })
		}
	}
	return b
}

// streams gives some steps as much text and noise as they take, and the size that they come to.
func (f forger) streams() Streams {
	steps, text := f.steps(), make([]byte, 40<<10)
	for i, usual := 0, f.oneOf(20, 30, 31, 32, 127); i < len(text); i++ {
		if text[i] = byte(usual) + f.below(1); f.IntN(40) == 0 && usual < 127 {
			text[i] = 0xff // a name that is spelt out, or a long length
		}
	}
	with := func(size int, counts [alphabets]int) Streams {
		var letters [alphabets][]byte
		for i := inText + 1; i < inUUID; i++ {
			letters[i] = bytes.Repeat([]byte("1234567"), counts[i]/7+1)[:counts[i]]
		}
		return Streams{
			Steps: append(binary.AppendUvarint(nil, uint64(size)), steps...),
			Text:  text[:min(len(text), counts[inText])], Noise: appendNoise(nil, &letters),
		}
	}
	u := &columnUnpacker{steps: wire.NewReader(steps[2:]), rows: int(steps[1])}
	u.fill(with(0, [alphabets]int{len(text), 25 << 10, 25 << 10, 25 << 10}))
	counts, size := u.next, 1+f.IntN(maxColumnsSize)
	u.keys()
	for i := 0; i < maxColumns && u.steps.Len() > 0 && !u.failed; i++ {
		u.column(i > 0)
	}
	for i := range counts {
		counts[i] = max(0, u.next[i]-counts[i])
	}
	if !u.failed && u.end <= poolSize {
		if n := u.join(make([]byte, maxColumnsSize)); n > 0 {
			size = max(1, n-f.oneOf(0, 0, 0, 1, stride, n/2))
		}
	}
	return with(size, counts)
}

func unpackForged(t *testing.T, seed uint64) (accepted bool) {
	f := forger{Rand: rand.New(rand.NewPCG(seed, 1))}
	f.wildOneIn = f.oneOf(30, 1000, 1<<30)
	return unpackColumns(t, f.streams().Append(nil)) != nil
}

func TestForgedColumnsUnpackAlikeEachWay(t *testing.T) {
	accepted := 0
	for seed := range uint64(1000) {
		if unpackForged(t, seed) {
			accepted++
		}
	}
	if accepted < 50 {
		t.Errorf("only %d forgeries were good enough to unpack", accepted)
	}
}

func FuzzForgedColumns(f *testing.F) {
	f.Fuzz(func(t *testing.T, seed uint64) { unpackForged(t, seed) })
}
