// Command gen prints seeded survey records, a boat's edits, and filters to go with them.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"

	"tidewater/tools/internal/survey"
)

const usage = `usage: gen COMMAND [flags]

  records   base records as NDJSON       gen records --records 1000000 | tidewater import -
  edits     one voyage's edits           gen edits --records 1000000 --voyage 3 | tidewater commit -
  keep      what that voyage must keep   gen keep --records 1000000 --voyage 3 | xargs -L1 tidewater keep
  query     filters of a given size      gen query --records 1000000 --results 5000 | xargs tidewater query

Give every command the same --seed, --profile and --records. A voyage's edits are valid on
the base records; another voyage may have deleted or moved some of those that it corrects.
For the flags: gen COMMAND -h`

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 0 {
		return errors.New(usage)
	}
	fs := flag.NewFlagSet("gen "+args[0], flag.ExitOnError)
	var config survey.Config
	config.AddFlags(fs, 1_000_000)
	var command func(*survey.World) error
	switch args[0] {
	case "records":
		command = records(fs)
	case "edits":
		command = voyage(fs, func(w *survey.World, v *survey.Voyage) error { return w.WriteEdits(os.Stdout, v.Edits) })
	case "keep":
		command = voyage(fs, func(_ *survey.World, v *survey.Voyage) error { return printFilters(v.Keep...) })
	case "query":
		command = query(fs)
	default:
		return errors.New(usage)
	}
	if err := fs.Parse(args[1:]); err != nil {
		return err
	}
	world, err := survey.New(config)
	if err != nil {
		return err
	}
	return command(world)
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
