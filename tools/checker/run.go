//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

type options struct {
	binary, older, dir    string
	seed                  uint64
	stations, boats       int
	rounds, trials, large int
	windows               int
	pace                  time.Duration
	only, without         string
	plain, keep           bool
	clocks                bool
	profile               string
	records, edits        int
	liarBinary, lies      string
}

func (o *options) isLarge() bool { return o.profile == "large" }

func (o *options) hasLiar() bool { return o.profile == "liar" }

func (o *options) isDrills() bool { return o.profile == "drills" }

func (o *options) trafficFlags(flags *flag.FlagSet) {
	flags.StringVar(&o.binary, "binary", "", "the tidewater binary (default: build it)")
	flags.Uint64Var(&o.seed, "seed", 1, "decides the data, the faults and the fleet's settings, though not the timing")
	flags.IntVar(&o.large, "large", 3000, "edits in a large commit, of about 800 bytes each")
	flags.DurationVar(&o.pace, "pace", 100*time.Millisecond, "mean pause between a boat's steps")
}

func (o *options) traffic(w *history.Writer) *traffic.Traffic {
	return &traffic.Traffic{Binary: o.binary, History: w, Seed: o.seed, Large: o.large, Pace: o.pace}
}

// isolatedVariable tells the checker that it runs in its own mount namespace.
const isolatedVariable = "TIDEWATER_CHECKER_ISOLATED"

func runCommand(ctx context.Context, args []string) (err error) {
	var o options
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	o.trafficFlags(flags)
	flags.StringVar(&o.dir, "dir", "", "a new folder for the history and the logs (default: a temporary one)")
	flags.IntVar(&o.stations, "stations", 6, "stations, at least 5, in three sites")
	flags.IntVar(&o.boats, "boats", 4, "boats, at least 2")
	flags.IntVar(&o.rounds, "rounds", 12, "rounds of faults")
	flags.IntVar(&o.trials, "trials", 1, "long scenarios, after the rounds")
	flags.IntVar(&o.windows, "windows", 3, "faults that strike before new segments are copied, after the trials")
	flags.StringVar(&o.without, "without", "", "leave these faults out, separated by commas")
	flags.StringVar(&o.only, "only", "", "inject only these faults, separated by commas")
	// Off, as it leaves faults out. Turn it on to run without root. The gain was not measured. See journal/promise-checker.md.
	flags.BoolVar(&o.plain, "plain", false, "do without root: no network faults, power loss or full disks")
	// Off, as the folders fill the disk. Turn it on to look into a run that passes. The gain was not measured. See
	// journal/promise-checker.md.
	flags.BoolVar(&o.keep, "keep", false, "keep the folder even if the run passes")
	// Off, as it needs a special build. Turn it on to test what depends on the time of day. The gain was not measured. See
	// journal/promise-checker.md.
	flags.BoolVar(&o.clocks, "clocks", false, "also make clocks jump; a --binary must be the tidewater-clocks of checker build")
	flags.StringVar(&o.older, "older", "", "an older tidewater `binary` that founds the fleet, which is then upgraded under traffic")
	flags.StringVar(&o.profile, "profile", "small", "small; large: default segments and large commits, with faults while they settle; drills: scripts with known answers, each on a new fleet; or liar: one station lies")
	flags.StringVar(&o.liarBinary, "liar-binary", "", "the tidewater-liar of checker build (default: build it)")
	flags.StringVar(&o.lies, "lies", "", "have the liar tell only these kinds of lie, separated by commas")
	flags.IntVar(&o.records, "records", 1_000_000, "records that the large profile starts with")
	flags.IntVar(&o.edits, "edits", 100_000, "edits in each of its commits")
	flags.Parse(args)
	switch o.profile {
	case "small", "drills", "liar":
	case "large":
		for name, value := range map[string]string{"stations": "8", "boats": "3", "rounds": "12", "pace": "500ms"} {
			flags.Set(name, value) // they are all good
		}
		flags.Parse(args)
	default:
		return fmt.Errorf("--profile is small, large, drills or liar, not %q", o.profile)
	}
	if o.profile != "small" && (o.clocks || o.older != "") {
		return errors.New("--clocks and --older go only with the small profile")
	}
	if o.stations < 5 || o.boats < 2 {
		return errors.New("the faults need at least 5 stations and 2 boats")
	}
	if !o.plain && os.Getenv(isolatedVariable) == "" {
		if err := canIsolate(); err == nil {
			return isolated(ctx, args)
		} else {
			fmt.Fprintf(os.Stderr, "checker: no network faults, power loss or full disks here: %v\n", err)
		}
		o.plain = true
	}
	if o.dir, err = newFolder(o.dir); err != nil {
		return err
	}
	if o.clocks {
		o.binary, err = locateWithClock(ctx, o.binary, o.dir)
	} else {
		o.binary, err = fleet.Locate(ctx, o.binary, o.dir)
	}
	if err == nil && o.hasLiar() {
		o.liarBinary, err = locateLiar(ctx, o.liarBinary, o.dir)
	}
	if err == nil && o.older != "" {
		o.older, err = fleet.Locate(ctx, o.older, o.dir)
	}
	if err != nil {
		return err
	}
	play := recordAndCheck
	if o.isDrills() {
		play = playDrills
	}
	if err := play(ctx, o); err != nil {
		return fmt.Errorf("seed %d failed; its history and the peers' logs are in %s: %w", o.seed, o.dir, err)
	}
	if o.keep {
		return nil
	}
	return os.RemoveAll(o.dir)
}

func newFolder(dir string) (string, error) {
	if dir == "" {
		return os.MkdirTemp("", "checker")
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return "", err
	}
	return filepath.Abs(dir)
}

func recordAndCheck(ctx context.Context, o options) error {
	w, err := history.Create(filepath.Join(o.dir, "history.ndjson"))
	if err != nil {
		return err
	}
	recording := errors.Join(newRig(ctx, o, w).record(), w.Close())
	verdict, err := checkRun(o.dir)
	if err != nil {
		return errors.Join(recording, err)
	}
	return errors.Join(recording, report(verdict))
}

// canIsolate says why peers can't have their own networks and file systems, if they can't.
func canIsolate() error {
	for _, device := range []string{"/dev/net/tun", "/dev/loop-control"} {
		file, err := os.OpenFile(device, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		file.Close()
	}
	probe := exec.Command("sh", "-c", "command -v ip && command -v mkfs.ext4")
	probe.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWNET}
	if err := probe.Run(); err != nil {
		return fmt.Errorf("they need root, ip and mkfs.ext4: %w", err)
	}
	return nil
}

// isolated repeats the command in a new mount namespace, so that no mount outlives it.
func isolated(ctx context.Context, args []string) error {
	cmd := self(ctx, append([]string{"run"}, args...))
	cmd.Env = append(os.Environ(), isolatedVariable+"=1")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr.Unshareflags = syscall.CLONE_NEWNS
	return cmd.Run()
}

func self(ctx context.Context, args []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}
