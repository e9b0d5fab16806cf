package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
)

var copiesSettings = map[string]int{"3": 3, "4": 4, "auto": tidewater.CopiesBySize}

func copiesCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "copies 3|4|auto",
		Short: "Set how many stations keep each part of the atlas",
		Long: `Copies sets how many stations keep each part of the atlas, and needs the folder
that holds the atlas key. A new atlas has auto: three copies, and four from 30
stations on. The fourth takes a third more disk, and makes it far less likely
that calls stop when many stations are down.

The stations fetch their new shares in the background, and drop nothing until
those are complete. Status shows the number of copies, and when all are there.`,
		Example:   "  tidewater copies 4",
		Args:      cobra.ExactArgs(1),
		ValidArgs: []string{"3", "4", "auto"},
		RunE: func(_ *cobra.Command, args []string) error {
			setting, ok := copiesSettings[args[0]]
			if !ok {
				return op.BadInput("%q is no number of copies; give 3, 4 or auto", args[0])
			}
			if err := a.tell(func(ctx context.Context, db tidewater.DB) error { return db.SetCopies(ctx, setting) }); err != nil {
				return err
			}
			return a.reportLine(object{"setting": args[0]}, "Set the number of copies to %s.", args[0])
		},
	}
}
