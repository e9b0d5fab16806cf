package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func historyCommand(a *app) *cobra.Command {
	var root string
	cmd := &cobra.Command{
		Use:   "history ID",
		Short: "Show who changed a record, when and how",
		Long: `History lists the edits of one record, newest first, each under its commit.

Beyond the roots that are retained, a large atlas needs the stations' index of
ids. If that isn't ready in time, history says so on stderr, and as "truncated"
with --json, and exits 3. Ask again: the indexing goes on from where it was.

` + atSeaHelp,
		Example: "  tidewater history haul-7/1",
		Args:    noEmptyArgs(cobra.ExactArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			h, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.History, error) {
				ctx = a.checkStale(ctx, db, root)
				return db.History(ctx, args[0], root)
			})
			if err = a.orPart(err); err != nil {
				return err
			}
			return a.report(a.withStale(a.withUnseen(object{"id": args[0], "changes": list(h.Changes), "truncated": h.Truncated})), func(w io.Writer) {
				for _, c := range h.Changes {
					edit := either(c.Withdrawn, "Took back its own row. Any record that the row hid shows again.", string(c.Edit))
					fmt.Fprintf(w, "%s\n    %s\n", describeCommit(c.CommitInfo), edit)
				}
			})
		},
	}
	addRootFlag(cmd, &root)
	return cmd
}
