package atlas_test

import (
	"fmt"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
)

// A script of 200,000 one-record commits leaves 49 sealed runs.
func BenchmarkPatchOverPendingRuns(b *testing.B) {
	id := func(n int) string { return fmt.Sprint("r", n*7919%1000003) }
	for _, runs := range []int{1, 49} {
		b.Run(fmt.Sprint(runs), func(b *testing.B) {
			p := NewSea(b, 14).Add()
			for run := range runs {
				edits := make([]string, 4096)
				for i := range edits {
					edits[i] = Put(id(run*len(edits)+i), fmt.Sprintf(`"remarks":"%0250d"`, i))
				}
				p.CommitLines(edits...)
			}
			p.CommitLines(Patch(id(0), `"n":0`))
			for n := 0; b.Loop(); n++ {
				p.CommitLines(Patch(id(n*4099%(runs*4096)), `"n":1`))
			}
		})
	}
}
