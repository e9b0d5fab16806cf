//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

type steady struct {
	fleet.Setup
	stations, calls, edits int
	pace, retention, idle  time.Duration
	gc                     bool
}

// steadyLoad shows whether the stations' disks level off, and what that costs.
// A boat corrects random records at a fixed pace, and then the fleet lies idle.
func steadyLoad(ctx context.Context, args []string) error {
	var o steady
	flags := cli.Flags("steadyload")
	o.AddFlags(flags, 100_000)
	flags.IntVar(&o.stations, "stations", 4, "stations")
	flags.IntVar(&o.calls, "calls", 240, "port calls")
	flags.IntVar(&o.edits, "edits", 500, "corrections in each call")
	flags.DurationVar(&o.pace, "pace", 500*time.Millisecond, "time from one call to the next")
	flags.DurationVar(&o.retention, "retention", 10*time.Second, "the stations' --retention")
	flags.DurationVar(&o.idle, "idle", 30*time.Second, "each of two waits after the last call")
	// Off, as it adds to the load that is measured. Turn it on to see how a collection's cost grows. It gains no speed
	// (journal/cost-of-collection.md).
	flags.BoolVar(&o.gc, "gc", false, "run gc on every station for each line, and show its CPU seconds")
	if err := cli.Parse(flags, args); err != nil {
		return err
	}
	return o.Run(ctx, "steadyload", func(rig *fleet.Rig) error { return o.run(ctx, rig) })
}

func (o steady) run(ctx context.Context, rig *fleet.Rig) error {
	shore, boat, err := rig.Found(ctx, o.stations, 12, fleet.Peer{Manual: true, Retention: o.retention, Timeout: time.Minute})
	if err != nil {
		return err
	}
	if err := (fleet.Fleet{boat}).Load(ctx, rig.World, func(int64) {}); err != nil {
		return err
	}
	if _, err := boat.Do(ctx, "keep"); err != nil {
		return err
	}
	if err := o.drive(ctx, rig.World, boat, shore); err != nil {
		return err
	}
	_, err = shore[0].Do(ctx, "verify")
	return err
}

func (o steady) drive(ctx context.Context, world *survey.World, boat *fleet.Peer, shore fleet.Fleet) error {
	fmt.Println("calls  seconds  stations' MB  their CPU seconds  uploaded MB  CPU seconds for gc")
	began, sent := time.Now(), int64(0)
	report := func(calls int) error {
		disk, err := shore.DiskBytes(ctx)
		cpu := shore.Usage().CPU
		after := cpu
		if err == nil && o.gc {
			after, err = collect(ctx, shore)
		}
		fmt.Printf("%5d  %7.0f  %12.1f  %17.2f  %11.1f  %18.2f\n", calls, time.Since(began).Seconds(), float64(disk)/1e6, cpu, float64(sent)/1e6, after-cpu)
		return errors.Join(err, shore.Crashes())
	}
	random := rand.New(rand.NewPCG(o.Seed, 0))
	for call := range o.calls {
		if call%max(o.calls/12, 1) == 0 {
			if err := report(call); err != nil {
				return err
			}
		}
		var edits bytes.Buffer
		for range o.edits {
			id := world.ID(new(world.Record(random.Int64N(o.Records))))
			fmt.Fprintf(&edits, `{"op":"patch","id":%q,"set":{"individualCount":%d}}`+"\n", id, random.IntN(1000))
		}
		if _, err := boat.Commit(ctx, edits.Bytes()); err != nil {
			return err
		}
		r, err := boat.Do(ctx, "sync")
		if sent += r.SentBytes; err != nil {
			return err
		}
		cli.Sleep(ctx, time.Until(began.Add(time.Duration(call+1)*o.pace)))
	}
	for _, wait := range []time.Duration{0, o.idle, o.idle} {
		cli.Sleep(ctx, wait)
		if err := report(o.calls); err != nil {
			return err
		}
	}
	return nil
}

// collect runs gc on the peers, and returns their CPU seconds afterwards.
func collect(ctx context.Context, peers fleet.Fleet) (cpu float64, err error) {
	for _, p := range peers {
		if _, err := p.Output(ctx, "gc"); err != nil {
			return 0, err
		}
	}
	return peers.Usage().CPU, nil
}
