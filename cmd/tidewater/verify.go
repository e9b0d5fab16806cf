package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func verifyCommand(a *app) *cobra.Command {
	var root string
	var o tidewater.VerifyOptions
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check a root's hashes, shape and indexes",
		Long: `Verify checks every hash of a root, that its tree is canonical, and that its
indexes equal its documents. If anything is wrong, it lists that and exits 1.

By itself it fetches the whole root. With --ashore the stations check it where it
lies, and no records move. With --commits this peer settles the root's commits
again and compares, which shows up a sound root that was settled wrongly; --since
does so for just the commits beyond an older root that you trust. A root that only
a boat has named may be made up, and is always checked against its commits.`,
		Example: `  tidewater verify --root before-cruise
  tidewater verify --ashore
  tidewater verify --since before-cruise`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			r, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.VerifyResult, error) {
				return db.Verify(ctx, root, o)
			})
			if err != nil {
				return err
			}
			if r.OK {
				return a.reportLine(r, "ok: root %s, %s", r.Root, verified(r, o))
			}
			err = a.report(r, func(w io.Writer) {
				for _, problem := range r.Problems {
					fmt.Fprintln(w, problem)
				}
			})
			if err != nil {
				return err
			}
			return fmt.Errorf("root %s failed its check; check this disk, and run `tidewater repair`, which mends damaged chunks. "+
				"Only if the root then fails on other peers too was it settled wrongly: run `tidewater recompute` on a station", r.Root)
		},
	}
	addRootFlag(cmd, &root)
	// Saves fetching the root, about 125 GB for 200 million records; a root of 50,000 segments took 1.4 s on 90 stations. Off, as it
	// takes the stations' word. Turn it on for an atlas that is too large for this peer (journal/verify.md).
	cmd.Flags().BoolVar(&o.Ashore, "ashore", false, "have the stations check the root where it lies")
	// Also finds a damaged copy that no read has met. Off, as every custodian must be up, and read its copy. Turn it on after a disk
	// fault, or before giving up a station. The gain was not measured. See journal/verify.md.
	cmd.Flags().BoolVar(&o.AllCopies, "all-copies", false, "like --ashore, and check every custodian's copy")
	// Tells a well-formed but wrong root from the true one. Off, as it settles every commit again on this peer. Turn it on if a station
	// is in doubt, with --since in a large atlas. The gain was not measured. See journal/verify.md.
	cmd.Flags().BoolVar(&o.Commits, "commits", false, "settle the root's commits again, and compare")
	cmd.Flags().Var((*text)(&o.Since), "since", "like --commits, but start from this trusted, settled `ROOT`")
	return cmd
}

// verified says what was checked.
func verified(r tidewater.VerifyResult, o tidewater.VerifyOptions) string {
	trees := count(r.Records, "record") + " in " + count(r.Segments, "segment")
	commits := "recomputed from " + count(r.Commits, "commit")
	switch {
	case !o.Commits && o.Since == "":
		return trees
	case !o.Ashore && !o.AllCopies:
		return commits
	}
	return trees + ", " + commits
}
