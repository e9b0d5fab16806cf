package chunk

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/wire"
	"tidewater/internal/base/zstdpool"
	"tidewater/internal/store/rowpack"
)

// deltaColumns is the deltas of a bundle, taken apart. Their offsets and lengths look like noise among the literals,
// and break the matches that zstd would find there. journal/copies.md has the measurements.
type deltaColumns struct {
	text     []byte // the literals
	literals []byte // for each step, its literal's length
	places   []byte // for each step, where its run starts
	lengths  []byte // of the runs
	offsets  []byte // the places that are spelled out, and the sizes of the results
	bases    []byte
	hashes   []byte // of all the bundle's frames

	sifter       rowpack.Sifter
	plain, noise []byte          // the text, sifted
	earlier      [1 << 10]uint32 // where hashes end, by their first bits
}

// A byte of the places. Most runs either go on with the base just past the last long run, or borrow from a
// neighbouring row what an earlier run has borrowed.
const (
	placeRepeat  = 0              // plus a slot: the same run as the one there
	placeReuse   = recentRuns     // plus a slot: a run from the same offset
	placeAhead   = 2 * recentRuns // plus how far it starts past the end of the last long run
	placeChild   = 253            // no step, but the hash of an earlier frame, with which the next literal starts
	placeSpelled = 254
	placeEnd     = 255 // the literal is not a step's, but all the rest of the body

	recentRuns = 16
	hashSize   = 32
	longRun    = 64
)

// A runModel is what both ends remember of a delta's earlier runs.
type runModel struct {
	recent [recentRuns]struct{ from, n uint64 }
	ahead  uint64
}

func slotOf(from uint64) byte { return byte(from*0x9e3779b97f4a7c15>>58) % recentRuns }

func (m *runModel) note(place byte, from, n uint64) {
	if place == placeSpelled || place < placeAhead {
		slot := &m.recent[slotOf(from)]
		if slot.from, slot.n = from, n; n < longRun {
			return
		}
	}
	m.ahead = from + n
}

var (
	spareColumns   = sync.Pool{New: func() any { return new(deltaColumns) }}
	columnEncoders = zstdpool.NewEncoders(zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<19), zstd.WithAllLitEntropyCompression(true),
		zstd.WithZeroFrames(false), zstd.WithEncoderCRC(false))
	columnDecoders = zstdpool.NewDecoders(2 * maxBundledDeltas)
)

func (c *deltaColumns) compressible() [5]*[]byte {
	return [...]*[]byte{&c.plain, &c.literals, &c.places, &c.lengths, &c.offsets}
}

func (c *deltaColumns) reset() {
	for _, column := range c.compressible() {
		*column = (*column)[:0]
	}
	c.text, c.bases, c.hashes = c.text[:0], c.bases[:0], c.hashes[:0]
	clear(c.earlier[:])
}

// addHash begins a frame.
func (c *deltaColumns) addHash(h []byte) {
	c.hashes = append(c.hashes, h...)
	*c.slotFor(h) = uint32(len(c.hashes))
}

func (c *deltaColumns) slotFor(h []byte) *uint32 {
	return &c.earlier[int(binary.LittleEndian.Uint16(h))%len(c.earlier)]
}

// add takes a delta's body, less its codec byte. Steps that it can't read are kept as they are.
func (c *deltaColumns) add(base key, body []byte) {
	r, m := wire.NewReader(body), runModel{}
	c.bases, c.offsets = append(c.bases, base[:]...), binary.AppendUvarint(c.offsets, r.Uvarint())
	for {
		left := r.Len()
		literal, n, from := r.Bytes(), r.Uvarint(), r.Uvarint()
		if n == 0 || r.Err() != nil {
			c.addStep(body[len(body)-left:], placeEnd)
			return
		}
		place := byte(placeSpelled)
		switch slot := slotOf(from); {
		case from-m.ahead < placeChild-placeAhead:
			place = placeAhead + byte(from-m.ahead)
		case m.recent[slot].from != from:
			c.offsets = binary.AppendUvarint(c.offsets, from)
		case m.recent[slot].n == n:
			place = placeRepeat + slot
		default:
			place = placeReuse + slot
		}
		if c.addStep(literal, place); place >= placeReuse {
			c.lengths = binary.AppendUvarint(c.lengths, n)
		}
		m.note(place, from, n)
	}
}

