package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tidewater"
)

func membersCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "members",
		Short: "List everyone who has joined",
		Long: `Members lists everyone who has joined, as a table on a terminal, and anywhere else
as NDJSON: {"peer", "name", "role", "revoked", "called"}. called is when the member
last joined or synced. A station that is down may know of a later call, so it is
named on stderr, and has "unheard".

If no station is in reach, or too few witnesses are, it lists those that this peer
knows of, says so on stderr, and exits 3.`,
		Example: "  tidewater members",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return a.download(false, func(ctx context.Context, db tidewater.DB, w io.Writer) error {
				members, err := db.Members(ctx)
				a.noteUnjudged(tidewater.UnjudgedCalls(members))
				if err = a.orPart(err); isTerminal(a.stdout) && !a.json {
					return cmp.Or(describeMembers(w, members), err)
				}
				for _, m := range members {
					err = cmp.Or(encodeJSON(w, m), err)
				}
				return err
			})
		},
	}
}

func describeMembers(w io.Writer, members []tidewater.MemberInfo) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PEER\tNAME\tROLE\tLAST CALLED")
	for _, m := range members {
		fmt.Fprintf(table, "%s\t%s%s\t%s%s\t%s\n", m.Peer, printable(m.Name), either(m.Yours, " (you)", ""),
			m.Role, either(m.Revoked, ", revoked", ""), either(m.Called.IsZero(), "", ago(m.Called)))
	}
	return table.Flush()
}

func nameCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "name MEMBER NAME",
		Short: "Name a member, or rename it",
		Long: `Name gives a name to a member that has joined already, by its id or its name so far.
It needs the folder that holds the atlas key. The name shows on earlier commits too.`,
		Example: "  tidewater name 5c1e09a7d2b34f68 Shearwater",
		Args:    noEmptyArgs(cobra.ExactArgs(2)),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := a.tell(func(ctx context.Context, db tidewater.DB) error { return db.Name(ctx, args[0], args[1]) }); err != nil {
				return err
			}
			who := describeMember(args[0])
			return a.reportLine(object{"member": who, "name": args[1]}, "%s is now %s.", who, args[1])
		},
	}
}
