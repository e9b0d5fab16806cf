package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
)

func (a *app) revertCommand() *cobra.Command {
	var o tidewater.RevertOptions
	cmd := &cobra.Command{
		Use:   "revert ROOT",
		Short: "Undo a commit or an import, and print the new root",
		Long: `Revert commits the undoing of the commit or import that returned ROOT, whoever made
it; log lists them. Fields that have been written since are left alone, and listed
on stderr. A record that it added stays whole if any of its fields has been.
So are fields with a value that an import displaced or agreed with, which it would write over.
Open conflicts stay open. One that the commit ended and that can't be brought back is listed.

An import or revert that writes nothing prints the root of the command before it. That
root is then refused, unless you give --anyway: on other peers, once this one has synced.
So in port, undoing another member's commit needs most witnesses, or --anyway.
A part of a large import is refused too.

The commit's message is "Revert ROOT" or, if you give one, "TEXT (Revert ROOT)",
with the root that log lists for that commit.

After you revert an import of your own, importing the file again adds its rows.`,
		Example: `  tidewater revert 9f3a61c2 -m "the wrong file"`,
		Args:    noEmptyArgs(cobra.ExactArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			o.Root = args[0]
			return a.askingFirst("", &o.Ask, func() error { return a.revert(o) })
		},
	}
	// Off, as it may undo another commit than was meant. Turn it on once log shows that the commit is the right one, or if that is known
	// and the witnesses are out of reach. The gain was not measured. See journal/bugs/revert-undoes-another-commit.md.
	cmd.Flags().BoolVar(&o.Anyway, "anyway", false, "undo the commit even if a command that wrote nothing returned its root too")
	addMessageFlag(cmd, &o.Message)
	return cmd
}

func (a *app) revert(o tidewater.RevertOptions) error {
	r, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.RevertResult, error) { return db.Revert(ctx, o) })
	if err != nil {
		return err
	}
	// An import can end a conflict by agreeing with the other side, whose value is then not its own to undo.
	alone := "Left alone, as written since" + either(r.Ended > 0, " or by an earlier edit too", "")
	for i, left := range r.LeftAlone {
		why := either(i < len(r.LeftAlone)-r.Ended, alone, "The conflict that it ended can't be brought back; history has its values")
		a.hint("%s: %s: %s", why, printable(left.ID), printable(strings.Join(left.Fields, ", ")))
	}
	if more := r.LeftAloneCount - int64(len(r.LeftAlone)); more > 0 {
		a.hint("So were fields of %s more.", count(more, "record"))
	}
	a.hint("%s", either(r.Edits == 0, "There was nothing to undo, so no commit was made.", "Reverted "+count(r.Edits, "record")+"."))
	return a.reportLine(r, "%s", r.Root)
}

// askingFirst runs a write, which must pass on *ask as its option Ask. If there is a terminal, and the write
// would delete or replace many records of other members, it asks and runs it again. So its file,
// if it has one, must be one that can be read twice.
func (a *app) askingFirst(file string, ask *bool, write func() error) error {
	*ask = isTerminal(a.stdin) && isTerminal(a.stderr) && (file == "" || canBeReadTwice(file))
	err := write()
	if !errors.Is(err, tidewater.ErrUnconfirmed) {
		return err
	}
	if !a.confirm(fmt.Sprintf("Warning: %v. Go on?", err)) {
		return op.BadInput("nothing was written")
	}
	*ask = false
	return write()
}

func canBeReadTwice(file string) bool {
	info, err := os.Stat(file)
	return err == nil && info.Mode().IsRegular()
}
