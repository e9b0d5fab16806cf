package publish

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/record"
	"tidewater/internal/model/taxa"
	"tidewater/internal/store/extsort"
)

// A taxonTree has the links of every classification that the atlas has had. Any member can replace or revert one, so a
// name that one of them has put under a protected taxon stays there. A nil tree takes no entry.
type taxonTree struct {
	down    []link
	listed  []key        // the keys of all names, and of each genus or higher taxon that has lower ones with a space after it
	entries *extsort.Set // by name: a node, after a byte that says whether the name is its own or only stands for it
	w       *extsort.Writer
}

const ownName, otherName = 1, 2

func newTaxonTree(space *extsort.Space) *taxonTree {
	entries := space.NewSet()
	return &taxonTree{entries: entries, w: entries.NewWriter()}
}

func nodeKey(n taxa.Node) key { return xxh3.HashStringSeed(n.ID, xxh3.HashString(n.Key)) }

func (t *taxonTree) add(e record.Edit) error {
	if t == nil {
		return errWhole
	}
	add := func(name string, kind byte, at taxa.Node) {
		_ = t.w.Add([]byte(name), binary.BigEndian.AppendUint64([]byte{kind}, nodeKey(at))) // a writer's failure sticks
	}
	taxa.EachUsage(e, func(node, up taxa.Node, synonyms []string) {
		t.down, t.listed = append(t.down, link{nodeKey(up), nodeKey(node)}), append(t.listed, xxh3.HashString(node.Key))
		if genus, _, isSpecies := strings.Cut(node.Key, " "); isSpecies {
			t.listed = append(t.listed, xxh3.HashString(genus+" "))
		}
		if !strings.Contains(up.Key, " ") {
			t.listed = append(t.listed, xxh3.HashString(up.Key+" "))
		}
		if add(node.Key, ownName, node); strings.Contains(up.Key, " ") && !strings.HasPrefix(node.Key, up.Key) {
			add(node.Key, otherName, up) // it is a synonym in this meaning
		}
		for _, name := range synonyms {
			add(name, otherName, node)
		}
	})
	return nil
}

// seal ends the adding.
func (t *taxonTree) seal() error {
	slices.Sort(t.listed)
	t.down, t.listed = sortLinks(t.down), slices.Compact(t.listed)
	return t.w.Close()
}

func (t *taxonTree) each(f func(name []byte, isOwn bool, at key)) error {
	it := t.entries.Read(nil, nil)
	defer it.Close()
	for it.Next() {
		f(it.Key(), it.Value()[0] == ownName, binary.BigEndian.Uint64(it.Value()[1:]))
	}
	return it.Err()
}

// eachUnder passes f, in order, each name that lies in one of some taxa, or is a synonym of one that does.
func (t *taxonTree) eachUnder(taxa map[string][]*protected, f func(name string, rule *protected)) error {
	within := map[key][]*protected{}
	err := t.each(func(text []byte, isOwn bool, at key) {
		whole := plainLetters(string(text))
		for name := whole; name != ""; name = name[:max(strings.LastIndexByte(name, ' '), 0)] {
			for _, rule := range taxa[name] {
				rule.hasSpecies = rule.hasSpecies || isOwn && name != whole
				t.descend(at, rule, within)
			}
		}
	})
	if err != nil || len(within) == 0 {
		return err
	}
	return t.each(func(name []byte, isOwn bool, at key) {
		for i := 0; isOwn && i < len(within[at]); i++ {
			f(string(name), within[at][i])
		}
	})
}

func (t *taxonTree) descend(top key, rule *protected, within map[key][]*protected) {
	for next := []key{top}; len(next) > 0; {
		at := next[len(next)-1]
		if next = next[:len(next)-1]; !slices.Contains(within[at], rule) {
			within[at] = append(within[at], rule)
			for _, l := range linksFrom(t.down, at) {
				next, rule.hasLower = append(next, l.to), true
			}
		}
	}
}

func (t *taxonTree) isEmpty() bool { return t == nil || len(t.listed) == 0 }

// lists reports whether a classification has had a name.
func (t *taxonTree) lists(name string) (found bool) {
	if t != nil {
		_, found = slices.BinarySearch(t.listed, xxh3.HashString(name))
	}
	return found
}
