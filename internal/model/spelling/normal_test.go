package spelling

import (
	"slices"
	"testing"
	"unicode"
)

func TestOddCharacters_areThoseThatNormalRespells(t *testing.T) {
	var want []string
	for r := rune(1); r <= unicode.MaxRune; r++ {
		if plain(r) != r {
			want = append(want, string(r))
		}
	}
	if !slices.Equal(OddCharacters, want) {
		t.Errorf("they are %+q, and not %+q", OddCharacters, want)
	}
}
