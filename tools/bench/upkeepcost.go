//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

type upkeep struct {
	fleet.Setup
	stations, boats, bits, roots int
	idle                         time.Duration

	shore, idlers fleet.Fleet
	writer        *fleet.Peer
	random        *rand.Rand
}

// upkeepCost shows what peers spend on looking after themselves. Small segments give a small atlas the top tree of a large one.
func upkeepCost(ctx context.Context, args []string) error {
	var t upkeep
	flags := cli.Flags("upkeepcost")
	t.AddFlags(flags, 100_000)
	flags.IntVar(&t.stations, "stations", 30, "stations")
	flags.IntVar(&t.boats, "boats", 20, "idle boats that sync by themselves")
	flags.IntVar(&t.bits, "segment-bits", 3, "passed to init")
	flags.IntVar(&t.roots, "roots", 200, "small commits, each settled by itself")
	flags.DurationVar(&t.idle, "idle", 30*time.Second, "length of the idle phase")
	if err := cli.Parse(flags, args); err != nil {
		return err
	}
	return t.Run(ctx, "upkeepcost", func(rig *fleet.Rig) (err error) {
		like := fleet.Peer{Manual: true, Timeout: time.Minute, Env: []string{"GOMAXPROCS=2"}}
		if t.shore, t.writer, err = rig.Found(ctx, t.stations, t.bits, like); err != nil {
			return err
		}
		like.Manual = false
		t.idlers, t.random = rig.AddMany(t.boats, fleet.Boat, like), rand.New(rand.NewPCG(t.Seed, 0))
		if err := t.idlers.Enrol(ctx, t.shore[0]); err != nil {
			return err
		}
		return t.run(ctx, rig.World)
	})
}

func (t upkeep) run(ctx context.Context, world *survey.World) error {
	tenth := t.shore[len(t.shore)-max(len(t.shore)/10, 1):]
	whole := func(err error) error {
		if err == nil {
			_, err = t.shore.AwaitReplicated(ctx, 5*time.Minute)
		}
		return err
	}
	all := func(command string) error {
		_, err := t.shore.Do(ctx, command)
		return err
	}
	fmt.Println("phase        seconds | CPU seconds: coordinator  median station  busiest other  median boat | most MB resident")
	for _, phase := range []struct {
		name string
		do   func() error
	}{
		{"load", func() error { return whole(fleet.Fleet{t.writer}.Load(ctx, world, func(int64) {})) }},
		{"small calls", func() error { return t.commit(ctx, t.roots) }},
		{"catching up", func() error { return whole(nil) }},
		{"idle", func() error { cli.Sleep(ctx, t.idle); return ctx.Err() }},
		{"status", func() error { return all("status") }},
		{"tenth down", func() error { return errors.Join(tenth.Kill(), t.commit(ctx, t.roots/10)) }},
		{"restart", func() error { return whole(tenth.Serve(ctx)) }},
		{"gc", func() error { return all("gc") }},
		{"verify", func() error { return t.writer.VerifyAshore(ctx) }},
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
func (t upkeep) commit(ctx context.Context, n int) error {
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
func (t upkeep) usage() map[int]fleet.Usage {
	used := map[int]fleet.Usage{}
	for _, p := range slices.Concat(t.shore, t.idlers) {
		if p.Running() {
			used[p.PID] = p.Usage()
		}
	}
	return used
}

func (t upkeep) report(phase string, took time.Duration, before map[int]fleet.Usage) {
	now, resident := t.usage(), int64(0)
	spent := func(peers fleet.Fleet) (median, most float64) {
		var cpu []float64
		for _, p := range peers {
			if used, alive := now[p.PID]; alive {
				cpu, resident = append(cpu, used.Since(before[p.PID]).CPU), max(resident, used.Memory)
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
