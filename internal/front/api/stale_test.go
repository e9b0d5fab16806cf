package api

import (
	"context"
	"net/http/httptest"
	"syscall"
	"testing"

	"tidewater"
)

type failingStatus struct{ tidewater.DB }

func (failingStatus) OwnStatus(context.Context) (tidewater.Status, error) {
	return tidewater.Status{}, syscall.EIO
}

func TestStale_withoutAStatus(t *testing.T) {
	s := &server{db: failingStatus{}}
	if s.stale(httptest.NewRequest("GET", "/", nil), "root") == nil {
		t.Error("the head passes for current")
	}
}
