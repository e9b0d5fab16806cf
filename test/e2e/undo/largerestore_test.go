package undo_test

import (
	"fmt"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// A restore may be several times the size of any other edit, and must pass every limit on the way to a root.
func TestTheLargestRestoresSettle(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 2)
	f.Load(50)
	boat := f.Join("boat")
	d, parent := desk{boat.Peer, t}, boat.MustSync().Root
	each := func(photo func(n int) string) (puts []string) {
		for n := range 3 {
			puts = append(puts, fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"big%d","photo":"%s"}}`, n, photo(n)))
		}
		return puts
	}
	for side := range 4 {
		d.on(parent, each(func(n int) string { return fmt.Sprintf("%x", Noise(10*side+n, 524_000)) })...)
	}
	boat.MustSync()
	want := sightOf(boat.Peer)
	replaced := d.on("", each(func(int) string { return "none" })...)
	boat.MustSync()
	if r := d.undo(replaced); r.Edits != 3 || len(r.LeftAlone) > 0 {
		t.Fatalf("the revert reports %+v", r)
	}
	boat.Restart()
	root := boat.MustSync().Root
	f.Stations[2].MustSync()
	got := sightOf(f.Stations[2].Peer)
	if len(got.conflicts) != 3 || len(got.facts) != len(want.facts) || strings.Contains(string(got.docs["big0"]["photo"]), "none") {
		t.Errorf("there are %d conflicts and %d values, want 3 and %d", len(got.conflicts), len(got.facts), len(want.facts))
	}
	if report := Must(f.Stations[1].Verify(Patient, root, VerifyOptions{})); !report.OK {
		t.Error(report.Problems)
	}
}
