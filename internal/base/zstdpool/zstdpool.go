// Package zstdpool lends Zstandard encoders and decoders, which are dear to make. Each works on its caller's
// goroutine, and holds only buffers, which the collector takes back from an idle peer.
package zstdpool

import (
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Fast is for bytes that stay on a disk or cross a fast link, and that a hash covers.
var Fast = NewEncoders(zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
	zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))

// Encoders is a pool of encoders with the same options. It is safe for concurrent use.
type Encoders struct{ pool sync.Pool }

// NewEncoders returns a pool. Its options must be valid, or its first use panics.
func NewEncoders(options ...zstd.EOption) *Encoders {
	options = append([]zstd.EOption{zstd.WithEncoderConcurrency(1)}, options...)
	return &Encoders{sync.Pool{New: func() any { return must(zstd.NewWriter(nil, options...)) }}}
}

// Append adds src to dst, as one frame.
func (p *Encoders) Append(dst, src []byte) []byte {
	e := p.pool.Get().(*zstd.Encoder)
	defer p.pool.Put(e)
	return e.EncodeAll(src, dst)
}

// Stream writes one frame to w, of all that write gives the encoder.
func (p *Encoders) Stream(w io.Writer, write func(*zstd.Encoder)) error {
	e := p.pool.Get().(*zstd.Encoder)
	defer p.pool.Put(e)
	defer e.Reset(nil) // so that the pool doesn't hold on to w
	e.Reset(w)
	write(e)
	return e.Close()
}

// Decoders is a pool of decoders with the same options. It is safe for concurrent use.
type Decoders struct{ pool sync.Pool }

// NewDecoders returns a pool that refuses frames of more than limit bytes. Its options must be valid.
func NewDecoders(limit uint64, options ...zstd.DOption) *Decoders {
	options = append([]zstd.DOption{zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(limit)}, options...)
	return &Decoders{sync.Pool{New: func() any { return must(zstd.NewReader(nil, options...)) }}}
}

// Append adds to dst what the frames in src hold.
func (p *Decoders) Append(dst, src []byte) ([]byte, error) {
	d := p.pool.Get().(*zstd.Decoder)
	defer p.pool.Put(d)
	return d.DecodeAll(src, dst)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
