package atlas_test

import (
	"testing"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/view"
)

func TestView(t *testing.T) {
	p := NewSea(t, 8).Add()
	const large = atlas.LargeRun
	p.CommitSightings(0, large)
	middle := p.LastRun(p.CommitSightings(large, 2*large))
	p.CommitLines(Remove(IDOf(0)))
	head := p.At(p.CommitSightings(2*large, 3*large))

	t.Run("large_runs_among_small", func(t *testing.T) {
		p.Restart()
		_, want := Sightings(1, 3*large)
		Same(t, p.All(head), want)
	})
	t.Run("one_large_run_is_lost", func(t *testing.T) {
		p.LoseBlocks(middle)
		p.Restart()
		if got, err := p.Ask(head, view.Query{}); err == nil {
			t.Errorf("the query has answered with %d records", len(got))
		}
	})
}
