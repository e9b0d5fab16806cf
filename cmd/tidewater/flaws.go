package main

import (
	"bytes"
	"context"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/front/dwc"
	"tidewater/internal/front/export"
)

func flawsCommand(a *app) *cobra.Command {
	var filter tidewater.Filter
	var root string
	cmd := &cobra.Command{
		Use:   "flaws [FILTERS]",
		Short: "List the values that can't be right, or that break the rules",
		Long: `Flaws prints a line of NDJSON for each impossible date, position, depth or count
among the matching records, for each position at 0,0 or on another datum than
WGS 84, for each scientific name with odd spaces, for each field whose name
differs from a standard one only in case, for each record of an event that its
data set has under two parents, and for each breach of the atlas's rules:

  {"id", "field", "value", "kind", "problem"}

No search by area or time finds a record whose position or date is impossible,
so leave those filters out to see them all.

` + filterHelp,
		Example: `  tidewater flaws --id-from skua-2025: --id-to "skua-2025;"`,
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := a.checkCost(filter); err != nil {
				return err
			}
			var result tidewater.QueryResult
			err := a.download(false, func(ctx context.Context, db tidewater.DB, w io.Writer) (err error) {
				result, err = dwc.EachFlaw(ctx, db, filter, root, func(f dwc.Flaw) error { return encodeJSON(w, f) })
				return err
			})
			if err != nil {
				return err
			}
			return a.describeAnswer(result, false)
		},
	}
	addSearchFlags(cmd, &filter)
	addRootFlag(cmd, &root)
	return cmd
}

func (a *app) noteDatums(r tidewater.QueryResult) {
	if r.OtherDatums > 0 {
		a.note("tidewater: warning: another datum than WGS 84 is named by %s (`tidewater flaws` lists them). %s",
			count(r.OtherDatums, "record"), export.DatumRemark)
	}
}

// checkedBytes is how much of a commit is checked for flaws. Checking more would slow the largest commits.
const checkedBytes = 256 << 10

// A commitStart keeps the start of what is written to it.
type commitStart struct{ text []byte }

func (s *commitStart) Write(b []byte) (int, error) {
	s.text = append(s.text, b[:min(len(b), checkedBytes-len(s.text))]...)
	return len(b), nil
}

func (a *app) warnOfFlaws(edits []byte) {
	const shown = 5
	n := 0
	for line := range bytes.Lines(edits) {
		if len(edits) == checkedBytes && line[len(line)-1] != '\n' {
			break
		}
		for _, f := range dwc.EditFlaws(string(line)) {
			if n++; n > shown {
				a.note("tidewater: warning: there are more; `tidewater flaws` lists them")
				return
			}
			a.note("tidewater: warning: saved %q, but %v", f.ID, f)
		}
	}
}
