package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
)

func inviteCommand(a *app) *cobra.Command {
	var role, name string
	var n int
	cmd := &cobra.Command{
		Use:   "invite --role station|boat|reader",
		Short: "Make a token for one new member",
		Long: `Invite prints a token for one new member. It needs the folder that holds the
atlas key. The token is a secret: whoever has it can join.`,
		Example: "  tidewater invite --role boat --name Shearwater",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if n < 1 {
				return op.BadInput("--count must be at least 1")
			}
			if name != "" && n > 1 {
				return op.BadInput("--name is for one member, so it can't go with --count")
			}
			tokens, err := ask(a, func(ctx context.Context, db tidewater.DB) (tokens []string, err error) {
				tokens = make([]string, n)
				for i := 0; i < n && err == nil; i++ {
					tokens[i], err = db.Invite(ctx, role)
				}
				if err == nil && name != "" {
					err = db.Name(ctx, tokens[0], name)
				}
				return tokens, err
			})
			if err != nil {
				return err
			}
			return a.reportLine(object{"token": tokens[0], "tokens": tokens, "role": role}, "%s", strings.Join(tokens, "\n"))
		},
	}
	addChoiceFlag(cmd, &role, "role", "a station holds data, a boat writes, a reader only reads", "station", "boat", "reader")
	cmd.Flags().Var((*text)(&name), "name", "the `NAME` by which the log, history, conflicts and revoke know the member")
	cmd.Flags().IntVar(&n, "count", 1, "make `N` tokens, one a line")
	cmd.MarkFlagRequired("role")
	return cmd
}
