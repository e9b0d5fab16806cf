package nodebatch

import (
	"bytes"
	"encoding/binary"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/coding"
	"tidewater/internal/base/wire"
	"tidewater/internal/base/zstdpool"
)

// A text codes values as the start of the one before, and a tail. A batch keeps
// each text's tails together, so that zstd sees one alphabet at a time and gives
// random digits just the bits that they hold.
type text struct {
	number                 int // in batch.texts
	shared, length         int
	sharedStep, lengthStep coding.Integers
	value                  []byte // scratch
}

// minShared keeps chance agreements from costing more to describe than they save.
const minShared = 3

// code returns a value that is valid until the next call, or for good if last is empty.
func (t *text) code(b *batch, want, last []byte) []byte {
	shared := 0
	for shared < len(want) && shared < len(last) && want[shared] == last[shared] {
		shared++
	}
	if shared >= t.shared && shared < t.shared+minShared {
		shared = t.shared
	} else if shared < minShared {
		shared = 0
	}
	t.shared += int(t.sharedStep.Code(&b.Coder, int64(shared-t.shared)))
	t.length += int(t.lengthStep.Code(&b.Coder, int64(len(want)-t.length)))
	for len(b.texts) <= t.number {
		b.texts = append(b.texts, nil)
	}
	tails := &b.texts[t.number]
	if !b.Decoding {
		*tails = append(*tails, want[shared:]...)
		return want
	}
	n := t.length - t.shared
	// Only rows have a last value, and none is longer than a leaf.
	if b.failed || t.shared < 0 || t.shared > len(last) || n < 0 || n > len(*tails) || t.number > 0 && t.length > maxLeaf {
		b.failed = true
		return nil
	}
	tail := (*tails)[:n:n]
	if *tails = (*tails)[n:]; t.shared == 0 {
		return tail
	}
	t.value = append(append(t.value[:0], last[:t.shared]...), tail...)
	return t.value
}

var (
	textEncoders = zstdpool.NewEncoders(zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(512<<10))
	textDecoders = zstdpool.NewDecoders(maxText, zstd.WithDecodeAllCapLimit(true))
)

// ownBlock is the size from which a text earns a Huffman table of its own.
const ownBlock = 256

// appendTexts appends the lengths of the texts and one zstd frame of them all,
// and empties them.
func appendTexts(dst []byte, texts [][]byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(texts)))
	for _, t := range texts {
		dst = binary.AppendUvarint(dst, uint64(len(t)))
	}
	out := bytes.NewBuffer(dst)
	_ = textEncoders.Stream(out, func(w *zstd.Encoder) { // writes to a buffer can't fail
		for i, t := range texts {
			if len(t) >= ownBlock {
				_ = w.Flush()
			}
			if _, _ = w.Write(t); len(t) >= ownBlock {
				_ = w.Flush()
			}
			if texts[i] = t[:0]; cap(t) > 2*len(t)+ownBlock {
				texts[i] = nil // one large batch must not hold memory for the rest of the stream
			}
		}
	})
	return out.Bytes()
}

func readTexts(in *wire.Reader) [][]byte {
	count := in.Count(1)
	if count > 2*maxColumns+1 {
		in.Fail()
		return nil
	}
	ends, total := make([]int, count), 0
	for i := range ends {
		total += int(min(in.Uvarint(), maxText+1))
		if ends[i] = total; total > maxText {
			in.Fail()
			return nil
		}
	}
	const slack = 64 // lets zstd copy in whole words
	all, err := textDecoders.Append(make([]byte, 0, total+slack), in.Rest())
	if err != nil || len(all) != total {
		in.Fail()
		return nil
	}
	texts, start := make([][]byte, count), 0
	for i, end := range ends {
		texts[i], start = all[start:end], end
	}
	return texts
}
