package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
)

func revokeCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME|PEER",
		Short: "Shut a member out of the atlas",
		Long: `Revoke stops a member's connections and the hand-over of its commits, for good.
It changes no existing root, and needs the folder that holds the atlas key.
It exits 3 if two or more stations can't be told, as those could still take commits.
The revocation is saved all the same, and reaches them when they are back.
A name may have changed hands, so it is looked up at the witnesses. Without them, give the id.
An id that no member has is refused. If too few witnesses answer to tell, it is revoked, with exit 3.
To rescue edits that it has not handed over, see pending --edits.`,
		Example: "  tidewater revoke Shearwater\n  tidewater revoke 5c1e09a7d2b34f68",
		Args:    noEmptyArgs(cobra.ExactArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := a.tell(func(ctx context.Context, db tidewater.DB) error { return db.Revoke(ctx, args[0]) }); err != nil {
				return err
			}
			who := describeMember(args[0])
			return a.reportLine(object{"revoked": who}, "Revoked %s.", who)
		},
	}
}
