package oracle_test

import (
	"flag"
	"os"
	"strings"
	"testing"

	. "tidewater/test/harness"
)

var sequences = flag.String("sequences", "testdata/sequences.txt", "the `file` of named histories")

// Each history of the file follows a line "== name".
func TestSequences(t *testing.T) {
	t.Parallel()
	for _, text := range strings.Split("\n"+string(Must(os.ReadFile(*sequences))), "\n== ")[1:] {
		name, history, _ := strings.Cut(text, "\n")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustPlay(t, history)
		})
	}
}

func mustPlay(t *testing.T, history string) {
	if steps, failed := replay(t, append(lines(history), "a settles")); failed != "" {
		t.Errorf("%s\n# %s", strings.Join(steps, "\n"), failed)
	}
}

// A label names the last copy of its commit, so b reverts the copy that a has made.
// What a revert of another's commit restores is pinned, so the next import contests it.
func TestARescuedImportThatWasUndoneCountsAgain(t *testing.T) {
	t.Parallel()
	const undone = "i: b import q:x=1; a rescue b; a sync b; r: b revert i; b sees q nothing; "
	for name, history := range map[string]string{
		"import":  undone + "b import q:x=1; b wrote q; b sees q x=1 _deleted?false|true",
		"redone":  undone + "b revert r; b import q:x=1; b wrote; b sees q x=1",
		"rescued": undone + "a rescue b; a sync b; b revert r; b import q:x=1; b wrote; b sees q x=1",
		"seen": "a put q:x=1; a sync b; i: b import q:x=1; a rescue b; a sync b; b revert i; " +
			"b patch q:x=2; b import q:x=1; b wrote q",
		"correction": "b import q:x=0; b sync; i: b import q:x=1; a rescue b; a sync b; b revert i; b sees q x=0; " +
			"b import q:x=1; b wrote q; b sees q x=1 x?0|1",
	} {
		t.Run(name, func(t *testing.T) { mustPlay(t, history) })
	}
}

func TestUndoingAnOlderBuildsEditLeavesARowKnown(t *testing.T) {
	mustPlay(t, "a import s:x=3 +table=v2; a import s:x=3 +table=v1 +corrects; e: a put s:x=8 +old; a revert e; "+
		"a import s:x=3 +table=v1; a wrote")
}
