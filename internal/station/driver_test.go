package station

import (
	"context"
	"runtime"
	"testing"

	"tidewater/internal/station/builder"
	"tidewater/internal/station/flight"
	"tidewater/internal/station/task"
)

// A step may end a job, and then needs a goroutine in which to wait for the job's own steps.
func TestAStationDoesNotCloseInTheMiddleOfAStep(t *testing.T) {
	s := new(Station)
	s.ctx, s.stop = context.WithCancel(t.Context())
	s.tasks, s.builder, s.flights, s.driver = &task.Group{Ctx: s.ctx}, new(builder.Builder), new(flight.Runner), newDriver(s)
	closed := make(chan struct{})
	s.driver.mu.Lock()
	go func() {
		defer close(closed)
		s.Close()
	}()
	for range 10_000 {
		if runtime.Gosched(); !s.spawn(func(context.Context) {}) {
			t.Error("a step can't start a goroutine")
			break
		}
	}
	s.driver.mu.Unlock()
	<-closed
}
