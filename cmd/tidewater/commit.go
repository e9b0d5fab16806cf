package main

import (
	"bytes"
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater"
)

func commitCommand(a *app) *cobra.Command {
	var options tidewater.CommitOptions
	cmd := &cobra.Command{
		Use:   "commit FILE",
		Short: "Commit a file of edits, and print the commit's root",
		Long: `Commit makes one atomic commit of the edits in FILE, or on stdin if FILE is -.
They take effect in order, and one bad line rejects them all. Each is a line:

  {"op":"put","doc":{"occurrenceID":"a",...}}         create, or replace as a whole
  {"op":"patch","id":"a","set":{...},"unset":["x"]}   either part may be left out
  {"op":"delete","id":"a"}

A file that pending --edits printed has several commits. Each is made again, all or
none, on the root that the file names. --root then only stands in for one that is lost.
It needs a station in reach, and may move the head to the newest root, so that commits
which have settled, or been rescued before, are skipped. It names any revert that keeps
one of them undone. The root that it prints is that of the whole rescue, which one
revert undoes, but for current members' commits.

Once the root is printed, the commit survives any crash of this peer. On a terminal,
it asks before it deletes or replaces ten or more records of other members.`,
		Example: `  tidewater commit edits.ndjson -m "Tuesday's trawls"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return a.askingFirst(args[0], &options.Ask, &options.Parent, func() error {
				in, err := a.openInput(args[0])
				if err != nil {
					return err
				}
				defer in.Close()
				return a.commit(in.reader, options)
			})
		},
	}
	addCommitFlags(cmd, &options)
	return cmd
}

func addCommitFlags(cmd *cobra.Command, options *tidewater.CommitOptions) {
	cmd.Flags().Var((*text)(&options.Parent), "root", "commit on `PARENT` and not on the head, which then includes the commit")
	addMessageFlag(cmd, &options.Message)
}

func (a *app) commit(edits func(context.Context) io.Reader, options tidewater.CommitOptions) error {
	var start commitStart
	result, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.CommitResult, error) {
		return db.Commit(ctx, io.TeeReader(edits(ctx), &start), options)
	})
	if err != nil {
		return err
	}
	if a.warnOfFlaws(start.text); result.Skipped > 0 {
		a.note("Skipped %s that this peer had already.", count(result.Skipped, "commit"))
	}
	if len(result.UndoneBy) > 0 {
		a.note("Some of the file's commits were reverted, and stay undone. To bring them back, sync, and revert %s.",
			strings.Join(result.UndoneBy, ", and then "))
	} else if result.UndoneUnknown {
		a.note("Later commits are out of reach, so some of the file's may have been reverted. To find out, commit it again later.")
	}
	a.noteUnjudged(result.Unjudged)
	a.warnOfBreaches(result.Breaches)
	return a.reportSaved(result, result.Root)
}

// commitEdits commits edits that were put together from arguments.
func (a *app) commitEdits(edits []edit, options tidewater.CommitOptions) error {
	var lines bytes.Buffer
	for _, e := range edits {
		if err := encodeJSON(&lines, e); err != nil {
			return err
		}
	}
	return a.askingFirst("", &options.Ask, &options.Parent, func() error {
		return a.commit(func(context.Context) io.Reader { return bytes.NewReader(lines.Bytes()) }, options)
	})
}
