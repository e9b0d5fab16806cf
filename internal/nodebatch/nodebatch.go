// Package nodebatch compresses many tree nodes together, for a boat's downlink.
package nodebatch

import (
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/chunk"
	"tidewater/internal/wire"
)

const (
	codecRows = 1
	maxRaw    = chunk.MaxSize + 8<<20
	maxNodes  = 1 << 17
)

var (
	encoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(2<<20))
		return e
	}}
	decoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxRaw))
		return d
	}}
)

// Encode packs chunks of any kind, of which there must be at least one. Some may be empty.
func Encode(nodes [][]byte) []byte {
	size := 0
	for _, n := range nodes {
		size += len(n) + 4
	}
	raw := make([]byte, 0, size)
	for _, n := range nodes {
		raw = wire.AppendBytes(raw, n)
	}
	e := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(e)
	return e.EncodeAll(raw, append(make([]byte, 0, size/4), codecRows))
}

// Decode returns what Encode was given.
func Decode(batch []byte) (nodes [][]byte, err error) {
	if len(batch) == 0 || batch[0] != codecRows {
		return nil, errors.New("a batch of nodes has an unknown codec")
	}
	d := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(d)
	raw, err := d.DecodeAll(batch[1:], nil)
	if err != nil {
		return nil, fmt.Errorf("a batch of nodes: %w", err)
	}
	in := wire.NewReader(raw)
	for len(nodes) == 0 || in.Len() > 0 && len(nodes) < maxNodes {
		nodes = append(nodes, in.Bytes())
	}
	if err := in.Close(); err != nil {
		return nil, fmt.Errorf("a batch of nodes: %w", err)
	}
	return nodes, nil
}
