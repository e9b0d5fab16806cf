package main

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/db/revert"
)

func revertCommand(a *app) *cobra.Command {
	var o tidewater.RevertOptions
	cmd := &cobra.Command{
		Use:   "revert ROOT | --author MEMBER --since ROOT",
		Short: "Undo a commit, an import or a member's hand-in, and print the new root",
		Long: `Revert commits the undoing of the commit, import or revert that printed ROOT, whoever
made it; log lists them. What it replaced comes back, with its conflicts and credits.

Fields that have been written since are left alone, and listed on stderr. A record is
left whole if it has been replaced or deleted since, and so is one that the commit
added if any of its fields has been written. Undo the later commits first. If a haul,
or any event, is left under two parents, a warning names it.

Where another commit made the same change, or a conflicting one, only this commit's
values go, and the record is listed. Revert the other too to get back what both replaced.

A revert that exits 0 has made a commit, even if there is nothing to undo. Revert that to redo.
Its message is "Revert ROOT" or, if you give one, "TEXT (Revert ROOT)".

At sea it undoes the records that are aboard, and new rows that you have imported or
added since the last sync, with their patches and deletes. If the commit has any other,
it undoes nothing and exits 3: give the same command in port.

A large import is several commits, and only the last can be given. The root that a sync
printed is no command's, and is refused. A commit that an older version made needs
--anyway, as an import that wrote nothing may have printed its root too. So does
such a version's rescue of several writers, as it may have current members' commits.

After you revert an import of your own, importing the file again adds its rows.

With --author and --since it reverts each of the commits that log lists with those in
turn, the newest first. That is one command, which is saved whole or not at all.
log lists each revert, and then the root that redoes them all.`,
		Example: `  tidewater revert 9f3a61c2 -m "the wrong file"
  tidewater revert --author Skua --since published`,
		Args: noEmptyArgs(cobra.MaximumNArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			o.Root = optionalArg(args, 0)
			return a.askingFirst("", &o.Ask, nil, func() error { return a.revert(o) })
		},
	}
	// It lets a commit from before there were headers be undone. It is off, as the root may have been printed by a later command
	// that wrote nothing. Turn it on once log shows that the commit is the right one. See journal/revert-by-states.md.
	cmd.Flags().BoolVar(&o.Anyway, "anyway", false, "undo an earlier version's commit or rescue, which may not be what you mean")
	cmd.Flags().Var((*once)(&o.Author), "author", "undo the commits of the `MEMBER` with this name or id")
	cmd.Flags().Var((*once)(&o.Since), "since", "of those, undo the ones that this `ROOT` lacks")
	addMessageFlag(cmd, &o.Message)
	return cmd
}

func (a *app) revert(o tidewater.RevertOptions) error {
	r, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.RevertResult, error) {
		return db.Revert(ctx, o)
	})
	if err != nil {
		return err
	}
	for _, left := range r.LeftAlone {
		if slices.Contains(left.Fields, revert.UndoneField) {
			a.hint("Undone before, and any other record with its id is out of reach: %s", printable(left.ID))
		} else if slices.Index(left.Fields, revert.OutOfReachField) == 0 {
			a.hint("Left alone, as written since, and any other record with its id is out of reach: %s: %s", printable(left.ID),
				printable(strings.Join(left.Fields[1:], ", ")))
		} else if slices.Contains(left.Fields, revert.CrowdedField) {
			a.hint("Left alone, as its values and conflicts are too large to bring back; history shows them: %s", printable(left.ID))
		} else if slices.Contains(left.Fields, revert.RescuedField) {
			a.hint("Left alone, with the rescued member's edits too, as a current member has patched its row: %s", printable(left.ID))
		} else if slices.Contains(left.Fields, revert.CarriedField) {
			a.hint("Left alone, as the rescue carried a current member's edit of it; history shows the commits: %s", printable(left.ID))
		} else {
			a.hint("Left alone, as written since: %s: %s", printable(left.ID), printable(strings.Join(left.Fields, ", ")))
		}
	}
	none := either(r.LeftAloneCount == 0, "There was nothing to undo.", "Nothing was undone.")
	a.hint("%s", either(r.Edits == 0, none, "Reverted "+count(r.Edits, "record")+either(r.Commits > 0, " of "+count(int64(r.Commits), "commit"), "")+"."))
	if r.OutOfReach > 0 {
		a.hint("No station is in reach. If the shore has other records with the ids of the %s written since, revert %s again in port.", count(r.OutOfReach, "row"), printable(o.Root))
	}
	a.noteUnjudged(r.Unjudged)
	a.warnOfBreaches(r.Breaches)
	return a.reportSaved(r, r.Root)
}
