package tidewater

import (
	"slices"
	"strings"
	"testing"
)

// A boat starts a new writer after each reboot. The station that took them all at once has since restarted.
func TestAChainOfManyWritersSettlesFromAnInbox(t *testing.T) {
	t.Parallel()
	const writers = 48
	f := newFleet(t, 2, 5)
	boat := f.join("boat")
	empty := boat.sync().Root
	commitOn := func(parent string, n int) string {
		return must(boat.Commit(patient, strings.NewReader(put(n)), CommitOptions{Parent: parent})).Root
	}
	chain := []string{empty}
	for n := range writers {
		chain = append(chain, commitOn(chain[n], n))
		commitOn(empty, writers+n) // which the next lacks, so that it needs a new writer
	}
	_, parts, err := boat.db.Outgoing(patient)
	check(t, err)
	for _, part := range slices.Backward(parts) {
		if slices.Contains(chain, part.Tip.String()) {
			f.relay(f.stations[1], boat, part.Info)
		}
	}
	stop(boat)
	eventually(t, "the commits settled", func() bool { return len(must(f.stations[1].Log(patient, "", 0))) == writers })
}
