package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) importCommand() *cobra.Command {
	var options tidewater.ImportOptions
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Add records from a file, and print the new root",
		Long: `Import adds the records of an NDJSON file, or of stdin if FILE is -. It adds all
of them or none, and leaves alone those that are there already, unchanged.`,
		Example: "  tidewater import cruise-12.ndjson",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			in, err := a.openInput(args[0])
			if err != nil {
				return err
			}
			defer in.Close()
			result, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.ImportResult, error) {
				return db.Import(ctx, in.reader(ctx), options)
			})
			if err != nil {
				return err
			}
			a.hint("Read %s; %d new or changed.", count(result.Records, "record"), result.Changed)
			return a.reportLine(result, "%s", result.Root)
		},
	}
	addMessageFlag(cmd, &options.Message)
	return cmd
}
