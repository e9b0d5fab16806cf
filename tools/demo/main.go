//go:build unix

// Command demo tells the story of a port call with real peers on this machine, and checks
// what it claims. It needs no root, and leaves nothing behind.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"time"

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

func main() {
	binary := flag.String("binary", "", "the tidewater binary (default: build it)")
	records := flag.Int64("records", 300_000, "records in the atlas")
	flag.Parse()
	fleet.Main("demo", func(ctx context.Context) error { return run(ctx, *binary, *records) })
}

func run(ctx context.Context, binary string, records int64) (err error) {
	dir, err := os.MkdirTemp("", "demo")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if binary, err = fleet.Locate(ctx, binary, dir); err != nil {
		return err
	}
	d, err := newDemo(binary, dir, records)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.boats.Kill(), d.shore.Kill()) }()

	start := time.Now()
	for _, chapter := range []func(context.Context) error{d.found, d.coldQuery, d.atSea, d.portCalls, d.conflict, d.sameRoots, d.loseStation} {
		if err := chapter(ctx); err != nil {
			return err
		}
	}
	fmt.Printf("\nThat took %.0f s. For a fleet that stays up: go run ./tools/fleet up --records 100000\n", time.Since(start).Seconds())
	return nil
}

func newDemo(binary, dir string, records int64) (*demo, error) {
	world, err := survey.New(survey.Config{Seed: 1, Profile: survey.Survey, Records: records})
	if err != nil {
		return nil, err
	}
	peer := func(name, role string) *fleet.Peer {
		return &fleet.Peer{
			Binary: binary, Dir: filepath.Join(dir, name), Role: role,
			Listen: "127.0.0.1:0", Manual: role == fleet.Boat, Timeout: time.Minute,
		}
	}
	d := &demo{world: world, petrel: peer("Petrel", fleet.Boat), shearwater: peer("Shearwater", fleet.Boat)}
	d.boats = fleet.Fleet{d.petrel, d.shearwater}
	for i := range stations {
		d.shore = append(d.shore, peer(fmt.Sprint("station-", i), fleet.Station))
	}
	plan := survey.Plan{Edits: int(records / 15), Corrections: world.Profile.Corrections()}
	d.wave, err = oracle.NewLedger(world).Begin([]survey.Plan{plan, plan})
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
