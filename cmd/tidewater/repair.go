package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/op"
)

func (a *app) repairCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "repair",
		Short: "Find damage on disk, and fetch what is missing",
		Long: `Repair checks every stored chunk, and fetches whatever this peer should hold and
lacks. It exits 3 if something is still missing afterwards. A station that has met
a root that it can't mend spends only --timeout on the others; without that flag
it mends all that it can.

A pending commit that is damaged beyond mending, and that no peer in reach has,
is given up, so that the others can be read and handed over. If another peer may
have it, that waits until every station has said that it doesn't. This peer's
later commits keep their edits, but get new roots. Status and sync then say what
was lost, until you delete the file that they name. If a commit that was given up
turns up after all, the next sync replaces again what the later ones had replaced.`,
		Example: "  tidewater repair",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			r, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.RepairResult, error) { return db.Repair(ctx) })
			if err != nil {
				return err
			}
			a.noteLost(r.Lost)
			if err := a.reportLine(r, "Found %s.", count(r.Damaged, "damaged chunk")); err != nil {
				return err
			}
			if !r.Whole {
				return op.Unreachable("this peer still lacks data that it should hold; repair it again when more peers are in reach")
			}
			a.hint("This peer holds all that it should.")
			return nil
		},
	}
}

func (a *app) noteLost(lines []string) {
	for _, line := range lines {
		a.note("Warning: %s.", printable(line))
	}
}
