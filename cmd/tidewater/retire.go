package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater"
)

func (a *app) retireCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "retire [PEER]",
		Short: "Take a station off the roster",
		Long: `Retire takes this station off the roster, and returns once the others have all
its commits, retained roots, tags and names, and have read their copies; then it
may be switched off. With PEER, it takes off a station that is lost, and the others
copy that station's share from each other. It lists what none of them has.`,
		Example: `  tidewater retire
  tidewater retire 5c1e09a7d2b34f68`,
		Args: noEmptyArgs(cobra.MaximumNArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			peer := optionalArg(args, 0)
			missing, err := ask(a, func(ctx context.Context, db tidewater.FullDB) ([]string, error) { return retire(ctx, db, peer) })
			if err != nil {
				return err
			}
			report := object{"retired": true}
			if len(missing) > 0 {
				report["missing"] = missing
			}
			return a.report(report, func(w io.Writer) {
				fmt.Fprintf(w, "Retired %s.\n", cmp.Or(peer, "this station"))
				for _, what := range missing {
					fmt.Fprintln(w, "Missing:", printable(what))
				}
			})
		},
	}
}

// retire returns what a lost station has left without a copy. It is retired even if that can't be found out.
func retire(ctx context.Context, db tidewater.FullDB, peer string) ([]string, error) {
	if err := db.Retire(ctx, peer); err != nil || peer == "" {
		return nil, err
	}
	missing, err := db.Missing(ctx)
	if err != nil {
		missing = []string{fmt.Sprintf("not known (%v); run `tidewater verify --all-copies`", err)}
	}
	return missing, nil
}
