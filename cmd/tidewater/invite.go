package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) inviteCommand() *cobra.Command {
	var role string
	cmd := &cobra.Command{
		Use:   "invite --role station|boat|reader",
		Short: "Make a token for one new member",
		Long: `Invite prints a token for one new member. It needs the folder that holds the
atlas key. The token is a secret: whoever has it can join.`,
		Example: "  tidewater invite --role boat",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			token, err := ask(a, func(ctx context.Context, db tidewater.DB) (string, error) { return db.Invite(ctx, role) })
			if err != nil {
				return err
			}
			return a.reportLine(object{"token": token, "role": role}, "%s", token)
		},
	}
	addChoiceFlag(cmd, &role, "role", "a station holds data, a boat writes, a reader only reads", "station", "boat", "reader")
	cmd.MarkFlagRequired("role")
	return cmd
}
