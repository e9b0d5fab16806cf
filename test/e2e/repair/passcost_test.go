package repair_test

import (
	"testing"

	. "tidewater/test/harness"
)

//test:large
func TestRepairPass(t *testing.T) {
	t.Parallel()
	t.Run("fetches_small_segments_in_few_requests", func(t *testing.T) {
		t.Parallel()
		f := NewFleet(t, 3, 2)
		f.Load(14_000) // more segments than a pass lists at once
		f.AwaitAllCopies()
		first := f.Stations
		walks := func() (n int64) {
			for _, s := range first {
				n += s.Served("walk") + s.Served("walk.bulk")
			}
			return n
		}
		before := walks()
		joined := addWholeStation(f)
		fetched, share := int64(joined.Metric(t, "tidewater_custody_fetched_segments_total")), Must(joined.Status(Patient)).Segments
		if requests := walks() - before; share < 9000 || fetched < share || requests > fetched/64 {
			t.Errorf("%d segments of %d took %d requests", fetched, share, requests)
		}
	})
	t.Run("reads_no_top_node_that_the_copier_has_read", func(t *testing.T) {
		t.Parallel()
		if few, many := nodesWalkedForARewrite(t, 100), nodesWalkedForARewrite(t, 2000); many > few+10 {
			t.Errorf("passes read %v nodes after a few segments had changed, and %v after many", few, many)
		}
	})
}

// nodesWalkedForARewrite returns the least of three, as a home that comes late makes a pass walk everything.
func nodesWalkedForARewrite(t *testing.T, records int) float64 {
	const walked = "tidewater_custody_walked_nodes_total"
	f := NewFleet(t, 5, 2)
	f.Load(records)
	f.AwaitCheckpoint()
	rewrite := func(generation int) float64 {
		before := f.Total(walked)
		f.Stations[0].Rewrite(records, generation)
		f.AwaitCheckpoint()
		return f.Total(walked) - before
	}
	return min(rewrite(1), rewrite(2), rewrite(3))
}
