//go:build linux

package portcall

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"slices"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
)

const (
	sampleEvery   = 2 * time.Second
	samplesPerLog = 30
)

// A sample is the stations at one moment of a sustained run.
type sample struct {
	Seconds     float64 `json:"seconds"`        // since the first call was due
	Unsettled   int64   `json:"unsettled_runs"` // at the station that has most
	Behind      int     `json:"behind"`         // stations that don't hold all that they should
	DiskBytes   int64   `json:"disk_bytes"`     // of all together
	fleet.Usage         // of all together since the sample before, with the highest peak
}

// A watch samples the stations until it is stopped. Only then may its fields be read.
type watch struct {
	shore   *group
	start   time.Time
	last    []fleet.Usage
	peaks   []int64 // each station's; the kernel's own start again at every sample
	samples []sample
	stop    func() error // returns the first error of any sample
}

func startWatch(ctx context.Context, shore *group, start time.Time) *watch {
	w := &watch{shore: shore, start: start, peaks: make([]int64, len(shore.Fleet))}
	for _, p := range shore.Fleet {
		w.last = append(w.last, p.Usage())
	}
	during, over := context.WithCancel(ctx)
	done := make(chan error)
	go func() {
		var first error
		for going := true; going; {
			going = cli.Sleep(during, sampleEvery)
			if err := w.sample(ctx); err != nil && first == nil {
				first = errors.Join(errors.New("a station gave no status"), err)
				log.Print(first)
			}
		}
		done <- first
	}()
	w.stop = func() error { over(); return <-done }
	return w
}

func (w *watch) sample(ctx context.Context) error {
	states := make([]fleet.Report, len(w.last))
	err := w.shore.Each(ctx, func(ctx context.Context, i int, p *fleet.Peer) (err error) {
		states[i], err = p.Do(ctx, "status")
		return err
	})
	if err != nil {
		return err
	}
	s := sample{Seconds: time.Since(w.start).Seconds()}
	for i, p := range w.shore.Fleet {
		now := p.Usage()
		p.ResetPeak()
		s.Add(now.Since(w.last[i]))
		w.last[i], w.peaks[i] = now, max(w.peaks[i], now.PeakMemory)
		s.Unsettled = max(s.Unsettled, states[i].Unsettled)
		s.DiskBytes += states[i].DiskBytes
		if !states[i].Replicated {
			s.Behind++
		}
	}
	if w.samples = append(w.samples, s); len(w.samples)%samplesPerLog == 0 {
		log.Printf("stations: %d runs unsettled, %d behind, %.0f MB on disk, peak so far %.0f MiB",
			s.Unsettled, s.Behind, mb(s.DiskBytes), mib(slices.Max(w.peaks)))
	}
	return nil
}

// A period is one --slice of a sustained run: the calls due in it, and the stations meanwhile.
type period struct {
	FromSeconds   float64 `json:"from_seconds"`
	Calls         int     `json:"calls"` // that were right
	Large         summary `json:"large"`
	MeanUnsettled float64 `json:"mean_unsettled_runs"`
	MostUnsettled int64   `json:"most_unsettled_runs"`
	DiskBytes     int64   `json:"disk_bytes"` // at its end
	fleet.Usage
	samples int
}

// periods slices a sustained run. The first period takes in the lead, and the last runs until all is replicated.
func (r *report) periods() []period {
	o := r.Options
	periods := make([]period, (o.Sustain+o.Slice-1)/o.Slice)
	at := func(seconds float64) int { return min(max(int(seconds/o.Slice.Seconds()), 0), len(periods)-1) }
	for _, s := range r.Samples {
		p := &periods[at(s.Seconds)]
		p.Add(s.Usage)
		p.samples++
		p.MeanUnsettled += (float64(s.Unsettled) - p.MeanUnsettled) / float64(p.samples)
		p.MostUnsettled, p.DiskBytes = max(p.MostUnsettled, s.Unsettled), s.DiskBytes
	}
	for i := range periods {
		calls := slices.DeleteFunc(r.succeeded(false), func(c *call) bool { return at(c.DueSeconds) != i })
		p := &periods[i]
		p.FromSeconds, p.Calls, p.Large = float64(i)*o.Slice.Seconds(), len(calls), summarise(calls, figures(o, false))
	}
	return periods
}

func (r *report) printPeriods(w io.Writer) {
	fmt.Fprintln(w, "\nfrom\tcalls\tp50, s\tworst, s\tworst - 1.5 F\tunsettled, mean\tmost\ton disk, MB\twritten, MB\tCPU, s\tpeak, MiB")
	for _, p := range r.Periods {
		fmt.Fprintf(w, "%v\t%d\t%.1f\t%.1f\t%.1f\t%.2f\t%d\t%.0f\t%.0f\t%.0f\t%.0f\n",
			time.Duration(p.FromSeconds*float64(time.Second)), p.Calls, p.Large["seconds"].P50, p.Large["seconds"].Worst, p.Large["excess_seconds"].Worst,
			p.MeanUnsettled, p.MostUnsettled, mb(p.DiskBytes), mb(p.Written), p.CPU, mib(p.PeakMemory))
	}
}
