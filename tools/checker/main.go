//go:build linux

// Checker drives real peers while faults strike, records what every client sent and got
// back, and checks that record against tools/checker/PROMISES.md. See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/judge"
	"tidewater/tools/internal/cli"
)

const usage = `usage: checker COMMAND [FLAGS]

  run       one seed on a local fleet: record, then check
  campaign  many seeds, several at once, with totals
  mutants   show that deliberately broken builds are caught
  build     build all that a campaign needs into a folder
  drive     record traffic on peers that something else runs and breaks
  finish    record the end of such a run, once the fleet has healed
  misbehave take a stopped peer's place, as a hostile member
  check     check history files`

func main() {
	cli.Main("checker", func(ctx context.Context) error {
		commands := map[string]func(context.Context, []string) error{
			"run": runCommand, "campaign": campaignCommand, "mutants": mutantsCommand, "build": buildCommand,
			"drive": driveCommand, "finish": finishCommand, "misbehave": misbehaveCommand, "check": checkCommand,
		}
		if len(os.Args) < 2 || commands[os.Args[1]] == nil {
			return errors.New(usage)
		}
		return commands[os.Args[1]](ctx, os.Args[2:])
	})
}

func checkCommand(_ context.Context, args []string) error {
	flags := flag.NewFlagSet("check [FLAGS] HISTORY...", flag.ExitOnError)
	slack := flags.Duration("clock-slack", 0, "the most by which the recorders' clocks may have disagreed")
	flags.Parse(args)
	verdict, err := check(*slack, flags.Args()...)
	if err != nil {
		return err
	}
	return report(verdict)
}

func check(slack time.Duration, paths ...string) (judge.Verdict, error) {
	h, err := history.Load(paths...)
	if err != nil {
		return judge.Verdict{}, err
	}
	return judge.Check(h, slack), nil
}

// checkRun checks the histories in a run's folder: its own, and those of its hostile members.
func checkRun(dir string) (judge.Verdict, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "hostile-*.ndjson"))
	if err != nil {
		return judge.Verdict{}, err
	}
	return check(0, append(paths, filepath.Join(dir, "history.ndjson"))...)
}

// report prints the first violations of each promise on stderr, and the totals on stdout.
func report(v judge.Verdict) error {
	return errors.Join(complain(v), json.NewEncoder(os.Stdout).Encode(v.Totals))
}

func complain(v judge.Verdict) error {
	const shown = 3
	counts := map[judge.Promise]int{}
	for _, violation := range v.Violations {
		if counts[violation.Promise]++; counts[violation.Promise] <= shown {
			fmt.Fprintf(os.Stderr, "promise %d broken: %s\n", violation.Promise, violation.Text)
		}
	}
	if len(v.Violations) > 0 {
		return fmt.Errorf("%d violations (by promise: %v); see tools/checker/PROMISES.md", len(v.Violations), counts)
	}
	return nil
}
