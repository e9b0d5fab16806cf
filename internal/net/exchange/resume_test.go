package exchange

import (
	"bytes"
	"testing"

	"tidewater/internal/net/partial"
	"tidewater/internal/store/chunk"
	"tidewater/test/corpus"
)

// Whatever a source sends for a start, the boat takes only the node that it awaits.
func FuzzResumedAnswer(f *testing.F) {
	leaf := sampleLeaf("da")
	whole := encodeAlone(leaf.Data)
	start := whole[:len(whole)/2]
	rest := framed(lessStart(whole, []partial.Prefix{{}, partial.PrefixOf(start)}))
	receive := func(answer []byte) (chunk.Chunk, bool) {
		r := &resumer{byteStream: bytes.NewReader(answer), awaited: &leaf.Hash, starts: [][]byte{[]byte("other"), start}}
		_, c, held, _ := batchReceiver(r)(leaf.Hash)
		return c, held
	}
	if _, held := receive(rest); !held || len(rest) >= len(whole) {
		f.Fatalf("%d bytes of %d did not complete the frame", len(rest), len(whole))
	}
	corpus.Add(f, rest)
	corpus.Add(f, framed(whole))
	f.Fuzz(func(t *testing.T, answer []byte) {
		if c, held := receive(answer); held && !bytes.Equal(c.Data, leaf.Data) {
			t.Errorf("took %q", c.Data)
		}
	})
}
