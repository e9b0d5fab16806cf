package ask_test

import (
	"context"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	. "tidewater/test/harness"
)

func TestALogBesideAnotherBoatGetsNoSecondTimeout(t *testing.T) {
	t.Parallel()
	const lost = 10 * time.Minute
	f := NewFleet(t, 1, 4)
	f.Load(10)
	boat, other := f.Join("boat").MustServe(ServeOptions{ManualSync: true}), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	f.CutOff(true)
	boat.SyncWith(other.Addr())
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	command, ended := op.Begin(WithTimeout(ctx, 2*lost)), make(chan error)
	op.Charge(command, lost)
	go func() { _, err := boat.Log(command, f.Loaded, 10); ended <- err }()
	for op.Sleep(ctx, 10*time.Millisecond) == nil {
		if op.Read(command).Lost < lost {
			t.Error("nobody has answered, and that has set the clock back")
			break
		}
	}
	cancel()
	t.Log(<-ended)
}
