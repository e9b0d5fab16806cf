package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/peer"
)

func tagCommand(a *app) *cobra.Command {
	var remove, share bool
	cmd := &cobra.Command{
		Use:   "tag [NAME [ROOT]]",
		Short: "Name a root, or list the names",
		Long: `Tag names ROOT, or the head, on this peer, and prints its hash. A tagged root is
never collected, here or ashore, where the next sync takes a tag made offline.
Only a shared tag still holds its root ashore once this member is revoked.
If the stations have collected the root by then, sync and status say so.
Without arguments, tag lists the tags. A new name can't be the start of another
root that this peer knows, unless it is a year. If such a root comes later, a tag
of six or more digits is refused as ambiguous wherever it is used.

With --share, every member knows a settled root by that name, and the stations keep
it even if this member is revoked. That needs a station. The name can never mean
another root, even after it is deleted. If this peer has a tag of its own with that
name, its root is the one that is shared. Any other root under that name is refused
as ambiguous, until that tag is deleted.`,
		Example: `  tidewater tag before-cruise
  tidewater tag --share cod-paper-2025
  tidewater tag --delete before-cruise`,
		Args: noEmptyArgs(cobra.MaximumNArgs(2)),
		RunE: func(_ *cobra.Command, args []string) error {
			switch {
			case remove && len(args) != 1:
				return op.BadInput("--delete takes one NAME")
			case remove:
				return a.deleteTag(args[0], share)
			case len(args) == 0:
				return a.listTags()
			}
			return a.setTag(args[0], optionalArg(args, 1), share)
		},
	}
	// Off, as the command otherwise makes or lists tags. Turn it on to let a root be collected. The gain was not measured. See
	// journal/bugs/copied-folder-gives-up-a-tagged-root.md.
	cmd.Flags().BoolVarP(&remove, "delete", "d", false, "remove the tag")
	// Gives all members one name for a root. Off, as it needs the witnesses, and takes that name from everyone. Turn it on for a root
	// that others will cite. The gain was not measured. See journal/bugs/shared-tag-moves.md.
	cmd.Flags().BoolVar(&share, "share", false, "make or remove the tag for every member")
	return cmd
}

func (a *app) setTag(name, root string, share bool) error {
	unclaimed := false
	hash, err := ask(a, func(ctx context.Context, db tidewater.DB) (string, error) {
		if share {
			return db.ShareTag(ctx, name, root)
		}
		hash, err := db.Tag(ctx, name, root)
		if err == nil {
			status, _ := db.OwnStatus(ctx) // the tag is saved in any case
			unclaimed = slices.Contains(status.Waiting, peer.TagsUnclaimed)
		}
		return hash, err
	})
	if err != nil {
		return err
	}
	report := object{"tag": name, "root": hash}
	if unclaimed && a.json {
		report["unclaimed"] = true
	} else if unclaimed {
		a.note("The tag is saved, but no station has heard of it. They may collect its root until `tidewater sync` tells them.")
	}
	return a.reportSaved(report, hash)
}

func (a *app) deleteTag(name string, share bool) error {
	err := a.tell(func(ctx context.Context, db tidewater.DB) error {
		if share {
			return db.UnshareTag(ctx, name)
		}
		return db.Untag(ctx, name)
	})
	if err != nil {
		return err
	}
	return a.reportLine(object{"deleted": name}, "Deleted the tag %s.", name)
}

func (a *app) listTags() error {
	status, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.Status, error) {
		if err := db.AwaitCaughtUp(ctx); err != nil {
			return tidewater.Status{}, err
		}
		return db.OwnStatus(ctx)
	})
	if err != nil {
		return err
	}
	all := map[string]string{}
	maps.Copy(all, status.SharedTags)
	maps.Copy(all, status.Tags)
	report := object{"tags": all}
	if len(status.SharedTags) > 0 {
		report["shared_tags"] = status.SharedTags
	}
	return a.report(report, func(w io.Writer) {
		for _, name := range slices.Sorted(maps.Keys(all)) {
			shared, isShared := status.SharedTags[name]
			if all[name] != shared {
				fmt.Fprintf(w, "%s  %s%s\n", all[name], printable(name), either(isShared, "  (ambiguous until this one is deleted)", ""))
			}
			if isShared {
				fmt.Fprintf(w, "%s  %s  (shared)\n", shared, printable(name))
			}
		}
	})
}
