package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
)

// conflictsShown is how many ids a summary lists.
const conflictsShown = 10

func syncCommand(a *app) *cobra.Command {
	var peer address
	var filter tidewater.Filter
	var noWait, quick, dryRun bool
	var maxBytes byteSize
	var toFile, fromFile text
	cmd := &cobra.Command{
		Use:   "sync [FILTERS]",
		Short: "Hand over pending commits, and move to the newest root",
		Long: `Sync hands over pending commits, waits until they are settled, moves to the
newest root and refreshes what is kept. With a boat as --peer, it swaps commits
with that boat. If it could hand over but not settle, it says so and exits 3.
So it does if it could not tell the stations of this peer's tags, or fetch the
shared tags, the rules or the credits of what is kept.
A sync that was cut short goes on from where it was when it is run again.

A revoked member's commits are set aside, and not handed over: see pending --edits.
If a current member's commit builds on them they settle too, and sync names them.

With filters, sync also fetches that query's data while it uploads and waits, so
that the query then needs next to nothing. The data is cached, not kept. If it
can't be fetched, or is more than the cache holds, sync exits 3.

With --no-wait, sync exits 0 as soon as the commits are safe ashore, where they
settle without this peer. The head stays pending until the next sync. With
filters too, it first fetches their data as it is at that head. With no commits
to hand over, or some that the station leaves aboard, it syncs as usual. It is
refused with a boat as --peer.

With --quick, sync doesn't wait for the commits to settle either, but it moves to
the newest settled root, with this peer's commits laid over it, and refreshes what
is kept. The head is pending, and the next sync reports its conflicts. If that
would fetch the records under many edits, it waits as usual, which costs far less.

For a link that is paid by the byte, --dry-run says what the sync would send and
fetch, and changes nothing. At sea it knows only the first. --max-bytes stops the
sync with exit 3 once the link has carried about so much, both ways together. The
commits go first, and the next sync goes on from there.

With no link, --to-file saves the pending and carried commits, signed as they are,
and --from-file takes them in on another boat or a station, as a swap does. They
keep their author, and arriving twice changes nothing. The file is not encrypted.

` + syncFilterHelp,
		Example: `  tidewater sync
  tidewater sync --bbox=-10,50,5,62 --from 2015
  tidewater sync --quick --bbox=-10,50,5,62
  tidewater sync --no-wait
  tidewater sync --max-bytes 200kB
  tidewater sync --peer 192.168.1.20:7400
  tidewater sync --to-file /media/stick/tern.commits`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			switch {
			case toFile+fromFile != "" && (toFile != "" && fromFile != "" || peer != "" || noWait || quick || dryRun || maxBytes > 0 || !noFilter(filter)):
				return op.BadInput("--to-file and --from-file each go alone, without filters or any other option of sync")
			case toFile != "":
				return a.syncToFile(string(toFile))
			case fromFile != "":
				return a.syncFromFile(string(fromFile))
			}
			o := tidewater.SyncOptions{Peer: string(peer), NoWait: noWait, Quick: quick, DryRun: dryRun, MaxBytes: int64(maxBytes)}
			if !noFilter(filter) {
				o.Filter = &filter
			}
			result, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.SyncResult, error) {
				return db.Sync(ctx, o)
			})
			if err != nil {
				return err
			}
			if a.noteLost(result.Lost); result.DryRun {
				return a.report(result, func(w io.Writer) { describeDrySync(w, result) })
			}
			for _, root := range result.ImportAgain {
				a.note("The import %s did not know what another copy of this folder had imported, so it may have left out rows; see conflicts for those that are now written, or import its file again.", root)
			}
			if result.ConflictsError != "" {
				a.note("The sync is done, but whether your edits met conflicts is not known; run conflicts, or sync again: %s", printable(result.ConflictsError))
			}
			return a.report(result, func(w io.Writer) { describeSync(w, result) })
		},
	}
	addFilterFlags(cmd, &filter)
	// Saves the wait for settling. Off, as the boat then leaves without the new root, and its commits stay pending. Turn it on if the
	// link may not last. The gain was not measured by itself; in calls without it, the hand-over came after a median 11.4 s and the root
	// after 14.8 s (journal/prefetch.md).
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "exit once the commits are handed over, without waiting for them to settle")
	// Saves the wait for settling, and still brings the others' work. Off, as the root is then pending, and conflicts show only at the
	// next sync. Turn it on to sail while the shore is busy. journal/quick-sync.md has the gain.
	cmd.Flags().BoolVar(&quick, "quick", false, "hand over, and take the newest settled root without waiting for the commits to settle")
	// Off, as it syncs nothing. Turn it on to learn the cost before using a dear link. journal/what-a-call-costs.md says how near it comes.
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only say how much the sync would send and fetch")
	cmd.Flags().Var(&maxBytes, "max-bytes", "stop with exit 3 once the link has carried about so much, such as 200kB")
	cmd.Flags().Var(&peer, "peer", "the station or boat to sync with, and not the nearest station")
	cmd.Flags().Var(&toFile, "to-file", "save the pending and carried commits in `FILE`, and use no link")
	cmd.Flags().Var(&fromFile, "from-file", "take in the commits that --to-file saved in `FILE`")
	return cmd
}

