package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tidewater"
)

func getCommand(a *app) *cobra.Command {
	var root string
	cmd := &cobra.Command{
		Use:     "get ID",
		Short:   "Print one record",
		Long:    "Get prints one record. If there is none, it exits 1. On stderr it names the root,\nand says if the record has conflicts, or may have some that are out of reach.",
		Example: "  tidewater get haul-7/1",
		Args:    noEmptyArgs(cobra.ExactArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			record, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.Record, error) {
				return db.Get(ctx, args[0], root)
			})
			if a.noteStale(record.Stale); err != nil {
				return err
			}
			if record.Conflicted {
				a.note("This record has conflicts, whose other values are not shown. See tidewater conflicts.")
			} else if record.ConflictsUnknown {
				a.note("This record may have conflicts: it is a pending import's row, and any other with its id is out of reach.")
			}
			a.note("root %s", record.Root)
			_, err = fmt.Fprintf(a.stdout, "%s\n", record.Doc)
			return err
		},
	}
	addRootFlag(cmd, &root)
	return cmd
}
