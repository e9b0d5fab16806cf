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

func TestImport_ScansNoIDsOfAnotherTable(t *testing.T) {
	const ids = 40_000
	for name, c := range map[string]struct {
		before []string
		gone   int64
	}{
		"none_gone": {[]string{Doc("a", ""), Doc("z", "")}, 0},
		"one_gone":  {[]string{Doc("a", ""), Doc("b", "")}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarbour(t)
			h.bring(h.a, file("log"), c.before...)
			work := func() {
				if w := Must(h.now(h.a, options{DryRun: true}, c.before[:2-c.gone]...)); w.Gone.Count != c.gone {
					t.Errorf("it lists %+v as gone", w.Gone)
				}
			}
			first := testing.AllocsPerRun(5, work)
			var others []string
			for i := range ids {
				others = append(others, Doc(fmt.Sprint("m", i), ""))
			}
			h.bring(h.a, file("other"), others...)
			if later := testing.AllocsPerRun(5, work); later >= first+ids/100 {
				t.Errorf("the work grows with other ids: %v allocations, and then %v", first, later)
			}
		})
	}
}
