package importer_test

import (
	"fmt"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/importer"
)

// checkFlat checks that boat a's earlier imports add nothing to some work. It counts allocations, of which reading a note
// takes several, so its test must not be parallel.
func checkFlat(t *testing.T, work func(h *harbour)) {
	const imports = 100
	h := newHarbour(t)
	h.bring(h.a, plain, one(`"n":0`)...)
	first := testing.AllocsPerRun(20, func() { work(h) })
	for i := range imports {
		Must(h.now(h.a, plain, Doc(fmt.Sprint("h", i), "")))
	}
	h.call(h.a)
	if later := testing.AllocsPerRun(20, func() { work(h) }); later >= first+imports {
		t.Errorf("the work grows with earlier imports: %v allocations after one, and %v after %d more", first, later, imports)
	}
}

func TestCatchUp_WithNoNewImportReadsNoEarlierOne(t *testing.T) {
	checkFlat(t, func(h *harbour) { Check(h, importer.New(h.a.DB).CatchUp(ctx, h.a.Head())) })
}

func TestImport_ReadsNoNoteOfAnUnrelatedOne(t *testing.T) {
	t.Run("dry_run", func(t *testing.T) {
		checkFlat(t, func(h *harbour) { Must(h.now(h.a, options{DryRun: true}, one(`"n":0`)...)) })
	})
	t.Run("with_the_catching_up_after_it", func(t *testing.T) {
		checkFlat(t, func(h *harbour) {
			Must(h.now(h.a, plain, one(`"n":0`)...))
			Check(h, importer.New(h.a.DB).CatchUp(ctx, h.a.Head()))
		})
	})
}
