package main

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
)

func initCommand(a *app) *cobra.Command {
	var segmentBits int
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Create an atlas, and print its first root",
		Long: `Init creates an atlas, with this peer as its first station and the holder of the
atlas key. Back the folder up: only that key can invite and revoke members.`,
		Example: "  tidewater init --dir ./harbour",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("segment-bits") && segmentBits == 0 { // which Init would take for the default
				return op.BadInput("--segment-bits can't be 0; leave it out for the default, %d", tidewater.DefaultSegmentBits)
			}
			status, err := a.setUp(func(context.Context) (*tidewater.Peer, error) {
				return tidewater.Init(a.dir, segmentBits, a.options())
			})
			if err != nil {
				return err
			}
			a.hint("Created atlas %s in %s.", status.Atlas, a.dir)
			return a.reportLine(object{"root": status.Root, "peer": status.Peer, "atlas": status.Atlas}, "%s", status.Root)
		},
	}
	cmd.Flags().IntVar(&segmentBits, "segment-bits", 0, "one key in 2^`N` starts a segment; fixed for the life of the atlas (default "+strconv.Itoa(tidewater.DefaultSegmentBits)+")")
	return cmd
}

// setUp creates a peer, and returns its status once it is closed again.
func (a *app) setUp(create func(context.Context) (*tidewater.Peer, error)) (tidewater.Status, error) {
	ctx, done := a.operation()
	defer done()
	peer, err := create(ctx)
	if err != nil {
		return tidewater.Status{}, err
	}
	defer a.close(peer)
	return peer.Status(ctx)
}
