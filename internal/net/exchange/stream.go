package exchange

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/model/nodebatch"
	"tidewater/internal/net/link"
	"tidewater/internal/net/partial"
	"tidewater/internal/store/chunk"
)

// Nodes travel in one of three forms. From a boat, each goes as it is stored, which
// costs neither end a compression. Between stations, stored frames go in bundles. To a boat,
// whose link is the scarce thing, many nodes are decoded, and compressed together by column.

// A receiver returns the next node of a walk, which must have the given hash,
// with its stored form if it came in that.
type receiver func(chunk.Hash) (frame chunk.Frame, c chunk.Chunk, held bool, err error)

// sendFrame writes a length and a body. An empty one marks a lacking node.
func sendFrame(w io.Writer, body []byte) error {
	if _, err := w.Write(binary.AppendUvarint(nil, uint64(len(body)))); err != nil {
		return err
	}
	_, err := w.Write(body)
	return err
}

type byteStream interface {
	io.Reader
	io.ByteReader
}

func readLength(in byteStream) (int, error) {
	n, err := binary.ReadUvarint(in)
	if err == nil && n > link.MaxMessage {
		return 0, fmt.Errorf("it announced a frame of %d bytes", n)
	}
	return int(n), err
}

func readFrame(in byteStream) ([]byte, error) {
	if r, ok := in.(*resumer); ok {
		return r.readFrame()
	}
	n, err := readLength(in)
	if err != nil || n == 0 {
		return nil, err
	}
	body := make([]byte, n)
	_, err = io.ReadFull(in, body)
	return body, err
}

// bundleBytes is how much of a walk is compressed together.
const bundleBytes = 256 << 10

// A bundleSender sends the bodies of frames in bundles. It must be flushed.
type bundleSender struct {
	to     io.Writer
	bundle chunk.Bundle
}

// send queues a body, or with nil, the mark that a node is lacking. The receiver knows the hash.
func (b *bundleSender) send(body []byte) error {
	if b.bundle.Add(chunk.Frame{Body: body}); b.bundle.Len() < bundleBytes {
		return nil
	}
	return b.flush()
}

func (b *bundleSender) flush() error {
	if b.bundle.Len() == 0 {
		return nil
	}
	return sendFrame(b.to, b.bundle.Seal())
}

// bundleReceiver calls busy for each empty bundle, which says that the walk waits its turn.
func bundleReceiver(in byteStream, busy func()) receiver {
	var bodies [][]byte
	var bundles chunk.Unbundler
	return bodyReceiver(func() (body []byte, err error) {
		if len(bodies) == 0 {
			sealed, err := readFrame(in)
			for ; err == nil && len(sealed) == 0; sealed, err = readFrame(in) {
				busy()
			}
			if err == nil {
				err = bundles.Each(sealed, func(f chunk.Frame) error {
					bodies = append(bodies, slices.Clone(f.Body))
					return nil
				})
			}
			if err != nil || len(bodies) == 0 {
				return nil, err
			}
		}
		body, bodies = bodies[0], bodies[1:]
		return body, nil
	})
}

func frameReceiver(in byteStream) receiver {
	return bodyReceiver(func() ([]byte, error) { return readFrame(in) })
}

func bodyReceiver(next func() (body []byte, err error)) receiver {
	return func(h chunk.Hash) (frame chunk.Frame, c chunk.Chunk, held bool, err error) {
		frame.Hash = h
		if frame.Body, err = next(); err != nil || len(frame.Body) == 0 {
			return frame, c, false, err
		}
		if c, err = chunk.Unpack(frame); err != nil {
			return frame, c, false, wrongChunk(h)
		}
		return frame, c, true, nil
	}
}

func batchReceiver(in byteStream) receiver {
	var nodes [][]byte
	var decoder nodebatch.Decoder
	return func(h chunk.Hash) (frame chunk.Frame, c chunk.Chunk, held bool, err error) {
		if len(nodes) == 0 {
			batch, err := readFrame(in)
			if err == nil {
				nodes, err = decodeBatch(&decoder, batch)
			}
			if err != nil {
				return frame, c, false, err
			}
		}
		data := nodes[0]
		if nodes = nodes[1:]; len(data) == 0 {
			return frame, c, false, nil
		}
		if c = chunk.New(data); c.Hash != h {
			return frame, c, false, wrongChunk(h)
		}
		return frame, c, true, nil
	}
}

