package spelling

import (
	"slices"
	"sort"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Alikes are all the texts that have the Normal form of one of some names, and no zero in them. They have no end, as
// anything invisible may stand anywhere. So an index that files texts by their bytes walks them, a character at a time.
type Alikes struct {
	names []string // loose, and sorted
	// Characters are all that those texts have, in the order of their bytes.
	Characters []Character
}

// A Character has its bytes, and its loose form: that is Normal, but with each accent apart from its letter.
type Character struct{ Bytes, loose string }

// A Start is the loose form of the first characters of one of the Alikes. An empty one is that of none.
type Start []byte

func loose(text string) string { return norm.NFD.String(strings.Map(plain, text)) }

// respelt returns those of some characters that differ from their loose forms, by the first of that, or by RuneError if
// it is empty.
func respelt(characters []rune) map[rune][]Character {
	all := map[rune][]Character{}
	for _, r := range characters {
		if c := (Character{string(r), loose(string(r))}); c.Bytes != c.loose {
			first, _ := utf8.DecodeRuneInString(c.loose)
			all[first] = append(all[first], c)
		}
	}
	return all
}

var (
	// likeASCII is enough for nearly every name, and spares a command the time that it takes to find the others.
	likeASCII = respelt([]rune("\u00a0\u00ad\u037e\u1680\u1fef\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008" +
		"\u2009\u200a\u200b\u200e\u200f\u202f\u205f\u2060\u212a\ufeff"))

	likeAny = sync.OnceValue(func() map[rune][]Character {
		const lastComposed = 0x2FA1D
		var found []rune
		var buffer [utf8.UTFMax]byte
		for r := rune(utf8.RuneSelf); r <= lastComposed; r++ {
			if b := utf8.AppendRune(buffer[:0], r); plain(r) != r || norm.NFD.QuickSpan(b) < len(b) {
				found = append(found, r)
			}
		}
		return respelt(found)
	})
)

// AlikesOf leaves out the names that are not UTF-8, which are like no other.
func AlikesOf(names []string) *Alikes {
	a, used, like := new(Alikes), map[rune]bool{}, likeASCII
	for _, name := range names {
		if utf8.ValidString(name) {
			if name = loose(name); !isASCII(name) {
				like = likeAny()
			}
			a.names = append(a.names, name)
			for _, r := range name {
				used[r] = true
			}
		}
	}
	a.Characters = slices.Clone(like[utf8.RuneError])
	for r := range used {
		a.Characters = append(a.Characters, Character{string(r), string(r)})
		for _, c := range like[r] {
			if !strings.ContainsFunc(c.loose, func(part rune) bool { return !used[part] }) {
				a.Characters = append(a.Characters, c)
			}
		}
	}
	slices.Sort(a.names)
	slices.SortFunc(a.Characters, func(x, y Character) int { return strings.Compare(x.Bytes, y.Bytes) })
	return a
}

// from returns the names from the first that is not before a start.
func (a *Alikes) from(s Start) []string {
	return a.names[sort.Search(len(a.names), func(i int) bool { return a.names[i] >= string(s) }):]
}

// IsWhole reports whether a start is all of a name.
func (a *Alikes) IsWhole(s Start) bool {
	names := a.from(s)
	return len(names) > 0 && names[0] == string(s)
}

// After appends a character to a start, and reports whether any of the texts goes on so.
func (a *Alikes) After(s Start, c Character) (_ Start, goesOn bool) {
	s = append(s, c.loose...)
	letters, accents := s, ""
	if !isASCII([]byte(s)) { // a letter's accents may come in any order, so those of the last are sought among its others
		text := norm.NFD.String(string(s))
		n := len(strings.TrimRightFunc(text, isAccent))
		s = Start(text)
		letters, accents = s[:n], text[n:]
	}
	for _, name := range a.from(letters) {
		if len(name) < len(letters) || name[:len(letters)] != string(letters) {
			break
		} else if rest := name[len(letters):]; hasAll(strings.TrimSuffix(rest, strings.TrimLeftFunc(rest, isAccent)), accents) {
			return s, true
		}
	}
	return nil, false
}

func isAccent(r rune) bool {
	return r >= utf8.RuneSelf && norm.NFD.PropertiesString(string(r)).CCC() > 0
}

// hasAll reports whether a text has the characters of some, in their order.
func hasAll(text, some string) (has bool) {
	for _, r := range some {
		if _, text, has = strings.Cut(text, string(r)); !has {
			return false
		}
	}
	return true
}
