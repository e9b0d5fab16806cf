//go:build unix

// Package demo tells the story of a port call with real peers on this machine, and checks
// what it claims. It needs no root, and leaves nothing behind.
package demo

import (
	"context"
	"fmt"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

const (
	stations = 4
	copies   = 3 // of each segment
	// Segments far smaller than the default, so that a small atlas spreads like a large one.
	segmentBits = 12
)

type demo struct {
	world              *survey.World
	shore              fleet.Fleet
	petrel, shearwater *fleet.Peer
	boats              fleet.Fleet
	wave               *oracle.Wave // the boats' voyages
	pending            []string     // the roots of their offline commits
	atlasBytes         int64        // one copy, on disk
	chapters           int
}

// Run tells the story, with the given flags.
func Run(ctx context.Context, args []string) error {
	setup := fleet.Setup{Config: survey.Config{Seed: 1, Profile: survey.Survey}}
	flags := cli.Flags("demo")
	fleet.BinaryFlag(flags, &setup.Binary)
	flags.Int64Var(&setup.Records, "records", 300_000, "records in the atlas")
	if err := cli.Parse(flags, args); err != nil {
		return err
	}
	return setup.Run(ctx, "demo", func(rig *fleet.Rig) error { return tell(ctx, rig) })
}

func tell(ctx context.Context, rig *fleet.Rig) error {
	d, err := newDemo(rig)
	if err != nil {
		return err
	}
	start := time.Now()
	for _, chapter := range []func(context.Context) error{d.found, d.coldQuery, d.atSea, d.portCalls, d.conflict, d.sameRoots, d.loseStation} {
		if err := chapter(ctx); err != nil {
			return err
		}
	}
	fmt.Printf("\nThat took %.0f s. For a fleet that stays up: go run ./tools/fleet up --records 100000\n", time.Since(start).Seconds())
	return nil
}

func newDemo(rig *fleet.Rig) (d *demo, err error) {
	d = &demo{world: rig.World, shore: rig.AddMany(stations, fleet.Station, fleet.Peer{Timeout: time.Minute})}
	boat := fleet.Peer{Manual: true, Timeout: time.Minute}
	d.petrel, d.shearwater = rig.Add("Petrel", fleet.Boat, boat), rig.Add("Shearwater", fleet.Boat, boat)
	d.boats = fleet.Fleet{d.petrel, d.shearwater}
	plan := survey.Plan{Edits: int(d.world.Records / 15), Corrections: d.world.Profile.Corrections()}
	d.wave, err = oracle.NewLedger(d.world).Begin([]survey.Plan{plan, plan})
	return d, err
}

func (d *demo) chapter(title string) {
	d.chapters++
	fmt.Printf("\n%d. %s\n", d.chapters, title)
}

func say(format string, args ...any) { fmt.Printf("   "+format+"\n", args...) }

func size(bytes int64) string {
	if bytes < 1e6 {
		return fmt.Sprintf("%.0f kB", float64(bytes)/1e3)
	}
	return fmt.Sprintf("%.1f MB", float64(bytes)/1e6)
}

func since(start time.Time) string { return fmt.Sprintf("%.2f s", time.Since(start).Seconds()) }
