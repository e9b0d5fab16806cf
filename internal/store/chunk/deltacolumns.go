package chunk

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/wire"
	"tidewater/internal/base/zstdpool"
)

// deltaColumns is the deltas of a bundle, taken apart. Their offsets and lengths look like noise among the literals,
// and break the matches that zstd would find there. journal/copies.md has the measurements.
type deltaColumns struct {
	text     []byte // the literals, and the frames' hashes, which the literals of their parents repeat
	literals []byte // for each step, its literal's length
	places   []byte // for each step, where its run starts
	lengths  []byte // of the runs
	offsets  []byte // the places that are spelled out, and the sizes of the results
	bases    []byte
}

// A byte of the places. Most runs either go on with the base just past the last long run, or borrow from a
// neighbouring row what an earlier run has borrowed.
const (
	placeRepeat  = 0              // plus a slot: the same run as the one there
	placeReuse   = recentRuns     // plus a slot: a run from the same offset
	placeAhead   = 2 * recentRuns // plus how far it starts past the end of the last long run
	placeSpelled = 254
	placeEnd     = 255 // the literal is not a step's, but all the rest of the body

	recentRuns = 16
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
	columnEncoders = zstdpool.NewEncoders(zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<19), zstd.WithAllLitEntropyCompression(true), zstd.WithZeroFrames(false))
	columnDecoders = zstdpool.NewDecoders(2 * maxBundledDeltas)
)

func (c *deltaColumns) all() [6]*[]byte {
	return [...]*[]byte{&c.text, &c.literals, &c.places, &c.lengths, &c.offsets, &c.bases}
}

func (c *deltaColumns) reset() {
	for _, column := range c.all() {
		*column = (*column)[:0]
	}
}

// add takes a delta's body, less its codec byte. Any that is malformed stays so.
func (c *deltaColumns) add(base key, body []byte) {
	r, m := wire.NewReader(body), runModel{}
	size := r.Uvarint()
	if r.Err() != nil {
		size = MaxSize + 1
	}
	c.bases, c.offsets = append(c.bases, base[:]...), binary.AppendUvarint(c.offsets, size)
	for {
		left := r.Len()
		literal, n, from := r.Bytes(), r.Uvarint(), r.Uvarint()
		if n == 0 || r.Err() != nil {
			c.addStep(body[len(body)-left:], placeEnd)
			return
		}
		place := byte(placeSpelled)
		switch slot := slotOf(from); {
		case from-m.ahead < placeSpelled-placeAhead:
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
	c.text, c.places = append(c.text, literal...), append(c.places, place)
	c.literals = binary.AppendUvarint(c.literals, uint64(len(literal)))
}

// compress appends each column as a Zstandard frame, after its length.
func (c *deltaColumns) compress(dst []byte) []byte {
	buf := borrow()
	defer buf.release()
	for _, column := range c.all() {
		buf.b = columnEncoders.Append(buf.b[:0], *column)
		dst = wire.AppendBytes(dst, buf.b)
	}
	return dst
}

// decompress undoes compress, and returns what follows.
func (c *deltaColumns) decompress(b []byte) (rest []byte, err error) {
	r := wire.NewReader(b)
	for _, column := range c.all() {
		if *column, err = columnDecoders.Append((*column)[:0], r.Bytes()); err != nil {
			return nil, errors.Join(wire.ErrMalformed, err)
		}
	}
	return r.Rest(), r.Err()
}

type columnReader struct{ text, literals, places, lengths, offsets, bases wire.Reader }

func (c *deltaColumns) reader() columnReader {
	read := wire.NewReader
	return columnReader{read(c.text), read(c.literals), read(c.places), read(c.lengths), read(c.offsets), read(c.bases)}
}

func (r *columnReader) failed() bool {
	return errors.Join(r.text.Err(), r.literals.Err(), r.places.Err(), r.lengths.Err(), r.offsets.Err(), r.bases.Err()) != nil
}

// appendNext appends the body of the next delta.
func (r *columnReader) appendNext(dst []byte) []byte {
	limit, m := len(dst)+maxBundledDeltas, runModel{}
	dst = binary.AppendUvarint(append(dst, codecDelta), r.offsets.Uvarint())
	for r.places.Len() > 0 && len(dst) <= limit {
		literal, place := r.text.Take(int(r.literals.Uvarint())), r.places.Byte()
		run := m.recent[place%recentRuns]
		switch {
		case place == placeEnd:
			return append(dst, literal...)
		case place == placeSpelled:
			run.from = r.offsets.Uvarint()
		case place >= placeAhead:
			run.from = m.ahead + uint64(place-placeAhead)
		}
		if place >= placeReuse {
			run.n = r.lengths.Uvarint()
		}
		m.note(place, run.from, run.n)
		dst = binary.AppendUvarint(binary.AppendUvarint(wire.AppendBytes(dst, literal), run.n), run.from)
	}
	r.places.Fail()
	return dst
}
