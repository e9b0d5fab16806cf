//go:build linux

package main

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

type diskLoad struct {
	fleet.Setup
	stations, steps, bits int
	pace, retention, idle time.Duration
	ashore                bool
}

// loadDisk shows how much disk the stations use while one member imports everything in steps, and how evenly they share it.
func loadDisk(ctx context.Context, args []string) error {
	var o diskLoad
	flags := cli.Flags("loaddisk")
	o.AddFlags(flags, 1_000_000)
	flags.IntVar(&o.stations, "stations", 4, "stations")
	flags.IntVar(&o.steps, "steps", 20, "imports, each settled by itself; with 1, the disks hold only what the last root needs")
	flags.IntVar(&o.bits, "segment-bits", 0, "passed to init")
	flags.DurationVar(&o.pace, "pace", 0, "least time from one step to the next")
	flags.DurationVar(&o.retention, "retention", 0, "the stations' --retention")
	flags.DurationVar(&o.idle, "idle", 0, "wait after the last step")
	// Off, as most data comes by boat. Turn it on to measure a bulk load, after which the fullest station had 1.48 times the mean
	// (journal/placing-runs.md).
	flags.BoolVar(&o.ashore, "ashore", false, "the first station imports, and not a boat")
	if err := cli.Parse(flags, args); err != nil {
		return err
	}
	return o.Run(ctx, "loaddisk", func(rig *fleet.Rig) error { return o.run(ctx, rig) })
}

func (o diskLoad) run(ctx context.Context, rig *fleet.Rig) error {
	shore, boat, err := rig.Found(ctx, o.stations, o.bits, fleet.Peer{Manual: true, Retention: o.retention, Timeout: 10 * time.Minute})
	if err != nil {
		return err
	}
	importer := boat
	if o.ashore {
		importer = shore[0]
	}
	if err := o.load(ctx, rig.World, importer, shore); err != nil {
		return err
	}
	head, err := boat.Do(ctx, "sync")
	if err == nil {
		err = boat.VerifyAshore(ctx, "--root", head.Root)
	}
	return err
}

func (o diskLoad) load(ctx context.Context, world *survey.World, importer *fleet.Peer, shore fleet.Fleet) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var peak atomic.Int64
	go func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			total, _ := stores(shore)
			peak.Store(max(peak.Load(), total))
		}
	}()
	fmt.Println("after    seconds  stations' MB  peak so far  fullest/mean  their CPU seconds")
	began := time.Now()
	report := func(after string) {
		total, fullest := stores(shore)
		fmt.Printf("%-8s %7.0f  %12d  %11d  %12.2f  %17.0f\n", after, time.Since(began).Seconds(), total/1e6, max(total, peak.Load())/1e6,
			float64(fullest)*float64(len(shore))/float64(total), shore.Usage().CPU)
	}
	for step := range int64(o.steps) {
		cli.Sleep(ctx, time.Until(began.Add(time.Duration(step)*o.pace)))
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
	cli.Sleep(ctx, o.idle)
	report("idling")
	return nil
}

// stores returns the bytes in the stations' stores, and in the fullest of them.
func stores(shore fleet.Fleet) (total, fullest int64) {
	for _, p := range shore {
		size := fleet.Measure(filepath.Join(p.Dir, "store")).Bytes
		total, fullest = total+size, max(fullest, size)
	}
	return total, fullest
}
