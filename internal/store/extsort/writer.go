package extsort

import "fmt"

// A Writer adds rows to a set. Use one per goroutine.
type Writer struct {
	set     *Set
	buffer  *buffer
	packing *packing // nil unless it serves a BlockWriter
	charged int64    // bytes counted against the budget
	sharing bool     // counted among the writers that split the budget
	err     error
}

// NewWriter returns a writer whose rows are all in the set once it is closed.
// Some may be there sooner.
func (s *Set) NewWriter() *Writer { return &Writer{set: s, buffer: new(buffer)} }

// Add copies a row. A nil value reads back as nil, and an empty one as empty.
// After an error the set lacks rows, and every later call fails too.
func (w *Writer) Add(key, value []byte) error {
	if w.err != nil {
		return w.err
	}
	if w.buffer.add(key, value) {
		return nil
	}
	if w.err = w.makeRoom(); w.err == nil {
		w.buffer.growFor(w.set.space, key, value, w.sharing)
		w.chargeTo(w.buffer.size())
		w.buffer.add(key, value)
	}
	return w.err
}

func (w *Writer) makeRoom() error {
	sp := w.set.space
	if !w.sharing && w.buffer.size() >= pageSize {
		w.sharing = true
		w.set.charge(0, 1)
	}
	if held := w.buffer.size(); sp.mustSpill(held) {
		var sh *sheet
		var err error
		if sp.canSpare(held) {
			sh, err = sp.keep(w.buffer)
		} else {
			sh, err = sp.writeFile([]*sheet{w.buffer.sheet()})
		}
		if err == nil {
			err = w.publish(sh)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// publish adds sh, which holds the buffer's rows, to the set.
func (w *Writer) publish(sh *sheet) error {
	rows, bytes := int64(len(w.buffer.entries)), w.buffer.bytes
	if p := w.packing; p != nil {
		sh.newUnpacker, sh.first, rows, bytes, p.rows, p.bytes = p.newUnpacker, p.first, p.rows, p.bytes, 0, 0
	}
	w.set.rows.Add(rows)
	w.set.bytes.Add(bytes)
	if sh.file != nil {
		w.buffer.recycle(w.set.space)
	} else {
		w.buffer = new(buffer)
	}
	w.chargeTo(0)
	return w.set.put(nil, sh)
}

func (w *Writer) chargeTo(size int64) {
	w.set.charge(size-w.charged, 0)
	w.charged = size
}

// Close adds the remaining rows to the set. Closing again repeats the result.
func (w *Writer) Close() error {
	if w.buffer != nil {
		w.finish()
	}
	if w.err == errWriterDone {
		return nil
	}
	return w.err
}

// errWriterDone is ErrClosed for a writer whose own Close succeeded.
var errWriterDone = fmt.Errorf("adding a row: %w", ErrClosed)

func (w *Writer) finish() {
	if w.err == nil && len(w.buffer.entries) > 0 {
		var sh *sheet
		if sh, w.err = w.set.space.keep(w.buffer); w.err == nil {
			w.err = w.publish(sh)
		}
	}
	w.chargeTo(0)
	if w.sharing {
		w.set.charge(0, -1)
	}
	w.buffer = nil
	if w.err == nil {
		w.err = errWriterDone
	}
}
