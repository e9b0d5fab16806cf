package main

import (
	"bufio"
	"context"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/dwc"
)

func (a *app) checklistCommand() *cobra.Command {
	var filter tidewater.Filter
	var root string
	cmd := &cobra.Command{
		Use:   "checklist [FILTERS]",
		Short: "Count the records that match, by scientific name",
		Long: `Checklist prints a line of NDJSON for each name among the matching records, in order:

  {"scientificName", "records"}

Names are listed as they are spelled. On stderr it names the root, and says how
many records have no name.

` + filterHelp,
		Example: "  tidewater checklist --bbox=2,54,6,57 --taxon Mollusca",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			a.warnOfScan(filter)
			c, err := ask(a, func(ctx context.Context, db tidewater.DB) (dwc.Checklist, error) {
				return dwc.AskChecklist(ctx, db, filter, root)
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
	addFilterFlags(cmd, &filter)
	addRootFlag(cmd, &root)
	return cmd
}
