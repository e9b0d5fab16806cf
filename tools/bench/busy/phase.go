//go:build linux

package busy

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
)

// A kind says what happens in a phase.
type kind struct {
	call   func(*boat, context.Context) (seconds float64, err error) // nil for no calls
	change func(*bench, context.Context) error                       // to the roster, at the start; may be nil
}

var kinds = map[string]kind{
	"steady": {call: (*boat).call},
	"grow":   {call: (*boat).call, change: (*bench).grow},
	"retire": {call: (*boat).call, change: (*bench).retire},
	"flood":  {call: (*boat).handOver},
	"rest":   {},
}

// A phase is one row of the report. It lasts until all that was committed in it is settled.
type phase struct {
	kind
	name                   string
	seconds, changeSeconds float64

	mu    sync.Mutex
	calls []float64 // the seconds of each sync

	samples                    int
	meanDisk                   float64
	mostDisk, backlog, peakRSS int64
}

func (b *bench) runPhase(ctx context.Context, p *phase) error {
	for _, station := range b.shore {
		station.ResetPeak()
	}
	start := time.Now()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	work, ctx := errgroup.WithContext(ctx) // which ends with the work
	var sampler sync.WaitGroup
	defer sampler.Wait()
	sampler.Go(func() {
		for going := true; going; going = cli.Sleep(ctx, 2*time.Second) {
			if p.sample(ctx, b.stationsNow()); float64(p.mostDisk) > b.maxDisk*1e9 {
				abort(fmt.Errorf("the stations' folders passed %g GB: give a higher --max-disk, or a longer --every", b.maxDisk))
			}
		}
	})
	var changed atomic.Bool
	work.Go(func() (err error) {
		if p.change != nil {
			err = p.change(b, ctx)
			p.changeSeconds = time.Since(start).Seconds()
		}
		if changed.Store(true); err == nil {
			cli.Sleep(ctx, b.length-time.Since(start))
		}
		return err
	})
	for _, t := range b.boats {
		work.Go(func() error {
			return p.sail(ctx, t, b.every, func() bool { return time.Since(start) < b.length || !changed.Load() })
		})
	}
	err := work.Wait()
	p.seconds = time.Since(start).Seconds()
	return err
}

// sail has a boat commit and call again and again while the phase is open, and then see its commits settled.
func (p *phase) sail(ctx context.Context, t *boat, every time.Duration, open func() bool) error {
	for going := p.call != nil; going; going = open() {
		next := time.Now().Add(every)
		if err := t.rewrite(ctx); err != nil {
			return err
		}
		seconds, err := p.call(t, ctx)
		if err != nil {
			return err
		}
		p.mu.Lock()
		p.calls = append(p.calls, seconds)
		p.mu.Unlock()
		cli.Sleep(ctx, time.Until(next))
	}
	_, err := t.call(ctx)
	return err
}

func (p *phase) sample(ctx context.Context, stations fleet.Fleet) {
	var disk int64
	for _, station := range stations {
		disk += fleet.Measure(station.Dir).OnDisk
	}
	p.samples++
	p.meanDisk += (float64(disk) - p.meanDisk) / float64(p.samples)
	p.mostDisk, p.peakRSS = max(p.mostDisk, disk), max(p.peakRSS, stations.Usage().PeakMemory)
	status, _ := stations[0].Do(ctx, "status") // one that fails adds nothing
	p.backlog = max(p.backlog, status.Unsettled)
}

func (p *phase) row() string {
	var median, worst float64
	if slices.Sort(p.calls); len(p.calls) > 0 {
		median, worst = p.calls[len(p.calls)/2], slices.Max(p.calls)
	}
	return fmt.Sprintf("%s\t%.0f\t%.1f\t%.1f\t%.1f\t%.0f\t%d\t%.0f\t%d\t%d", p.name, p.seconds, float64(len(p.calls))*60/p.seconds,
		median, worst, p.changeSeconds, p.backlog, p.meanDisk/1e6, p.mostDisk/1e6, p.peakRSS>>20)
}

func printPhases(out io.Writer, phases []*phase) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "\t\tcalls a\tsync, s\t\troster,\tmost\tdisk, MB\t\tpeak,")
	fmt.Fprintln(w, "phase\ts\tminute\tmedian\tworst\ts\tunsettled\tmean\tmost\tMiB")
	for _, p := range phases {
		fmt.Fprintln(w, p.row())
	}
	return w.Flush()
}
