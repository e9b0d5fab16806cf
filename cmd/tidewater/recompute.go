package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func recomputeCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "recompute",
		Short: "Replace a wrong root by settling all commits again",
		Long: `Recompute has the stations settle every commit again, from nothing, and prints
the new root. Run it on any station when verify finds a fault that repair can't
mend. All stations move to the new root, and each boat does at its next sync,
with its pending commits. Calls and queries go on meanwhile.

It takes about as long as importing the whole atlas. The request is saved as a
commit, so if the command is cut short, run sync to wait for the result.`,
		Example: `  tidewater recompute
  tidewater verify --ashore`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			result, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.SyncResult, error) {
				return db.Sync(ctx, tidewater.SyncOptions{Recompute: true})
			})
			if err != nil {
				return err
			}
			return a.report(result, func(w io.Writer) {
				fmt.Fprintln(w, "Recomputed the root from all commits.")
				describeRoot(w, result)
			})
		},
	}
}
