package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) retireCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "retire [PEER]",
		Short: "Take a station off the roster",
		Long: `Retire takes this station off the roster, and returns once the others have all
its commits, retained roots, tags and names; then it may be switched off. With
PEER, it takes off a station that is lost, and the others copy that station's
share from each other.`,
		Example: `  tidewater retire
  tidewater retire 5c1e09a7d2b34f68`,
		Args: noEmptyArgs(cobra.MaximumNArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			peer := optionalArg(args, 0)
			if err := a.tell(func(ctx context.Context, db tidewater.FullDB) error { return db.Retire(ctx, peer) }); err != nil {
				return err
			}
			return a.reportLine(object{"retired": true}, "Retired %s.", cmp.Or(peer, "this station"))
		},
	}
}
