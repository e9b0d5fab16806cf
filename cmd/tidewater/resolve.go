package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) resolveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "resolve ID FIELD=VALUE",
		Short: "End a conflict by choosing a value",
		Long: `Resolve commits one value for a field that is in conflict, and prints the
commit's root. The value null unsets the field. Where a delete met an edit,
_deleted=true deletes the record and _deleted=false keeps it.

` + valueHelp,
		Example: `  tidewater resolve haul-7/1 "scientificName=Gadus morhua"
  tidewater resolve haul-7/2 _deleted=false`,
		Args: noEmptyArgs(cobra.ExactArgs(2)),
		RunE: func(_ *cobra.Command, args []string) error {
			field, value, err := parseAssignment(args[1])
			if err != nil {
				return err
			}
			result, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.CommitResult, error) {
				return db.Resolve(ctx, tidewater.Resolution{ID: args[0], Field: field, Value: value})
			})
			if err != nil {
				return err
			}
			return a.reportLine(result, "%s", result.Root)
		},
	}
}
