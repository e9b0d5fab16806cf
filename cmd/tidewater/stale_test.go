package main

import (
	"context"
	"os"
	"syscall"
	"testing"

	"tidewater"
)

type failingStatus struct{ tidewater.DB }

func (failingStatus) OwnStatus(context.Context) (tidewater.Status, error) {
	return tidewater.Status{}, syscall.EIO
}

func TestCheckStale_withoutAStatus(t *testing.T) {
	a := &app{stderr: os.Stderr}
	if a.checkStale(t.Context(), failingStatus{}, ""); a.stale == nil {
		t.Error("the head passes for current")
	}
}
