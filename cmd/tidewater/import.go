package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/dwc"
	"tidewater/internal/net/member"
)

type importFlags struct {
	dwc.Options
	mapping, edited, untouched []string
	how                        tidewater.ImportOptions
}

func importCommand(a *app) *cobra.Command {
	var f importFlags
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Add records from a file, and print the new root",
		Long: `Import adds the records of a Darwin Core Archive or Data Package, or of a CSV, TSV, Excel,
Parquet, GeoJSON, JSON or NDJSON file, gzipped or not; - is stdin. It adds
all of them or none. A summary on stderr says which records lack a usable place or
date, and what else was odd.

Rows that you have imported before are left out, and corrected ones replace your
earlier import. Where anyone has edited the record since, the differences become
conflicts. If another member has a different record with the same id, the import is
refused; at sea, where that can't be seen, the differences become conflicts too.
A file is also refused if it lacks columns that its records would lose, or if it may
be another table with the same ids. The error names the options that say what it is.
Every import makes a commit, even if no record changes, and prints its root.

With --update, each row corrects the record with its occurrenceID, and leaves its
other fields alone. An unknown id is refused. Of an export, only the cells that you
have changed are written: later edits stay, or are conflicts with your changes.

docs/files.md has the details.`,
		Example: `  tidewater import dwca-nsbs-v1.6.zip
  tidewater import occurrence.csv --events event.csv --dry-run
  tidewater import log.csv --dataset skua-2025 --map species=scientificName --map lat=decimalLatitude`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			again := false
			return a.askingFirst(args[0], &f.how.Ask, nil, func() error {
				for _, table := range []string{f.Events, f.Measurements} {
					if again && table != "" && !canBeReadTwice(table) {
						return op.BadInput("%s can't be read again after that question, so nothing was written; save it as a file, and give that", table)
					}
				}
				again = true
				return a.importFile(args[0], f)
			})
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	// Off, as it imports nothing. Turn it on to check a file first. The gain was not measured; it reads every record, at 9-12 µs each
	// (journal/importing-published-files.md).
	flags.BoolVar(&f.how.DryRun, "dry-run", false, "say what would change, print the summary, and change nothing")
	// Off, as it overwrites others' corrections, and conflicts with edits that are still at sea. Turn it on if the file is the truth, or
	// to give earlier imports a credit. The gain was not measured. See journal/importing-again.md.
	flags.BoolVar(&f.how.Replace, "replace", false, "make the records exactly as in the file, even over other members' work")
	// Off, as a table could replace another's records. Turn it on when a refusal says so, and the file is a correction. It changes no id.
	// The gain was not measured. See journal/bugs/a-table-replaces-another.md.
	flags.BoolVar(&f.how.Corrects, "corrects", false, "take the file for a correction of what you imported under its ids, however it differs")
	// Off, as it adds no record. Turn it on to correct some columns from a sheet. See journal/corrections-in-bulk.md.
	flags.BoolVar(&f.how.Update, "update", false, "set only the file's columns, in records that exist")
	flags.Var((*text)(&f.how.Parent), "root", "with --update, say that the file was made from `PARENT`: compare with it, and commit on it")
	// Both off, as a wrong one loses digits or an edit. Give one when a refusal asks for it. See journal/sheets-three-ways.md.
	flags.StringArrayVar(&f.edited, "edited", nil, "with --update, write the cells of these `COLUMNS` that look like a program's work, such as rounded ones")
	flags.StringArrayVar(&f.untouched, "untouched", nil, "with --update, keep the records' values for such cells of these `COLUMNS`")
	flags.StringVar(&f.Events, "events", "", "take places, dates and the rest from this `FILE` of events, by eventID")
	flags.StringVar(&f.Measurements, "measurements", "", "keep this `FILE`'s measurements with their records, by occurrenceID or eventID")
	// Keeps measurements that belong to no occurrence: 5,267 of 22,123 in one survey. Off, as those records would be in every count and
	// map. Turn it on if the summary says that measurements were left out, and you need them (journal/importing-published-files.md).
	flags.BoolVar(&f.EventRecords, "event-records", false, "make records of events that have no occurrence under them")
	flags.StringArrayVar(&f.mapping, "map", nil, "rename a column, as `COLUMN=FIELD`; COLUMN= leaves it out; FILE:COLUMN is that of one table; may be repeated")
	// Off, as a search by time needs an eventDate. Turn it on if records must come back with no field added. The gain was not measured.
	// See journal/entry-and-credit.md.
	flags.BoolVar(&f.NoMadeDates, "no-made-dates", false, "don't make a missing eventDate from year, month and day")
	// These three are explained at dwc.Spelling.
	addChoiceFlag(cmd, &f.Decimal, "decimal", "the decimal mark, if a number such as 1.200 leaves it in doubt", "point", "comma")
	flags.StringVar(&f.DateFormat, "date-format", "", "the `PATTERN` of dates that are in doubt, such as DD/MM/YYYY or MM/DD/20YY; or excel, or none")
	addChoiceFlag(cmd, &f.Positions, "positions", "whether a coordinate such as 0030.2 is degrees, or a GPS's ddmm.m; with degrees, -9 is a coordinate too", "degrees", "gps")
	flags.StringVar(&f.IDPrefix, "id-prefix", "", "put this `TEXT` before every id")
	flags.StringVar(&f.Dataset, "dataset", "", "the data set's `NAME`, by which filters find its records; it starts the ids made for rows without one")
	flags.StringSliceVar(&f.IDColumns, "id-columns", nil, "make those ids from these `FIELDS`, separated by commas")
	flags.StringVar(&f.Sheet, "sheet", "", "read the workbook's sheet of this `NAME`; needed if any but the first has records")
	flags.StringVar(&f.Credit.Title, "title", "", "the data set's `TITLE`, for exports to credit (default: from an archive's metadata)")
	flags.StringVar(&f.Credit.Licence, "licence", "", "its `LICENCE`, likewise")
	flags.StringVar(&f.Credit.Citation, "citation", "", "its `CITATION`, likewise")
	addChoiceFlag(cmd, &f.Format, "format", "the file's format, if the guess is wrong", "ndjson", "csv", "tsv", "json", "geojson", "xlsx", "parquet", "dwca")
	addMessageFlag(cmd, &f.how.Message)
	return cmd
}

