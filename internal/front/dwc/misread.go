package dwc

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"syscall"
)

// A misread holds an I/O error on an import's files. Parsers take one for damage, or pass over it when they only peek.
type misread struct{ first atomic.Pointer[error] }

type misreadKey struct{}

// misreadOf returns the misread of the import that ctx belongs to, or a new one.
func misreadOf(ctx context.Context) *misread {
	if m, ok := ctx.Value(misreadKey{}).(*misread); ok {
		return m
	}
	return new(misread)
}

// or returns the I/O error in place of a failure, if there has been one.
func (m *misread) or(err error) error {
	if first := m.first.Load(); first != nil && err != nil {
		return *first
	}
	return err
}

// read fails for good once one has met an I/O error.
func (m *misread) read(f func() (int, error)) (int, error) {
	if first := m.first.Load(); first != nil {
		return 0, *first
	}
	n, err := f()
	if errors.Is(err, syscall.EIO) {
		m.first.CompareAndSwap(nil, new(err))
	}
	return n, err
}

// A watchedFile tells a misread of its errors.
type watchedFile struct {
	file    io.ReaderAt
	misread *misread
}

func (w watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	return w.misread.read(func() (int, error) { return w.file.ReadAt(b, offset) })
}
