//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"os"
	"strings"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// attach parses the flags that name peers which something else runs, and starts a history.
func attach(ctx context.Context, flags *flag.FlagSet, args []string) (*traffic.Traffic, []*traffic.Peer, error) {
	var o options
	var peers []*traffic.Peer
	o.trafficFlags(flags)
	path := flags.String("history", "history.ndjson", "the file to write, which must be new")
	clock := flags.String("clock", "", "a `FILE` that lets the recorder ignore jumps of this machine's clock; see README.md")
	// Off, as it excuses reads that fail for a collected root. Turn it on only if the peers have such a retention. The gain was not
	// measured. See journal/promise-checker.md.
	forgetful := flags.Bool("forgetful", false, "the peers' --retention is so short that old roots are collected during the run")
	flags.Func("peer", "`DISK,ROLE,FOLDER[,HOST:PORT]` of a peer on this machine; repeat for each. DISK is a name that is unique\n"+
		"in the fleet; change it when the folder is wiped or restored", func(value string) error {
		parts := append(strings.Split(value, ","), "")
		if len(parts) < 4 || parts[1] != fleet.Station && parts[1] != fleet.Boat {
			return errors.New("want DISK,station|boat,FOLDER[,HOST:PORT]")
		}
		p := &traffic.Peer{Station: parts[1] == fleet.Station, Dir: parts[2], Addr: parts[3]}
		p.Open(parts[0])
		peers = append(peers, p)
		return nil
	})
	flags.Parse(args)
	if len(peers) == 0 || o.binary == "" {
		return nil, nil, errors.New("give --binary, and at least one --peer")
	}
	var err error
	if o.binary, err = fleet.Locate(ctx, o.binary, os.TempDir()); err != nil {
		return nil, nil, err
	}
	w, err := createHistory(*path, *clock)
	if err != nil {
		return nil, nil, err
	}
	t := o.traffic(w)
	t.Forgetful = *forgetful
	for _, p := range peers {
		t.Add(p)
	}
	return t, peers, nil
}

// createHistory starts a history, whose clock ignores jumps if a file is named for it.
func createHistory(path, clock string) (*history.Writer, error) {
	w, err := history.Create(path)
	if err == nil && clock != "" {
		w.Now, err = steadyClock(clock)
	}
	return w, err
}

func driveCommand(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("drive", flag.ExitOnError)
	duration := flags.Duration("for", time.Minute, "how long to drive")
	t, peers, err := attach(ctx, flags, args)
	if err != nil {
		return err
	}
	for _, p := range peers {
		t.Drive(p)
	}
	select {
	case <-ctx.Done():
	case <-time.After(*duration):
	}
	t.Stop()
	return t.History.Close()
}

func finishCommand(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("finish [FLAGS] EARLIER-HISTORY...", flag.ExitOnError)
	// Off, as it checks nothing. Turn it on for a first pass over several machines, so that the last one finds all commits ashore. The
	// gain was not measured. See journal/promise-checker.md.
	deliver := flags.Bool("deliver", false, "only sync each peer; every machine must do this before any finishes")
	t, _, err := attach(ctx, flags, args)
	if err != nil {
		return err
	}
	earlier, err := history.Load(flags.Args()...)
	if err != nil {
		return err
	}
	t.Recall(earlier)
	if t.Deliver() && !*deliver {
		t.Finish()
	}
	return t.History.Close()
}
