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

func TestKnownBugARescuedImportThatWasUndoneIsLeftOut(t *testing.T) {
	knownbug.Expect(t, "Unchanged:1 .* the model has 0 unchanged", func(t *testing.T) {
		mustPlay(t, "i: b import q:x=1; a rescue b; a sync b; b revert i; b import q:x=1; b sees q x=1")
	})
}
