package main

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/spf13/cobra"
	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

func (a *app) patchCommand() *cobra.Command {
	var options tidewater.CommitOptions
	var unset []string
	cmd := &cobra.Command{
		Use:   "patch ID [FIELD=VALUE]... [--unset FIELD]...",
		Short: "Change some fields of one record",
		Long: `Patch changes some fields of a record, and prints the commit's root. With a
latitude or a longitude it writes the other too, as it is, so that another member's
move makes a conflict, and never a position that nobody reported.

` + valueHelp,
		Example: `  tidewater patch haul-7/1 individualCount=3 "scientificName=Gadus ogac" --unset sex`,
		Args:    noEmptyArgs(cobra.MinimumNArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			e, err := patchEdit(args[0], args[1:], unset)
			if err == nil {
				err = a.completePosition(e, &options)
			}
			if err != nil {
				return err
			}
			return a.commitEdits([]edit{e}, options)
		},
	}
	cmd.Flags().StringArrayVar(&unset, "unset", nil, "remove `FIELD`; may be repeated")
	addCommitFlags(cmd, &options)
	return cmd
}

// completePosition adds to a patch of one coordinate the other, and has it committed on the root where that was read.
func (a *app) completePosition(e edit, options *tidewater.CommitOptions) error {
	for field := range e.Set {
		other := record.OtherCoordinate(field)
		if other == "" || e.Set[other] != nil || slices.Contains(e.Unset, other) {
			continue
		}
		read, err := ask(a, func(ctx context.Context, db tidewater.FullDB) (tidewater.Record, error) {
			return db.Get(ctx, e.ID, options.Parent)
		})
		if value := gjson.GetBytes(read.Doc, other); value.Exists() {
			e.Set[other], options.Parent = json.RawMessage(value.Raw), read.Root
		} else if errors.Is(err, tidewater.ErrNotFound) {
			return nil // the commit says so in its own words
		}
		return err
	}
	return nil
}

func patchEdit(id string, assignments, unset []string) (edit, error) {
	e := edit{Op: "patch", ID: id, Set: map[string]json.RawMessage{}, Unset: unset}
	if len(assignments)+len(unset) == 0 {
		return e, op.BadInput("nothing to change; give FIELD=VALUE or --unset FIELD")
	}
	for _, arg := range assignments {
		field, value, err := parseAssignment(arg)
		if err != nil {
			return e, err
		}
		e.Set[field] = value
	}
	return e, checkUTF8(append(unset, id)...)
}
