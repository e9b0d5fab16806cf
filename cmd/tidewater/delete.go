package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
)

func deleteCommand(a *app) *cobra.Command {
	var s tidewater.Selection
	cmd := &cobra.Command{
		Use:   "delete ID... | FILTERS",
		Short: "Delete records",
		Long: "Delete removes the records with those ids, or all that match, and prints a root.\nEarlier roots still hold them.\n\n" +
			correctionHelp + "\n\n" + neededFilterHelp,
		Example: `  tidewater delete haul-7/1 -m "entered twice"
  tidewater delete --where eventID=haul-7 --dry-run`,
		Args: noEmptyArgs(func(cmd *cobra.Command, ids []string) error {
			if len(ids) == 0 && noFilter(s.Filter) {
				return op.BadInput("give at least 1 id, or a filter")
			}
			return nil
		}),
		RunE: func(_ *cobra.Command, ids []string) error {
			if len(ids) > 0 {
				return a.deleteByID(ids, s)
			}
			return a.correct(&s, "delete", func(ctx context.Context, db tidewater.DB) (tidewater.CorrectionResult, error) {
				return db.Delete(ctx, s)
			})
		},
	}
	addSelectionFlags(cmd, &s)
	return cmd
}

func (a *app) deleteByID(ids []string, s tidewater.Selection) error {
	if !noFilter(s.Filter) || s.DryRun {
		return op.BadInput("%q is taken for an id, and ids go with neither filters nor --dry-run; "+
			"put a value with spaces in quotes", ids[0])
	}
	if err := checkUTF8(ids...); err != nil {
		return err
	}
	var edits []edit
	for _, id := range ids {
		edits = append(edits, edit{Op: "delete", ID: id})
	}
	return a.commitEdits(edits, tidewater.CommitOptions{Parent: s.Parent, Message: s.Message})
}