func (a *app) importFile(path string, f importFlags) (err error) {
	if f.Map, err = dwc.ParseMap(f.mapping); err != nil {
		return err
	}
	f.how.Edited, f.how.Untouched = strings.Join(f.edited, ","), strings.Join(f.untouched, ",")
	f.Stdin = a.stdin
	if path == "-" {
		in, err := a.openInput(path)
		if err != nil {
			return err
		}
		f.Stdin = in.r
	}
	if _, err := member.Load(a.dir); f.how.DryRun && errors.Is(err, fs.ErrNotExist) {
		return a.summarize(path, f.Options)
	}
	result, err := ask(a, func(ctx context.Context, db tidewater.DB) (dwc.Result, error) {
		return dwc.Import(ctx, db, path, f.how, f.Options)
	})
	if err != nil {
		return err
	}
	a.noteUnjudged(result.Unjudged)
	if f.how.DryRun {
		return a.report(result, func(w io.Writer) {
			fmt.Fprintf(w, "%s%s\nThis was a dry run, so nothing was written.\n", result.Summary, describeImport(result.ImportResult, f.how))
			if p := result.Preview; p != nil {
				describeChanges(w, p.Sample, p.Changed)
			}
		})
	}
	a.hint("%s", describeImport(result.ImportResult, f.how))
	a.hint("%s", strings.TrimSpace(result.Summary.String()))
	if result.Summary.Checked < result.Records {
		a.hint("Only the start of NDJSON is checked on its way in; --dry-run checks it all.")
	}
	a.warnOfBreaches(result.Breaches)
	return a.reportSaved(result, result.Root)
}

func describeImport(r tidewater.ImportResult, how tidewater.ImportOptions) string {
	text := "Read " + count(r.Records, "record")
	if r.Unchecked == 0 || r.New+r.Changed+r.Unchanged > 0 {
		text += fmt.Sprintf(": %s new, %s changed, %s unchanged", humanize.Comma(r.New), humanize.Comma(r.Changed), humanize.Comma(r.Unchanged))
	}
	if r.Unchecked > 0 {
		text += fmt.Sprintf("; %s could not be compared with the atlas, which is out of reach", humanize.Comma(r.Unchecked))
	}
	if text += "."; r.Unchecked > 0 && !how.Replace {
		text += "\nWhere another member has written something else, it becomes a conflict: see `tidewater conflicts` after the next sync."
	}
	if r.Contested > 0 && how.Update {
		text += fmt.Sprintf("\nThe file may not have seen the latest values in %s of the changed. The differences become conflicts: see `tidewater conflicts`. "+
			"If it has, revert this, and give the root that it was made from as --root.", humanize.Comma(r.Contested))
	} else if r.Contested > 0 {
		text += fmt.Sprintf("\nOther members have written to %s of the changed, or you have edited them. The differences become conflicts: see `tidewater conflicts`.", humanize.Comma(r.Contested))
	}
	if r.Unchanged > 0 && !how.Replace && !how.Update {
		text += "\nEdits and deletions since an unchanged row was last imported stay; --replace would undo them."
	}
	if r.TakenAsCorrected > 0 {
		text += fmt.Sprintf("\nThe file is taken for a correction: it replaces %s that you imported with the same ids. "+
			"If it is another table, it needs --id-prefix, and `tidewater revert` undoes an import.", count(r.TakenAsCorrected, "record"))
	}
	if r.NotMended > 0 {
		text += fmt.Sprintf("\nThis version reads %s otherwise, but left them, as they have been edited or are out of reach. "+
			"--corrects writes them, and any edits become conflicts.", count(r.NotMended, "record"))
	}
	if r.Removed > 0 {
		text += fmt.Sprintf("\nThe file has mended some rows, or has fewer copies of them than before, which deletes %s.", count(r.Removed, "record"))
	}
	if r.NotRemoved > 0 {
		text += fmt.Sprintf("\nThe file has fewer copies of some rows than before. Importing it again with a station in reach deletes %s, unless edited; --replace would do so now.", count(r.NotRemoved, "record"))
	}
	return text
}

// summarize is a dry run without a folder.
func (a *app) summarize(path string, o dwc.Options) error {
	ctx, done := a.operation()
	summary, err := dwc.Convert(ctx, path, o, io.Discard)
	done()
	if err != nil {
		return err
	}
	return a.report(object{"records": summary.Checked, "summary": summary}, func(w io.Writer) { fmt.Fprint(w, summary) })
}
