package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) verifyCommand() *cobra.Command {
	var root string
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check a root's hashes, shape and indexes",
		Long: `Verify checks every hash of a root, that its tree is canonical, and that its
indexes equal its documents. If anything is wrong, it lists that and exits 1.`,
		Example: "  tidewater verify --root before-cruise",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			r, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.VerifyResult, error) {
				return db.Verify(ctx, root)
			})
			if err != nil {
				return err
			}
			if r.OK {
				return a.reportLine(r, "ok: root %s, %s in %s", r.Root, count(r.Records, "record"), count(r.Segments, "segment"))
			}
			err = a.report(r, func(w io.Writer) {
				for _, problem := range r.Problems {
					fmt.Fprintln(w, problem)
				}
			})
			if err != nil {
				return err
			}
			return fmt.Errorf("root %s failed its check; `tidewater repair` mends damaged chunks", r.Root)
		},
	}
	addRootFlag(cmd, &root)
	return cmd
}
