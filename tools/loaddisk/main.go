//go:build unix

// Command loaddisk shows how much disk the stations use while one member imports
// everything in steps, and how evenly they share it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

type options struct {
	survey.Config
	binary                string
	stations, steps, bits int
	pace, retention, idle time.Duration
	ashore                bool
}

func main() {
	var o options
	o.AddFlags(flag.CommandLine, 1_000_000)
	flag.StringVar(&o.binary, "binary", "", "the tidewater binary (default: build it)")
	flag.IntVar(&o.stations, "stations", 4, "stations")
	flag.IntVar(&o.steps, "steps", 20, "imports, each settled by itself; with 1, the disks hold only what the last root needs")
	flag.IntVar(&o.bits, "segment-bits", 0, "passed to init")
	flag.DurationVar(&o.pace, "pace", 0, "least time from one step to the next")
	flag.DurationVar(&o.retention, "retention", 0, "the stations' --retention")
	flag.DurationVar(&o.idle, "idle", 0, "wait after the last step")
	// Off, as most data comes by boat. Turn it on to measure a bulk load, after which the fullest station had 1.48 times the mean
	// (journal/placing-runs.md).
	flag.BoolVar(&o.ashore, "ashore", false, "the first station imports, and not a boat")
	flag.Parse()
	fleet.Main("loaddisk", func(ctx context.Context) error { return run(ctx, o) })
}

func run(ctx context.Context, o options) (err error) {
	world, err := survey.New(o.Config)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "loaddisk")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if o.binary, err = fleet.Locate(ctx, o.binary, dir); err != nil {
		return err
	}
	peers := make(fleet.Fleet, o.stations+1)
	for i := range peers {
		peers[i] = &fleet.Peer{
			Binary: o.binary, Dir: filepath.Join(dir, strconv.Itoa(i)), Role: fleet.Station,
			Listen: "127.0.0.1:0", Manual: true, Retention: o.retention, Timeout: 10 * time.Minute,
		}
	}
	shore, boat := peers[:o.stations], peers[o.stations]
	boat.Role = fleet.Boat
	defer func() { err = errors.Join(err, peers.Kill()) }()
	if err := peers.Found(ctx, o.bits); err != nil {
		return err
	}
	importer := boat
	if o.ashore {
		importer = shore[0]
	}
	if err := load(ctx, o, world, importer, shore); err != nil {
		return err
	}
	head, err := boat.Do(ctx, "sync")
	if err == nil {
		_, err = boat.Do(ctx, "verify", "--ashore", "--root", head.Root)
	}
	return err
}

func load(ctx context.Context, o options, world *survey.World, importer *fleet.Peer, shore fleet.Fleet) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var peak atomic.Int64
	go func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			total, _ := disks(shore)
			peak.Store(max(peak.Load(), total))
		}
	}()
	fmt.Println("after    seconds  stations' MB  peak so far  fullest/mean  their CPU seconds")
	began := time.Now()
	report := func(after string) {
		var used fleet.Usage
		for _, p := range shore {
			used.Add(p.Usage())
		}
		total, fullest := disks(shore)
		fmt.Printf("%-8s %7.0f  %12d  %11d  %12.2f  %17.0f\n", after, time.Since(began).Seconds(), total/1e6, max(total, peak.Load())/1e6,
			float64(fullest)*float64(len(shore))/float64(total), used.CPU)
	}
	for step := range int64(o.steps) {
		time.Sleep(time.Until(began.Add(time.Duration(step) * o.pace)))
		if err := importer.Import(ctx, world, o.Records*step/int64(o.steps), o.Records*(step+1)/int64(o.steps)); err != nil {
			return err
		}
		if _, err := importer.Do(ctx, "sync"); err != nil {
			return err
		}
		report(fmt.Sprint("step ", step+1))
	}
	if _, err := shore.AwaitReplicated(ctx, 10*time.Minute); err != nil {
		return err
	}
	report("copying")
	time.Sleep(o.idle)
	report("idling")
	return nil
}

// disks returns the bytes in the stations' stores, and in the fullest of them.
func disks(shore fleet.Fleet) (total, fullest int64) {
	sizes := make([]int64, len(shore))
	for i, p := range shore {
		_ = filepath.WalkDir(filepath.Join(p.Dir, "store"), func(_ string, d fs.DirEntry, err error) error {
			if err == nil && !d.IsDir() {
				if info, err := d.Info(); err == nil { // a collection may have removed it
					sizes[i], total = sizes[i]+info.Size(), total+info.Size()
				}
			}
			return nil
		})
	}
	return total, slices.Max(sizes)
}
