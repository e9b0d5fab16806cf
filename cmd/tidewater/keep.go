package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"tidewater"
)

func keepCommand(a *app) *cobra.Command {
	var filter tidewater.Filter
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "keep [FILTERS]",
		Short: "Fetch a query's data, and hold it for offline use",
		Long: `Keep fetches a query's data and holds it, so that any query within it, and any
edit of its records, works offline. Each sync refreshes it. On a terminal, keep
first offers to sync if the root is old, and says how large the data is.
It also fetches the credits that an export needs, and exits 3 if it can't.

` + filterHelp,
		Example: `  tidewater keep --bbox=-10,50,5,62 --from 2015 --dry-run
  tidewater keep --bbox=-10,50,5,62 --from 2015`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return a.keep(filter, dryRun) },
	}
	addFilterFlags(cmd, &filter)
	// Off, as it keeps nothing. Turn it on to learn the size before using a slow link or a small disk. The gain was not measured, and
	// there is no journal entry.
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only say how large the data is")
	return cmd
}

func (a *app) keep(filter tidewater.Filter, dryRun bool) error {
	synced := false
	// Measuring costs round trips, which a script shouldn't pay for unasked.
	if dryRun || isTerminal(a.stderr) {
		s, err := a.measure(filter)
		if err == nil && !dryRun && s.Stale != nil && (s.Records == 0 || time.Since(s.Stale.Synced) > time.Minute) {
			if synced, err = a.offerSync(s.Stale); synced {
				s, err = a.measure(filter)
			}
		}
		if err != nil {
			return err
		}
		const estimate = "That is at most %s, about %s."
		if s.TaxaBytes > 0 {
			s.Bytes += s.TaxaBytes
			a.note("The size includes the whole classification, which takes up to %s.", size(s.TaxaBytes))
		}
		if dryRun {
			a.noteStale(s.Stale)
			return a.reportLine(s, estimate, count(s.Records, "record"), size(s.Bytes))
		}
		a.note(estimate, count(s.Records, "record"), size(s.Bytes))
	}
	kept, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.KeepResult, error) {
		return db.Keep(ctx, filter)
	})
	if err != nil {
		return err
	}
	if !synced {
		a.noteStale(kept.Stale)
	}
	a.noteUnjudged(kept.Unjudged)
	a.explainNothing(filter, kept.Records)
	return a.reportLine(kept, "Keeping %s at root %s.", count(kept.Records, "record"), kept.Root)
}
