package main

import (
	"bufio"
	"bytes"
	"cmp"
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
	w := bufio.NewWriter(a.stdout)
	if !a.json {
		err := eachValue(changes, func(c tidewater.Change) {
			edit := either(c.Withdrawn, "Took back its own row. Any record that the row hid shows again.", string(c.Edit))
			fmt.Fprintf(w, "%s\n    %s\n", describeCommit(c.CommitInfo), edit)
		})
		return cmp.Or(err, w.Flush())
	}
	fmt.Fprint(w, `{"changes":[`)
	var separator string
	var members bytes.Buffer
	err := eachValue(changes, func(c json.RawMessage) { fmt.Fprintf(w, "%s%s", separator, c); separator = "," })
	if err = cmp.Or(err, encodeJSON(&members, rest)); err != nil {
		return err
	}
	fmt.Fprintf(w, "],%s", members.Bytes()[1:])
	return w.Flush()
}

// eachValue passes f the JSON values of a stream.
func eachValue[T any](r io.Reader, f func(T)) error {
	for values := json.NewDecoder(r); ; {
		var v T
		if err := values.Decode(&v); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		f(v)
	}
}
