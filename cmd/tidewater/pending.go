package main

import (
	"context"
	"errors"
	"io"
	"reflect"

	"github.com/spf13/cobra"

	"tidewater"
)

func pendingCommand(a *app) *cobra.Command {
	var filter tidewater.Filter
	var edits bool
	cmd := &cobra.Command{
		Use:   "pending [FILTERS]",
		Short: "List the records that unsettled commits touch",
		Long: `Pending prints a line of NDJSON for each record that the head's unsettled commits
touch, offline too, and wherever the record lies:

  {"id", "op", "time", "peer", "name", "yours", "doc", "edits"}

doc is the record as it now stands. A deleted one has none, and matches no filter
but --id-from and --id-to. At sea, a row that was deleted without its record has
"unchecked": true, as another member's edit may keep that alive. Filters list it
if the row would then match. So has a patch of one that is not aboard, if it is only carried.

With --edits it prints the unsettled commits, each as a header line and then its edits.
That rescues the work of a revoked boat: another member gives the file to commit, which
makes a copy of each commit in that member's own name. Conflicts stay conflicts, and
commits that the atlas has already are skipped. You may change or take out edits first.
It also prints other members' commits that this peer carries or has set aside, so look
at each header's peer. With filters, the commits have only the edits of the records
that match. Here a deleted record matches by the values that it had.
Without filters it needs no station, nor the folder's root, roster or identity.

Once sync has found that the stations have lost part of this peer's root, this member's
commits that were lost with it count as unsettled too. Their records have no doc.`,
		Example: `  tidewater pending --species "Gadus morhua"
  tidewater pending --edits --dir ./old-laptop > edits.ndjson`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if edits {
				return a.pendingEdits(filter)
			}
			return a.download(false, func(ctx context.Context, db tidewater.DB, w io.Writer) error {
				a.notePendingUnjudged(ctx, db, filter)
				return a.orPart(db.Pending(ctx, filter, w))
			})
		},
	}
	addFilterFlags(cmd, &filter)
	// Off, as most want to see the records. Turn it on to rescue commits that can't be handed over. The gain was not measured. See
	// journal/replay.md.
	cmd.Flags().BoolVar(&edits, "edits", false, "print the commits and their edits, for commit")
	return cmd
}

func (a *app) notePendingUnjudged(ctx context.Context, db tidewater.DB, filter tidewater.Filter) {
	notes, _ := db.PendingUnjudged(ctx, filter) // the list fails likewise
	a.noteUnjudged(notes)
}

func (a *app) pendingEdits(filter tidewater.Filter) error {
	var status tidewater.Status
	err := a.download(false, func(ctx context.Context, db tidewater.DB, w io.Writer) error {
		a.notePendingUnjudged(ctx, db, filter)
		err := db.PendingEdits(ctx, filter, w)
		if err == nil {
			status, _ = db.Status(ctx) // it is only for the note, and needs the head
		}
		return err
	})
	if status.SetAside > 0 {
		a.note("The file includes %s of members that are shut out. Read those before you commit it.", count(status.SetAside, "commit"))
	}
	switch {
	case errors.Is(err, tidewater.ErrDamagedFolder) && reflect.ValueOf(filter).IsZero():
		return a.salvageEdits()
	case err == nil && status.BaseLost:
		a.note("To make these edits in a new folder, run there, without --root: tidewater commit FILE")
	case err == nil && status.Pending > 0:
		a.note("To make these edits as another member, sync there, and run: tidewater commit FILE --root %s", status.Base)
	}
	return err
}

func (a *app) salvageEdits() error {
	held := &spool{dir: a.dir, memory: spoolMemory}
	defer held.Close()
	ctx, done := a.operation()
	err := tidewater.SalvageEdits(ctx, a.dir, a.options(), held)
	if done(); err != nil {
		return err
	}
	r, err := held.Reader()
	if err == nil {
		_, err = io.Copy(a.stdout, r)
		a.note("This folder is damaged. To make these edits as another member, sync there, and run: tidewater commit FILE")
	}
	return err
}
