//go:build linux

package portcall

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"tidewater/tools/internal/cli"
)

// scheduleOutage cuts a boat's link in the middle of its call. It returns a function that
// calls the outage off.
func (b *bench) scheduleOutage(t *boat) (cancel func()) {
	at := cmp.Or(b.OutageAt, transferTime(t.U, b.Up)/2)
	cut := time.AfterFunc(at, func() { t.machine.Cut(true) })
	restore := time.AfterFunc(at+b.Outage, func() { t.machine.Cut(false) })
	return func() {
		t.Outage = !cut.Stop()
		restore.Stop()
		t.machine.Cut(false)
	}
}

// killAtPeak kills a station as the uploads end, and returns its name. It is an error if
// the calls end first, as their figures would then pass for those of a fault.
func (b *bench) killAtPeak(ctx context.Context, upload time.Duration, meter *meter) (string, error) {
	tooLate := errors.New("the calls ended before the kill was due: give an earlier --kill-at")
	if !cli.Sleep(ctx, cmp.Or(b.KillAt, upload+time.Second)) {
		return "", tooLate
	}
	i, err := b.victim(ctx, meter)
	if ctx.Err() != nil {
		return "", tooLate
	}
	if err != nil {
		return "", err
	}
	p := b.shore.Fleet[i]
	meter.retire(i)
	b.shore.machines[i].Cut(b.Silent)
	log.Printf("killing %s (%s) %.1f s after link up", p.Name(), b.Kill, time.Since(meter.start).Seconds())
	b.killed = p
	return p.Name(), p.Kill()
}

// victim returns the coordinator, or else the other station that has worked hardest in this wave.
func (b *bench) victim(ctx context.Context, meter *meter) (int, error) {
	states, err := b.shore.Do(ctx, "status")
	if err != nil {
		return 0, err
	}
	used, victim := meter.read(), -1
	for i, s := range states {
		coordinates := s.Peer == s.Coordinator
		if coordinates == (b.Kill == "coordinator") && (victim < 0 || used[i].CPU > used[victim].CPU) {
			victim = i
		}
	}
	if victim < 0 {
		return 0, fmt.Errorf("by their status, none of the stations is a %s to kill", b.Kill)
	}
	return victim, nil
}

// restoreShore restarts the station that was killed. Any other that is down has crashed.
func (b *bench) restoreShore(ctx context.Context) error {
	if p := b.killed; p != nil {
		b.killed = nil
		for _, m := range b.shore.machines {
			m.Cut(false)
		}
		if err := p.Serve(ctx); err != nil {
			return err
		}
	}
	if b.shore.Crashes() != nil {
		return errors.New("a station ended by itself during the calls")
	}
	return nil
}
