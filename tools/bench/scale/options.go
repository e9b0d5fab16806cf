//go:build linux

package scale

import (
	"errors"
	"flag"
	"strings"
	"time"
)

// A script is the flags that must be the same on every machine.
type script struct {
	Take     string
	Phases   string
	Machines int
	Boats    int // on each machine that has boats
	data
	SegmentBits int
	Retention   time.Duration

	Budget  time.Duration
	Minutes string // PHASE=DURATION pairs, which replace the usual lengths

	LoadOver, Idle time.Duration
	Loading        int // percent
	Ageing         int

	Small, Burst       int
	Every, Spread      time.Duration
	Edits, SmallEdits  int
	Results, SmallHits int64
	ScatteredCalls     int // percent
	SmallSite          string
	Moves              bool

	Rate, Giants, Herd    int
	Hot                   int // percent
	SteadyFor, Turnaround time.Duration

	Probes                         int
	FaultAfter, FaultsFor, CueWait time.Duration
	Verify                         string
	Profiles                       int

	Shape    bool
	Down, Up float64
	Shore    float64
	Restart  bool
	BoatEnv  string

	Lead, Limit, ChoreLimit, VerifyLimit time.Duration
}

const usualPhases = "up,load,burst,filters,power,move,slow-thin,silent,cut,steady,herd,end"

