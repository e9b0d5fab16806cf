package main

import (
	"bufio"
	"context"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/front/export"
)

func checklistCommand(a *app) *cobra.Command {
	var filter tidewater.Filter
	var root string
	var byYear bool
	cmd := &cobra.Command{
		Use:   "checklist [FILTERS]",
		Short: "Count the records that match, by scientific name",
		Long: `Checklist prints a line of NDJSON for each name among the matching records, in order:

  {"scientificName", "records"}

Names that look alike share one line. A line also has "absences" if some of its
records are, and with --by-year "year", unless they have no usable date. On stderr
it names the root, and says how many records have no name.

` + filterHelp,
		Example: "  tidewater checklist --bbox=2,54,6,57 --taxon Mollusca",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			c, err := ask(a, func(ctx context.Context, db tidewater.DB) (export.Checklist, error) {
				return export.AskChecklist(ctx, db, filter, root, byYear)
			})
			if err != nil {
				return err
			}
			w := bufio.NewWriter(a.stdout)
			for _, line := range c.Names {
				if err := encodeJSON(w, line); err != nil {
					return err
				}
			}
			if err := w.Flush(); err != nil {
				return err
			}
			if c.Unnamed > 0 {
				a.note("Not listed: %s with no scientificName.", count(c.Unnamed, "record"))
			}
			a.explainNothing(filter, c.Records)
			return a.describeAnswer(c.QueryResult, false)
		},
	}
	addSearchFlags(cmd, &filter)
	addRootFlag(cmd, &root)
	// Off, as a checklist has one line for a name. Turn it on to see in which years each was found. The gain was not measured. See
	// journal/bugs/years-disagree-with-filters.md.
	cmd.Flags().BoolVar(&byYear, "by-year", false, "print a line for each name and year")
	return cmd
}
