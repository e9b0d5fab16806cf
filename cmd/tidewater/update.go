package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/dwc"
)

const correctionHelp = `It is one commit, which one revert undoes. It replaces only the values that it
read: what another member writes meanwhile becomes a conflict. With --dry-run it
shows the first changes and names the root that it read. Give that as --root to
change exactly the records that it counted.

It makes no choice in a conflict. An update replaces only the value that is shown.
A record that matches only by one side of a conflict stays until you resolve its delete.`

func updateCommand(a *app) *cobra.Command {
	var u tidewater.Update
	cmd := &cobra.Command{
		Use:   "update FILTERS [FIELD=VALUE]... [--unset FIELD]...",
		Short: "Change some fields of all the records that match",
		Long: "Update patches all the records that match, as patch does one, and prints a root.\n" +
			correctionHelp + "\n\n" + valueHelp + "\n\n" + neededFilterHelp,
		Example: `  tidewater update --species "Gadus morrhua" "scientificName=Gadus morhua" --dry-run
  tidewater update --where eventID=haul-7 --unset sex -m "not recorded"`,
		Args: noEmptyArgs(cobra.ArbitraryArgs),
		RunE: func(_ *cobra.Command, args []string) error {
			e, err := patchEdit("each record", args, u.Unset)
			if err = cmp.Or(err, checkNoConditions(args)); err != nil {
				return err
			}
			u.Set = e.Set
			err = a.correct(&u.Selection, "update", func(ctx context.Context, db tidewater.DB) (tidewater.CorrectionResult, error) {
				return db.Update(ctx, u)
			})
			if line, _ := json.Marshal(e); err == nil {
				for _, flaw := range dwc.EditFlaws(string(line)) {
					a.note("tidewater: warning: %v", flaw)
				}
			}
			return err
		},
	}
	cmd.Flags().StringArrayVar(&u.Unset, "unset", nil, "remove `FIELD`; may be repeated")
	addSelectionFlags(cmd, &u.Selection)
	return cmd
}

// checkNoConditions refuses a condition that lacks its --where. It would set a field such as "depth>" in too
// many records.
func checkNoConditions(assignments []string) error {
	for _, arg := range assignments {
		if field, value, _ := strings.Cut(arg, "="); field != strings.TrimRight(field, "!<> ") || strings.HasPrefix(value, "=") {
			return op.BadInput("%q looks like a condition, so nothing was changed; give it as --where, "+
				"or write FIELD=VALUE with one sign and no space before it; put a value that starts with = in double quotes", arg)
		}
	}
	return nil
}

func addSelectionFlags(cmd *cobra.Command, s *tidewater.Selection) {
	addSearchFlags(cmd, &s.Filter)
	// Shows a slip in the filter before it is committed. Off, as the command is meant to write. Turn it on first for any
	// large correction. It costs one query (journal/corrections-in-bulk.md).
	cmd.Flags().BoolVar(&s.DryRun, "dry-run", false, "count the records that match, show the first changes, and write nothing")
	cmd.Flags().Var((*text)(&s.Parent), "root", "read and commit on `PARENT` and not on the head, which then includes the commit")
	addMessageFlag(cmd, &s.Message)
}

// correct makes a correction of the selected records, and reports it. verb ends in e.
func (a *app) correct(s *tidewater.Selection, verb string,
	run func(context.Context, tidewater.DB) (tidewater.CorrectionResult, error)) error {
	var r tidewater.CorrectionResult
	if err := a.askingFirst("", &s.Ask, &s.Parent, func() (err error) { r, err = ask(a, run); return err }); err != nil {
		return err
	}
	a.stale = r.Stale
	a.noteUnclassified(r.Unclassified)
	a.noteUnjudged(r.Unjudged)
	done := count(r.Records, "record")
	if verb == "delete" {
		done = count(r.Records-r.Conflicted, "record")
	}
	if a.explainNothing(s.Filter, r.Records); !s.DryRun {
		a.hint("%s %sd%s.", done, verb, alreadySo(r))
		if r.Conflicted > 0 {
			a.note("%s", leftInConflict(r, verb))
		}
		a.warnOfBreaches(r.Breaches)
		return a.reportSaved(r, r.Root)
	}
	return a.report(r, func(w io.Writer) {
		fmt.Fprintf(w, "This would %s %s at root %s%s. Nothing was written.\n",
			verb, done, short(r.Root), alreadySo(r))
		describeChanges(w, r.Sample, r.Changed)
		if r.Conflicted > 0 {
			fmt.Fprintln(w, leftInConflict(r, verb))
		}
	})
}

func leftInConflict(r tidewater.CorrectionResult, verb string) string {
	return fmt.Sprintf(either(verb == "delete",
		"Left in conflict, and not deleted, as only one side of a conflict matches: %s more. See tidewater conflicts.",
		"Left in conflict, as only the value that is shown is replaced: %s. See tidewater conflicts."), count(r.Conflicted, "record"))
}

func alreadySo(r tidewater.CorrectionResult) string {
	if r.Changed == r.Records {
		return ""
	}
	return fmt.Sprintf(", of which %d had those values already", r.Records-r.Changed)
}

// describeChanges lists a sample of so many changes.
func describeChanges(w io.Writer, sample []tidewater.RecordChange, all int64) {
	for _, c := range sample {
		fmt.Fprintf(w, "  %s\n", printable(c.ID))
		before, after := gjson.ParseBytes(c.Before).Map(), gjson.ParseBytes(c.After).Map()
		fields := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
		slices.Sort(fields)
		for _, field := range slices.Compact(fields) {
			if was, is := before[field].Raw, after[field].Raw; was != is && len(after) > 0 {
				fmt.Fprintf(w, "    %s: %.200s -> %.200s\n",
					printable(field), printable(cmp.Or(was, "unset")), printable(cmp.Or(is, "unset")))
			}
		}
		for _, field := range slices.Sorted(maps.Keys(c.Unshown)) {
			fmt.Fprintf(w, "    %s is in conflict: %.200s", printable(field), printable(cmp.Or(before[field].Raw, "null")))
			for _, value := range c.Unshown[field] {
				fmt.Fprintf(w, " or %.200s", printable(string(value)))
			}
			fmt.Fprintln(w)
		}
	}
	if more := all - int64(len(sample)); more > 0 {
		fmt.Fprintf(w, "  and %d more\n", more)
	}
}
