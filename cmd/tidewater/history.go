package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func historyCommand(a *app) *cobra.Command {
	var root string
	cmd := &cobra.Command{
		Use:   "history ID",
		Short: "Show who changed a record, when and how",
		Long: `History lists the edits of one record, newest first, each under its commit.

Beyond the roots that are retained, a large atlas needs the stations' index of
ids. If that isn't ready in time, history says so on stderr, and as "truncated"
with --json, and exits 3. Ask again: the indexing goes on from where it was.

` + atSeaHelp,
		Example: "  tidewater history haul-7/1",
		Args:    noEmptyArgs(cobra.ExactArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			var truncated bool
			return a.whenWhole(func(ctx context.Context, db tidewater.DB, w io.Writer) (err error) {
				truncated, err = db.WriteHistory(a.checkStale(ctx, db, root), args[0], root, w)
				return a.orPart(err)
			}, func(changes io.Reader) error {
				return a.printHistory(changes, a.withStale(a.withUnseen(object{"id": args[0], "truncated": truncated})))
			})
		},
	}
	addRootFlag(cmd, &root)
	return cmd
}

// printHistory prints lines of tidewater.Change, one at a time. With --json, they and rest make one object.
func (a *app) printHistory(changes io.Reader, rest object) error {
	lines, w := json.NewDecoder(changes), bufio.NewWriter(a.stdout)
	if !a.json {
		for lines.More() {
			var c tidewater.Change
			if err := lines.Decode(&c); err != nil {
				return err
			}
			edit := either(c.Withdrawn, "Took back its own row. Any record that the row hid shows again.", string(c.Edit))
			fmt.Fprintf(w, "%s\n    %s\n", describeCommit(c.CommitInfo), edit)
		}
		return w.Flush()
	}
	fmt.Fprint(w, `{"changes":[`)
	for separator := ""; lines.More(); separator = "," {
		var c json.RawMessage
		if err := lines.Decode(&c); err != nil {
			return err
		}
		fmt.Fprintf(w, "%s%s", separator, c)
	}
	var members bytes.Buffer
	if err := encodeJSON(&members, rest); err != nil {
		return err
	}
	fmt.Fprintf(w, "],%s", members.Bytes()[1:])
	return w.Flush()
}
