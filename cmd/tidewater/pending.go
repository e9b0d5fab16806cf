package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) pendingCommand() *cobra.Command {
	var filter tidewater.Filter
	var edits bool
	cmd := &cobra.Command{
		Use:   "pending [FILTERS]",
		Short: "List the records that unsettled commits touch",
		Long: `Pending prints a line of NDJSON for each record that the head's unsettled commits
touch, offline too, and wherever the record lies:

  {"id", "op", "time", "peer", "name", "yours", "doc", "edits"}

doc is the record as it now stands. A deleted one has none, and matches no filter
but --id-from and --id-to.

With --edits it prints the unsettled commits, each as a header line and then its edits.
That rescues the work of a revoked boat: another member gives the file to commit, which
makes a copy of each commit in that member's own name. Conflicts stay conflicts, and
commits that the atlas has already are skipped. You may change or take out edits first.
It also prints the commits of revoked members that this peer has set aside, so look
at each header's peer. With filters, the commits have only the edits of the records
that match. Here a deleted record matches by the values that it had.

Once sync has found that the stations have lost part of this peer's root, this member's
commits that were lost with it count as unsettled too. Their records have no doc.`,
		Example: `  tidewater pending --species "Gadus morhua"
  tidewater pending --edits --dir ./old-laptop > edits.ndjson`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			var status tidewater.Status
			err := a.download(false, func(ctx context.Context, db tidewater.FullDB, w io.Writer) (err error) {
				if !edits {
					return a.orPart(db.Pending(ctx, filter, w))
				}
				if status, err = db.Status(ctx); err != nil {
					return err
				}
				return db.PendingEdits(ctx, filter, w)
			})
			if err == nil && status.SetAside > 0 {
				a.note("The file includes %s of members that are shut out. Read those before you commit it.", count(status.SetAside, "commit"))
			}
			if err == nil && status.BaseLost {
				a.note("To make these edits in a new folder, run there, without --root: tidewater commit FILE")
			} else if err == nil && status.Pending > 0 {
				a.note("To make these edits as another member, sync there, and run: tidewater commit FILE --root %s", status.Base)
			}
			return err
		},
	}
	addFilterFlags(cmd, &filter)
	// Off, as most want to see the records. Turn it on to rescue commits that can't be handed over. The gain was not measured. See
	// journal/replay.md.
	cmd.Flags().BoolVar(&edits, "edits", false, "print the commits and their edits, for commit")
	return cmd
}
