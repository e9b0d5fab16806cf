//go:build linux

// Command steadyload shows whether the stations' disks level off, and what that costs.
// A boat corrects random records at a fixed pace, and then the fleet lies idle.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

type options struct {
	survey.Config
	binary                 string
	stations, calls, edits int
	pace, retention, idle  time.Duration
	gc                     bool
}

func main() {
	var o options
	o.AddFlags(flag.CommandLine, 100_000)
	flag.StringVar(&o.binary, "binary", "", "the tidewater binary (default: build it)")
	flag.IntVar(&o.stations, "stations", 4, "stations")
	flag.IntVar(&o.calls, "calls", 240, "port calls")
	flag.IntVar(&o.edits, "edits", 500, "corrections in each call")
	flag.DurationVar(&o.pace, "pace", 500*time.Millisecond, "time from one call to the next")
	flag.DurationVar(&o.retention, "retention", 10*time.Second, "the stations' --retention")
	flag.DurationVar(&o.idle, "idle", 30*time.Second, "each of two waits after the last call")
	// Off, as it adds to the load that is measured. Turn it on to see how a collection's cost grows. It gains no speed
	// (journal/cost-of-collection.md).
	flag.BoolVar(&o.gc, "gc", false, "run gc on every station for each line, and show its CPU seconds")
	flag.Parse()
	fleet.Main("steadyload", func(ctx context.Context) error { return run(ctx, o) })
}

func run(ctx context.Context, o options) (err error) {
	world, err := survey.New(o.Config)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "steadyload")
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
			Listen: "127.0.0.1:0", Manual: true, Retention: o.retention, Timeout: time.Minute,
		}
	}
	peers[o.stations].Role = fleet.Boat
	defer func() { err = errors.Join(err, peers.Kill()) }()
	if err := peers.Found(ctx, 12); err != nil {
		return err
	}
	boat, shore := peers[o.stations], peers.Stations()
	if err := (fleet.Fleet{boat}).Load(ctx, world, func(int64) {}); err != nil {
		return err
	}
	if _, err := boat.Do(ctx, "keep"); err != nil {
		return err
	}
	if err := drive(ctx, o, world, boat, shore); err != nil {
		return err
	}
	_, err = shore[0].Do(ctx, "verify")
	return err
}

func drive(ctx context.Context, o options, world *survey.World, boat *fleet.Peer, shore fleet.Fleet) error {
	fmt.Println("calls  seconds  stations' MB  their CPU seconds  uploaded MB  CPU seconds for gc")
	began, sent := time.Now(), int64(0)
	report := func(calls int) error {
		disk, cpu, err := usage(ctx, shore)
		after := cpu
		if err == nil && o.gc {
			after, err = collect(ctx, shore)
		}
		fmt.Printf("%5d  %7.0f  %12.1f  %17.2f  %11.1f  %18.2f\n", calls, time.Since(began).Seconds(), float64(disk)/1e6, cpu, float64(sent)/1e6, after-cpu)
		return err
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
		time.Sleep(time.Until(began.Add(time.Duration(call+1) * o.pace)))
	}
	for _, wait := range []time.Duration{0, o.idle, o.idle} {
		time.Sleep(wait)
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
	_, cpu, err = usage(ctx, peers)
	return cpu, err
}

// usage sums the peers' disks, and the CPU seconds of their serving processes.
func usage(ctx context.Context, peers fleet.Fleet) (disk int64, cpu float64, err error) {
	for _, p := range peers {
		r, err := p.Do(ctx, "status")
		if err != nil {
			return 0, 0, err
		}
		process, err := procfs.NewProc(p.PID)
		if err != nil {
			return 0, 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, 0, err
		}
		disk, cpu = disk+r.DiskBytes, cpu+stat.CPUTime()
	}
	return disk, cpu, nil
}
