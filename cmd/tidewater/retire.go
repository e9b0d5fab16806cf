package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func retireCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "retire [PEER]",
		Short: "Take a station off the roster",
		Long: `Retire takes this station off the roster, and returns once the others have all
its commits, retained roots, tags and names, and have read their copies; then it
may be switched off. With PEER, it takes off a station that is lost, and the others
copy that station's share from each other. It lists what none of them has. If half
of the witnesses or fewer are left, it names repair --accept-loss, which is then needed.`,
		Example: `  tidewater retire
  tidewater retire 5c1e09a7d2b34f68`,
		Args: noEmptyArgs(cobra.MaximumNArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			peer := optionalArg(args, 0)
			r, err := ask(a, func(ctx context.Context, db tidewater.DB) (retirement, error) { return retire(ctx, db, peer) })
			if err != nil {
				return err
			}
			return a.report(r, func(w io.Writer) {
				fmt.Fprintf(w, "Retired %s.\n", cmp.Or(peer, "this station"))
				for _, what := range r.Missing {
					fmt.Fprintln(w, "Missing:", printable(what))
				}
				describeCarried(w, 0, r.SetAside)
			})
		},
	}
}

type retirement struct {
	Retired  bool     `json:"retired"`
	Missing  []string `json:"missing,omitempty"`   // what a lost station has left without a copy
	SetAside int64    `json:"set_aside,omitempty"` // commits that stay in this folder, as no station takes them
}

// retire succeeds once the station has retired, even if what that leaves can't be found out.
func retire(ctx context.Context, db tidewater.DB, peer string) (r retirement, err error) {
	if err := db.Retire(ctx, peer); err != nil {
		return r, err
	}
	if r.Retired = true; peer == "" {
		status, _ := db.OwnStatus(ctx)
		r.SetAside = status.SetAside
	} else if r.Missing, err = db.Missing(ctx); err != nil {
		r.Missing = []string{fmt.Sprintf("not known (%v); run `tidewater verify --all-copies`", err)}
	}
	return r, nil
}
