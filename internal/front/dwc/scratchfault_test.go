package dwc

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater/internal/front/scratch"
)

func TestScratch_FailsIfItCannotFlush(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	s, value := scratch.NewMap(1), strings.Repeat("x", 1<<10)
	for i := 0; s.Disk == nil && s.Err == nil; i++ {
		s.Set("early "+strconv.Itoa(i), "")
	}
	if err := os.RemoveAll(s.Dir); err != nil || s.Err != nil { // no file can be made there, as on a full disk
		t.Fatal(err, s.Err)
	}
	steps := make(chan struct{})
	go func() {
		defer close(steps)
		for i := 0; s.Err == nil; i++ {
			s.Set(strconv.Itoa(i), value)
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
