package dwc

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestScratch_FailsIfItCannotFlush(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	s, value := newScratch(1), strings.Repeat("x", 1<<10)
	for i := 0; s.disk == nil && s.err == nil; i++ {
		s.set("early "+strconv.Itoa(i), "")
	}
	if err := os.RemoveAll(s.dir); err != nil || s.err != nil { // no file can be made there, as on a full disk
		t.Fatal(err, s.err)
	}
	steps := make(chan struct{})
	go func() {
		defer close(steps)
		for i := 0; s.err == nil; i++ {
			s.set(strconv.Itoa(i), value)
			steps <- struct{}{}
		}
	}()
	for goesOn := true; goesOn; {
		select {
		case _, goesOn = <-steps:
		case <-time.After(5 * time.Second):
			t.Fatal("it neither goes on nor fails")
		}
	}
}
