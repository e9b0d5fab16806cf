package main

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/control"
)

// withAcceptLoss gives the repair command its --accept-loss, which excludes all its other flags.
func (a *app) withAcceptLoss(repair *cobra.Command) *cobra.Command {
	var accept bool
	run := repair.RunE
	repair.RunE = func(cmd *cobra.Command, args []string) error {
		if !accept {
			return run(cmd, args)
		}
		for _, other := range []string{"back-to", "drop-pending", "give-up"} {
			if cmd.Flags().Changed(other) {
				return op.BadInput("--accept-loss does nothing else; give --%s in a command of its own", other)
			}
		}
		return a.acceptLoss()
	}
	repair.Long += `

No sync is fresh after all stations were restored or copied, or after witnesses
were given up that may alone have had the newest root. Status says so. If no other
station can be started, run repair --accept-loss on one witness. That gives up
what only those had, but for what boats bring again.`
	// Makes syncs fresh again. Off, as a root that is called fresh may then lack an earlier one. Turn it on when status asks for it, and
	// no other station can be started. See journal/limits-of-freshness.md.
	repair.Flags().BoolVar(&accept, "accept-loss", false, "on a witness, give up roots that may be lost, so that syncs are fresh again")
	return repair
}

func (a *app) acceptLoss() error {
	accepted, err := ask(a, func(ctx context.Context, db tidewater.DB) (bool, error) {
		return db.(control.LossAcceptor).AcceptLoss(ctx)
	})
	if err != nil {
		return err
	}
	line := "Nothing was withheld."
	if accepted {
		line = "Accepted the loss. Syncs can be fresh again."
	}
	return a.reportLine(map[string]bool{"accepted": accepted}, "%s", line)
}
