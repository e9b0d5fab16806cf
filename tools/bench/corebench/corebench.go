//go:build linux

// Package corebench measures the database on one peer: an import, merges on what was
// imported, and a long script of one-record commits.
//
//	go run ./tools/bench corebench --profile scattered --records 10000000 merge
//	GOMAXPROCS=1 go run ./tools/bench corebench --profile scattered --edits 50000 series
//	go run ./tools/bench corebench --records 1000000 commits
//
// docs/speed.md has the results, and says what each line means.
package corebench

import (
	"context"
	"errors"
	"fmt"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

type bench struct {
	world       *survey.World
	peer        *fleet.Peer
	edits       int
	corrections int
	calls       int
	maxDisk     int64
}

// Run runs the part of the benchmark that follows the flags.
func Run(ctx context.Context, args []string) error {
	var b bench
	var setup fleet.Setup
	flags := cli.Flags("corebench [FLAGS] import|merge|series|commits")
	setup.AddFlags(flags, 1_000_000)
	flags.IntVar(&b.edits, "edits", 200_000, "in each version to merge, or the number of one-record commits")
	flags.IntVar(&b.corrections, "corrections", -1, "percentage of edits that change a record (default: the profile's)")
	flags.IntVar(&b.calls, "calls", 10, "in a series")
	flags.Int64Var(&b.maxDisk, "max-disk", 0, "give up if the import's folder outgrows so many bytes")
	flags.Parse(args)
	then, ok := map[string]func(context.Context) error{
		"import":  func(context.Context) error { return nil },
		"merge":   b.merge,
		"series":  b.series,
		"commits": b.commits,
	}[flags.Arg(0)]
	if !ok || flags.NArg() != 1 {
		return errors.New("after the flags, name one of import, merge, series and commits")
	}
	if b.corrections < 0 {
		b.corrections = setup.Profile.Corrections()
	}
	return setup.Run(ctx, "corebench", func(rig *fleet.Rig) error {
		b.world, b.peer = rig.World, rig.Add("peer", fleet.Station, fleet.Peer{})
		if err := b.peer.Init(ctx, 0); err != nil {
			return err
		}
		fmt.Printf("%s, %d records\n", setup.Profile, setup.Records)
		if err := b.importAll(ctx); err != nil {
			return err
		}
		return then(ctx)
	})
}

func (b *bench) voyage(n uint64) (*survey.Voyage, error) {
	return b.world.Voyage(survey.Plan{Voyage: n, Edits: b.edits, Corrections: b.corrections})
}
