package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/nodebatch"
	"tidewater/internal/store/chunk"
)

// A codec is both ends of one stream.
type codec struct {
	batchBytes int
	encode     func(nodes [][]byte) []byte
	decode     func(batch []byte) ([][]byte, error)
}

func newCodec(spec string) (codec, error) {
	name, size, _ := strings.Cut(spec, ":")
	if name == "stored" {
		return stored(), nil
	}
	kib, err := strconv.Atoi(size)
	if err == nil && name == "columns" {
		return codec{kib << 10, new(nodebatch.Encoder).Encode, new(nodebatch.Decoder).Decode}, nil
	}
	if err == nil && name == "fresh" { // columns, with nothing remembered between batches
		return codec{
			batchBytes: kib << 10,
			encode:     func(nodes [][]byte) []byte { return new(nodebatch.Encoder).Encode(nodes) },
			decode:     func(batch []byte) ([][]byte, error) { return new(nodebatch.Decoder).Decode(batch) },
		}, nil
	}
	level, badLevel := strconv.Atoi(strings.TrimPrefix(name, "zstd"))
	if err != nil || badLevel != nil {
		return codec{}, fmt.Errorf("unknown codec %q: see -help", spec)
	}
	return rows(level, kib<<10)
}

// stored sends each node as a frame. Its times include a SHA-256 at each end,
// and a station pays for the encoding only if it holds the node as a delta.
func stored() codec {
	var hash chunk.Hash
	return codec{
		encode: func(nodes [][]byte) []byte {
			frame := chunk.Pack(chunk.New(nodes[0]), chunk.Chunk{})
			hash = frame.Hash
			return frame.Body
		},
		decode: func(body []byte) ([][]byte, error) {
			c, err := chunk.Unpack(chunk.Frame{Hash: hash, Body: body})
			return [][]byte{c.Data}, err
		},
	}
}

// rows compresses each batch's canonical bytes together.
func rows(level, batchBytes int) (codec, error) {
	w, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.EncoderLevelFromZstd(level)), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	if err != nil {
		return codec{}, err
	}
	r, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	var raw []byte
	return codec{
		batchBytes: batchBytes,
		encode: func(nodes [][]byte) []byte {
			raw = raw[:0]
			for _, n := range nodes {
				raw = wire.AppendBytes(raw, n)
			}
			return w.EncodeAll(raw, nil)
		},
		decode: func(batch []byte) (nodes [][]byte, err error) {
			all, err := r.DecodeAll(batch, nil)
			for in := wire.NewReader(all); in.Len() > 0; {
				nodes = append(nodes, in.Bytes())
			}
			return nodes, err
		},
	}, err
}
