package station

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"tidewater/internal/station/builder"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/custody/transfer"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/flight"
	"tidewater/internal/station/task"
)

// A step may end a job, and then needs a goroutine in which to wait for the job's own steps.
func TestAStationDoesNotCloseInTheMiddleOfAStep(t *testing.T) {
	s := new(Station)
	s.ctx, s.stop = context.WithCancel(t.Context())
	s.tasks, s.builder, s.flights, s.driver = &task.Group{Ctx: s.ctx}, new(builder.Builder), new(flight.Runner), newDriver(s)
	s.custody = &custody.Custodian{Copier: new(transfer.Copier)}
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

func TestStep_aPanicEndsTheProcessEvenInAHandler(t *testing.T) {
	const inChild = "TIDEWATER_TEST_PANIC_IN_A_STEP"
	if os.Getenv(inChild) != "" {
		defer func() { _ = recover() }()
		newDriver(&Station{ctx: t.Context()}).step(epoch.Tick{}) // it has no machine
		return
	}
	child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	if said, err := child.CombinedOutput(); err == nil || !strings.Contains(string(said), "shore.(*Machine).Step") {
		t.Errorf("it ended with %v, and said:\n%s", err, said)
	}
}
