package oracle_test

import (
	"testing"

	"tidewater/test/knownbug"
)

func TestKnownBugUndoneRowsAreMisjudged(t *testing.T) {
	for name, c := range map[string]struct{ steps, failure string }{
		"over_an_old_record_with_no_fields": {"a put r:- +old; a sync; a forget; c: a import r:x=40 s:- +sea; a revert c +sea", "the withdrawal left r"},
		"beside_a_rescued_copy": {"i: c import s:z=1 +table=v1 +sea; b rescue c; c revert i +sea; b swap c; c sync; " +
			"j: c import r:y=2 s:z=1 +table=v2 +sea; c revert j +sea", "the withdrawal left s"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, c.failure, func(t *testing.T) { mustPlay(t, c.steps) })
		})
	}
}
