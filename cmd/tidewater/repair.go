package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/control"
)

func repairCommand(a *app) *cobra.Command {
	var backTo string
	var dropPending bool
	var options tidewater.RepairOptions
	cmd := &cobra.Command{
		Use:   "repair",
		Short: "Find damage on disk, and fetch what is missing",
		Long: `Repair checks every stored chunk, and fetches whatever this peer should hold and
lacks. It exits 3 if something is still missing afterwards. A station that has met
a root that it can't mend spends only --timeout on the others; without that flag
it mends all that it can.

A boat has a spare copy of each pending commit. If both are damaged, and no peer
in reach has the commit, repair gives it up, so that the others can be read and
handed over. This peer's later commits keep their edits, but get new roots. Status
and sync then say what was lost, until you delete the file that they name.

If the lost commit has ever left this peer, another may still hand it over. Repair
then gives nothing up, and exits 3: run it in reach of that peer. So it does if the
later commits need a record that is out of reach. With --give-up it goes on although
the commit has left. If that settles after all, values that the later commits had
replaced come back as conflicts, and records that they had deleted do too.

If all stations were restored from backups of different times, the newest root may
need commits that none of them has. Stop them all, run repair --back-to on each,
with the base that status shows in the oldest backup, and only then start them.
That gives up what was settled after that root, but for what boats bring again.
The station's own commits become pending again. If they can't, it refuses until
you have saved them with pending --edits, and add --drop-pending.
A station that is left out gives the later roots back to the others.

No sync is fresh, and nobody joins, after most witnesses were restored, copied or emptied
at once, or half were given up, or one that may alone have had a root. Status says so. If
no other station can be started, run repair --accept-loss on one witness. That gives
up what only those had, but for what boats bring again.`,
		Example: "  tidewater repair\n  tidewater repair --back-to 3f9a0c1b2d4e",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("back-to") && options != (tidewater.RepairOptions{}) {
				return op.BadInput("--back-to does nothing else; repair this peer afterwards")
			} else if cmd.Flags().Changed("back-to") {
				return a.goBack(backTo, dropPending)
			} else if dropPending {
				return op.BadInput("--drop-pending needs --back-to")
			}
			r, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.RepairResult, error) {
				return db.RepairWith(ctx, options)
			})
			if err != nil {
				return err
			}
			if options.AcceptLoss {
				return a.reportAcceptance(r.AcceptedLoss)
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
	// Off, as a commit that settles after it was given up brings replaced values back, as conflicts. Turn it on if the peers that had
	// the commit are gone for good, to let the later commits settle. See journal/limits-of-recovery.md.
	cmd.Flags().BoolVar(&options.GiveUp, "give-up", false, "give up a lost pending commit although another peer may have it")
	// Makes syncs fresh again. Off, as a root that is called fresh may then lack an earlier one. Turn it on when status asks for it, and
	// no other station can be started. See journal/limits-of-freshness.md.
	cmd.Flags().BoolVar(&options.AcceptLoss, "accept-loss", false, "on a witness, give up roots that may be lost, so that syncs are fresh again, and do nothing else")
	// Off, as it gives up settled roots. Turn it on only when all stations are restored from backups of different times, to get a head
	// that can be read. The gain was not measured. See journal/bugs/backups-taken-in-turn.md.
	cmd.Flags().StringVar(&backTo, "back-to", "", "make a stopped station forget the roots after this `root`, and do nothing else")
	// Off, as it loses saved commits. Turn it on once pending --edits has saved them, if --back-to refuses for their sake. The gain was
	// not measured. See journal/bugs/backups-taken-in-turn.md.
	cmd.Flags().BoolVar(&dropPending, "drop-pending", false, "with --back-to, give up the station's own later commits too, pending or settled")
	return cmd
}

func (a *app) reportAcceptance(accepted bool) error {
	line := "No loss was waiting to be accepted."
	if accepted {
		line = "Accepted the loss. Syncs can be fresh again."
	}
	return a.reportLine(object{"accepted_loss": accepted}, "%s", line)
}

func (a *app) goBack(root string, dropPending bool) error {
	ctx, done := a.operation()
	peer, err := control.Own(ctx, a.dir, a.options())
	var r tidewater.GoBackResult
	if err == nil {
		r, err = peer.GoBack(ctx, root, dropPending)
		a.close(peer)
	}
	if done(); err != nil {
		return err
	}
	if err := a.reportLine(r, "Forgot %s.", count(r.Forgotten, "later root")); err != nil {
		return err
	}
	if r.Kept > 0 {
		a.note("Kept %s that this station wrote since, to settle again at its next sync.", count(r.Kept, "commit"))
	}
	a.hint("Do the same on every other station before you start any.")
	return nil
}

func (a *app) noteLost(lines []string) {
	for _, line := range lines {
		a.note("Warning: %s.", printable(line))
	}
}
