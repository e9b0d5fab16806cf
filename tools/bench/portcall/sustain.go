//go:build linux

package portcall

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"

	"tidewater/tools/internal/fleet"
)

// rttSteps is how many round trips, from one end of --rtt to the other, successive boats cycle through.
const rttSteps = 7

// A timetable is a sustained run. Calls are due at fixed times, whether or not earlier ones have
// ended, so stations that can't keep up fall behind. To the model all the calls are one wave:
// no two correct the same record, so it doesn't matter which of the others a boat had seen.
type timetable struct {
	wave  *oracle.Wave
	start time.Time // when the first call is due

	mu     sync.Mutex
	called []*boat // those whose calls have ended
}

// ended notes that a boat's call has ended, and returns all such boats.
func (tt *timetable) ended(t *boat) []*boat {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	tt.called = append(tt.called, t)
	return slices.Clone(tt.called)
}

// sustain has a new boat call at every step of the timetable, and adds their figures to the report.
func (b *bench) sustain(ctx context.Context) error {
	n := int((b.Sustain + b.Every - 1) / b.Every)
	log.Printf("planning %d calls, one every %v", n, b.Every)
	wave, err := b.begin(slices.Repeat([]survey.Plan{{Edits: b.Edits, Corrections: b.Corrections, Moves: b.Moves}}, n))
	if err != nil {
		return err
	}
	tt := &timetable{wave: wave, start: time.Now().Add(b.Lead)}
	meter, machine := startMeter(&b.shore), fleet.ReadMachineCPU()
	watch := startWatch(ctx, &b.shore, tt.start)
	errs := b.callInTurn(ctx, tt)
	result := waveReport{Seconds: time.Since(meter.start).Seconds()}
	result.MachineBusy, result.EmulatorCPU = fleet.ReadMachineCPU().Since(machine)

	_, unsettled := b.shore.AwaitReplicated(ctx, b.timeout)
	unwatched := watch.stop()
	result.QuietSeconds, result.Stations = time.Since(meter.start).Seconds(), meter.read()
	for i := range result.Stations {
		result.Stations[i].Add(fleet.Usage{PeakMemory: watch.peaks[i]})
	}
	b.report.Waves, b.report.Samples = []waveReport{result}, watch.samples
	if err := errors.Join(errs, unsettled, unwatched, context.Cause(ctx)); err != nil {
		return err
	}
	return b.end(ctx, wave)
}

// callInTurn sends each boat to sea --lead before its call is due. A call that fails is
// noted in its figures; the others go on.
func (b *bench) callInTurn(ctx context.Context, tt *timetable) error {
	errs := make([]error, len(tt.wave.Scripts))
	var voyages sync.WaitGroup
	for i, script := range tt.wave.Scripts {
		due := time.Duration(i) * b.Every
		if !cli.Sleep(ctx, time.Until(tt.start.Add(due-b.Lead))) {
			break
		}
		c := &call{Wave: 1, Shape: b.shapeOf(i), DueSeconds: due.Seconds()}
		var afloat group
		t, err := b.launchBoat(&afloat, c, script, i, b.RTT.spread(i%rttSteps, rttSteps))
		if err != nil {
			errs[i] = err
			break
		}
		t.index, b.report.Calls = i, append(b.report.Calls, c)
		voyages.Go(func() {
			if err := b.voyage(ctx, tt, t, tt.start.Add(due)); err != nil {
				t.fail(err)
				errs[i] = errors.Join(fmt.Errorf("%s: %w", t.Name(), err), afloat.Crashes())
				log.Print(errs[i])
			}
			errs[i] = errors.Join(errs[i], afloat.close(b.logs, false))
		})
	}
	voyages.Wait()
	return errors.Join(errs...)
}

// voyage is a boat's whole life: it gets ready, calls when it is due, and has its answer checked.
func (b *bench) voyage(ctx context.Context, tt *timetable, t *boat, due time.Time) error {
	expected := tt.wave.All()
	clear(expected[t.index+1:])
	if err := b.chooseQuery(tt.wave, expected, t); err != nil {
		return err
	}
	if err := b.putToSea(ctx, t); err != nil {
		return err
	}
	if err := b.work(ctx, t); err != nil {
		return err
	}
	t.LateSeconds = max(time.Since(due).Seconds(), 0)
	if !cli.Sleep(ctx, time.Until(due)) {
		return context.Cause(ctx)
	}
	if err := b.makeCall(ctx, t); err != nil {
		return err
	}
	if err := b.check(ctx, tt.wave, t, tt.ended(t)); err != nil {
		return err
	}
	log.Printf("%s: %.1f s, %.1f over 1.5 F, %.0f late; %d results, all right", t.Name(), t.Seconds, excess(t.call), t.LateSeconds, t.Results)
	return nil
}