func (s *script) addFlags(fs *flag.FlagSet) {
	fs.StringVar(&s.Take, "take", "1", "names this run of the phases; give a new `name` to run a phase again")
	fs.StringVar(&s.Phases, "phases", usualPhases, "the phases to run, in order; plan lists them all")
	fs.DurationVar(&s.Budget, "budget", 0, "all takes must be over this long after the first began; phases are cut short or left out to leave time for end")
	fs.StringVar(&s.Minutes, "minutes", "", "other lengths for some phases, such as load=10m,herd=90s")
	fs.IntVar(&s.Machines, "machines", 1000, "number of machines")
	fs.IntVar(&s.Boats, "boats", 5, "boats on each machine that has boats")
	fs.Uint64Var(&s.Seed, "seed", 1, "seed of the data")
	fs.Int64Var(&s.Records, "records", 200_000_000, "records to load")
	fs.Int64Var(&s.RandomIDs, "random-ids", 50, "`percent` of those that are of the scattered profile")
	fs.IntVar(&s.Payload, "payload", 0, "add this many random `bytes` to each record, so that it compresses badly")
	// Off, as it is not the usual load. Turn it on to measure a worst case. It gains no speed (journal/generator.md).
	fs.BoolVar(&s.HotSpot, "hot-spot", false, "put a third of the records at one position")
	fs.DurationVar(&s.Retention, "retention", 0, "passed to serve; a root's markers are read when its phase ends, so it must last until then")
	fs.IntVar(&s.SegmentBits, "segment-bits", 0, "passed to init")

	fs.DurationVar(&s.LoadOver, "load-over", 30*time.Second, "the first boats begin their imports evenly over this time")
	fs.IntVar(&s.Loading, "loading", 40, "`percent` of a machine's boats that import or sync their slices at once")
	fs.DurationVar(&s.Idle, "idle", 20*time.Second, "length of the idle phase")
	fs.IntVar(&s.Ageing, "ageing", 3000, "small commits by other boats while the callers of the phase burst are at sea")

	fs.IntVar(&s.Burst, "burst", 100, "large calls in a burst")
	fs.IntVar(&s.Small, "small", 20, "small calls among them")
	fs.DurationVar(&s.Every, "minute", time.Minute, "the length of a minute, for --rate and the report; small calls begin in the first half of one")
	fs.DurationVar(&s.Spread, "spread", 10*time.Second, "a burst's large calls begin evenly over this time")
	fs.IntVar(&s.Edits, "edits", 200_000, "edits of a large call")
	fs.Int64Var(&s.Results, "results", 200_000, "about how many records a large query returns")
	fs.IntVar(&s.SmallEdits, "small-edits", 1000, "edits of a small call")
	fs.Int64Var(&s.SmallHits, "small-results", 2000, "about how many records its query returns")
	fs.IntVar(&s.ScatteredCalls, "scattered-calls", 20, "`percent` of calls that have the scattered profile's edits")
	// Off, as it is not the usual load. Turn it on to measure a worst case. It gains no speed (journal/generator.md).
	fs.BoolVar(&s.Moves, "moves", false, "the large calls' corrections move whole ranges of every index")
	fs.StringVar(&s.SmallSite, "small-site", "", "make the small and the lone calls in this `site`; with --shape, they reach only its stations")

	fs.IntVar(&s.Rate, "rate", 200, "large calls a minute in the phase steady")
	fs.DurationVar(&s.SteadyFor, "steady-for", 5*time.Minute, "and for how long")
	fs.DurationVar(&s.Turnaround, "turnaround", 150*time.Second, "from one of those calls to the same boat's next, if there are boats enough")
	fs.IntVar(&s.Giants, "giants", 3, "calls beside those, with five times the edits")
	fs.IntVar(&s.Hot, "hot", 10, "`percent` of those calls that add to one species and one position, and ask for one species or one bay")
	fs.IntVar(&s.Herd, "herd", 0, "boats in the herd (default: all)")

	fs.IntVar(&s.Probes, "probes", 24, "boats that edit the same few records in the phases cut and power, for the promise checker")
	fs.DurationVar(&s.FaultAfter, "fault-after", 12*time.Second, "how far into a burst a station is slowed or paused")
	fs.DurationVar(&s.FaultsFor, "faults-for", 65*time.Second, "every fault must be over this far into its burst")
	fs.DurationVar(&s.CueWait, "cue-wait", 2*time.Minute, "how long to wait for a cue before going on without it")
	fs.StringVar(&s.Verify, "verify", "verify --ashore --all-copies", "the `command` that checks the last root")
	fs.IntVar(&s.Profiles, "profiles", 0, "write CPU profiles of the sequencer and of this many other stations to their --work, in every timed step")

	// Off, as it needs root. Turn it on for times that include the boats' links. The gain was not measured. See
	// journal/emulated-links.md.
	fs.BoolVar(&s.Shape, "shape", false, "put each boat behind NAT, on a link of its own (needs root, ip and tc)")
	fs.Float64Var(&s.Down, "down", 50, "with --shape: Mbit/s to each boat")
	fs.Float64Var(&s.Up, "up", 10, "with --shape: Mbit/s from each boat")
	fs.Float64Var(&s.Shore, "shore", 200, "Mbit/s that you have given each station, each way; only the report uses it")
	// Off, as it costs time and warm caches. Turn it on to try another build on a loaded atlas. The gain was not measured. See
	// journal/scale.md.
	fs.BoolVar(&s.Restart, "restart", false, "first restart the peers, as for a new binary")
	fs.StringVar(&s.BoatEnv, "boat-env", "", "`NAME=VALUE` pairs for the boats' environment, separated by spaces")

	fs.DurationVar(&s.Lead, "lead", 2*time.Second, "from the last arrival at a barrier to the common start")
	fs.DurationVar(&s.Limit, "limit", 3*time.Minute, "how long a step may go on after its last planned call; then stragglers have failed")
	fs.DurationVar(&s.ChoreLimit, "chore-limit", 90*time.Second, "the same for steps that prepare, wait or check, and for lone calls")
	fs.DurationVar(&s.VerifyLimit, "verify-limit", 5*time.Minute, "the same for verify")
}

func (s *script) validate() error {
	if _, err := s.timetable(); err != nil {
		return err
	}
	switch {
	case min(s.Machines-1, s.Boats, s.Burst, s.Rate, s.Loading, s.Edits, s.SmallEdits) < 1,
		min(s.Records/100, s.Results, s.SmallHits, int64(s.Every)) < 1:
		return errors.New("give at least two machines and 100 records; boats, burst, rate, loading, minute, edits and results must be above 0")
	case s.RandomIDs < 0 || s.RandomIDs > 99 || s.ScatteredCalls < 0 || s.ScatteredCalls > 100:
		return errors.New("--random-ids takes 0 to 99, and --scattered-calls 0 to 100")
	case s.Take == "" || strings.ContainsAny(s.Take, "/ "):
		return errors.New("--take must be a word")
	}
	return nil
}

// A place is what a machine tells the others about itself.
type place struct {
	Index   int    `json:"i"`
	Host    string `json:"host"`
	Port    int    `json:"port"`
	Site    string `json:"site"`
	Station bool   `json:"station,omitempty"`
}

// folders are a machine's own flags, besides its place.
type folders struct{ binary, data, work, moveTo string }
