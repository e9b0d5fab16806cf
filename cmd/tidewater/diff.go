package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) diffCommand() *cobra.Command {
	var stream bool
	cmd := &cobra.Command{
		Use:   "diff A [B]",
		Short: "Print the records that differ between two roots",
		Long: `Diff prints {"id", "before", "after"} for each record that differs between root
A and root B, or the head if B is left out. A record that isn't there is null.

` + atSeaHelp + `
A side that is not aboard is left out, and named in "unseen". B counts as the root.`,
		Example: "  tidewater diff before-cruise 9f3a61c2",
		Args:    noEmptyArgs(cobra.RangeArgs(1, 2)),
		RunE: func(_ *cobra.Command, args []string) error {
			return a.download(stream, func(ctx context.Context, db tidewater.DB, w io.Writer) error {
				ctx = a.checkStale(ctx, db, optionalArg(args, 1))
				return a.orPart(db.Diff(ctx, args[0], optionalArg(args, 1), w))
			})
		},
	}
	cmd.Flags().BoolVar(&stream, "stream", false, "print lines as they come; the answer is whole only if the exit status is 0")
	return cmd
}
