package tidewater

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/net/link"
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
			boat, loser := f.join("boat"), f.stations[faulty]
			lost := loser.loseRows()
			boat.commit(puts(1000, 15_000)...)
			var result SyncResult
			eventually(t, "the commit was settled without the faulty station", func() bool {
				var err error
				result, err = boat.Sync(patient, SyncOptions{Peer: f.stations[1].addr()})
				return err == nil
			})
			if lost.Load() == 0 || f.total("tidewater_round_failures_total") == 0 {
				t.Fatalf("%d streams of rows were lost, and no epoch failed", lost.Load())
			}
			// A root with rows missing would be this one, or its base.
			if !f.stations[0].isRight(result.Root) {
				t.Fatalf("root %s is not what its commits give", result.Root)
			}
			for _, s := range f.stations {
				eventually(t, "status named the station", func() bool {
					return strings.Contains(strings.Join(must(s.Status(patient)).Waiting, "\n"), loser.x.Self.ID().String()+" is given no work, as the sums did not agree")
				})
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
