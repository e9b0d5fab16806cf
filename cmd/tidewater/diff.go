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
			return a.download(stream, func(ctx context.Context, db tidewater.FullDB, w io.Writer) error {
				ctx = a.checkStale(ctx, db, optionalArg(args, 1))
				return a.orPart(db.Diff(ctx, args[0], optionalArg(args, 1), w))
			})
		},
	}
	// The first lines come at once, and the answer is not held in up to 160 MiB of memory and then on disk. Off, as a diff that fails
	// must print nothing. Turn it on for a large answer, if the reader checks the exit status. The gain was not measured; holding 130
	// MiB and printing it took 164-188 ms (journal/command-line-and-socket.md).
	cmd.Flags().BoolVar(&stream, "stream", false, "print lines as they come; the answer is whole only if the exit status is 0")
	return cmd
}
