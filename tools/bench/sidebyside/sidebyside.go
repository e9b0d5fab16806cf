//go:build linux

// Package sidebyside measures Tidewater and one other system in one run, on the same
// generated data, and checks the answers of both. See README.md.
package sidebyside

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// A bench is one run of the benchmark.
type bench struct {
	*fleet.Rig

	dolt  string
	edits int

	hyperbee string
	shape    survey.Shape
	results  int64
	repeats  int
	link     netem.Link
}

// Run runs the comparison with the given flags.
func Run(ctx context.Context, args []string) error {
	var b bench
	var setup fleet.Setup
	fs := cli.Flags("sidebyside")
	setup.AddFlags(fs, 1_000_000)
	fs.StringVar(&b.dolt, "dolt", "", "compare with this dolt `binary`")
	fs.IntVar(&b.edits, "edits", 200_000, "the edits on each side of the merge")
	fs.StringVar(&b.hyperbee, "hyperbee", "", "compare with the hyperbee2 and corestore packages in this `folder`'s node_modules")
	fs.StringVar((*string)(&b.shape), "shape", string(survey.ShapeTime), "with --hyperbee: time, species or ids")
	fs.Int64Var(&b.results, "results", 200_000, "with --hyperbee: about how many records the query matches")
	fs.IntVar(&b.repeats, "repeats", 3, "with --hyperbee: cold queries on each system, alternately")
	fs.DurationVar(&b.link.RTT, "rtt", 150*time.Millisecond, "with --hyperbee: the link's round trip")
	fs.Float64Var(&b.link.Down, "down", 50, "with --hyperbee: Mbit/s to the reader")
	fs.Float64Var(&b.link.Up, "up", 10, "with --hyperbee: Mbit/s from the reader")
	fs.Float64Var(&b.link.Loss, "loss", 0, "with --hyperbee: percent of packets lost, each way")
	if err := cli.Parse(fs, args); err != nil {
		return err
	}
	if b.dolt != "" && b.hyperbee != "" {
		return errors.New("give --dolt or --hyperbee, not both")
	}
	return setup.Run(ctx, "sidebyside", func(rig *fleet.Rig) error {
		b.Rig = rig
		return b.run(ctx)
	})
}

func (b *bench) run(ctx context.Context) error {
	fmt.Printf("%s, %d records, %d cores\n", b.World.Profile, b.World.Records, runtime.NumCPU())
	if b.hyperbee != "" {
		return b.againstHyperbee(ctx)
	}
	plan := survey.Plan{Edits: b.edits, Corrections: b.World.Profile.Corrections()}
	wave, err := oracle.NewLedger(b.World).Begin([]survey.Plan{plan, plan})
	if err != nil {
		return err
	}
	if b.dolt != "" {
		return b.againstDolt(ctx, wave)
	}
	_, err = b.measure(ctx, &tidewater{bench: b}, wave) // the log has the figures
	return err
}
