package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) pendingCommand() *cobra.Command {
	var filter tidewater.Filter
	var edits bool
	cmd := &cobra.Command{
		Use:   "pending [FILTERS]",
		Short: "List the records that unsettled commits touch",
		Long: `Pending prints a line of NDJSON for each record that the head's unsettled commits
touch, offline too, and wherever the record lies:

  {"id", "op", "time", "peer", "name", "yours", "doc", "edits"}

doc is the record as it now stands. A deleted one has none, and matches no filter.

With --edits it prints only the edits, in the form that commit takes. That rescues
the work of a revoked boat: another member commits them, on the root that it names.
A line starts with "rescue" if its edit is an import's, was made on an older root, met a
concurrent one, or is a delete after other edits. Commit then keeps it apart, so that
conflicts stay conflicts and no value is lost.

Once sync has found that the stations have lost part of this peer's root, this member's
commits that were lost with it count as unsettled too. Their records have no doc.`,
		Example: `  tidewater pending --species "Gadus morhua"
  tidewater pending --edits --dir ./old-laptop > edits.ndjson`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			var status tidewater.Status
			err := a.download(false, func(ctx context.Context, db tidewater.DB, w io.Writer) (err error) {
				if !edits {
					return db.Pending(ctx, filter, w)
				}
				if status, err = db.Status(ctx); err != nil {
					return err
				}
				return printEdits(w, func(w io.Writer) error { return db.Pending(ctx, filter, w) })
			})
			if err == nil && status.BaseLost {
				a.note("To make these edits in a new folder, run there, without --root: tidewater commit FILE")
			} else if err == nil && status.Pending > 0 {
				a.note("To make these edits as another member, run there: tidewater commit FILE --root %s", status.Base)
			}
			return err
		},
	}
	addFilterFlags(cmd, &filter)
	// Off, as most want to see the records. Turn it on to rescue commits that can't be handed over. The gain was not measured. See
	// journal/bugs/restored-stations-strand-boats.md.
	cmd.Flags().BoolVar(&edits, "edits", false, "print the edits, for commit")
	return cmd
}

// printEdits prints the edits of the pending records that list writes.
func printEdits(w io.Writer, list func(io.Writer) error) error {
	lines, listed := io.Pipe()
	defer lines.Close()
	go func() { listed.CloseWithError(list(listed)) }()
	out := bufio.NewWriter(w)
	for records := json.NewDecoder(lines); ; {
		var r tidewater.PendingRecord
		if err := records.Decode(&r); err == io.EOF {
			return out.Flush()
		} else if err != nil {
			return err
		}
		for _, edit := range r.Edits {
			fmt.Fprintf(out, "%s\n", edit) // a failure sticks
		}
	}
}
