package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidewater"
)

func joinCommand(a *app) *cobra.Command {
	var station address
	cmd := &cobra.Command{
		Use:   "join TOKEN --peer HOST:PORT",
		Short: "Set up a folder as a member of an atlas",
		Long: `Join sets up a folder as a member, and prints the new peer's id. It copies no records.
The station must be in reach of most witnesses, which note the token as used.
If it fails or is cut short, repeat it in the same folder.

With - for TOKEN, it asks for the token, or reads it from stdin. That keeps it out of
the shell's history, and out of what ps shows of sudo or runuser.`,
		Example: `  tidewater join - --peer harbour.example.org:7400
  tidewater join "$TOKEN" --peer harbour.example.org:7400`,
		Args: noEmptyArgs(cobra.ExactArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			token, err := a.readToken(args[0])
			if err != nil {
				return err
			}
			s, err := a.setUp(func(ctx context.Context) (*tidewater.Peer, error) {
				return tidewater.Join(ctx, a.dir, token, string(station), a.options())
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

// readToken returns the token that is given as an argument, or for - on stdin.
func (a *app) readToken(arg string) (string, error) {
	if arg != "-" {
		return arg, nil
	}
	if term.IsTerminal(int(a.stdin.Fd())) {
		fmt.Fprint(a.stderr, "Token (an empty line ends it): ")
	}
	// A mail may have wrapped it. It ends once it is whole, or at an empty line.
	const mostBytes = 64 << 10
	token := ""
	lines := bufio.NewScanner(transform.NewReader(io.LimitReader(a.stdin, mostBytes), unicode.BOMOverride(transform.Nop)))
	for lines.Scan() {
		line := strings.TrimSpace(lines.Text())
		token += line
		if _, err := member.Redeem(token); err == nil || line == "" && token != "" {
			break
		}
	}
	if err := lines.Err(); err != nil || token == "" {
		return "", op.BadInput("read the token from stdin: %w", cmp.Or(err, errors.New("it is empty")))
	}
	return token, nil
}
