package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
)

const atSeaHelp = `With no station in reach it answers at once from what is aboard. If that may not be
all, it says on stderr what is missing, and exits 3. Given both a root and --timeout,
it waits for the whole answer.`

func logCommand(a *app) *cobra.Command {
	var q tidewater.LogQuery
	var writers bool
	cmd := &cobra.Command{
		Use:   "log",
		Short: "List commits, newest first",
		Long: `Log lists commits, newest first. It marks imports and reverts, the parts of a large
one, and the copies that a repair or a rescue has made, which keep their times.

` + atSeaHelp,
		Example: "  tidewater log --limit 5\n  tidewater log --author Skua --since published",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if writers {
				return a.logWriters(q.Root)
			}
			if q.Limit < 1 {
				return op.BadInput("--limit must be at least 1")
			} else if q.Since != "" && !cmd.Flags().Changed("limit") {
				q.Limit = 0
			}
			commits, err := ask(a, func(ctx context.Context, db tidewater.DB) ([]tidewater.CommitInfo, error) {
				return db.LogWith(a.checkStale(ctx, db, q.Root), q)
			})
			if err = a.orPart(err); err != nil {
				return err
			}
			return a.report(a.withStale(a.withUnseen(object{"commits": list(commits)})), func(w io.Writer) {
				for _, c := range commits {
					fmt.Fprintln(w, describeCommit(c))
				}
			})
		},
	}
	addRootFlag(cmd, &q.Root)
	cmd.Flags().Var((*once)(&q.Author), "author", "list only the commits of the `MEMBER` with this name or id")
	cmd.Flags().Var((*once)(&q.Since), "since", "list only the commits that this `ROOT` lacks, and all of them unless --limit is given")
	cmd.Flags().IntVarP(&q.Limit, "limit", "n", 50, "list at most `N` commits")
	// Reads only the root's log, where a full log took 33 s for 638 commits (journal/scale.md); its own time is not recorded. Off, as it
	// leaves out all earlier commits. Turn it on to learn which commits a root holds.
	cmd.Flags().BoolVar(&writers, "writers", false, "list only each writer's latest commit, which is quick at any size")
	for _, other := range []string{"limit", "author", "since"} {
		cmd.MarkFlagsMutuallyExclusive(other, "writers")
	}
	return cmd
}

func (a *app) logWriters(root string) error {
	tips, err := ask(a, func(ctx context.Context, db tidewater.DB) ([]tidewater.WriterTip, error) {
		ctx = a.checkStale(ctx, db, root)
		return db.Writers(ctx, root)
	})
	if err != nil {
		return err
	}
	return a.report(a.withStale(object{"writers": list(tips)}), func(w io.Writer) {
		for _, t := range tips {
			fmt.Fprintf(w, "%s  commit %d of writer %s\n", short(t.Root), t.Seq, t.Writer)
		}
	})
}

func describeCommit(c tidewater.CommitInfo) string {
	when, who := c.Time.UTC().Format(time.RFC3339), "writer "+c.Writer
	if c.Name != "" {
		who = printable(c.Name)
	} else if c.Peer != "" {
		who = "peer " + c.Peer
	}
	if c.Yours {
		who += " (yours)"
	}
	if c.Root == "" {
		return fmt.Sprintf("(not aboard)  %s  %s", when, who)
	}
	if dataset, message := credit.Parse(c.Message); dataset != (credit.Credit{}) {
		c.Message = cmp.Or(message, dataset.Title, dataset.Licence)
	}
	return strings.TrimSpace(fmt.Sprintf("%s  %s  %s  %s  %s", short(c.Root), when, who, describeEdits(c), printable(c.Message)))
}

// describeEdits counts a commit's edits, and says what it is unless it is an ordinary one.
func describeEdits(c tidewater.CommitInfo) string {
	var notes []string
	if c.Kind != "" && c.Kind != "edit" {
		notes = append(notes, c.Kind)
	}
	if c.Parts > 0 {
		notes = append(notes, fmt.Sprintf("part %d of %d", c.Part, c.Parts))
	}
	if c.Copy {
		notes = append(notes, "copy")
	}
	if notes == nil {
		return count(c.Edits, "edit")
	}
	return fmt.Sprintf("%s (%s)", count(c.Edits, "edit"), strings.Join(notes, ", "))
}
