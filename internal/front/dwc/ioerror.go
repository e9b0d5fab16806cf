package dwc

import (
	"errors"
	"io"
	"sync/atomic"
	"syscall"
)

// An ioWatch holds an I/O error on an import's files. Parsers take one for damage, or pass over it when they only peek.
type ioWatch struct{ first atomic.Pointer[error] }

// or returns the I/O error in place of a failure, if there has been one.
func (m *ioWatch) or(err error) error {
	if first := m.first.Load(); first != nil && err != nil {
		return *first
	}
	return err
}

// read fails for good once one has met an I/O error.
func (m *ioWatch) read(f func() (int, error)) (int, error) {
	if first := m.first.Load(); first != nil {
		return 0, *first
	}
	n, err := f()
	if errors.Is(err, syscall.EIO) {
		m.first.CompareAndSwap(nil, new(err))
	}
	return n, err
}

// A watchedFile tells an ioWatch of its errors.
type watchedFile struct {
	file  io.ReaderAt
	watch *ioWatch
}

func (w watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	return w.watch.read(func() (int, error) { return w.file.ReadAt(b, offset) })
}
