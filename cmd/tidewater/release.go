package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
)

func releaseCommand(a *app) *cobra.Command {
	var filter tidewater.Filter
	cmd := &cobra.Command{
		Use:   "release [FILTERS]",
		Short: "Stop keeping a query, or all of them",
		Long: `Release stops keeping the query with these filters, or every query if there are
none. Status lists what is kept. Pending commits are untouched.`,
		Example: "  tidewater release --bbox=-10,50,5,62 --from 2015",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if noFilter(filter) {
				return a.release(nil)
			}
			return a.release(&filter)
		},
	}
	addFilterFlags(cmd, &filter)
	return cmd
}

func (a *app) release(filter *tidewater.Filter) error {
	n, err := ask(a, func(ctx context.Context, db tidewater.DB) (int, error) { return db.Release(ctx, filter) })
	if err != nil {
		return err
	}
	return a.reportLine(object{"released": n}, "Released %s.", count(int64(n), "kept area"))
}
