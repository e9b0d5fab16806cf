package station

import (
	"errors"
	"io"
	"testing"
	"time"

	"tidewater/internal/op"
)

func TestARequestLeavesACoordinatorThatSaysNothing(t *testing.T) {
	silence := func(any) error {
		<-t.Context().Done()
		return io.EOF
	}
	ticks := 0
	stay := func(string) bool {
		ticks++
		return ticks < 1000
	}
	if _, err := followRequest(silence, time.Millisecond, stay); !errors.Is(err, op.ErrUnreachable) {
		t.Fatalf("after %d ticks: %v", ticks, err)
	}
}
