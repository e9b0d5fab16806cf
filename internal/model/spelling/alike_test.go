package spelling

import (
	"slices"
	"strings"
	"testing"
	"unicode"

	"pgregory.net/rapid"
)

// has walks a text as an index does.
func (a *Alikes) has(text string) bool {
	var start Start
	for _, r := range text {
		i := slices.IndexFunc(a.Characters, func(c Character) bool { return c.Bytes == string(r) })
		goesOn := i >= 0
		if goesOn {
			start, goesOn = a.After(start, a.Characters[i])
		}
		if !goesOn {
			return false
		}
	}
	return a.IsWhole(start)
}

func TestAlikes_haveEveryCharacterThatIsRespelt(t *testing.T) {
	for r := rune(1); r <= unicode.MaxRune; r++ {
		if text := string(r); loose(text) != text && !AlikesOf([]string{loose(text)}).has(text) {
			t.Errorf("%+q is not like %+q", text, loose(text))
		}
	}
}

func TestAlikes_areTheTextsOfOneNormalForm(t *testing.T) {
	texts := rapid.StringOfN(rapid.SampledFrom([]rune("ee \u00a0\u00ad\u00ea\u1ec7\u1eb9\u1ec5\u0302\u0303\u0323K\u212a")), 0, 4, -1)
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.SliceOfN(texts, 1, 20).Draw(t, "names")
		a := AlikesOf(names)
		for _, text := range rapid.SliceOfN(texts, 100, 100).Draw(t, "texts") {
			want := slices.ContainsFunc(names, func(name string) bool { return Normal(name) == Normal(text) })
			if a.has(text) != want {
				t.Fatalf("%+q among %+q: want %v", text, strings.Join(names, "|"), want)
			}
		}
	})
}

func BenchmarkAlikesOf(b *testing.B) {
	for b.Loop() {
		AlikesOf([]string{"Gadus morhua"})
	}
}
