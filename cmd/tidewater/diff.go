package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"tidewater"
)

func diffCommand(a *app) *cobra.Command {
	var stream bool
	var q tidewater.DiffQuery
	cmd := &cobra.Command{
		Use:   "diff A [B] [FILTERS]",
		Short: "Print the records that differ between two roots",
		Long: `Diff prints {"id", "before", "after"} for each record that differs between root
A and root B, or the head if B is left out. A record that isn't there is null.
With filters, it prints only the records that match at A or at B. With --stat it
counts them instead, and in how many of the changed ones each field differs.

` + atSeaHelp + `
A side that is not aboard is left out, and named in "unseen". B counts as the root.

` + filterHelp,
		Example: `  tidewater diff before-cruise 9f3a61c2
  tidewater diff before-cruise --species "Gadus morhua" --stat`,
		Args: noEmptyArgs(cobra.RangeArgs(1, 2)),
		RunE: func(_ *cobra.Command, args []string) error {
			if q.From, q.To = args[0], optionalArg(args, 1); q.Stat {
				return a.diffStat(q)
			}
			return a.download(stream, func(ctx context.Context, db tidewater.DB, w io.Writer) error {
				stat, err := db.DiffWith(a.checkStale(ctx, db, q.To), q, w)
				a.noteUnjudged(stat.Unjudged)
				return a.orPart(err)
			})
		},
	}
	addFilterFlags(cmd, &q.Filter)
	// Shows at a glance what a correction did. Off, as scripts expect the records. Turn it on for a large difference.
	// See journal/corrections-in-bulk.md.
	cmd.Flags().BoolVar(&q.Stat, "stat", false, "count the added, removed and changed records, and the changes to each field")
	// The first lines come at once, and the answer is not held in up to 160 MiB of memory and then on disk. Off, as a diff that fails
	// must print nothing. Turn it on for a large answer, if the reader checks the exit status. The gain was not measured; holding 130
	// MiB and printing it took 164-188 ms (journal/command-line-and-socket.md).
	cmd.Flags().BoolVar(&stream, "stream", false, "print lines as they come; the answer is whole only if the exit status is 0")
	return cmd
}

func (a *app) diffStat(q tidewater.DiffQuery) error {
	stat, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.DiffStat, error) {
		return db.DiffWith(a.checkStale(ctx, db, q.To), q, io.Discard)
	})
	if err = a.orPart(err); err != nil {
		return err
	}
	a.noteUnjudged(stat.Unjudged)
	report := object{"added": stat.Added, "removed": stat.Removed, "changed": stat.Changed, "fields": stat.Fields}
	return a.report(a.withUnseen(report), func(w io.Writer) {
		fmt.Fprintf(w, "%d added, %d removed, %d changed\n", stat.Added, stat.Removed, stat.Changed)
		for _, field := range slices.Sorted(maps.Keys(stat.Fields)) {
			fmt.Fprintf(w, "%10d  %s\n", stat.Fields[field], printable(field))
		}
	})
}