// Batches start small, so that the link is busy at once, and grow until their
// headers cost little. The codec remembers earlier ones, so larger gain nothing.
const (
	firstBatchBytes = 64 << 10
	maxBatchBytes   = 512 << 10
	batchWait       = 50 * time.Millisecond // for more nodes, while the link is idle
	batchesAhead    = 8
	// A broken batch is lost. So where links break, each is a share of what has gone before it, and at least leastBatchBytes.
	leastBatchBytes, batchShare = 4 << 10, 16
)

// A batchSender compresses each batch of nodes while earlier ones are being written.
type batchSender struct {
	ctx     context.Context
	writer  *errgroup.Group
	encoded chan []byte

	mu      sync.Mutex
	encoder nodebatch.Encoder
	nodes   [][]byte
	bytes   int
	limit   int
	fine    bool // see leastBatchBytes
	before  int  // bytes of the nodes in earlier batches
}

// newBatchSender returns one for a boat that has some starts. It is fine if that asks for it, or its link is slow.
func newBatchSender(ctx context.Context, s *link.Stream, starts []partial.Prefix, fine bool) *batchSender {
	b := &batchSender{encoded: make(chan []byte, batchesAhead), limit: firstBatchBytes, fine: fine || s.Lag() > 0}
	if b.fine {
		b.limit = leastBatchBytes
	}
	b.writer, b.ctx = errgroup.WithContext(ctx)
	b.writer.Go(func() error {
		idle := time.NewTicker(batchWait)
		defer idle.Stop()
		for {
			select {
			case batch, ok := <-b.encoded:
				if !ok {
					return nil
				} else if batch == nil {
					continue
				}
				if err := sendFrame(s, lessStart(batch, starts)); err != nil {
					return err
				}
				if err := s.Flush(); err != nil {
					return err
				}
				idle.Reset(batchWait)
			case <-idle.C:
				// Only this goroutine empties the queue. So it must wait neither for room there, nor for send, which may be doing that.
				if b.mu.TryLock() {
					if len(b.encoded) == 0 && len(b.nodes) > 0 {
						b.encoded <- b.encode()
					}
					b.mu.Unlock()
				}
			}
		}
	})
	return b
}

// send queues a node, or with nil, the mark that one is lacking.
func (b *batchSender) send(node []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(node) >= aloneBytes {
		return cmp.Or(b.flush(), b.queueBatch(encodeAlone(node)))
	}
	b.nodes, b.bytes = append(b.nodes, node), b.bytes+len(node)+len(chunk.Hash{})
	if b.bytes < b.limit {
		return nil
	}
	if b.before += b.bytes; b.fine {
		b.limit = min(max(b.before/batchShare, leastBatchBytes), maxBatchBytes)
	} else {
		b.limit = min(2*b.limit, maxBatchBytes)
	}
	return b.flush()
}

func (b *batchSender) flush() error {
	if len(b.nodes) == 0 {
		return nil
	}
	return b.queueBatch(b.encode())
}

func (b *batchSender) encode() []byte {
	batch := b.encoder.Encode(b.nodes)
	b.nodes, b.bytes = nil, 0
	return batch
}

func (b *batchSender) queueBatch(batch []byte) error {
	err := b.queue(batch)
	for i := 0; len(batch) > 2*maxBatchBytes/batchesAhead && i <= batchesAhead && err == nil; i++ {
		err = b.queue(nil) // so that no other huge node is read before this one has gone
	}
	return err
}

func (b *batchSender) queue(batch []byte) error {
	select {
	case b.encoded <- batch:
		return nil
	case <-b.ctx.Done():
		return context.Cause(b.ctx)
	}
}

// close sends what is queued.
func (b *batchSender) close() error {
	b.mu.Lock()
	_ = b.flush() // it fails only if the writer has
	close(b.encoded)
	b.mu.Unlock()
	return b.writer.Wait()
}
