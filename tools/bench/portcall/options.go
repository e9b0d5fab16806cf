//go:build linux

package portcall

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

// A layout is what a loaded fleet folder was made with. Reuse needs the same.
type layout struct {
	survey.Config
	Stations     int `json:"stations"`
	Sites        int `json:"sites"`
	SegmentBits  int `json:"segment_bits"`
	Earlier      int `json:"earlier_commits"`
	EarlierEdits int `json:"earlier_edits"`
}

// options are the flags. Those that shape the figures go into the report.
type options struct {
	layout

	Boats       int    `json:"boats"`
	Waves       int    `json:"waves"`
	WarmUp      int    `json:"warm_up"`
	Edits       int    `json:"edits"`
	Corrections int    `json:"corrections"`
	Results     int64  `json:"results"`
	Shape       string `json:"shape"`
	OneRecord   bool   `json:"one_record"`
	Prefetch    bool   `json:"prefetch"`
	Quick       bool   `json:"quick"`
	KeepOn      bool   `json:"keep_on"`
	KeepAll     bool   `json:"keep_all"`
	Restart     bool   `json:"restart"`
	AshoreFirst bool   `json:"ashore_first"`
	Contested   bool   `json:"contested"`
	Moves       bool   `json:"moves"`
	Small       int    `json:"small"`
	Herd        int    `json:"herd"`
	Moored      int    `json:"moored"`
	Upkeep      bool   `json:"upkeep"`
	PageCache   int64  `json:"page_cache_mb"`

	Sustain   time.Duration `json:"sustain_ns"`
	Every     time.Duration `json:"every_ns"`
	Lead      time.Duration `json:"lead_ns"`
	Slice     time.Duration `json:"slice_ns"`
	Retention time.Duration `json:"retention_ns"`

	Down        float64  `json:"down_mbit"`
	Up          float64  `json:"up_mbit"`
	Loss        float64  `json:"loss_percent"`
	Queue       float64  `json:"queue_ms"`
	RTT         interval `json:"rtt"`
	StationRTT  interval `json:"station_rtt"`
	StationRate float64  `json:"station_mbit"`
	Procs       int      `json:"procs"`

	Outage   time.Duration `json:"outage_ns"`
	OutageAt time.Duration `json:"outage_at_ns"`
	Faults   faultList     `json:"faults"`
	FaultAt  time.Duration `json:"fault_at_ns"`
	FaultFor time.Duration `json:"fault_for_ns"`

	binary, beside, dir, json, logs, cpuProfile string
	repeat                                      int
	verify                                      bool
	timeout                                     time.Duration
}

const (
	smallEdits   = 1000
	smallResults = 2000
	smallRTT     = 150 * time.Millisecond

	allShapes = "all"
)

