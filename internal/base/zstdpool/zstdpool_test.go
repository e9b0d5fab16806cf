package zstdpool

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestRoundTrip(t *testing.T) {
	text := bytes.Repeat([]byte("Gadus morhua "), 1000)
	var streamed bytes.Buffer
	if err := Fast.Stream(&streamed, func(e *zstd.Encoder) { e.Write(text) }); err != nil {
		t.Fatal(err)
	}
	for name, frame := range map[string][]byte{"append": Fast.Append([]byte{7}, text)[1:], "stream": streamed.Bytes()} {
		got, err := NewDecoders(2<<20).Append([]byte{7}, frame)
		if err != nil || got[0] != 7 || !bytes.Equal(got[1:], text) {
			t.Errorf("%s: %d bytes came back: %v", name, len(got), err)
		}
		if _, err := NewDecoders(uint64(len(text)-1)).Append(nil, frame); err == nil {
			t.Errorf("%s: a frame over the limit was read", name)
		}
	}
}
