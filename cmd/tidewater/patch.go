package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
)

func patchCommand(a *app) *cobra.Command {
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
		if earlier, twice := e.Set[field]; twice && string(earlier) != string(value) {
			return e, op.BadInput("the field %q is given two values, so nothing was changed; keep one", field)
		}
		e.Set[field] = value
	}
	return e, checkUTF8(append(unset, id)...)
}
