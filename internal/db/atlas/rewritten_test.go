package atlas

import (
	"testing"

	"tidewater/internal/merge/credit"
	"tidewater/internal/store/chunk"
)

func TestOnlyTheMarkTellsARevert(t *testing.T) {
	target, licence := chunk.Hash{0xab}, credit.Credit{Licence: "CC0"}
	for _, text := range []string{"", " ", "a slip", "Revert 0123456789ab", "a (Revert 0123456789ab)", "two\nlines\n", licence.Message("a slip")} {
		message := must(revertMessage(target, text))
		for _, m := range []string{message, licence.Message(message), licence.Message(message + "\n\nCredits of: 00:1")} {
			if got := revertedBy(m); got != target.String()[:12] {
				t.Errorf("%q undoes %q", m, got)
			}
		}
	}
	for _, m := range []string{"", "Revert to the first count", "Revert 0123456789ab by hand", "a (Revert 0123456789ab) was wrong", "Revert 0123456789abcd"} {
		if revertedBy(m) != "" || revertedBy(licence.Message(m)) != "" {
			t.Errorf("%q passes for a revert", m)
		}
	}
}
