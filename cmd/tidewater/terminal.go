package main

import (
	"fmt"
	"io"
	"os"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// An output is stdout or stderr.
type output interface {
	io.Writer
	Fd() uintptr
}

func isTerminal(f output) bool { return term.IsTerminal(int(f.Fd())) }

// guarded keeps what other members wrote from driving a terminal. Files and pipes get the exact bytes.
func guarded(f *os.File) output {
	if isTerminal(f) {
		return &escaper{output: f}
	}
	return f
}

// An escaper spells out control characters as JSON does, but for tabs and line feeds.
type escaper struct {
	output
	mu   sync.Mutex
	held []byte // the start of a character whose end is yet to come
}

func (e *escaper) Write(p []byte) (int, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	var safe []byte
	for e.held = append(e.held, p...); utf8.FullRune(e.held); {
		r, size := utf8.DecodeRune(e.held)
		if e.held = e.held[size:]; unicode.IsControl(r) && r != '\n' && r != '\t' {
			safe = fmt.Appendf(safe, `\u%04x`, r)
		} else {
			safe = utf8.AppendRune(safe, r)
		}
	}
	if _, err := e.output.Write(safe); err != nil {
		return 0, err
	}
	return len(p), nil
}
