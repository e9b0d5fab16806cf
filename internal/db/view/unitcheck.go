package view

import (
	"context"

	"github.com/tidwall/gjson"

	"tidewater/internal/db/core"
	"tidewater/internal/model/index"
	"tidewater/internal/model/tally"
	"tidewater/internal/model/unjudged"
)

// checkUnits refuses a condition that would compare its number with values in different units. If the records that it
// leaves out are out of reach at sea, it goes by its matches, and says so.
func (c searchCheck) checkUnits(ctx context.Context) (notes []unjudged.Note, _ error) {
	for _, compared := range index.Comparisons(c.Filter) {
		check := func(ctx context.Context, f index.Filter) error {
			t, err := c.tally(ctx, f, tally.Spec{By: []string{compared.Unit}})
			if err != nil {
				return err
			}
			units := index.Units{}
			for group := range t.Groups() {
				units.Add(gjson.ParseBytes(group.Values[0]))
			}
			return compared.Tested(units).Check(compared.Field)
		}
		made, err := c.unlessAtSea(ctx, func(ctx context.Context) error { return check(ctx, compared.Among) })
		if err == nil && !made {
			notes = append(notes, unjudged.Note{Kind: "unchecked", Message: "Records that are not aboard may have " + compared.Field +
				" in another unit. Ask again with a station in reach."})
			_, err = c.unlessAtSea(core.Offline(ctx), func(ctx context.Context) error { return check(ctx, c.Filter) })
		}
		if err != nil {
			return nil, err
		}
	}
	return notes, nil
}
