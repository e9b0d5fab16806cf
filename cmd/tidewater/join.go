package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) joinCommand() *cobra.Command {
	var station address
	cmd := &cobra.Command{
		Use:     "join TOKEN --peer HOST:PORT",
		Short:   "Set up a folder as a member of an atlas",
		Long:    "Join sets up a folder as a member, and prints the new peer's id. It copies no records.\nThe station must be in reach of most witnesses, which note the token as used.\nIf it fails or is cut short, repeat it in the same folder.",
		Example: `  tidewater join "$TOKEN" --peer harbour.example.org:7400`,
		Args:    noEmptyArgs(cobra.ExactArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			s, err := a.setUp(func(ctx context.Context) (*tidewater.Peer, error) {
				return tidewater.Join(ctx, a.dir, args[0], string(station), a.options())
			})
			if err != nil {
				return err
			}
			a.hint("Joined atlas %s as a %s, in %s.", s.Atlas, s.Role, a.dir)
			return a.reportLine(object{"peer": s.Peer, "role": s.Role, "atlas": s.Atlas, "root": s.Root}, "%s", s.Peer)
		},
	}
	cmd.Flags().Var(&station, "peer", "any station of the atlas")
	cmd.MarkFlagRequired("peer")
	return cmd
}
