package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/model/rules"
)

func rulesCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "rules [FILE]",
		Short: "Commit the atlas's rules, or print them",
		Long: `Rules commits the YAML in FILE in place of the rules in force, and prints the root;
- is stdin. That needs the atlas key. Without FILE, it prints the rules in force.

  preset: obis                                 the eight terms that OBIS requires
  required: [scientificName, eventDate]
  ranges: {minimumDepthInMeters: [0, 11000]}
  values: {sex: [male, female]}
  withhold:
    - {dataset: Skua 2026, until: 2029-01-01}
    - {fields: [recordedBy]}
  generalize:
    - {taxon: Dipturus, degrees: 0.5}
    - {taxon: Squatina, degrees: 1, unseen: true}    no record need match it yet
  public: [habitat, "measurement:length"]      go out though a field is withheld
  unprotected: [Dipterus]                      is of no protected taxon

A write that breaks a rule is saved, and says so. Flaws lists all the breaches.
Withhold and generalize apply only to publish: every member can read everything.

An unknown key is refused. No revert takes rules back: commit the earlier text again.
docs/publishing.md has the details.`,
		Example: "  tidewater rules rules.yaml\n  tidewater rules > rules.yaml",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 {
				return a.printRules()
			}
			return a.setRules(args[0])
		},
	}
}

func (a *app) printRules() error {
	set, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.RuleSet, error) { return db.Rules(ctx) })
	if err != nil {
		return err
	}
	a.noteStale(set.Stale)
	if set.Doubt != "" {
		a.note("tidewater: warning: %s", set.Doubt)
	}
	if set.Serial == 0 {
		a.hint("This atlas has no rules.")
	} else {
		a.hint("Rules of serial %d, committed as %s.", set.Serial, short(set.Root))
	}
	return a.report(set, func(w io.Writer) { fmt.Fprint(w, set.Text) })
}

func (a *app) setRules(path string) error {
	in, err := a.openInput(path)
	if err != nil {
		return err
	}
	defer in.Close()
	text, err := io.ReadAll(io.LimitReader(in.r, rules.MaxBytes+1))
	if err != nil {
		return err
	}
	set, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.RuleSet, error) {
		return db.SetRules(ctx, string(text))
	})
	if err != nil {
		return err
	}
	a.hint("Rules of serial %d are in force. `tidewater flaws` lists the records that break them.", set.Serial)
	return a.reportSaved(set, set.Root)
}

func (a *app) warnOfBreaches(b *tidewater.Breaches) {
	if b == nil {
		return
	}
	for _, breach := range b.First {
		a.note("tidewater: warning: saved, but against the rules: %v", breach)
	}
	if b.Count > int64(len(b.First)) {
		a.note("tidewater: warning: %s in all break the rules; `tidewater flaws` lists them", count(b.Count, "value"))
	}
	if b.Unchecked {
		a.note("tidewater: warning: saved, but not checked against the newest rules; run `tidewater flaws` after a sync")
	}
}