func describeSync(w io.Writer, r tidewater.SyncResult) {
	if r.Peer != "" {
		fmt.Fprintf(w, "Synced with %s.\n", r.Peer)
	}
	fmt.Fprintf(w, "Up:    %s with %s, %s\n", count(r.Commits, "commit"), count(r.Edits, "edit"), size(r.SentBytes))
	fmt.Fprintf(w, "Down:  %s\n", size(r.ReceivedBytes))
	describeRoot(w, r)
	describeCarried(w, r.Carried, r.SetAside)
	if n := int64(len(r.RevokedCommits)); n > 0 {
		fmt.Fprintf(w, "Brought ashore %s of revoked members, on which others build. Undo any with `tidewater revert`:\n  %s\n",
			count(n, "commit"), strings.Join(r.RevokedCommits, "\n  "))
	}
	for _, name := range r.LateTags {
		fmt.Fprintf(w, "The tag %s came too late: the stations had collected its root, or lost it in a restore. Delete it, or move it to a newer root. "+
			"After a restore, `tidewater tag %[1]s %[1]s` makes the root again, which may fetch many commits.\n", name)
	}
	if r.Conflicts == 0 {
		return
	}
	fmt.Fprintf(w, "Your edits met a conflict in %s:\n", count(r.Conflicts, "record"))
	shown := r.ConflictIDs[:min(len(r.ConflictIDs), conflictsShown)]
	for _, id := range shown {
		fmt.Fprintf(w, "  %s\n", printable(id))
	}
	if more := r.Conflicts - int64(len(shown)); more > 0 {
		fmt.Fprintf(w, "  and %d more\n", more)
	}
	fmt.Fprintln(w, "See the values with `tidewater conflicts`, and choose with `tidewater resolve`.")
}

func describeDrySync(w io.Writer, r tidewater.SyncResult) {
	fmt.Fprintf(w, "Up:    %s with %s, about %s\n", count(r.Commits, "commit"), count(r.Edits, "edit"), size(*r.UpBytes))
	if r.DownBytes == nil {
		fmt.Fprintln(w, "Down:  not known, as no station has answered")
	} else {
		fmt.Fprintf(w, "Down:  about %s\n", size(*r.DownBytes))
	}
	fmt.Fprintf(w, "Nothing was synced. Asking took %s.\n", size(r.SentBytes+r.ReceivedBytes))
}

func describeRoot(w io.Writer, r tidewater.SyncResult) {
	switch {
	case !r.Settled && r.HandedOver:
		fmt.Fprintf(w, "Root:  %s (handed over, and pending until the next sync, which reports any conflicts)\n", r.Root)
	case !r.Settled:
		fmt.Fprintf(w, "Root:  %s (pending until a sync with a station)\n", r.Root)
	case !r.Fresh:
		fmt.Fprintf(w, "Root:  %s (settled, but it may not be the newest; status on a station says why)\n", r.Root)
	default:
		fmt.Fprintf(w, "Root:  %s (settled and fresh)\n", r.Root)
	}
}

func describeCarried(w io.Writer, commits, aside int64) {
	if commits > 0 {
		fmt.Fprintf(w, "Carrying %s that the head doesn't hold yet.\n", count(commits, "commit"))
	}
	if aside > 0 {
		fmt.Fprintf(w, "Set aside: %s.\n", describeSetAside(aside))
	}
}

func describeSetAside(commits int64) string {
	return count(commits, "commit") + " of members that are shut out, which won't settle unless a member commits " +
		"what `tidewater pending --edits` prints here"
}
