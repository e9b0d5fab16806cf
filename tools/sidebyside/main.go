//go:build linux

// Command sidebyside measures Tidewater and one other system in one run, on the same
// generated data, and checks the answers of both. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

func main() {
	log.SetFlags(log.Ltime)
	fleet.Main("sidebyside", func(ctx context.Context) error { return run(ctx, os.Args[1:]) })
}

// A bench is one run of the benchmark.
type bench struct {
	world  *survey.World
	binary string
	dir    string // holds all that the run makes; never kept

	dolt  string
	edits int

	hyperbee string
	shape    survey.Shape
	results  int64
	repeats  int
	link     netem.Link
}

func run(ctx context.Context, args []string) (err error) {
	var b bench
	var config survey.Config
	fs := flag.NewFlagSet("sidebyside", flag.ExitOnError)
	config.AddFlags(fs, 1_000_000)
	fs.StringVar(&b.binary, "binary", "", "the tidewater command (default: build it)")
	parent := fs.String("dir", "", "where to make the folder, which is removed afterwards (default: the system's place)")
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
	if err := fs.Parse(args); err != nil {
		return err
	}
	if b.dolt != "" && b.hyperbee != "" {
		return errors.New("give --dolt or --hyperbee, not both")
	}
	if b.world, err = survey.New(config); err != nil {
		return err
	}
	if b.dir, err = os.MkdirTemp(*parent, "sidebyside-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(b.dir)) }()
	if b.dir, err = filepath.Abs(b.dir); err != nil {
		return err
	}
	if b.binary, err = fleet.Locate(ctx, b.binary, b.dir); err != nil {
		return err
	}
	fmt.Printf("%s, %d records, %d cores\n", config.Profile, config.Records, runtime.NumCPU())
	if b.hyperbee != "" {
		return b.againstHyperbee(ctx)
	}
	plan := survey.Plan{Edits: b.edits, Corrections: config.Profile.Corrections()}
	wave, err := oracle.NewLedger(b.world).Begin([]survey.Plan{plan, plan})
	if err != nil {
		return err
	}
	if b.dolt != "" {
		return b.againstDolt(ctx, wave)
	}
	_, err = b.measure(ctx, &tidewater{bench: &b}, wave) // the log has the figures
	return err
}

func (b *bench) path(name string) string { return filepath.Join(b.dir, name) }
