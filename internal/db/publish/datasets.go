package publish

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/db/importer"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
)

// A ruleSet stands for some of the withholdings that name a data set. 0 is none.
type ruleSet int32

// ruleSets numbers those that are met, which are few.
type ruleSets struct {
	members [][]int // of each set, in order
	unions  map[[2]ruleSet]ruleSet
}

func newRuleSets() *ruleSets { return &ruleSets{[][]int{nil}, map[[2]ruleSet]ruleSet{}} }

func (s *ruleSets) of(members []int) ruleSet {
	at := slices.IndexFunc(s.members, func(known []int) bool { return slices.Equal(known, members) })
	if at < 0 {
		at, s.members = len(s.members), append(s.members, members)
	}
	return ruleSet(at)
}

func (s *ruleSets) union(a, b ruleSet) ruleSet {
	if a == 0 || b == 0 || a == b {
		return max(a, b)
	}
	both, known := s.unions[[2]ruleSet{a, b}]
	if !known {
		both = s.of(slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.members[a], s.members[b])))))
		s.unions[[2]ruleSet{a, b}] = both
	}
	return both
}

// datasets is the one answer to which withheld data sets a record has been in: those that any commit has named for its
// id, by a field or by an import, and those that its id starts with. So no correction lets a record out.
type datasets struct {
	*ruleSets
	rules   []rules.Withholding
	byFold  map[string]ruleSet
	byText  map[string]ruleSet // some that have been met
	records map[key]ruleSet    // by the id's key
	named   map[commitID]bool  // the imports that gave their data set a name
	sorting map[commitID]bool  // those whose fields say which of their records are of a withheld one
	matched ruleSet
}

type commitID struct {
	writer record.Writer
	seq    uint64
}

func newDatasets(list []rules.Withholding) *datasets {
	d := &datasets{
		ruleSets: newRuleSets(), rules: list, byFold: map[string]ruleSet{}, byText: map[string]ruleSet{},
		records: map[key]ruleSet{}, named: map[commitID]bool{}, sorting: map[commitID]bool{},
	}
	for i, rule := range list {
		d.byFold[fold(rule.Dataset)] = d.union(d.byFold[fold(rule.Dataset)], d.of([]int{i}))
	}
	return d
}

var datasetFields = []record.Name{record.NameOf("datasetID"), record.NameOf("datasetKey"), record.NameOf("datasetName")}

// mostRemembered bounds a map of texts that records bring.
const mostRemembered = 1 << 16

// cutShort is the end of a name that was too long for a commit's header or its credit.
var cutShort = regexp.MustCompile(`…([0-9a-f]{8})?$`)

const shortestCut = 100 // bytes

// namedBy returns the rules of the data sets that a text names, alone or in a list.
func (d *datasets) namedBy(text string) ruleSet {
	set, known := d.byText[text]
	if known || text == "" {
		return set
	}
	names := append(strings.FieldsFunc(text, func(r rune) bool { return r == '|' || r == ';' }), text)
	if text[0] == '[' {
		gjson.Parse(text).ForEach(func(_, item gjson.Result) bool { names = append(names, item.String()); return true })
	}
	for _, name := range names {
		set = d.union(set, d.byFold[fold(name)])
	}
	if len(text) > shortestCut && cutShort.MatchString(text) {
		start := fold(cutShort.ReplaceAllString(text, ""))
		for name, rules := range d.byFold {
			if strings.HasPrefix(name, start) {
				set = d.union(set, rules)
			}
		}
	}
	if len(d.byText) < mostRemembered {
		d.byText[text] = set
	}
	return set
}

func memberKey(id []byte) key { return keyOf(aMember, xxh3.Hash(id), 0) }

// ofCommit returns the rules of the data sets that a commit gives to all its records.
func (d *datasets) ofCommit(id commitID, c history.Commit) (set ruleSet) {
	if c.Kind == history.Revert { // whose credit is for people
		return 0
	}
	own, _ := credit.Parse(c.Message)
	names := importer.DatasetNames(c.Table)
	if names[0]+names[1]+own.Title != "" {
		d.named[id] = true
	}
	for _, name := range append(names, own.Title) {
		set = d.union(set, d.namedBy(name))
	}
	return set
}

// learn notes an edit of a commit with the given data sets. It reports whether that has put the record in a further one.
func (d *datasets) learn(e record.Edit, by commitID, set ruleSet) bool {
	for it := record.Iterate(e.Simplified().Fields); e.Op != record.Seen && it.Next(); {
		if slices.ContainsFunc(datasetFields, func(field record.Name) bool { return bytes.Equal(field, it.Name) }) {
			if named := d.namedBy(string(it.Value.Unescaped(nil))); named != 0 {
				set, d.sorting[by] = d.union(set, named), true
			}
		}
	}
	if set = d.union(set, d.ofID(e.ID)); set == 0 {
		return false
	}
	at := memberKey(e.ID)
	was := d.records[at]
	d.records[at], d.matched = d.union(was, set), d.union(d.matched, set)
	return d.records[at] != was
}

func (d *datasets) ofID(id []byte) (set ruleSet) {
	for i, b := range id {
		if b == ':' {
			set = d.union(set, d.namedBy(string(id[:i])))
		}
	}
	return set
}

// ofRecord returns the rules of a record's own data sets, and whether it is known which it is of: one has a name, or it
// came without an event among rows that gave theirs. Its fields are read too, as it may be a public one.
func (d *datasets) ofRecord(id []byte, s record.State) (set ruleSet, named bool) {
	if len(d.rules) == 0 {
		return 0, true
	}
	set = d.records[memberKey(id)]
	for _, field := range datasetFields {
		name := textOf(s, field)
		set, named = d.union(set, d.namedBy(name)), named || strings.TrimSpace(name) != ""
	}
	s.Dots(func(dot record.Dot) {
		by := commitID{dot.Writer, dot.Seq}
		named = named || d.named[by] || d.sorting[by] && len(eventsOf(s)) == 0
	})
	return set, named
}

// hide reports whether one of some rules keeps whole records out.
func (d *datasets) hide(set ruleSet) bool {
	return slices.ContainsFunc(d.members[set], func(i int) bool { return len(d.rules[i].Fields) == 0 })
}
