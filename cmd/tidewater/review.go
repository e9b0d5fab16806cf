package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tidewater"
)

func reviewCommand(a *app) *cobra.Command {
	var since string
	cmd := &cobra.Command{
		Use:   "review [--since ROOT]",
		Short: "Show, by member, what has come since the last publication",
		Long: `Review lists each member who has made commits since the root that this peer last
published, or since the beginning if it has published none. Each difference from that
root, and any breach of the rules in it, counts for the member who wrote the value. So
what has been undone or mended counts for nobody.

Give the same root to log or revert, with --author and --since, to see or undo a member's commits.`,
		Example: "  tidewater review --since last-week",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			r, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.Review, error) {
				return db.Review(ctx, since)
			})
			if err != nil {
				return err
			}
			if !a.json {
				a.stale = r.Stale
			}
			return a.report(r, func(w io.Writer) { printReview(w, r) })
		},
	}
	cmd.Flags().Var((*once)(&since), "since", "compare with this `ROOT`")
	return cmd
}

func printReview(w io.Writer, r tidewater.Review) {
	fmt.Fprintf(w, "%s since root %s\n", count(int64(len(r.HandIns)), "member"), short(r.Since))
	for _, h := range r.HandIns {
		fmt.Fprintf(w, "%s: %s, the last at %s; %d added, %d changed, %d removed; breaches: %d\n", printable(cmp.Or(h.Name, h.Peer)),
			count(h.Commits, "commit"), h.Last.Format(time.RFC3339), h.Added, h.Changed, h.Removed, h.Breaches.Count)
		for _, breach := range h.Breaches.First {
			fmt.Fprintf(w, "    %s\n", breach)
		}
	}
}
