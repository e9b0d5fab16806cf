package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/front/control"
)

func publishCommand(a *app) *cobra.Command {
	var o tidewater.PublishOptions
	var to string
	cmd := &cobra.Command{
		Use:   "publish --to DIR",
		Short: "Keep a second, public atlas, without what the rules hide",
		Long: `Publish makes the atlas in DIR show what this one does, under the rules, by one
commit of what differs, and prints its root. If DIR is new or empty, it creates
that atlas. Outside readers join only it, and it is never given a secret.

Withheld data sets and fields stay out. All records of a protected record's event
are moved to the middle of a cell, keep only a few fields, and get other ids.
Credits, licences and the classification go along. The rules are the newest,
even with --root, so both atlases need their stations in reach.

A history can't be erased. So it refuses if a rule matches nothing, if a record
breaks one, if generalized records would become exact, or if the commit would
point a protected place out. Even then it withdraws what the rules withhold.
docs/publishing.md says what a public atlas can still give away.`,
		Example: "  tidewater publish --to ../public --dry-run\n  tidewater publish --to ../public",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			r, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.PublishResult, error) {
				return control.Publish(ctx, db, a.dir, to, o, a.options())
			})
			if err != nil {
				return err
			}
			a.warnOfPublication(r)
			counts := fmt.Sprintf("%s, of which %s generalized, and %s withheld: %s added, %s changed, %s removed", count(r.Records, "record"),
				humanize.Comma(r.Generalized), humanize.Comma(r.Withheld), humanize.Comma(r.Added), humanize.Comma(r.Changed), humanize.Comma(r.Removed))
			if o.DryRun {
				return a.report(r, func(w io.Writer) {
					fmt.Fprintf(w, "The public atlas would show %s.\nThis was a dry run, so nothing was written.\n", counts)
				})
			}
			a.hint("The public atlas shows root %s in %s.", short(r.Source), counts)
			return a.reportSaved(r, r.Root)
		},
	}
	flags := cmd.Flags()
	flags.Var((*text)(&to), "to", "the public atlas's folder, `DIR`")
	cmd.MarkFlagRequired("to")
	cmd.MarkFlagDirname("to")
	addRootFlag(cmd, &o.Root)
	flags.BoolVar(&o.DryRun, "dry-run", false, "give the counts or the refusal, and change nothing")
	flags.StringArrayVar(&o.Accept, "accept", nil, "go ahead with the records that a refusal has called `NAME`")
	// Off, as a breach is mostly a mistake, and a public history keeps it. Turn it on for records that can't be mended. See journal/publishing.md.
	flags.BoolVar(&o.Anyway, "anyway", false, "let records go that break a rule; what is withheld or generalized stays so")
	return cmd
}

func (a *app) warnOfPublication(r tidewater.PublishResult) {
	if r.Serial == 0 {
		a.note("tidewater: warning: this atlas has no rules, so nothing is withheld or generalized")
	}
	if r.Doubt != "" {
		a.note("tidewater: warning: %s", r.Doubt)
	}
	if r.Behind {
		a.note("This peer's head lacks some of what the stations have. Run `tidewater sync` to publish what is newer.")
	}
	if len(r.Held) > 0 {
		a.note("tidewater: warning: still withheld, as only this machine's clock says that the embargo has ended: %s. "+
			"If its date is right, remove that from the rules.", strings.Join(r.Held, "; "))
	}
	if r.Unplaced {
		a.note("tidewater: warning: the classification lacks some records' names, so they are generalized, as they may lie in a " +
			"protected taxon; `tidewater query --taxon NAME --count` tells of them")
	}
	if r.Breaches != nil {
		a.note("tidewater: warning: records go against the rules, in %s; `tidewater flaws` lists them", count(r.Breaches.Count, "value"))
	}
	if r.Exposed > 0 {
		a.note("tidewater: warning: the public history has what is now protected, in %s, and can't be erased. "+
			"To start that atlas afresh, stop serving it, move its folder away, publish again to an empty one, and invite its readers anew. "+
			"What they have fetched stays with them.", count(r.Exposed, "record"))
	}
}
