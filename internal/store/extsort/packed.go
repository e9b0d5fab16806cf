package extsort

import (
	"bytes"
	"errors"
)

// ErrUnordered reports packed rows that can't be read in key order.
var ErrUnordered = errors.New("packed rows are out of order")

// An Unpacker reads the rows of packed blocks.
type Unpacker interface {
	// Start begins a block, which doesn't change until the next Start or Close.
	Start(block []byte) error
	// Next returns a row that is valid until the next call, or a nil key after the block's last.
	Next() (key, value []byte, err error)
	Close()
}

// A Block is some rows in key order, packed in a form that only its Unpacker knows.
type Block struct {
	Packed      []byte
	First, Last []byte // keys
	Rows, Bytes int    // the bytes are those of the keys and values
}

// A BlockWriter adds rows to a set in blocks, which stay packed in memory or on disk. Each reader of the set
// unpacks them for itself, and holds an Unpacker for each writer whose rows it is among.
type BlockWriter struct{ w *Writer }

// packing describes the blocks in a writer's buffer, where each is the value of its last key.
type packing struct {
	newUnpacker func() Unpacker
	first, last []byte
	rows, bytes int64
}

// NewBlockWriter returns a writer whose rows are all in the set once it is closed.
func (s *Set) NewBlockWriter(newUnpacker func() Unpacker) BlockWriter {
	w := s.NewWriter()
	w.packing = &packing{newUnpacker: newUnpacker}
	return BlockWriter{w}
}

// Add copies a block, which must not begin before the one before it ends.
func (bw BlockWriter) Add(b Block) error {
	p := bw.w.packing
	if bytes.Compare(b.First, p.last) < 0 || bytes.Compare(b.Last, b.First) < 0 {
		return ErrUnordered
	} else if err := bw.w.Add(b.Last, b.Packed); err != nil {
		return err
	}
	p.last = append(p.last[:0], b.Last...)
	if p.rows == 0 {
		p.first = bytes.Clone(b.First)
	}
	p.rows, p.bytes = p.rows+int64(b.Rows), p.bytes+int64(b.Bytes)
	return nil
}

// maxUnmerged bounds the sheets that blocks may leave in a set, as those are never merged.
const maxUnmerged = 768

// Full reports whether further rows should go to a Writer instead.
func (bw BlockWriter) Full() bool {
	s := bw.w.set
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.sheets) >= maxUnmerged
}

// Close is as for a Writer.
func (bw BlockWriter) Close() error { return bw.w.Close() }

// A packedCursor reads the rows in a sheet of blocks.
type packedCursor struct {
	block       head // of the cursor over the blocks
	newUnpacker func() Unpacker
	unpacker    Unpacker // nil until a block is started
	first       []byte   // the sheet's first key
	packed      *[]byte  // scratch, shared with the reader's other cursors
	large       []byte   // a block that a file keeps apart
}

func (c *packedCursor) next(h *head) (ok bool, err error) {
	if h.promised = false; c.unpacker != nil {
		if h.key, h.value, err = c.unpacker.Next(); h.key != nil || err != nil {
			return err == nil, err
		}
	}
	if ok, err = c.start(c.block.cursor.next(&c.block)); !ok {
		return false, err
	}
	return c.next(h)
}

func (c *packedCursor) seek(h *head, lo []byte) (bool, error) {
	if c.unpacker == nil && !h.promised && bytes.Compare(c.first, lo) >= 0 {
		h.key, h.promised = c.first, true // a span may reach many sheets, of which few are read at once
		return true, nil
	}
	if c.unpacker == nil || bytes.Compare(c.block.key, lo) < 0 {
		if ok, err := c.start(c.block.cursor.seek(&c.block, lo)); !ok {
			return false, err
		}
	}
	return scanTo(c, h, lo)
}

// start begins the block that a move has reached, if any.
func (c *packedCursor) start(reached bool, err error) (bool, error) {
	if !reached {
		return false, err
	}
	block := c.block.value
	if c.block.apart != nil {
		c.large, err = c.block.apart.read(c.large, block, c.packed)
		block = c.large
	}
	if c.unpacker == nil {
		c.unpacker = c.newUnpacker()
	}
	if err == nil {
		err = c.unpacker.Start(block)
	}
	return err == nil, err
}

func (c *packedCursor) close() {
	if c.unpacker != nil {
		c.unpacker.Close()
	}
	c.block.cursor.close()
}
