package oracle_test

import (
	"flag"
	"os"
	"strings"
	"testing"

	. "tidewater/test/harness"
	"tidewater/test/knownbug"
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

// The patch removes the shore's value of x, which the boat doesn't have and so can't bring back.
func TestKnownBugUndoAtSeaMissesWhatAnAddedRecordHid(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `shows r as x=2 x\?\|2, and the model as x=2 x\?1\|2`, func(t *testing.T) {
		mustPlay(t, "b put r:x=1; b sync a; a forget; a add r:x=2 +sea; p: a patch r:x=3 +sea; a revert p +sea")
	})
}
