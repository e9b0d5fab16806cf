package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/front/control"
)

func gcCommand(a *app) *cobra.Command {
	var retention period
	cmd := &cobra.Command{
		Use:   "gc",
		Short: "Free the disk of old roots' trees",
		Long: `Gc frees the trees of roots that are neither tagged, kept, nor within the
retention period. Commits are never collected. A serving peer collects by its
own --retention, so gc takes that flag only while none is serving.`,
		Example: `  tidewater gc
  tidewater gc --retention 7d`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			r, err := a.collect(time.Duration(retention))
			if err != nil {
				return err
			}
			return a.reportLine(r, "Freed %s; the folder holds %s.", size(r.FreedBytes), size(r.DiskBytes))
		},
	}
	addRetentionFlag(cmd, &retention)
	return cmd
}

func addRetentionFlag(cmd *cobra.Command, retention *period) {
	cmd.Flags().Var(retention, "retention", "how long the trees of old roots are kept (default 30d)")
}

func (a *app) collect(retention time.Duration) (tidewater.CollectResult, error) {
	if retention == 0 {
		return ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.CollectResult, error) {
			return db.Collect(ctx)
		})
	}
	ctx, done := a.operation()
	defer done()
	options := a.options()
	options.Retention = retention
	peer, err := control.Own(ctx, a.dir, options)
	if err != nil {
		return tidewater.CollectResult{}, err
	}
	defer a.close(peer)
	return peer.Collect(ctx)
}
