package main

import (
	"fmt"
	"testing"

	"tidewater"
)

// To hold a folder for as long as a command waits for it would take half a minute.
func TestFollow_outlastsWhatPasses(t *testing.T) {
	for err, want := range map[error]bool{
		tidewater.ErrUnreachable: true, tidewater.ErrBusy: true, tidewater.ErrBadInput: false, tidewater.ErrCollected: false,
	} {
		if got := mayPass(fmt.Errorf("a batch: %w", err)); got != want {
			t.Errorf("a feed goes on after %q: %v", err, got)
		}
	}
}
