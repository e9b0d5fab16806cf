//go:build linux

package scale

import (
	"errors"
	"flag"
	"fmt"
	"slices"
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

	LoadOver, Idle time.Duration
	Ageing         int

	Calls, Small, Burst int
	Every, Spread       time.Duration
	Edits, SmallEdits   int
	Results, SmallHits  int64
	ScatteredCalls      int // percent
	SmallSite           string
	Prefetch            string
	Moves               bool

	FaultCalls, Probes int
	FaultsFor, CueWait time.Duration
	Verify             string

	Shape    bool
	Down, Up float64
	Restart  bool
	BoatEnv  string

	Lead, SilentAfter, SilentFor              time.Duration
	Limit, ChoreLimit, LoadLimit, VerifyLimit time.Duration
}

const (
	usualPhases = "up,tenth,load,lone,idle,calls,herd,faults,end"
	allPhases   = usualPhases + ",silent,down"
)

func (s *script) addFlags(fs *flag.FlagSet) {
	fs.StringVar(&s.Take, "take", "1", "names this run of the phases; give a new `name` to run a phase again")
	fs.StringVar(&s.Phases, "phases", usualPhases, "the phases to run, in order; there are also silent and down")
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

	fs.DurationVar(&s.LoadOver, "load-over", time.Minute, "the boats begin their imports evenly over this time")
	fs.DurationVar(&s.Idle, "idle", 20*time.Second, "length of the idle phase")
	fs.IntVar(&s.Ageing, "ageing", 3000, "small commits by other boats while the callers are at sea")

	fs.IntVar(&s.Calls, "calls", 500, "large port calls")
	fs.IntVar(&s.Small, "small", 100, "small calls among them")
	fs.IntVar(&s.Burst, "burst", 100, "large calls in a burst")
	fs.DurationVar(&s.Every, "every", time.Minute, "from one burst to the next; small calls begin in the first half of this")
	fs.DurationVar(&s.Spread, "spread", 10*time.Second, "a burst's large calls begin evenly over this time")
	fs.IntVar(&s.Edits, "edits", 200_000, "edits of a large call")
	fs.Int64Var(&s.Results, "results", 200_000, "about how many records a large query returns")
	fs.IntVar(&s.SmallEdits, "small-edits", 1000, "edits of a small call")
	fs.Int64Var(&s.SmallHits, "small-results", 2000, "about how many records its query returns")
	fs.IntVar(&s.ScatteredCalls, "scattered-calls", 20, "`percent` of calls that have the scattered profile's edits")
	fs.StringVar(&s.Prefetch, "prefetch", "alternate", "in which bursts a large call gives sync the filters of its query: never, always or alternate")
	// Off, as it is not the usual load. Turn it on to measure a worst case. It gains no speed (journal/generator.md).
	fs.BoolVar(&s.Moves, "moves", false, "the large calls' corrections move whole ranges of every index")
	fs.StringVar(&s.SmallSite, "small-site", "", "make the small and the lone calls in this `site`; with --shape, they reach only its stations")

	fs.IntVar(&s.FaultCalls, "fault-calls", 200, "large calls during the faults")
	fs.IntVar(&s.Probes, "probes", 24, "boats that edit the same few records during the faults, for the promise checker")
	fs.DurationVar(&s.FaultsFor, "faults-for", 150*time.Second, "every fault must be over this long after the cue")
	fs.DurationVar(&s.CueWait, "cue-wait", 5*time.Minute, "how long to wait for the cue before going on without it")
	fs.StringVar(&s.Verify, "verify", "verify --ashore --all-copies", "the `command` that checks the last root")
	fs.DurationVar(&s.SilentAfter, "silent-after", 12*time.Second, "in the phase silent: how far into a burst a station is paused")
	fs.DurationVar(&s.SilentFor, "silent-for", 45*time.Second, "and for how long")

	// Off, as it needs root. Turn it on for times that include the boats' links. The gain was not measured. See
	// journal/emulated-links.md.
	fs.BoolVar(&s.Shape, "shape", false, "put each boat behind NAT, on a link of its own (needs root, ip and tc)")
	fs.Float64Var(&s.Down, "down", 50, "with --shape: Mbit/s to each boat")
	fs.Float64Var(&s.Up, "up", 10, "with --shape: Mbit/s from each boat")
	// Off, as it costs time and warm caches. Turn it on to try another build on a loaded atlas. The gain was not measured. See
	// journal/scale.md.
	fs.BoolVar(&s.Restart, "restart", false, "first restart the peers, as for a new binary")
	fs.StringVar(&s.BoatEnv, "boat-env", "", "`NAME=VALUE` pairs for the boats' environment, separated by spaces")

	fs.DurationVar(&s.Lead, "lead", 2*time.Second, "from the last arrival at a barrier to the common start")
	fs.DurationVar(&s.Limit, "limit", 3*time.Minute, "how long a step may go on after its last planned call; then stragglers have failed")
	fs.DurationVar(&s.ChoreLimit, "chore-limit", 90*time.Second, "the same for steps that prepare, wait or check, and for lone calls")
	fs.DurationVar(&s.LoadLimit, "load-limit", 15*time.Minute, "the same for the load")
	fs.DurationVar(&s.VerifyLimit, "verify-limit", 5*time.Minute, "the same for verify")
}

func (s *script) validate() error {
	for _, name := range strings.Split(s.Phases, ",") {
		if !slices.Contains(strings.Split(allPhases, ","), name) {
			return fmt.Errorf("unknown phase %q: use some of %s", name, allPhases)
		}
	}
	switch {
	case min(s.Machines-1, s.Boats, s.Burst, s.Edits, s.SmallEdits) < 1 || min(s.Records/100, s.Results, s.SmallHits, int64(s.Every)) < 1:
		return errors.New("give at least two machines and 100 records; boats, burst, every, edits and results must be above 0")
	case !slices.Contains([]string{"never", "always", "alternate"}, s.Prefetch):
		return errors.New("--prefetch takes never, always or alternate")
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
type folders struct{ binary, data, work string }
