package publish

import (
	"cmp"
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
	rules   map[string][]*protected // by key
	down    []link
	tops    map[*protected][]key
	listed  []key        // the keys of all names; sorted by place
	entries *extsort.Set // each node's key, by its name
	w       *extsort.Writer
}

func newTaxonTree(space *extsort.Space, list []*protected) *taxonTree {
	t := &taxonTree{rules: map[string][]*protected{}, tops: map[*protected][]key{}, entries: space.NewSet()}
	for _, rule := range list {
		t.rules[rule.key] = append(t.rules[rule.key], rule)
	}
	t.w = t.entries.NewWriter()
	return t
}

func nodeKey(n taxa.Node) key { return xxh3.HashStringSeed(n.ID, xxh3.HashString(n.Key)) }

func (t *taxonTree) add(e record.Edit) (err error) {
	if t == nil {
		return errWhole
	}
	taxa.EachUsage(e, func(node, up taxa.Node, synonyms []string) {
		at := nodeKey(node)
		t.down, t.listed = append(t.down, link{nodeKey(up), at}), append(t.listed, xxh3.HashString(node.Key))
		for _, name := range append(synonyms, node.Key) {
			for name = plainLetters(name); name != ""; name = name[:max(strings.LastIndexByte(name, ' '), 0)] {
				for _, rule := range t.rules[name] {
					t.tops[rule] = append(t.tops[rule], at)
					if name == node.Key && strings.Contains(up.Key, " ") && !strings.HasPrefix(name, up.Key) { // a synonym in one of its meanings
						t.tops[rule] = append(t.tops[rule], nodeKey(up))
					}
					rule.hasSpecies = rule.hasSpecies || strings.HasPrefix(node.Key, name+" ")
				}
			}
		}
		err = cmp.Or(err, t.w.Add([]byte(node.Key), []byte(node.ID)))
	})
	return err
}

// place passes f each name that lies in a rule's taxon, or is a synonym of one that does.
func (t *taxonTree) place(f func(name string, rule *protected)) error {
	slices.Sort(t.listed)
	t.down, t.listed = sortLinks(t.down), slices.Compact(t.listed)
	within := map[key][]*protected{}
	for rule, next := range t.tops {
		for len(next) > 0 {
			at := next[len(next)-1]
			if next = next[:len(next)-1]; !slices.Contains(within[at], rule) {
				within[at] = append(within[at], rule)
				for _, l := range linksFrom(t.down, at) {
					next, rule.hasLower = append(next, l.to), true
				}
			}
		}
	}
	t.down = nil
	err := t.w.Close()
	it := t.entries.Read(nil, nil)
	defer it.Close()
	for len(within) > 0 && it.Next() {
		node := taxa.Node{Key: string(it.Key()), ID: string(it.Value())}
		for _, rule := range within[nodeKey(node)] {
			f(node.Key, rule)
		}
		delete(within, nodeKey(node))
	}
	return cmp.Or(err, it.Err())
}

// lists reports whether a classification has had a name.
func (t *taxonTree) lists(name string) (found bool) {
	if t != nil {
		_, found = slices.BinarySearch(t.listed, xxh3.HashString(name))
	}
	return found
}
