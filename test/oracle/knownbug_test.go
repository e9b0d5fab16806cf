package oracle_test

import (
	"testing"

	"tidewater/test/knownbug"
)

func TestKnownBugUndoneRowsAreMisjudged(t *testing.T) {
	for name, c := range map[string]struct{ steps, failure string }{
		"over_an_old_record_with_no_fields": {"a put r:- +old; a sync; a forget; c: a import r:x=40 s:- +sea; a revert c +sea", "the withdrawal left r"},
		"under_a_delete_that_is_undone": {"i: b import r:-; b revert i; b sync; j: a import r:y=14 +sea; shore import r:z=21 +old +sea; " +
			"shore fill r:y=24; a revert j +sea; a sync; d: a delete r:-; a revert d", "the revert made r"},
		"beside_a_rescued_copy": {"i: c import s:z=1 +table=v1 +sea; b rescue c; c revert i +sea; b swap c; c sync; " +
			"j: c import r:y=2 s:z=1 +table=v2 +sea; c revert j +sea", "the withdrawal left s"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, c.failure, func(t *testing.T) { mustPlay(t, c.steps) })
		})
	}
}

func TestKnownBugAnImportEndsTheRevertOfARedoneRowInSilence(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the import hid the edit _deleted=true of s", func(t *testing.T) {
		mustPlay(t, "i: c import s:x=5; c sync; u: c revert i; c sync; shore revert u; shore revert i; c sync; c import s:x=6")
	})
}

func TestKnownBugAForkedWritersLedgerSkipsAChangedRow(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "Unchanged:2 .* the model has 1 unchanged", func(t *testing.T) {
		mustPlay(t, "a import q:x=1 s:y=2 +sea; a backup; a import q:x=1 r:- s:y=2 +sea; a import q:x=1 r:x=1 s:y=2 +replace; a sync; "+
			"a restore +fork; a import q:x=1 r:z=1 s:x=1,y=2 +replace +sea; a sync; a import q:x=1 r:- s:y=2")
	})
}
