package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
)

func releaseCommand(a *app) *cobra.Command {
	var filter tidewater.Filter
	var all bool
	cmd := &cobra.Command{
		Use:   "release [FILTERS]",
		Short: "Stop keeping a query, or all of them",
		Long: `Release stops keeping the query with these filters, or every query if there are
none. Status lists what is kept. Pending commits are untouched. With no station in
reach nothing could be fetched again, so releasing every query then takes --all.`,
		Example: "  tidewater release --bbox=-10,50,5,62 --from 2015",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			switch {
			case all && !noFilter(filter):
				return op.BadInput("--all goes without filters")
			case all:
				return a.releaseBy(releaseEach)
			case noFilter(filter):
				return a.release(nil)
			}
			return a.release(&filter)
		},
	}
	addFilterFlags(cmd, &filter)
	cmd.Flags().BoolVar(&all, "all", false, "release every query, even with no station in reach")
	return cmd
}

func (a *app) release(filter *tidewater.Filter) error {
	return a.releaseBy(func(ctx context.Context, db tidewater.DB) (int, error) { return db.Release(ctx, filter) })
}

func releaseEach(ctx context.Context, db tidewater.DB) (int, error) {
	status, err := db.Status(ctx)
	for i := 0; i < len(status.Kept) && err == nil; i++ {
		_, err = db.Release(ctx, &status.Kept[i])
	}
	return len(status.Kept), err
}

func (a *app) releaseBy(release func(context.Context, tidewater.DB) (int, error)) error {
	n, err := ask(a, release)
	if err != nil {
		return err
	}
	return a.reportLine(object{"released": n}, "Released %s.", count(int64(n), "kept area"))
}
