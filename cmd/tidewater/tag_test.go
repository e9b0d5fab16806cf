package main

import (
	"context"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/front/control"
)

// wiped is a station with an empty disk, which has heard from no other.
type wiped struct{ fixedStatus }

func (wiped) AwaitCaughtUp(context.Context) error { return op.Unreachable("it is catching up") }

func TestListTags_WaitsUntilCaughtUp(t *testing.T) {
	t.Parallel()
	f := folder{t, t.TempDir()}
	peer, err := control.Serve(f.dir, wiped{})
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	if stdout, stderr, status := f.run("", "tag"); status != exitUnreachable {
		t.Errorf("exit status %d: %s%s", status, stdout, stderr)
	}
}
