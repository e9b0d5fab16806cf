package main

import (
	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) deleteCommand() *cobra.Command {
	var options tidewater.CommitOptions
	cmd := &cobra.Command{
		Use:     "delete ID...",
		Short:   "Delete records",
		Long:    "Delete removes records in one commit, and prints its root. Earlier roots still hold them.",
		Example: `  tidewater delete haul-7/1 -m "entered twice"`,
		Args:    noEmptyArgs(cobra.MinimumNArgs(1)),
		RunE: func(_ *cobra.Command, ids []string) error {
			if err := checkUTF8(ids...); err != nil {
				return err
			}
			var edits []edit
			for _, id := range ids {
				edits = append(edits, edit{Op: "delete", ID: id})
			}
			return a.commitEdits(edits, options)
		},
	}
	addCommitFlags(cmd, &options)
	return cmd
}
