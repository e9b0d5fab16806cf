//go:build linux

package portcall

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"tidewater/tools/internal/survey"
)

// A figure is a row of the table and a key of the JSON summary.
type figure struct {
	key, label string
	of         func(*call) float64
	target     float64 // for p99; 0 if there is none
}

func mb(bytes int64) float64  { return float64(bytes) / 1e6 }
func mib(bytes int64) float64 { return float64(bytes) / (1 << 20) }

func excess(c *call) float64 { return c.Seconds - 1.5*c.Floor }

// figures lists what is reported of large or of small calls. Bytes are whole IP packets
// that the link delivered.
func figures(o *options, small bool) []figure {
	timeTarget, excessTarget, downTarget := 0.0, 10.0, 1.0
	if small {
		timeTarget, excessTarget = 3, 0
	}
	var extra []figure
	if o.KeepOn && !small {
		downTarget = 0 // the refresh has an allowance of its own
		extra = append(extra,
			figure{"changed_mb", "others' changes in the area, zstd, MB", func(c *call) float64 { return mb(c.ChangedByOthers) }, 0},
			figure{"refresh_ratio", "down in sync / (3x those + 2 MB)", func(c *call) float64 { return mb(c.SyncLink.Down.Bytes) / (3*mb(c.ChangedByOthers) + 2) }, 1})
	}
	if o.Quick {
		timeTarget, excessTarget = 0, 0 // those are the port call's
		extra = append(extra, figure{"quick_excess_seconds", "time - F, s", func(c *call) float64 { return c.Seconds - c.Floor }, 4})
	}
	if o.Prefetch && !small {
		extra = append(extra, figure{"prefetch_excess_seconds", "time - 1.25 F, s", func(c *call) float64 { return c.Seconds - 1.25*c.Floor }, 5})
	}
	if o.Outage > 0 && !small {
		excessTarget = 0
		extra = append(extra,
			figure{"up_offered_mb", "up, with what was dropped, MB", func(c *call) float64 { return mb(c.Link.Up.SentBytes) }, 0},
			figure{"sync_sent_mb", "sent in sync by the boat's count, MB", func(c *call) float64 { return mb(c.SyncSent) }, 0})
	}
	if o.Sustain > 0 {
		extra = append(extra, figure{"late_seconds", "boat not ready when due, s", func(c *call) float64 { return c.LateSeconds }, 0})
	}
	return slices.Concat([]figure{
		{"seconds", "time, s", func(c *call) float64 { return c.Seconds }, timeTarget},
		{"sync_seconds", "  in sync", func(c *call) float64 { return c.SyncSeconds }, 0},
		{"upload_seconds", "    uploading", func(c *call) float64 { return c.UploadSeconds }, 0},
		{"wait_seconds", "    after that", func(c *call) float64 { return c.SyncSeconds - c.UploadSeconds }, 0},
		{"query_seconds", "  in query", func(c *call) float64 { return c.Seconds - c.SyncSeconds }, 0},
		{"beyond_upload_seconds", "time - upload, s", func(c *call) float64 { return c.Seconds - c.UploadSeconds }, 0},
		{"floor_seconds", "link floor F, s", func(c *call) float64 { return c.Floor }, 0},
		{"excess_seconds", "time - 1.5 F, s", excess, excessTarget},
		{"results", "results", func(c *call) float64 { return float64(c.Results) }, 0},
		{"u_mb", "U, MB", func(c *call) float64 { return mb(c.U) }, 0},
		{"up_mb", "up, MB", func(c *call) float64 { return mb(c.Link.Up.Bytes) }, 0},
		{"up_ratio", "up / (1.5 U + 1 MB)", func(c *call) float64 { return mb(c.Link.Up.Bytes) / (1.5*mb(c.U) + 1) }, 1},
		{"d_mb", "D, MB", func(c *call) float64 { return mb(c.D) }, 0},
		{"down_mb", "down, MB", func(c *call) float64 { return mb(c.Link.Down.Bytes) }, 0},
		{"sync_down_mb", "  in sync", func(c *call) float64 { return mb(c.SyncLink.Down.Bytes) }, 0},
		{"down_ratio", "down / (2 D + 1 MB)", downRatio, downTarget},
	}, extra, []figure{
		{"conflicts", "conflicts met", func(c *call) float64 { return float64(c.Conflicts) }, 0},
		{"boat_cpu_seconds", "boat CPU, s", func(c *call) float64 { return c.Usage.CPU }, 0},
		{"boat_peak_mib", "boat peak memory, MiB", func(c *call) float64 { return mib(c.Usage.PeakMemory) }, 700},
		{"idle_mib", "before: idle boat, MiB", func(c *call) float64 { return mib(c.Before.IdleMemory) }, 40},
		{"keep_seconds", "before: keep, s", func(c *call) float64 { return c.Before.KeepSeconds }, 0},
		{"keep_down_mb", "before: down, MB", func(c *call) float64 { return mb(c.Before.Link.Down.Bytes) }, 0},
		{"commit_seconds", "before: commit offline, s", func(c *call) float64 { return c.Before.CommitSeconds }, 0},
		{"offline_cpu_seconds", "before: CPU offline, s", func(c *call) float64 { return c.Before.Offline.CPU }, 0},
		{"before_peak_mib", "before: peak memory, MiB", func(c *call) float64 { return mib(c.Before.Offline.PeakMemory) }, 700},
	})
}

func downRatio(c *call) float64 { return mb(c.Link.Down.Bytes) / (2*mb(c.D) + 1) }

