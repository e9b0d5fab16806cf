package atlas

import (
	"fmt"
	"testing"
)

// A script of 200,000 one-record commits leaves 49 sealed runs.
func BenchmarkPatchOverPendingRuns(b *testing.B) {
	id := func(n int) string { return fmt.Sprint("r", n*7919%1000003) }
	for _, runs := range []int{1, 49} {
		b.Run(fmt.Sprint(runs), func(b *testing.B) {
			p := newSea(b, 14).add()
			for run := range runs {
				edits := make([]string, 4096)
				for i := range edits {
					edits[i] = put(id(run*len(edits)+i), fmt.Sprintf(`"remarks":"%0250d"`, i))
				}
				p.commit(edits...)
			}
			p.commit(patch(id(0), `"n":0`))
			for n := 0; b.Loop(); n++ {
				p.commit(patch(id(n*4099%(runs*4096)), `"n":1`))
			}
		})
	}
}
