package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/export"
)

type queryFlags struct {
	tidewater.Query
	format                  string
	stream, explain, dryRun bool
}

func queryCommand(a *app) *cobra.Command {
	var f queryFlags
	cmd := &cobra.Command{
		Use:   "query [FILTERS]",
		Short: "Print the records that match",
		Long: `Query prints the matching records of one root, as a table on a terminal and as
NDJSON anywhere else, and names that root on stderr. It prints the whole answer
or, if it fails, nothing. On a terminal, it asks before it downloads much.

` + filterHelp,
		Example: `  tidewater query --species "Gadus morhua" --from 2020 --to 2021
  tidewater query --bbox=-10,50,5,62 --fields scientificName,eventDate --limit 20
  tidewater query --bbox=170,-20,-170,0 --count --explain`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("limit") && f.Limit < 1 {
				return op.BadInput("--limit must be at least 1")
			}
			return a.query(f)
		},
	}
	addSearchFlags(cmd, &f.Filter)
	addRootFlag(cmd, &f.Root)
	flags := cmd.Flags()
	flags.Var((*fieldList)(&f.Fields), "fields", "print only these `FIELDS`, separated by commas")
	addChoiceFlag(cmd, &f.format, "format", "how to print the records", "ndjson", "table", "csv", "geojson", "geoparquet", "dwca")
	flags.Int64Var(&f.Limit, "limit", 0, "stop after `N` records")
	// Off, as it prints no records. Turn it on if only their number matters, to save printing them. The gain was not measured, and there
	// is no journal entry.
	flags.BoolVar(&f.Count, "count", false, "print how many records match, and not the records")
	// Off, as it answers nothing. Turn it on to learn the cost before using a slow link. The gain was not measured. See
	// journal/bugs/small-wrong-answers.md.
	flags.BoolVar(&f.dryRun, "dry-run", false, "only say how much the search would read and download")
	// Gives an answer that depends on no index. Off, as it reads the whole atlas. Turn it on to check an index's answer. The gain was
	// not measured. See journal/index-layout.md for what the indexes save.
	flags.BoolVar(&f.Scan, "scan", false, "read the documents, and no index")
	// Off, as it adds to stderr. Turn it on to learn why a query is slow. The gain was not measured, and there is no journal entry.
	flags.BoolVar(&f.explain, "explain", false, "say on stderr which index was used, and what was read")
	// The first lines come at once, and the answer is not held in up to 160 MiB of memory and then on disk. Off, as a query that fails
	// must print nothing. Turn it on for a large answer, if the reader checks the exit status. The gain was not measured; holding 130
	// MiB and printing it took 164-188 ms (journal/command-line-and-socket.md).
	flags.BoolVar(&f.stream, "stream", false, "print records as they come; the answer is whole only if the exit status is 0")
	return cmd
}

func (a *app) query(f queryFlags) error {
	switch {
	case f.dryRun && (f.Root != "" || f.Scan):
		return op.BadInput("--dry-run measures a search of the head by its indexes, so it can't have --root or --scan")
	case f.dryRun:
		s, err := a.measure(f.Filter)
		if err != nil {
			return err
		}
		return a.reportLine(s, "%s", describeCost(s))
	case f.Limit == 0 && !f.Count: // those fetch little
		if err := a.checkCost(f.Filter); err != nil {
			return err
		}
	}
	result, err := a.printRecords(f)
	if err != nil {
		return err
	}
	a.explainNothing(f.Filter, result.Records)
	a.noteCredits(result.Credits)
	if err := a.describeAnswer(result, f.explain); err != nil || !f.Count {
		return err
	}
	return a.reportLine(result, "%d", result.Records)
}

func (a *app) printRecords(f queryFlags) (result tidewater.QueryResult, err error) {
	format := export.Format(f.format)
	if format == "" && isTerminal(a.stdout) && !a.json && !f.stream {
		format = export.Table
	}
	switch {
	case f.Count || format == "" || format == export.NDJSON:
		run := func(ctx context.Context, db tidewater.DB, w io.Writer) (err error) {
			result, err = db.Query(ctx, f.Query, w)
			return err
		}
		// Packed records cost less to pass between the processes and to hold.
		if f.Packed = !f.stream && len(f.Fields) == 0; f.Packed {
			err = a.whenWhole(run, func(held io.Reader) error { return tidewater.Unpack(a.stdout, held) })
		} else {
			err = a.download(f.stream, run)
		}
		return result, err
	case f.stream:
		return result, op.BadInput("--stream prints only NDJSON, as other formats need the whole answer first")
	}
	width, _, _ := term.GetSize(int(a.stdout.Fd())) // 0, for no limit, if it is no terminal
	return a.print(f.Query, format, export.Layout{Width: max(width, 0)})
}

// noteAnswer gives all the warnings of an answer to a search.
func (a *app) noteAnswer(r tidewater.QueryResult) {
	a.noteStale(r.Stale)
	a.noteDatums(r)
	a.noteUnclassified(r.Unclassified)
	a.noteUnjudged(r.Unjudged)
}

// describeAnswer names the root on stderr, and with explain the plan.
func (a *app) describeAnswer(r tidewater.QueryResult, explain bool) error {
	if explain && a.json {
		return encodeJSON(a.stderr, r)
	}
	a.noteAnswer(r)
	a.note("root %s", r.Root)
	if explain {
		p := r.Plan
		a.note("index: %s", p.Index)
		a.note("read: %s, %d of them leaves, with %d entries; %s", count(p.Nodes, "node"), p.Leaves, p.Entries, count(p.PendingEdits, "pending edit"))
		a.note("fetched: %s, %s uncompressed", count(p.Fetched, "node"), size(p.FetchedBytes))
		a.note("matched: %s", count(r.Records, "record"))
	}
	return nil
}

func (a *app) noteUnjudged(notes []tidewater.Unjudged) {
	for _, n := range notes {
		a.note("tidewater: warning: %s", printable(n.Message))
	}
}
