package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/op"
)

func (a *app) tagCommand() *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:   "tag [NAME [ROOT]]",
		Short: "Name a root, or list the names",
		Long: `Tag names ROOT, or the head, on this peer, and prints its hash. A tagged root is
never collected, here or ashore, where the next sync takes a tag made offline.
If the stations have collected the root by then, sync and status say so.
Without arguments, tag lists the tags.`,
		Example: `  tidewater tag before-cruise
  tidewater tag --delete before-cruise`,
		Args: noEmptyArgs(cobra.MaximumNArgs(2)),
		RunE: func(_ *cobra.Command, args []string) error {
			switch {
			case remove && len(args) != 1:
				return op.BadInput("--delete takes one NAME")
			case remove:
				return a.deleteTag(args[0])
			case len(args) == 0:
				return a.listTags()
			}
			return a.setTag(args[0], optionalArg(args, 1))
		},
	}
	cmd.Flags().BoolVarP(&remove, "delete", "d", false, "remove the tag")
	return cmd
}

func (a *app) setTag(name, root string) error {
	hash, err := ask(a, func(ctx context.Context, db tidewater.DB) (string, error) { return db.Tag(ctx, name, root) })
	if err != nil {
		return err
	}
	return a.reportLine(object{"tag": name, "root": hash}, "%s", hash)
}

func (a *app) deleteTag(name string) error {
	if err := a.tell(func(ctx context.Context, db tidewater.DB) error { return db.Untag(ctx, name) }); err != nil {
		return err
	}
	return a.reportLine(object{"deleted": name}, "Deleted the tag %s.", name)
}

func (a *app) listTags() error {
	status, err := a.status()
	if err != nil {
		return err
	}
	return a.report(object{"tags": status.Tags}, func(w io.Writer) {
		for _, name := range slices.Sorted(maps.Keys(status.Tags)) {
			fmt.Fprintf(w, "%s  %s\n", status.Tags[name], name)
		}
	})
}