func (c *deltaColumns) addStep(literal []byte, place byte) {
	if len(literal) >= hashSize {
		if end := int(*c.slotFor(literal)); end > 0 && Hash(c.hashes[end-hashSize:]) == Hash(literal) {
			c.places, literal = append(c.places, placeChild), literal[hashSize:]
			c.lengths = binary.AppendUvarint(c.lengths, uint64(len(c.hashes)-end)/hashSize)
		}
	}
	c.text, c.places = append(c.text, literal...), append(c.places, place)
	c.literals = binary.AppendUvarint(c.literals, uint64(len(literal)))
}

// compress appends each column after its length, most as Zstandard frames, and then a checksum of all that.
func (c *deltaColumns) compress(dst []byte) []byte {
	buf, start := borrow(), len(dst)
	defer buf.release()
	c.plain, c.noise = c.sifter.Sift(c.plain[:0], c.noise[:0], c.text)
	for _, column := range c.compressible() {
		buf.b = columnEncoders.Append(buf.b[:0], *column)
		dst = wire.AppendBytes(dst, buf.b)
	}
	dst = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(dst, c.noise), c.bases), c.hashes)
	return binary.LittleEndian.AppendUint32(dst, checksum(0, dst[start:]))
}

// decompress undoes compress. It returns a reader of the columns, which shares b's memory, and what follows them.
func (c *deltaColumns) decompress(b []byte) (in columnReader, rest []byte, err error) {
	r, read := wire.NewReader(b), wire.NewReader
	for _, column := range c.compressible() {
		if *column, err = columnDecoders.Append((*column)[:0], r.Bytes()); err != nil {
			return in, nil, errors.Join(wire.ErrMalformed, err)
		}
	}
	noise, bases, hashes := r.Bytes(), r.Bytes(), r.Bytes()
	sum, sent := checksum(0, b[:len(b)-r.Len()]), [4]byte{}
	if r.Fill(sent[:]); r.Err() != nil || sum != binary.LittleEndian.Uint32(sent[:]) {
		return in, nil, wire.ErrMalformed
	}
	c.text, err = c.sifter.Unsift(c.text[:0], c.plain, noise)
	return columnReader{read(c.text), read(c.literals), read(c.places), read(c.lengths), read(c.offsets), read(bases), hashes, 0}, r.Rest(), err
}

type columnReader struct {
	text, literals, places, lengths, offsets, bases wire.Reader
	hashes                                          []byte
	frames                                          int // that have been begun
}

// hash returns that of the frame so many before the present one.
func (r *columnReader) hash(back uint64) []byte {
	if back >= uint64(r.frames) || r.frames*hashSize > len(r.hashes) {
		r.places.Fail()
		return nil
	}
	return r.hashes[(r.frames-1-int(back))*hashSize:][:hashSize]
}

func (r *columnReader) failed() bool {
	return errors.Join(r.text.Err(), r.literals.Err(), r.places.Err(), r.lengths.Err(), r.offsets.Err(), r.bases.Err()) != nil
}

// appendNext appends the body of the next delta.
func (r *columnReader) appendNext(dst []byte) []byte {
	limit, m := len(dst)+maxBundledDeltas, runModel{}
	dst = binary.AppendUvarint(append(dst, codecDelta), r.offsets.Uvarint())
	for r.places.Len() > 0 && len(dst) <= limit {
		var child []byte
		place := r.places.Byte()
		if place == placeChild {
			child, place = r.hash(r.lengths.Uvarint()), r.places.Byte()
		}
		literal := r.text.Take(int(r.literals.Uvarint()))
		run := m.recent[place%recentRuns]
		switch {
		case place == placeEnd:
			return append(append(dst, child...), literal...)
		case place == placeSpelled:
			run.from = r.offsets.Uvarint()
		case place >= placeAhead:
			run.from = m.ahead + uint64(place-placeAhead)
		}
		if place >= placeReuse {
			run.n = r.lengths.Uvarint()
		}
		m.note(place, run.from, run.n)
		dst = append(append(binary.AppendUvarint(dst, uint64(len(child)+len(literal))), child...), literal...)
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, run.n), run.from)
	}
	r.places.Fail()
	return dst
}
