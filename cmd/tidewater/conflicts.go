package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) conflictsCommand() *cobra.Command {
	var root string
	cmd := &cobra.Command{
		Use:   "conflicts",
		Short: "List the fields that concurrent edits disagree on",
		Long: `Conflicts prints a line of NDJSON for each field in conflict:

  {"id", "field", "values": [{"value", "writer", "time"}]}

Queries show the first value. Unset is null, and a delete against an edit has
the field _deleted. End a conflict with resolve, or any later edit of the field.`,
		Example: "  tidewater conflicts",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return a.download(false, func(ctx context.Context, db tidewater.DB, w io.Writer) error {
				return db.Conflicts(ctx, root, w)
			})
		},
	}
	addRootFlag(cmd, &root)
	return cmd
}
