package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) summaryCommand() *cobra.Command {
	var q tidewater.SummaryQuery
	cmd := &cobra.Command{
		Use:   "summary --by KEY[,KEY] [FILTERS]",
		Short: "Count the records that match, by year, month, cell or field",
		Long: `Summary prints a line of NDJSON for each group of matching records, in order. It
has each key under its own name, and "records". What a record lacks is null.

  year, month    of the start of eventDate in UTC, as 2020 and "2020-03"
  cell:DEGREES   the square of that width, under "cell", as [west, south]
  _absent        whether the record is an absence
  FIELD          that field's value

` + filterHelp,
		Example: "  tidewater summary --by datasetName,year\n  tidewater summary --by cell:0.5 --taxon Gadidae",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			var result tidewater.QueryResult
			err := a.download(false, func(ctx context.Context, db tidewater.FullDB, w io.Writer) (err error) {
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
	addSearchFlags(cmd, &q.Filter)
	addRootFlag(cmd, &q.Root)
	// Gives counts that rest on no index and no station's word. Off, as it reads the whole atlas. Turn it on to check an
	// answer. See journal/index-layout.md for what the indexes save.
	cmd.Flags().BoolVar(&q.Scan, "scan", false, "count here, from the documents")
	return cmd
}
