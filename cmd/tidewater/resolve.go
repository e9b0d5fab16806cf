package main

import (
	"bytes"
	"context"
	"encoding/json"
	"math"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

func resolveCommand(a *app) *cobra.Command {
	var combine bool
	var root string
	cmd := &cobra.Command{
		Use:   "resolve ID FIELD=VALUE [FIELD=VALUE]",
		Short: "End a conflict by choosing a value",
		Long: `Resolve commits one value for a field that is in conflict, and prints the
commit's root. The value null unsets the field. Where a delete met an edit,
_deleted=true deletes the record and _deleted=false keeps it.

A position is chosen whole: one side's decimalLatitude brings its decimalLongitude,
and the other way round. For any other position, give both.

With --combine, name only the field: a list, such as measurements, in which the
edits changed different things. It commits a list with all of them.

With --root, it replaces only the values at that root, and any later one stays in
conflict. Without, it refuses if a value has come since the field was last listed or
resolved in this terminal. Scripts that run side by side under one account must give --root.

` + valueHelp,
		Example: `  tidewater resolve haul-7/1 "scientificName=Gadus morhua"
  tidewater resolve haul-7/2 _deleted=false
  tidewater resolve haul-7/4 decimalLatitude=55.5 decimalLongitude=3.25
  tidewater resolve haul-7/3 measurements --combine`,
		Args: noEmptyArgs(cobra.RangeArgs(2, 3)),
		RunE: func(_ *cobra.Command, args []string) error {
			r, err := tidewater.Resolution{ID: args[0], Field: args[1], Root: root}, error(nil)
			switch {
			case len(args) == 3 && combine:
				err = op.BadInput("--combine takes one field")
			case len(args) == 3:
				r.Field = ""
				r.Position, err = parsePosition(args[1:])
			case combine:
				r.Value, r.Root, err = a.combinedValue(r)
			default:
				r.Field, r.Value, err = parseAssignment(args[1])
			}
			if err != nil {
				return err
			}
			result, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.CommitResult, error) {
				return db.Resolve(ctx, r)
			})
			if err != nil {
				return err
			}
			a.warnOfBreaches(result.Breaches)
			return a.reportSaved(result, result.Root)
		},
	}
	// Saves merging two lists by hand. Off, as the choice is the member's, and not all lists can be combined. Turn it on if the sides
	// changed different measurements. The gain was not measured. See journal/bugs/combine-drops-edits.md.
	cmd.Flags().BoolVar(&combine, "combine", false, "keep every side's edits of a list of measurements")
	cmd.Flags().Var((*text)(&root), "root", "the `ROOT` at which the conflict was listed")
	return cmd
}

func parsePosition(assignments []string) (*tidewater.Position, error) {
	e, err := patchEdit("", assignments, nil)
	position := &tidewater.Position{Latitude: e.Set[record.LatitudeField], Longitude: e.Set[record.LongitudeField]}
	if err == nil && (position.Latitude == nil || position.Longitude == nil) {
		err = op.BadInput("only %s and %s are resolved together; resolve other fields one at a time", record.LatitudeField, record.LongitudeField)
	}
	return position, err
}

// combinedValue also returns the root whose values it combined.
func (a *app) combinedValue(r tidewater.Resolution) (_ json.RawMessage, root string, err error) {
	id, field := r.ID, r.Field
	var lines bytes.Buffer
	err = a.tell(func(ctx context.Context, db tidewater.DB) error {
		return db.ExplainConflicts(ctx, tidewater.ConflictQuery{Root: r.Root, ID: id, Before: math.MaxInt32, Unshown: true}, &lines)
	})
	if err != nil {
		return nil, "", err
	}
	for line := range bytes.Lines(lines.Bytes()) {
		var c tidewater.Conflict
		switch err := json.Unmarshal(line, &c); {
		case err != nil:
			return nil, "", err
		case c.Field != field:
		case c.Before == nil:
			return nil, "", op.Unreachable("what %q held before the conflict is out of reach, or was not one value; try again in port, or choose a value", field)
		case c.Combined == nil:
			return nil, "", op.BadInput("%q is no list of measurements, or its edits changed the same one, or may have; choose a value", field)
		default:
			return c.Combined, c.Root, nil
		}
	}
	return nil, "", op.BadInput("record %q has no conflict in field %q", id, field)
}
