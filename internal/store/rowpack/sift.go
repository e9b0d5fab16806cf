package rowpack

// Sifting finds noise in text that is not whole rows, such as the literals of deltas. Among other text, zstd gives
// a random hex digit over five bits, and takes longest over it.

import (
	"bytes"
	"slices"

	"tidewater/internal/base/wire"
)

const (
	// siftMark is in no UTF-8. In sifted text it is followed by a zero if it stands for itself, or else by a stretch's alphabet and length.
	siftMark   = 0xF7
	maxStretch = 63
	// Eight bytes in each siftStep are looked at, which finds any stretch of 23.
	siftStep   = 16
	minStretch = 20
)

// A Sifter holds memory that it reuses. The zero value is ready.
type Sifter struct {
	letters [alphabets][]byte
	seen    [1 << 10]uint64 // the ends of recent stretches
}

// Sift appends to plain the text less its long stretches of random hex, base64 and UUIDs, and to noise those stretches, packed.
func (s *Sifter) Sift(plain, noise, text []byte) (_, _ []byte) {
	for i := range s.letters {
		s.letters[i] = s.letters[i][:0]
	}
	clear(s.seen[:])
	done, searched := 0, text[:min(len(text), MaxSize/2)]
	for at := 0; at+8 <= len(searched); at += siftStep {
		if base64.numbersOf((*[8]byte)(searched[at:]))&(foreign*every) != 0 {
			continue
		}
		lo, hi := around(searched[done:], at-done, inBase64)
		letters, start, end := findNoise(searched[done:][lo:hi])
		start, end, at = done+lo+start, done+lo+end, done+hi-1
		if letters != inText && !s.recurs(word(text, end-8)) {
			plain = append(appendEscaped(plain, text[done:start]), siftMark, byte((letters-inDecimal)<<6|(end-start)))
			s.letters[letters], done = append(append(s.letters[letters], padding(letters, end-start)...), text[start:end]...), end
		}
	}
	return appendEscaped(plain, text[done:]), appendNoise(noise, &s.letters)
}

// recurs reports whether a stretch has been met lately. It is then better left to zstd, like an event's id in each of its records.
func (s *Sifter) recurs(end uint64) bool {
	slot := &s.seen[end*0x9e3779b97f4a7c15>>54]
	was := *slot
	*slot = end
	return was == end
}

// around returns the letters of an alphabet that reach from either side to a place in v, up to maxStretch.
func around(v []byte, at, letters int) (lo, hi int) {
	bit := uint8(1) << letters
	for lo = at; lo > 0 && at-lo < maxStretch-8 && classes[v[lo-1]]&bit != 0; {
		lo--
	}
	v = v[:min(len(v), lo+maxStretch)]
	for hi = at; hi < len(v) && classes[v[hi]]&bit != 0; {
		hi++
	}
	return lo, hi
}

// findNoise returns the random part of some letters of base64, and its alphabet. That is text if there is none.
func findNoise(v []byte) (letters, start, end int) {
	if len(v) < minStretch {
		return inText, 0, 0
	}
	if start, end = around(v, len(v)/2, inHex); end-start >= minStretch {
		return inHex, start, end
	}
	if end = bytes.LastIndexByte(v, '-') + 13; end >= uuidLength-8 && end <= len(v) {
		start = max(0, end-uuidLength)
		if isUUID(append(append(make([]byte, 0, uuidLength), padding(inUUID, end-start)...), v[start:end]...)) {
			return inUUID, start, end
		}
	}
	if looksRandom(v) && looksRandom(v[len(v)-minNoise:]) {
		return inBase64, 0, len(v)
	}
	return inText, 0, 0
}

// padding completes a UUID that has lost its start to the key before.
func padding(letters, n int) string {
	if letters != inUUID {
		return ""
	}
	return "00000000"[:min(8, max(0, uuidLength-n))]
}

func appendEscaped(dst, text []byte) []byte {
	for {
		at := bytes.IndexByte(text, siftMark)
		if at < 0 {
			return append(dst, text...)
		}
		dst, text = append(append(dst, text[:at+1]...), 0), text[at+1:]
	}
}

// Unsift appends the text that Sift was given.
func (s *Sifter) Unsift(text, plain, noise []byte) ([]byte, error) {
	var letters [alphabets]wire.Reader
	r := wire.NewReader(noise)
	for i := inText + 1; i < alphabets; i++ {
		ahead := r
		room := int(min(ahead.Uvarint(), MaxSize)) + 2*stride
		s.letters[i] = slices.Grow(s.letters[i][:0], room)[:room]
		letters[i] = wire.NewReader(s.letters[i][:readNoise(s.letters[i], &r, i)])
	}
	for {
		at := bytes.IndexByte(plain, siftMark)
		if at < 0 {
			return append(text, plain...), r.Close()
		} else if at+1 == len(plain) {
			return nil, wire.ErrMalformed
		}
		if i, n := int(plain[at+1]>>6)+inDecimal, int(plain[at+1]&maxStretch); n == 0 {
			text = append(text, plain[:at+1]...)
		} else {
			letters[i].Take(len(padding(i, n)))
			if text = append(append(text, plain[:at]...), letters[i].Take(n)...); letters[i].Err() != nil {
				return nil, wire.ErrMalformed
			}
		}
		plain = plain[at+2:]
	}
}
