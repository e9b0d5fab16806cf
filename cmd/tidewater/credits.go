package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/front/export"
)

func creditsCommand(a *app) *cobra.Command {
	q := tidewater.Query{Count: true, Credits: true}
	cmd := &cobra.Command{
		Use:   "credits [FILTERS]",
		Short: "List the data sets of the records that match, with licences and citations",
		Long: `Credits lists the title, licence and citation of each data set that a matching
record was imported with, and then the terms that records state themselves, in
license, rights, accessRights and rightsHolder. Export puts the same into its
files. If some may be missing, as can happen at sea, credits says so and exits 3.

` + filterHelp,
		Example: "  tidewater credits --bbox=2,54,6,57",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := a.checkCost(q.Filter); err != nil {
				return err
			}
			r, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.QueryResult, error) {
				return db.Query(ctx, q, io.Discard)
			})
			if err == nil {
				a.partUnlessCredited(r.Credits)
				err = a.report(r.Credits, func(w io.Writer) {
					for _, line := range r.Credits.Lines() {
						fmt.Fprintln(w, line)
					}
				})
			}
			if err != nil {
				return err
			}
			return a.describeAnswer(r, false)
		},
	}
	addSearchFlags(cmd, &q.Filter)
	addRootFlag(cmd, &q.Root)
	return cmd
}

// partUnlessCredited has a command that promises the credits end with exitUnreachable if it may lack some.
func (a *app) partUnlessCredited(c *tidewater.Credits) {
	if c.Incomplete {
		a.unseen = "Some commits are out of reach, so a data set may be missing."
	}
}

func (a *app) noteCredits(c *tidewater.Credits) {
	if c != nil && c.LacksOutlines {
		a.note("tidewater: warning: %s", export.TablesRemark)
	}
	for _, line := range c.Lines() {
		a.hint("Credit: %s", line)
	}
}
