package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/dwc"
	"tidewater/internal/op"
)

type importFlags struct {
	dwc.Options
	mapping []string
	message string
	dryRun  bool
}

func (a *app) importCommand() *cobra.Command {
	var f importFlags
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Add records from a file, and print the new root",
		Long: `Import adds the records of a Darwin Core Archive, or of a CSV, TSV, Parquet or
NDJSON file, gzipped or not; - is NDJSON on stdin. It adds all of them or none,
and leaves alone those that are there already, unchanged. A summary on stderr
says which records lack a usable place or date, and what else was odd.
docs/formats.md has the details.`,
		Example: `  tidewater import dwca-nsbs-v1.6.zip
  tidewater import occurrence.csv --events event.csv --dry-run
  tidewater import log.csv --dataset skua-2025 --map species=scientificName --map lat=decimalLatitude`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return a.importFile(args[0], f) },
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.BoolVar(&f.dryRun, "dry-run", false, "print only the summary, and change nothing")
	flags.StringVar(&f.Events, "events", "", "take places, dates and the rest from this `FILE` of events, by eventID")
	flags.StringVar(&f.Measurements, "measurements", "", "keep this `FILE`'s measurements with their records, by occurrenceID or eventID")
	flags.BoolVar(&f.EventRecords, "event-records", false, "make records of events that have no occurrence under them")
	flags.StringArrayVar(&f.mapping, "map", nil, "rename a column, as `COLUMN=FIELD`; COLUMN= leaves it out; may be repeated")
	flags.StringVar(&f.IDPrefix, "id-prefix", "", "put this `TEXT` before every id")
	flags.StringVar(&f.Dataset, "dataset", "", "the `NAME` that scopes ids made for rows without one (default: from the metadata or the file's name)")
	flags.StringSliceVar(&f.IDColumns, "id-columns", nil, "make those ids from these `FIELDS`, separated by commas")
	addChoiceFlag(cmd, &f.Format, "format", "the file's format, if the guess is wrong", "ndjson", "csv", "tsv", "parquet", "dwca")
	addMessageFlag(cmd, &f.message)
	return cmd
}

func (a *app) importFile(path string, f importFlags) error {
	f.Map = map[string]string{}
	for _, m := range f.mapping {
		i := strings.LastIndex(m, "=")
		if i < 0 {
			return op.BadInput("--map %q is not COLUMN=FIELD", m)
		}
		f.Map[m[:i]] = m[i+1:]
	}
	f.Stdin = a.stdin
	if path == "-" {
		in, err := a.openInput(path)
		if err != nil {
			return err
		}
		f.Stdin = in.r
	}
	if f.dryRun {
		return a.dryRun(path, f.Options)
	}
	result, err := ask(a, func(ctx context.Context, db tidewater.DB) (dwc.Result, error) {
		return dwc.Import(ctx, db, path, f.message, f.Options)
	})
	if err != nil {
		return err
	}
	a.hint("Read %s; %s new or changed.", count(result.Records, "record"), humanize.Comma(result.Changed))
	a.hint("%s", strings.TrimSpace(result.Summary.String()))
	if result.Summary.Checked < result.Records {
		a.hint("Only the start of NDJSON is checked on its way in; --dry-run checks it all.")
	}
	return a.reportLine(result, "%s", result.Root)
}

// dryRun needs no folder.
func (a *app) dryRun(path string, o dwc.Options) error {
	ctx, done := a.operation()
	summary, err := dwc.Convert(ctx, path, o, io.Discard)
	done()
	if err != nil {
		return err
	}
	return a.report(object{"records": summary.Checked, "summary": summary}, func(w io.Writer) { fmt.Fprint(w, summary) })
}
