package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func conflictsCommand(a *app) *cobra.Command {
	q := tidewater.ConflictQuery{Before: 20}
	var explain bool
	cmd := &cobra.Command{
		Use:   "conflicts [ID]",
		Short: "List the fields that concurrent edits disagree on",
		Long: `Conflicts prints a line of NDJSON for each field in conflict:

  {"id", "field", "values": [{"value", "writer", "time", "name"}]}

Queries show the first value. Unset is null, and a delete against an edit has
the field _deleted. End a conflict with resolve, or a patch that names the field.
An update leaves it open, and so does a patch of only the other coordinate.

On a terminal, with --explain, or for one record's ID, each value also has "peer",
and "yours" if it is. Each line then has "root", for resolve --root, and the first
20 have "before": what the field held. In those, each latitude or longitude has
"position": both coordinates, as they were reported.

` + atSeaHelp,
		Example: "  tidewater conflicts",
		Args:    noEmptyArgs(cobra.MaximumNArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			return a.download(false, func(ctx context.Context, db tidewater.DB, w io.Writer) error {
				ctx = a.checkStale(ctx, db, q.Root)
				if q.ID = optionalArg(args, 0); explain || q.ID != "" || isTerminal(a.stdout) {
					return a.orPart(db.ExplainConflicts(ctx, q, w))
				}
				return a.orPart(db.Conflicts(ctx, q.Root, w))
			})
		},
	}
	addRootFlag(cmd, &q.Root)
	// Off, as it must fetch commits and older roots. Turn it on to choose between the values. The gain was not measured, and there is no
	// journal entry.
	cmd.Flags().BoolVar(&explain, "explain", false, "say whose each value is, and what the field held before")
	return cmd
}