func parseOptions(args []string) (*options, error) {
	o := &options{
		RTT:        interval{50 * time.Millisecond, 300 * time.Millisecond},
		StationRTT: interval{50 * time.Millisecond, 300 * time.Millisecond},
	}
	fs := cli.Flags("portcall")
	fleet.BinaryFlag(fs, &o.binary)
	addCaseFlag(fs)
	fs.StringVar(&o.beside, "beside", "", "also measure this other `binary`, in turn, and give the ratios")
	fs.IntVar(&o.repeat, "repeat", 1, "runs of each binary")
	fs.StringVar(&o.cpuProfile, "cpu-profile", "", "merge the stations' CPU profiles into this `file`, and the part until the root into FILE.root")
	// Off, as it takes longer than a wave. It gains no speed. Turn it on after a change to how copies are made or stored
	// (journal/measuring-the-port-call.md).
	fs.BoolVar(&o.verify, "verify", false, "at the end, have the stations verify every copy of the last root")
	fs.StringVar(&o.dir, "dir", "", "keep the loaded fleet in this `folder`, and reuse it if it is there (default: a temporary one)")
	fs.StringVar(&o.json, "json", "", "also write the report to this `file`; - prints it instead of the table")
	fs.StringVar(&o.logs, "logs", "", "copy the peers' logs into this `folder`")
	fs.DurationVar(&o.timeout, "timeout", 5*time.Minute, "every command's --timeout, and the longest wait for replication")

	o.AddFlags(fs, 2_000_000)
	fs.IntVar(&o.Stations, "stations", 5, "number of stations")
	fs.IntVar(&o.Sites, "sites", 0, "deal the stations out to this many sites")
	fs.IntVar(&o.SegmentBits, "segment-bits", 0, "passed to init")
	fs.IntVar(&o.Earlier, "earlier", 3000, "commits made after the load and before the first wave")
	fs.IntVar(&o.EarlierEdits, "earlier-edits", 10, "edits in each of those")
	fs.IntVar(&o.Procs, "procs", 0, "GOMAXPROCS of every peer (default: unset)")

	fs.IntVar(&o.Boats, "boats", 4, "boats that call at once")
	fs.IntVar(&o.Waves, "waves", 1, "bursts of calls, one after the other, each by new boats")
	fs.IntVar(&o.WarmUp, "warm-up", 0, "waves before those, which are checked but not measured")
	fs.IntVar(&o.Edits, "edits", 200_000, "edits that each boat hands in")
	fs.IntVar(&o.Corrections, "corrections", -1, "`percent` of those that change existing records; -1 is 30 for survey, 50 for scattered")
	fs.Int64Var(&o.Results, "results", 200_000, "about how many records each boat's query returns")
	fs.StringVar(&o.Shape, "shape", string(survey.ShapeBox), fmt.Sprintf("the query: one of %v, or %s to deal them out", survey.Shapes(), allShapes))
	// Off, as a usual call has large commits. Turn it on to measure the cost of each commit. It gains no speed
	// (journal/kept-refresh.md).
	fs.BoolVar(&o.OneRecord, "one-record", false, "make each edit a commit of its own")
	// Took the median call from 19.7 s to 16.6 s at a round trip of 300 ms, and slowed its upload by 0.6 s (journal/prefetch.md). Off,
	// as a sync has no filters unless it is given some. Turn it on for boats that know their next query.
	fs.BoolVar(&o.Prefetch, "prefetch", false, "give each call's sync the filters of its query")
	// Off, as it is no port call: the boat sails before its commits have settled. Turn it on to measure how soon it can
	// (journal/quick-sync.md).
	fs.BoolVar(&o.Quick, "quick", false, "measure sync --quick with each query's filters, which is no port call")
	// The next five make the call harder, and gain no speed. They are off so that figures are of the usual call. Turn them on to measure
	// the refresh of kept areas, a first connection, or conflicts. journal/kept-refresh.md has figures for all but --restart, whose cost
	// was not measured by itself.
	fs.BoolVar(&o.KeepOn, "keep-on", false, "don't release the area, so that sync refreshes it")
	fs.BoolVar(&o.KeepAll, "keep-all", false, "keep every record, not just those that a boat corrects")
	fs.BoolVar(&o.Restart, "restart", false, "restart each boat while it is offline, so that it has no old connection")
	fs.BoolVar(&o.Contested, "contested", false, "unkind: all boats correct the same records")
	fs.BoolVar(&o.Moves, "moves", false, "unkind: corrections move whole ranges of every index")
	fs.IntVar(&o.Small, "small", 0, "small calls (1,000 edits, 2,000 results, 150 ms) spread over each burst")
	fs.IntVar(&o.Herd, "herd", 0, "instead of waves, have this many boats only sync and query at once: first the same query, then different ones")
	fs.IntVar(&o.Moored, "moored", 0, "instead of waves, have this many boats query on one LAN, behind one link")
	// Off, as they are no part of a call, and gain no speed. Turn them on after a change to the store (journal/the-real-share.md).
	fs.BoolVar(&o.Upkeep, "upkeep", false, "after each wave, time a restart and a collection of all stations")
	fs.Int64Var(&o.PageCache, "page-cache", 0, "`MB` of each station's files that may be in memory during a wave (default: no limit)")

	fs.DurationVar(&o.Sustain, "sustain", 0, "instead of waves, have new boats call at a steady rate for this long")
	fs.DurationVar(&o.Every, "every", 30*time.Second, "with --sustain: the time from one call to the next")
	fs.DurationVar(&o.Lead, "lead", time.Minute, "with --sustain: how long before its call a boat starts to get ready")
	fs.DurationVar(&o.Slice, "slice", 5*time.Minute, "with --sustain: the time that one row of the report covers")
	fs.DurationVar(&o.Retention, "retention", 0, "the stations' --retention (default: unset)")

	fs.Float64Var(&o.Down, "down", 50, "Mbit/s to each boat")
	fs.Float64Var(&o.Up, "up", 10, "Mbit/s from each boat")
	fs.Float64Var(&o.Queue, "queue", 0, "`milliseconds` that a boat's link can queue, each way (default: its round trip)")
	fs.Float64Var(&o.Loss, "loss", 0.5, "`percent` of a boat's packets lost, each way")
	fs.Var(&o.RTT, "rtt", "boats' round trips: one `duration`, or a range to spread them evenly over")
	fs.Var(&o.StationRTT, "station-rtt", "round trips between stations, likewise; 0 for none")
	fs.Float64Var(&o.StationRate, "station-rate", 0, "Mbit/s to and from each station (default: no limit)")

	// Off, as the rows "before" are of the call's own link. It gains no speed. Turn it on for a link that is too thin for a keep
	// (journal/any-link.md).
	fs.BoolVar(&o.AshoreFirst, "ashore-first", false, "join and keep over a perfect link, so that the call is the first on its own")
	fs.DurationVar(&o.Outage, "outage", 0, "cut each large call's link for this long")
	fs.DurationVar(&o.OutageAt, "outage-at", 0, "when, after link up (default: half of U / uplink)")
	fs.Var(&o.Faults, "fault", fmt.Sprintf("a wave for each of these `faults`, with commas between them: %s, or one of %v.\n"+
		"It strikes the busiest station but the sequencer, or add :%s or :%s", noFault, slices.Sorted(maps.Keys(strikes)), idlest, sequencer))
	fs.DurationVar(&o.FaultAt, "fault-at", 0, "when, after link up (default: as half of the uploads have ended)")
	fs.DurationVar(&o.FaultFor, "fault-for", 3*time.Minute, "the longest that it lasts; it ends with the calls")
	if err := cli.Parse(fs, args); err != nil {
		return nil, err
	}
	if o.Corrections < 0 {
		o.Corrections = o.Profile.Corrections()
	}
	return o, o.validate()
}

