package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
)

func mergeCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "merge ROOT...",
		Short: "Compute the settled root of all that some roots hold",
		Long: `Merge computes on this peer the settled root of all that the roots hold, and
prints it. Their order doesn't matter. The head doesn't move. Once this peer has
called at a station, any member can read that root until it, or a root under it,
is collected. That holds for a member's last thousand or so merges.`,
		Example: "  tidewater merge 9f3a61c2 04be77d1",
		Args:    noEmptyArgs(cobra.MinimumNArgs(1)),
		RunE: func(_ *cobra.Command, roots []string) error {
			root, err := ask(a, func(ctx context.Context, db tidewater.DB) (string, error) { return db.Merge(ctx, roots) })
			if err != nil {
				return err
			}
			return a.reportLine(object{"root": root}, "%s", root)
		},
	}
}
