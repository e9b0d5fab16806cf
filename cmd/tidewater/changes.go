package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tidewater"
)

func changesCommand(a *app) *cobra.Command {
	var q tidewater.ChangesQuery
	var follow bool
	cmd := &cobra.Command{
		Use:   "changes [--since ROOT] [FILTERS] [--follow]",
		Short: "Print what has changed ashore since a root, as a feed that can be resumed",
		Long: `Changes prints lines as diff does, from ROOT up to the newest settled root, and then
{"root"}. Give that to the next call. With no --since it gives every record, for a copy
that is empty.

Whoever applies the lines, and saves each root only after those before it, has a copy
that misses nothing. A record comes once for each root, however often it was edited.
It comes even if its edits were undone, and with filters even if it has ceased to
match. So keep its "after", unless that is null or the line has "matches":false.

It asks a station for the newest root. It hands nothing over, and leaves the head where
it is. With --follow it goes on as roots come, and waits while no station answers.

` + filterHelp,
		Example: "  tidewater changes --since 9f3a61c2 --taxon Gadidae --follow",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if follow {
				return a.followChanges(q)
			}
			_, err := a.printChanges(q, "")
			return err
		},
	}
	cmd.Flags().Var((*once)(&q.Since), "since", "go on from this `ROOT`")
	addFilterFlags(cmd, &q.Filter)
	// Saves a script its loop. Off, as the command then never ends. Turn it on to feed another program. See journal/review.md.
	cmd.Flags().BoolVar(&follow, "follow", false, "go on as new roots come, until stopped")
	return cmd
}

// printChanges prints one whole batch, and its root unless that was the last to be printed.
func (a *app) printChanges(q tidewater.ChangesQuery, printed string) (root string, err error) {
	var result tidewater.ChangesResult
	err = a.download(false, func(ctx context.Context, db tidewater.DB, w io.Writer) (err error) {
		if result, err = db.Changes(ctx, q, w); err == nil && result.Root != printed {
			_, err = fmt.Fprintf(w, "{\"root\":%q}\n", result.Root)
		}
		return err
	})
	if result.Root != printed {
		a.noteStale(result.Stale)
	}
	a.noteUnjudged(result.Unjudged)
	return result.Root, err
}

// followChanges lets go of the folder between its questions, so that other commands can use it.
func (a *app) followChanges(q tidewater.ChangesQuery) error {
	for printed, warned := "", false; ; time.Sleep(tidewater.ChangesInterval) {
		root, err := a.printChanges(q, printed)
		switch {
		case err == nil:
			q.Since, printed, warned = root, root, false
		case !mayPass(err) || a.timeout > 0:
			return err
		case !warned:
			a.note("tidewater: warning: waiting to go on: %v", err)
			warned = true
		}
	}
}

// mayPass reports whether a feed has failed for want of a station, or of its folder.
func mayPass(err error) bool {
	return errors.Is(err, tidewater.ErrUnreachable) || errors.Is(err, tidewater.ErrBusy)
}