func (r *report) printTable(out io.Writer) error {
	o := r.Options
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s, %d records, %d stations %v apart, %d earlier commits, %d earlier waves, %d cores\n",
		o.Profile, o.Records, o.Stations, o.StationRTT, o.Earlier, r.EarlierWaves, r.Cores)
	pace := fmt.Sprintf("%d boats at once", o.Boats)
	if o.Sustain > 0 {
		pace = fmt.Sprintf("a boat every %v for %v,", o.Every, o.Sustain)
	}
	fmt.Fprintf(w, "%s with %d edits each; %g/%g Mbit/s, %v, %g%% loss\n", pace, o.Edits, o.Down, o.Up, o.RTT, o.Loss)
	r.printCalls(w, "large", r.Large, false)
	r.printCalls(w, "small", r.Small, true)
	if o.Shape == allShapes {
		r.printShapes(w)
	}
	if o.Sustain > 0 {
		r.printPeriods(w)
	}
	r.printShore(w)
	if r.Failed > 0 {
		fmt.Fprintf(w, "\n%d of %d calls FAILED, and are in none of the figures above\n", r.Failed, len(r.Calls))
	}
	return w.Flush()
}

func (r *report) printCalls(w io.Writer, size string, s summary, small bool) {
	if s == nil {
		return
	}
	calls := r.succeeded(small)
	fmt.Fprintf(w, "\n%d %s %s\tp50\tp99\tworst\ttarget\n", len(calls), size, r.Options.callsName())
	for _, f := range figures(r.Options, small) {
		v := s[f.key]
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", f.label, number(v.P50), number(v.P99), number(v.Worst), verdict(v.P99, f.target))
	}
	if !r.Options.Quick && slices.ContainsFunc(calls, func(c *call) bool { return !c.Fresh }) {
		fmt.Fprintln(w, "note: not every sync was fresh")
	}
	if r.Options.Outage > 0 && !small && slices.ContainsFunc(calls, func(c *call) bool { return !c.Outage }) {
		fmt.Fprintln(w, "note: some calls ended before their outage began")
	}
}

func number(v float64) string {
	if v >= 100 || v == 0 {
		return fmt.Sprintf("%.0f", v)
	} else if math.Abs(v) < 0.1 { // a thin link's megabytes
		return fmt.Sprintf("%.4f", v)
	}
	return fmt.Sprintf("%.2f", v)
}

func verdict(v, target float64) string {
	switch {
	case target == 0:
		return ""
	case v <= target:
		return fmt.Sprintf("%g met", target)
	default:
		return fmt.Sprintf("%g MISSED", target)
	}
}

func (r *report) printShapes(w io.Writer) {
	fmt.Fprintln(w, "\nworst by shape\tresults\tquery, s\tdown, MB\tdown / (2 D + 1 MB)")
	for _, shape := range survey.Shapes() {
		calls := slices.DeleteFunc(r.succeeded(false), func(c *call) bool { return c.Shape != shape })
		if len(calls) > 0 {
			s := summarise(calls, figures(r.Options, false))
			fmt.Fprintf(w, "%s\t%.0f\t%.2f\t%.2f\t%.2f\n", shape, s["results"].Worst, s["query_seconds"].Worst, s["down_mb"].Worst, s["down_ratio"].Worst)
		}
	}
}

func (r *report) printShore(w io.Writer) {
	s := r.Shore
	fmt.Fprintln(w, "\nstations, from link up until all is replicated")
	fmt.Fprintf(w, "CPU\t%.1f s in all, %.1f s on the busiest in a wave; %.0f large calls an hour per core\n", s.CPU, s.BusiestCPU, s.CallsPerCoreHour)
	fmt.Fprintf(w, "peak memory\t%.0f MiB; target %s\n", mib(s.PeakMemory), verdict(mib(s.PeakMemory), 700))
	fmt.Fprintf(w, "disk written\t%.0f MB, %.0f bytes an edit\n", mb(s.Written), s.WrittenPerEdit)
	fmt.Fprintf(w, "sent\t%.0f MB, to boats and to each other\n", mb(s.SentBytes))
	for i, wave := range r.Waves {
		fmt.Fprintf(w, "wave %d\t%.1f s, replicated by %.1f s; machine %.0f%% busy, emulated links %.1f CPU s",
			i+1, wave.Seconds, wave.QuietSeconds, 100*wave.MachineBusy, wave.EmulatorCPU)
		if wave.Victim != "" {
			fmt.Fprintf(w, "; %s struck %s at %.1f s", wave.Fault, wave.Victim, wave.AtSeconds)
		}
		fmt.Fprintln(w)
		if wave.UntilRoot != (shoreCost{}) {
			fmt.Fprintf(w, "  until the last root\t%.1f CPU s and %.0f MB between stations, of %.1f and %.0f in all\n",
				wave.UntilRoot.CPU, mb(wave.UntilRoot.BetweenStations), wave.InAll.CPU, mb(wave.InAll.BetweenStations))
		}
		for _, c := range wave.Chores {
			fmt.Fprintf(w, "  %s\t%.1f s, %.1f CPU s, peak %.0f MiB; %.0f MB read, %.0f written, %.0f left\n",
				c.Name, c.Seconds, c.CPU, mib(c.PeakMemory), mb(c.Read), mb(c.Written), mb(c.DiskAfter))
		}
	}
	if l := r.Load; l != nil {
		fmt.Fprintf(w, "the load before\t%.0f s, %.0f CPU s, peak %.0f MiB, %.0f bytes a record on all disks\n",
			l.Seconds, l.CPU, mib(l.PeakMemory), float64(l.DiskBytes)/float64(r.Options.Records))
	}
}

// callsName keeps the figures of quick syncs from being taken for those of port calls.
func (o *options) callsName() string {
	if o.Quick {
		return "quick syncs (not port calls)"
	}
	return "calls"
}
