//go:build unix

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/survey"
)

// gen prints seeded survey records, a boat's edits, and filters to go with them.
var gen = cli.Menu{
	Name: "fleet gen",
	Commands: []cli.Command{
		generator("records", "base records as NDJSON: fleet gen records | tidewater import -", records),
		generator("edits", "one voyage's edits: fleet gen edits --voyage 3 | tidewater commit -", edits),
		generator("keep", "what that voyage must keep: fleet gen keep --voyage 3 | xargs -L1 tidewater keep", keep),
		generator("query", "filters of a given size: fleet gen query --results 5000 | xargs tidewater query", query),
	},
	Notes: `Give every command the same --seed, --profile and --records. A voyage's edits are valid on
the base records; another voyage may have deleted or moved some of those that it corrects.`,
}

// generator makes a command of a function that declares its flags, and returns what prints once they are parsed.
func generator(name, does string, declare func(*flag.FlagSet) func(*survey.World) error) cli.Command {
	return cli.Command{Name: name, Does: does, Run: func(_ context.Context, args []string) error {
		// With nothing to clean up, it ends at once on Ctrl-C or a closed pipe.
		signal.Reset(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
		flags := cli.Flags("fleet gen " + name)
		var config survey.Config
		config.AddFlags(flags, 1_000_000)
		show := declare(flags)
		if err := cli.Parse(flags, args); err != nil {
			return err
		}
		world, err := survey.New(config)
		if err != nil {
			return err
		}
		return show(world)
	}}
}

func edits(fs *flag.FlagSet) func(*survey.World) error {
	return voyage(fs, func(w *survey.World, v *survey.Voyage) error { return w.WriteEdits(os.Stdout, v.Edits) })
}

func keep(fs *flag.FlagSet) func(*survey.World) error {
	return voyage(fs, func(_ *survey.World, v *survey.Voyage) error { return printFilters(v.Keep...) })
}

func records(fs *flag.FlagSet) func(*survey.World) error {
	from := fs.Int64("from", 0, "first record of the slice")
	count := fs.Int64("count", 0, "records in the slice (default: up to --records)")
	return func(w *survey.World) error {
		if *from < 0 || *count < 0 {
			return errors.New("--from and --count must not be negative")
		}
		if *count == 0 {
			return w.WriteRecords(os.Stdout, *from, w.Records)
		}
		return w.WriteRecords(os.Stdout, *from, *from+*count)
	}
}

func voyage(fs *flag.FlagSet, show func(*survey.World, *survey.Voyage) error) func(*survey.World) error {
	var p survey.Plan
	fs.Uint64Var(&p.Voyage, "voyage", 0, "which voyage; each has its own area and new ids")
	fs.IntVar(&p.Edits, "edits", 200_000, "number of edits")
	fs.IntVar(&p.Corrections, "corrections", -1, "`percent` of edits that change base records; -1 is 30 for survey, 50 for scattered")
	// These make the load harder, and gain no speed. They are off so that figures are of the usual load. Turn them on to measure a worst
	// case. See journal/generator.md.
	fs.BoolVar(&p.Contested, "contested", false, "unkind: every voyage corrects the same records")
	fs.BoolVar(&p.Moves, "moves", false, "unkind: corrections move whole ranges of every index")
	return func(w *survey.World) error {
		if p.Corrections < 0 {
			p.Corrections = w.Profile.Corrections()
		}
		v, err := w.Voyage(p)
		if err != nil {
			return err
		}
		return show(w, v)
	}
}

func query(fs *flag.FlagSet) func(*survey.World) error {
	shape := fs.String("shape", string(survey.ShapeBox), fmt.Sprint("one of ", survey.Shapes()))
	n := fs.Uint64("n", 0, "which query of that shape")
	results := fs.Int64("results", 200_000, "about how many base records should match")
	return func(w *survey.World) error {
		f, err := w.Query(survey.Shape(*shape), *n, *results)
		if err != nil {
			return err
		}
		return printFilters(f)
	}
}

// printFilters prints one filter a line, quoted for xargs.
func printFilters(filters ...survey.Filter) error {
	for _, f := range filters {
		if _, err := fmt.Printf("'%s'\n", strings.Join(f.Args(), "' '")); err != nil {
			return err
		}
	}
	return nil
}
