package nodebatch

import (
	"bytes"
	"encoding/binary"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/coding"
	"tidewater/internal/base/wire"
	"tidewater/internal/base/zstdpool"
	"tidewater/internal/store/rowpack"
)

// A text codes values as the start of the one before, and a tail. A batch keeps
// each text's tails together, so that zstd sees one alphabet at a time.
type text struct {
	number                 int // in batch.texts
	shared, length         int
	alike                  coding.Odds
	sharedStep, lengthStep coding.Tally
}

// minShared keeps chance agreements from costing more to describe than they save.
const minShared = 3

// code returns a value as so many bytes of last, and a tail that is valid for good.
func (t *text) code(b *batch, want, last []byte) (shared int, tail []byte) {
	if shared = wire.CommonPrefix(want, last); shared >= t.shared && shared < t.shared+minShared {
		shared = t.shared
	} else if shared < minShared {
		shared = 0
	}
	if !b.Flag(&t.alike, shared == t.shared && len(want) == t.length) {
		t.shared += int(t.sharedStep.Code(&b.Coder, int64(shared-t.shared)))
		t.length += int(t.lengthStep.Code(&b.Coder, int64(len(want)-t.length)))
	}
	for len(b.texts) <= t.number {
		b.texts = append(b.texts, tails{})
	}
	all := &b.texts[t.number].bytes
	if !b.Decoding {
		*all = append(*all, want[shared:]...)
		return shared, want[shared:]
	}
	n := t.length - t.shared
	// Only rows have a last value, and none is longer than a leaf.
	if b.failed || t.shared < 0 || t.shared > len(last) || n < 0 || n > len(*all) || t.number > 0 && t.length > maxLeaf {
		b.failed = true
		return 0, nil
	}
	tail, *all = (*all)[:n:n], (*all)[n:]
	return t.shared, tail
}

// tails are those of one text in one batch: written so far, or still unread.
type tails struct {
	bytes []byte
	noisy int // encoding: for how many more batches they are taken for noise
}

var (
	textEncoders = zstdpool.NewEncoders(zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(512<<10))
	textDecoders = zstdpool.NewDecoders(maxText, zstd.WithDecodeAllCapLimit(true))
)

const (
	// ownBlock is the size from which a text earns a Huffman table of its own.
	ownBlock = 256
	// Random letters take a tenth of the time to pack at four or six bits each. A text on which zstd has done no
	// better is so packed in the next noisyBatches.
	noisyBatches = 30
)

// appendTexts appends the length of each text, with the text itself if it is noise, and one zstd frame of the others. It empties them.
func appendTexts(dst []byte, texts []tails) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(texts)))
	some := len(dst)
	dst = append(dst, make([]byte, (len(texts)+7)/8)...)
	for i := range texts {
		if t := &texts[i]; len(t.bytes) > 0 {
			dst[some+i/8] |= 1 << (i % 8)
			dst = t.appendLength(dst)
		}
	}
	out := bytes.NewBuffer(dst)
	_ = textEncoders.Stream(out, func(w *zstd.Encoder) { // writes to a buffer can't fail
		for i := range texts {
			texts[i].compress(w, out)
		}
	})
	return out.Bytes()
}

func (t *tails) appendLength(dst []byte) []byte {
	if t.noisy--; t.noisy >= 0 {
		if packed, ok := rowpack.AppendLetters(binary.AppendUvarint(dst, uint64(2*len(t.bytes)+1)), t.bytes); ok {
			t.empty()
			return packed
		}
	}
	return binary.AppendUvarint(dst, uint64(2*len(t.bytes)))
}

func (t *tails) compress(w *zstd.Encoder, out *bytes.Buffer) {
	switch {
	case len(t.bytes) == 0:
		return
	case len(t.bytes) < ownBlock:
		_, _ = w.Write(t.bytes)
	default:
		_ = w.Flush()
		before := out.Len()
		_, _ = w.Write(t.bytes)
		_ = w.Flush()
		// The first value has the start that later ones share.
		if bits := rowpack.LetterBits(t.bytes[len(t.bytes)/2:]); bits > 0 && 8*(out.Len()-before) >= bits*len(t.bytes) {
			t.noisy = noisyBatches
		}
	}
	t.empty()
}

func (t *tails) empty() {
	if n := len(t.bytes); cap(t.bytes) > 4*n+ownBlock || n > 256<<10 {
		t.bytes = nil // one large batch must not hold memory for the rest of the stream
	}
	t.bytes = t.bytes[:0]
}

func readTexts(in *wire.Reader) []tails {
	count := in.Uvarint()
	if count > 2*maxColumns+1 {
		in.Fail()
		return nil
	}
	some, texts, sizes := in.Take(int(count+7)/8), make([]tails, count), make([]int, count)
	total, compressed := 0, 0
	for i := range texts {
		if in.Err() != nil || some[i/8]>>(i%8)&1 == 0 {
			continue
		}
		n := int(min(in.Uvarint(), 2*maxText+2))
		if total += n / 2; total > maxText {
			in.Fail()
		} else if n%2 == 1 {
			texts[i].bytes = rowpack.ReadLetters(in, n/2)
		} else {
			sizes[i], compressed = n/2, compressed+n/2
		}
	}
	const slack = 64 // lets zstd copy in whole words
	all, err := textDecoders.Append(make([]byte, 0, compressed+slack), in.Rest())
	if err != nil || len(all) != compressed {
		in.Fail()
		return nil
	}
	for i, n := range sizes {
		if n > 0 {
			texts[i].bytes, all = all[:n], all[n:]
		}
	}
	return texts
}
