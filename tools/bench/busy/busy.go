//go:build linux

// Package busy measures upkeep on a fleet that never rests: whether its disks level off, and what a change of the
// roster or a flood of calls costs. Each boat rewrites its own share of the records again and again, so the
// atlas keeps its size.
package busy

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

const sites = 3

// A bench is one run.
type bench struct {
	fleet.Setup
	stations, boatCount int
	copies              string
	length              time.Duration // of a phase
	every               time.Duration
	maxDisk             float64    // GB
	like                fleet.Peer // what all peers have in common

	rig   *fleet.Rig
	boats []*boat

	mu    sync.Mutex // guards shore during a phase
	shore fleet.Fleet
}

// Run runs the benchmark with the given flags.
func Run(ctx context.Context, args []string) error {
	b := new(bench)
	flags := cli.Flags("busy")
	b.AddFlags(flags, 491_520) // 20 whole cruises for each of 6 boats
	flags.IntVar(&b.stations, "stations", 6, "stations at the start")
	flags.StringVar(&b.copies, "copies", "", "the atlas's `setting` for the number of copies (default: that of a new one)")
	flags.IntVar(&b.boatCount, "boats", 6, "boats, which share the records out")
	flags.DurationVar(&b.length, "for", time.Minute, "how long boats begin calls in each phase, or until the roster's change is complete")
	flags.DurationVar(&b.every, "every", 0, "the least time from one of a boat's commits to its next")
	flags.Float64Var(&b.maxDisk, "max-disk", 20, "fail once the stations' folders take this many `GB`")
	flags.DurationVar(&b.like.Retention, "retention", 20*time.Second, "every peer's --retention")
	flags.DurationVar(&b.like.Timeout, "timeout", 5*time.Minute, "every command's --timeout, and the longest wait for replication")
	procs := flags.Int("procs", 1, "GOMAXPROCS of every peer")
	list := flags.String("phases", "steady,steady,steady,steady,steady,steady", "the `phases`, with commas between them: steady, "+
		"grow (half as many stations again join), retire (the youngest does), flood (calls have --no-wait) or rest (no calls)")
	if err := cli.Parse(flags, args); err != nil {
		return err
	}
	names := strings.Split(*list, ",")
	for _, name := range names {
		if _, known := kinds[name]; !known {
			return fmt.Errorf("no phase is called %q: -h lists them", name)
		}
	}
	if min(b.stations, b.boatCount, *procs) < 1 {
		return errors.New("--stations, --boats and --procs must be above 0")
	}
	b.like.Env = []string{fmt.Sprint("GOMAXPROCS=", *procs)}
	return b.Setup.Run(ctx, "busy", func(rig *fleet.Rig) error {
		b.rig = rig
		err := b.run(ctx, names)
		return errors.Join(err, b.shore.Crashes())
	})
}

func (b *bench) run(ctx context.Context, names []string) error {
	if err := b.found(ctx); err != nil {
		return err
	}
	var phases []*phase
	var err error
	for _, name := range names {
		p := &phase{name: name, kind: kinds[name]}
		if err = b.runPhase(ctx, p); err != nil {
			err = fmt.Errorf("phase %d, %s: %w", len(phases)+1, name, err)
			break
		}
		log.Print(p.row())
		phases = append(phases, p)
	}
	if err := errors.Join(err, printPhases(os.Stdout, phases)); err != nil {
		return err
	}
	if err := b.checkAtlas(ctx); err != nil {
		return err
	}
	fmt.Println("every answer is exactly right, and so is the whole atlas")
	return nil
}

// found starts and loads the stations, and gives each boat its share.
func (b *bench) found(ctx context.Context) error {
	b.shore = b.newStations(b.stations)
	if err := b.shore.Found(ctx, 0); err != nil {
		return err
	}
	if b.copies != "" {
		if _, err := b.shore[0].Output(ctx, "copies", b.copies); err != nil {
			return err
		}
	}
	if err := b.shore.Load(ctx, b.rig.World, func(int64) {}); err != nil {
		return err
	}
	if _, err := b.shore.AwaitReplicated(ctx, b.like.Timeout); err != nil {
		return err
	}
	afloat, share := b.rig.AddMany(b.boatCount, fleet.Boat, b.like), b.Records/int64(b.boatCount)/survey.PlotUnit*survey.PlotUnit
	for i, p := range afloat {
		p.Manual = true
		plot := b.rig.World.Plot(0, int64(i)*share, share)
		if len(plot.Serials) == 0 {
			return fmt.Errorf("%d records are too few for %d boats", b.Records, b.boatCount)
		}
		b.boats = append(b.boats, &boat{Peer: p, world: b.rig.World, plot: plot})
	}
	if err := afloat.Enrol(ctx, b.shore[0]); err != nil {
		return err
	}
	return afloat.Sync(ctx)
}

func (b *bench) newStations(n int) fleet.Fleet {
	stations := b.rig.AddMany(n, fleet.Station, b.like)
	for i, p := range stations {
		p.Site = fmt.Sprint("site-", (len(b.shore)+i)%sites)
	}
	return stations
}

// checkAtlas compares all records with the model, and has every copy verified.
func (b *bench) checkAtlas(ctx context.Context) error {
	root, err := b.shore.AwaitReplicated(ctx, b.like.Timeout)
	if err != nil {
		return err
	}
	records := make([]survey.Record, 0, b.Records)
	b.rig.World.Scan(0, b.Records, survey.Filter{}, func(r *survey.Record) { records = append(records, *r) })
	for _, t := range b.boats {
		for _, r := range t.latest {
			records[r.Serial] = r
		}
	}
	if err := checkQuery(ctx, b.shore[0], root, survey.Filter{}, b.rig.World, records); err != nil {
		return err
	}
	_, err = b.shore[0].Do(ctx, "verify", "--all-copies")
	return err
}
