package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func summaryCommand(a *app) *cobra.Command {
	var q tidewater.SummaryQuery
	cmd := &cobra.Command{
		Use:   "summary [--by KEY[,KEY]] [--sum|--mean|--min|--max FIELD] [FILTERS]",
		Short: "Count the records that match and add up their numbers, by year, month, cell or field",
		Long: `Summary prints a line of NDJSON for each group of matching records, in order. It
has each key under its own name, and "records". What a record lacks is null.

  year, month    of the start of eventDate in UTC, as 2020 and "2020-03"
  cell:DEGREES   the square of that width, under "cell", as [west, south]
  _absent        whether the record is an absence
  FIELD          that field's value

A field may be measurement:TYPE, the value of the record's measurement of that
type, or measurementUnit:TYPE, its unit.

With --sum, --mean, --min or --max, a line also has an object of that name, with
a number or null under each field. Sums are exact, and an event's measurement
counts once in a group. "_n" says how many numbers there were, and "_unit" their
unit. Mixed units give null, and a value that is no number is left out, each with
a warning. With no --by, all records are one group.

` + filterHelp,
		Example: "  tidewater summary --by datasetName,year\n  tidewater summary --by cell:0.5 --taxon Gadidae\n" +
			"  tidewater summary --by scientificName --sum individualCount --mean measurement:length",
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			var result tidewater.QueryResult
			err := a.download(false, func(ctx context.Context, db tidewater.DB, w io.Writer) (err error) {
				result, err = db.Summary(ctx, q, w)
				return err
			})
			if err != nil {
				return err
			}
			a.explainNothing(q.Filter, result.Records)
			return a.describeAnswer(result, false)
		},
	}
	cmd.Flags().Var((*fieldList)(&q.By), "by", "group by these `KEYS`, separated by commas")
	cmd.Flags().Var((*fieldList)(&q.Sum), "sum", "add up these `FIELDS` in each group, exactly")
	cmd.Flags().Var((*fieldList)(&q.Mean), "mean", "give the mean of these `FIELDS`")
	cmd.Flags().Var((*fieldList)(&q.Min), "min", "give the least value of these `FIELDS`")
	cmd.Flags().Var((*fieldList)(&q.Max), "max", "give the greatest value of these `FIELDS`")
	addSearchFlags(cmd, &q.Filter)
	addRootFlag(cmd, &q.Root)
	// Gives counts that rest on no index and no station's word. Off, as it reads the whole atlas. Turn it on to check an
	// answer. See journal/index-layout.md for what the indexes save.
	cmd.Flags().BoolVar(&q.Scan, "scan", false, "count here, from the documents")
	return cmd
}