func (o *options) validate() error {
	switch {
	case min(o.Stations, o.Boats, o.Waves, o.Edits, o.EarlierEdits, o.repeat) < 1 || min(o.Records, o.Results) < 1 || min(o.Down, o.Up) <= 0:
		return errors.New("stations, boats, waves, repeats, records, edits, results and link rates must be above 0")
	case min(o.Small, o.Earlier, o.WarmUp) < 0 || o.PageCache < 0:
		return errors.New("--small, --earlier, --warm-up and --page-cache must not be negative")
	case o.Moored < 0 || o.Moored > 250:
		return errors.New("--moored must be at most 250, and not negative")
	case o.Moored > 0 && (o.Herd > 0 || o.Sustain > 0 || o.Faults != nil || o.Upkeep || o.PageCache > 0 || o.cpuProfile != ""):
		return errors.New("--moored doesn't go with --herd, --sustain, --fault, --upkeep, --page-cache or --cpu-profile")
	case (o.Upkeep || o.PageCache > 0) && (o.Herd > 0 || o.Sustain > 0):
		return errors.New("--upkeep and --page-cache don't go with --herd or --sustain")
	case o.cpuProfile != "" && (o.Faults != nil || o.Herd > 0 || o.Sustain > 0):
		return errors.New("--cpu-profile doesn't go with --fault, --herd or --sustain")
	case o.Shape != allShapes && !slices.Contains(survey.Shapes(), survey.Shape(o.Shape)):
		return fmt.Errorf("unknown --shape %q: use one of %v, or %s", o.Shape, survey.Shapes(), allShapes)
	case o.Faults != nil && o.Stations < 3:
		return errors.New("--fault needs at least 3 stations")
	case o.Faults.has(siteCut) && o.Sites < 3:
		return errors.New("--fault site needs --sites of 3 or more")
	case o.Sustain < 0 || min(o.Every, o.Lead, o.Slice) <= 0:
		return errors.New("--sustain, --every, --lead and --slice must be above 0")
	case o.Sustain > 0 && (o.Waves > 1 || o.Small > 0 || o.Faults != nil || o.Contested || o.KeepOn):
		return errors.New("--sustain doesn't go with --waves, --small, --fault, --contested or --keep-on")
	case o.Quick && (o.Prefetch || o.KeepOn || o.Herd > 0 || o.Sustain > 0):
		return errors.New("--quick doesn't go with --prefetch, --keep-on, --herd or --sustain")
	case o.Prefetch && o.KeepOn:
		return errors.New("--prefetch and --keep-on don't go together: the bytes of the refresh could not be told from those of the query")
	case o.Contested && o.OneRecord:
		return errors.New("--contested and --one-record don't go together: the model could not tell how much of a boat's work a root holds")
	}
	return nil
}

// besideOptions returns the options of the other build, which has files of its own.
func (o *options) besideOptions() *options {
	other := o.withOutputs("beside")
	other.binary = o.beside
	if o.dir != "" {
		other.dir = filepath.Join(o.dir, "beside")
	}
	return other
}

// ofRun returns the options of one of the repeats, which count from 0.
func (o *options) ofRun(run int) *options {
	if run == 0 {
		return new(*o)
	}
	return o.withOutputs(strconv.Itoa(run + 1))
}

// withOutputs returns a copy whose reports, logs and profiles have a suffix.
func (o *options) withOutputs(suffix string) *options {
	c := *o
	for _, path := range []*string{&c.json, &c.logs, &c.cpuProfile} {
		if *path != "" && *path != "-" {
			*path = filepath.Clean(*path) + "." + suffix
		}
	}
	return &c
}

// An interval is a flag such as 150ms or 50ms-300ms.
type interval struct{ lo, hi time.Duration }

func (v *interval) Set(text string) (err error) {
	lo, hi, isRange := strings.Cut(text, "-")
	if !isRange {
		hi = lo
	}
	if v.lo, err = time.ParseDuration(lo); err != nil {
		return err
	}
	v.hi, err = time.ParseDuration(hi)
	return err
}

func (v interval) String() string {
	if v.lo == v.hi {
		return v.lo.String()
	}
	return v.lo.String() + "-" + v.hi.String()
}

func (v interval) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// spread returns the ith of n values from one end to the other; a single one is the middle.
func (v interval) spread(i, n int) time.Duration {
	if n == 1 {
		return (v.lo + v.hi) / 2
	}
	return v.lo + (v.hi-v.lo)*time.Duration(i)/time.Duration(n-1)
}
