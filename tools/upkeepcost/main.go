//go:build linux

// Command upkeepcost shows what peers spend on looking after themselves. Small
// segments give a small atlas the top tree of a large one.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

type options struct {
	survey.Config
	binary                       string
	stations, boats, bits, roots int
	idle                         time.Duration
}

func main() {
	var o options
	o.AddFlags(flag.CommandLine, 100_000)
	flag.StringVar(&o.binary, "binary", "", "the tidewater binary (default: build it)")
	flag.IntVar(&o.stations, "stations", 30, "stations")
	flag.IntVar(&o.boats, "boats", 20, "idle boats that sync by themselves")
	flag.IntVar(&o.bits, "segment-bits", 3, "passed to init")
	flag.IntVar(&o.roots, "roots", 200, "small commits, each settled by itself")
	flag.DurationVar(&o.idle, "idle", 30*time.Second, "length of the idle phase")
	flag.Parse()
	fleet.Main("upkeepcost", func(ctx context.Context) error { return run(ctx, o) })
}

func run(ctx context.Context, o options) (err error) {
	world, err := survey.New(o.Config)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "upkeepcost")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if o.binary, err = fleet.Locate(ctx, o.binary, dir); err != nil {
		return err
	}
	peers := make(fleet.Fleet, o.stations+1+o.boats)
	for i := range peers {
		peers[i] = &fleet.Peer{
			Binary: o.binary, Dir: filepath.Join(dir, strconv.Itoa(i)), Role: fleet.Boat,
			Listen: "127.0.0.1:0", Manual: i <= o.stations, Timeout: time.Minute, Env: []string{"GOMAXPROCS=2"},
		}
		if i < o.stations {
			peers[i].Role = fleet.Station
		}
	}
	defer func() { err = errors.Join(err, peers.Kill()) }()
	if err := peers.Found(ctx, o.bits); err != nil {
		return err
	}
	t := trial{o, world, peers[:o.stations], peers[o.stations+1:], peers[o.stations], rand.New(rand.NewPCG(o.Seed, 0))}
	return t.run(ctx)
}

type trial struct {
	options
	world         *survey.World
	shore, idlers fleet.Fleet
	writer        *fleet.Peer
	random        *rand.Rand
}

func (t trial) run(ctx context.Context) error {
	tenth := t.shore[len(t.shore)-max(len(t.shore)/10, 1):]
	whole := func(err error) error {
		if err == nil {
			_, err = t.shore.AwaitReplicated(ctx, 5*time.Minute)
		}
		return err
	}
	all := func(command string) error {
		return t.shore.Each(ctx, func(ctx context.Context, _ int, p *fleet.Peer) error {
			_, err := p.Do(ctx, command)
			return err
		})
	}
	fmt.Println("phase        seconds | CPU seconds: coordinator  median station  busiest other  median boat | most MB resident")
	for _, phase := range []struct {
		name string
		do   func() error
	}{
		{"load", func() error { return whole(fleet.Fleet{t.writer}.Load(ctx, t.world, func(int64) {})) }},
		{"small calls", func() error { return t.commit(ctx, t.roots) }},
		{"catching up", func() error { return whole(nil) }},
		{"idle", func() error { time.Sleep(t.idle); return nil }},
		{"status", func() error { return all("status") }},
		{"tenth down", func() error { return errors.Join(tenth.Kill(), t.commit(ctx, t.roots/10)) }},
		{"restart", func() error { return whole(tenth.Serve(ctx)) }},
		{"gc", func() error { return all("gc") }},
		{"verify", func() error { _, err := t.writer.Do(ctx, "verify", "--ashore"); return err }},
	} {
		before, began := t.usage(), time.Now()
		if err := phase.do(); err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		t.report(phase.name, time.Since(began), before)
	}
	return nil
}

// commit makes n port calls, each with a few new records.
func (t trial) commit(ctx context.Context, n int) error {
	for range n {
		var edits []byte
		for range 3 {
			edits = fmt.Appendf(edits, `{"op":"put","doc":{"occurrenceID":"%x","scientificName":"Gadus","decimalLongitude":%d,"decimalLatitude":%d,"eventDate":"%d"}}`+"\n",
				t.random.Uint64(), t.random.IntN(180), t.random.IntN(90), 1950+t.random.IntN(70))
		}
		if _, err := t.writer.Commit(ctx, edits); err != nil {
			return err
		}
		if _, err := t.writer.Do(ctx, "sync"); err != nil {
			return err
		}
	}
	return nil
}

// usage returns the counters of the serving processes that are alive.
func (t trial) usage() map[int]procfs.ProcStat {
	stats := map[int]procfs.ProcStat{}
	for _, p := range slices.Concat(t.shore, t.idlers) {
		if process, err := procfs.NewProc(p.PID); err == nil {
			if stat, err := process.Stat(); err == nil {
				stats[p.PID] = stat
			}
		}
	}
	return stats
}

func (t trial) report(phase string, took time.Duration, before map[int]procfs.ProcStat) {
	now, resident := t.usage(), 0
	spent := func(peers fleet.Fleet) (median, most float64) {
		var cpu []float64
		for _, p := range peers {
			if stat, alive := now[p.PID]; alive {
				cpu, resident = append(cpu, stat.CPUTime()-before[p.PID].CPUTime()), max(resident, stat.ResidentMemory())
			}
		}
		if slices.Sort(cpu); len(cpu) == 0 {
			return 0, 0
		}
		return cpu[len(cpu)/2], cpu[len(cpu)-1]
	}
	coordinator, _ := spent(t.shore[:1])
	station, busiest := spent(t.shore[1:])
	boat, _ := spent(t.idlers)
	fmt.Printf("%-12s %7.1f | %24.2f  %14.2f  %13.2f  %11.2f | %16d\n", phase, took.Seconds(), coordinator, station, busiest, boat, resident>>20)
}
