package oracle_test

import (
	"testing"

	"tidewater/test/knownbug"
)

func TestKnownBugARescuedRowsOriginalShowsBesideAPendingPut(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "c shows s as y=56,z=1, and the model as z=1", func(t *testing.T) {
		mustPlay(t, "a import s:y=56 +sea; c rescue a; c sync; c put s:z=1; a swap c")
	})
}

func TestKnownBugARevertDeletesAnOldRecordWithNoFields(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the revert made s nothing, and it had been -", func(t *testing.T) {
		mustPlay(t, "shore import s:- +old +sea; a sync; c: a import s:z=2 +replace; a revert c")
	})
}
