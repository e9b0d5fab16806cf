package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater"
)

func statusCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show the head, pending commits, peers and disk",
		Example: "  tidewater status --json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			s, err := a.status()
			if err != nil {
				return err
			}
			return a.report(s, func(w io.Writer) { describeStatus(w, s) })
		},
	}
}

// status returns a status whose JSON has no null for an empty collection.
func (a *app) status() (tidewater.Status, error) {
	s, err := ask(a, func(ctx context.Context, db tidewater.DB) (tidewater.Status, error) { return db.Status(ctx) })
	s.Kept, s.Stations = list(s.Kept), list(s.Stations)
	if s.Tags == nil {
		s.Tags = map[string]string{}
	}
	return s, err
}

func describeStatus(w io.Writer, s tidewater.Status) {
	row := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-12s %s\n", label, fmt.Sprintf(format, args...))
	}
	row("Peer", "%s, a %s of atlas %s", s.Peer, s.Role, s.Atlas)
	if s.Name != "" {
		row("Name", "%s", printable(s.Name))
	}
	row("Version", "%s", s.Version)
	row("Head", "%s (%s)", s.Root, either(s.Settled, "settled", "pending"))
	if !s.Synced.IsZero() {
		row("Synced", "%s", ago(s.Synced))
	}
	row("Pending", "%s with %s", count(s.Pending, "commit"), count(s.PendingEdits, "edit"))
	if s.Carried > 0 {
		row("Carried", "%s", count(s.Carried, "commit"))
	}
	if s.SetAside > 0 {
		row("Set aside", "%s", describeSetAside(s.SetAside))
	}
	for _, f := range s.Kept {
		row("Kept", "%s", describeFilter(f))
	}
	row("Disk", "%s", size(s.DiskBytes))
	row("Network", "%s", either(s.Serving, either(s.Online, "serving, online", "serving, offline"), "not serving"))
	if s.Refused {
		row("Shut out", "this member is revoked, or its token was used twice; keep this folder, and see pending --edits")
	}
	if s.Syncing != nil {
		row("Syncing", "%s", s.Syncing.Stage)
	}
	for _, station := range s.Stations {
		row("Station", "%s", describeStation(station, s))
	}
	if len(s.Stations) > 1 {
		row("Witnesses", "%s", describeWitnesses(s.Stations))
	}
	boats := map[string]int64{}
	for _, v := range s.Boats {
		boats[v.String()]++
	}
	for _, v := range slices.Sorted(maps.Keys(boats)) {
		row("Boats", "%d met with %s", boats[v], v)
	}
	if s.Role == "station" && s.Serving {
		row("Custody", "%s, %s", count(s.Segments, "segment"), either(s.Replicated, "all here", "some still to fetch"))
		row("Copies", "%d; %s", s.Copies, either(s.AllCopies, "everything has all its copies", "some are missing, or on stations that are down"))
		row("Checkpoint", "%s", either(s.CheckpointLag == 0, "at the head", fmt.Sprintf("%.0f s behind; newer roots are still being copied", s.CheckpointLag)))
	}
	if s.Unsettled > 0 {
		row("Unsettled", "%s", count(s.Unsettled, "handed-over run"))
	}
	for _, what := range s.Waiting {
		row("Waiting", "%s", what)
	}
}

// describeWitnesses says what their layout withstands.
func describeWitnesses(stations []tidewater.StationStatus) string {
	n, largest, bySite := 0, 0, map[string]int{}
	for _, s := range stations {
		if site := cmp.Or(s.Site, "\n"+s.Peer); s.Witness { // one that names no site has its own
			bySite[site]++
			n, largest = n+1, max(largest, bySite[site])
		}
	}
	spare := (n - 1) / 2
	return fmt.Sprintf("%d; syncs stay fresh with %s down%s; %s", n, either(spare == 0, "none", fmt.Sprint("any ", spare)),
		either(largest <= spare, ", or any site", ""),
		either(n%2 == 0, "one that lies or is resumed from a snapshot does no harm", "one that lies or is resumed from a snapshot can do harm"))
}

func describeStation(station tidewater.StationStatus, s tidewater.Status) string {
	words := []string{station.Peer, printable(station.Addr)}
	if station.Site != "" {
		words = append(words, "site "+printable(station.Site))
	}
	if s.Serving { // otherwise nobody has looked
		words = append(words, either(station.Up, either(station.Slow, "slow", "up"), "not in touch"))
	}
	if station.Witness {
		words = append(words, "witness")
	}
	if station.Peer == s.Coordinator {
		words = append(words, "sequencer")
	}
	if station.Version != nil {
		words = append(words, station.Version.String())
	} else {
		words = append(words, "version not known yet")
	}
	return strings.Join(words, "  ")
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}
