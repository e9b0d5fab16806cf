package main

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
)

func TestServeLog_DoesNotWaitForItsReader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { // which fails if all goroutines wait for good
		r, to := io.Pipe()
		defer r.Close()
		w := &impatientWriter{to: to}
		for i := range 2 * maxLogBacklog / 1000 {
			fmt.Fprintf(w, "%999d\n", i)
		}
		if len(w.backlog) > maxLogBacklog+1000 {
			t.Errorf("it holds %d bytes", len(w.backlog))
		}
		lines := bufio.NewScanner(r)
		for i := range maxLogBacklog / 1000 {
			if !lines.Scan() || lines.Text() != fmt.Sprintf("%999d", i) {
				t.Fatalf("line %d is %q", i, lines.Text())
			}
		}
	})
}
