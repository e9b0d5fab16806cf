//go:build unix

// Command fleet is for trying Tidewater by hand: it starts peers and leaves them running, and it has the demo,
// the generator of records and an emulated link. See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"tidewater/tools/fleet/demo"
	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
)

const spreading = `To spread a fleet over machines:

  a$ fleet up --host 192.0.2.1 --port 7400 --site north
  a$ fleet invite --stations 1 --boats 3 > tokens        (then copy the file to b)
  b$ fleet up --host 192.0.2.2 --port 7400 --site south --peer 192.0.2.1:7400 --tokens tokens`

func main() {
	cli.Menu{Name: "fleet", Notes: spreading, Commands: []cli.Command{
		inFolder("up", "start a fleet, or restart its stopped peers: fleet up --stations 5 --boats 2 --records 100000", up),
		inFolder("status", "list the peers", status),
		inFolder("down", "stop them; --remove also deletes their data", down),
		inFolder("invite", "print tokens for another machine's share", invite),
		{Name: "demo", Does: "tell the story of a port call, with real peers and figures", Run: demo.Run},
		{Name: "gen", Does: "print seeded records, a boat's edits, and filters of a given size", Run: gen.Run},
		{Name: "slowlink", Does: "put a network namespace behind an emulated link (Linux, root)", Run: slowLink},
	}}.Main()
}

// A command declares its flags, and returns what runs on a fleet's folder once they are parsed.
type command func(*flag.FlagSet) func(ctx context.Context, dir string) error

func inFolder(name, does string, c command) cli.Command {
	return cli.Command{Name: name, Does: does, Run: func(ctx context.Context, args []string) error {
		flags := cli.Flags("fleet " + name)
		dir := flags.String("dir", ".fleet", "`folder` that holds the peers' folders and logs")
		run := c(flags)
		if err := cli.Parse(flags, args); err != nil {
			return err
		}
		abs, err := filepath.Abs(*dir)
		if err != nil {
			return err
		}
		return run(ctx, abs)
	}}
}

func manifestPath(dir string) string { return filepath.Join(dir, "fleet.json") }

var errNoFleet = errors.New(`no fleet here: start one with "fleet up", or give --dir`)

func load(dir string) (fleet.Fleet, error) {
	text, err := os.ReadFile(manifestPath(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", dir, errNoFleet)
	}
	if err != nil {
		return nil, err
	}
	var f fleet.Fleet
	if err := json.Unmarshal(text, &f); err != nil {
		return nil, fmt.Errorf("read %s: %w", manifestPath(dir), err)
	}
	return f, nil
}

func save(dir string, f fleet.Fleet) error {
	text, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(manifestPath(dir), text, 0o644)
}

func status(*flag.FlagSet) func(context.Context, string) error {
	return func(ctx context.Context, dir string) error {
		f, err := load(dir)
		if err != nil {
			return err
		}
		return printStatus(ctx, f)
	}
}

func printStatus(ctx context.Context, f fleet.Fleet) error {
	states := make([]string, len(f))
	err := f.Each(ctx, func(ctx context.Context, i int, p *fleet.Peer) error {
		states[i] = describe(ctx, p)
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "PEER\tADDRESS\tPROCESS\tROOT\tPENDING\tDISK")
	for i, p := range f {
		fmt.Fprintf(w, "%s\t%s\t%s\n", p.Name(), p.Addr(), states[i])
	}
	return w.Flush()
}

func describe(ctx context.Context, p *fleet.Peer) string {
	if !p.Running() {
		return "stopped\t\t\t"
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	r, err := p.Do(ctx, "status")
	if err != nil {
		return fmt.Sprintf("%d\t\t\t%v", p.PID, err)
	}
	return fmt.Sprintf("%d\t%.12s\t%d\t%.1f MB", p.PID, r.Root, r.Pending, float64(r.DiskBytes)/1e6)
}

func down(flags *flag.FlagSet) func(context.Context, string) error {
	// Off, as it deletes data. Turn it on to get the disk back when the fleet is done with. The gain was not measured, and there is no
	// journal entry.
	remove := flags.Bool("remove", false, "also delete the peers' folders and logs")
	return func(_ context.Context, dir string) error {
		f, err := load(dir)
		if err != nil {
			return err
		}
		if *remove {
			return discard(dir, f)
		}
		return f.Stop()
	}
}

// discard deletes what "up" made, and nothing else that the folder may hold.
func discard(dir string, f fleet.Fleet) error {
	if err := f.Kill(); err != nil {
		return err
	}
	var errs []error
	for _, p := range f {
		errs = append(errs, os.RemoveAll(p.Dir), os.RemoveAll(p.LogPath()), os.RemoveAll(p.Cache()))
	}
	errs = append(errs, os.RemoveAll(binaryDir(dir)), os.RemoveAll(manifestPath(dir)))
	os.Remove(dir) // only if it is empty
	return errors.Join(errs...)
}

func binaryDir(dir string) string { return filepath.Join(dir, "fleet-binary") }

func invite(flags *flag.FlagSet) func(context.Context, string) error {
	stations := flags.Int("stations", 0, "tokens for stations")
	boats := flags.Int("boats", 0, "tokens for boats")
	return func(ctx context.Context, dir string) error {
		f, err := load(dir)
		if err != nil {
			return err
		}
		for _, role := range roles(*stations, *boats) {
			r, err := f[0].Do(ctx, "invite", "--role", role)
			if err != nil {
				return err
			}
			fmt.Println(role, r.Token)
		}
		return nil
	}
}
