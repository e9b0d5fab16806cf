package tidewater

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/link"
)

// loseRows makes a station end every stream of rows as if it had none, until it restarts. It counts those streams.
func (p *testPeer) loseRows() *atomic.Int32 {
	var lost atomic.Int32
	p.node.Handle(link.Method{Name: "rows", Bulk: true}, func(_ context.Context, stream *link.Stream) error {
		lost.Add(1)
		_, err := io.Copy(io.Discard, stream)
		return err
	})
	return &lost
}

// The station that takes a call serves its edits. Any other serves only what its documents imply for the indexes.
func TestNoRootIsPublishedWithRowsMissing(t *testing.T) {
	for name, faulty := range map[string]int{"edits": 1, "derived rows": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 4, 8)
			f.load(1000)
			f.awaitCopies()
			before, boat, loser := must(f.stations[0].Status(patient)).Base, f.join("boat"), f.stations[faulty]
			lost := loser.loseRows()
			boat.commit(puts(1000, 15_000)...)
			eventually(t, "the boat was told why it waits", func() bool {
				result, err := boat.Sync(WithTimeout(t.Context(), 2*time.Second), SyncOptions{Peer: f.stations[1].addr()})
				if err == nil {
					t.Fatalf("root %s was published, though %d streams of rows were lost", result.Root, lost.Load())
				}
				return strings.Contains(err.Error(), "the sums do not agree")
			})
			for _, s := range f.stations {
				if head := must(s.Status(patient)).Base; head != before {
					t.Fatalf("the head went from %s to %s", before, head)
				}
			}
			loser.restart()
			loser.serve(ServeOptions{ManualSync: true})
			root := boat.sync().Root
			boat.answers(Query{Filter: west}, f.stations[0], root)
			if !boat.has(idOf(14_999)) {
				t.Error("the commit is not in the root")
			}
		})
	}
}
