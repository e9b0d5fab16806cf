package publish

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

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
	rules  []rules.Withholding
	byFold map[string]ruleSet
	byText map[string]ruleSet // some that have been met
	fields map[string]bool    // by a field's name, whether it has a data set's
	// records is by the id's key, and by that of each other name which a record has had beside a withheld one.
	records map[key]ruleSet
	named   map[commitID]commitID // the imports that gave their data set a name, each with the first commit of its command
	sorting map[commitID]bool     // the commits, and commands, whose fields say which of their records are of a withheld one
	matched ruleSet
}

type commitID struct {
	writer record.Writer
	seq    uint64
}

func newDatasets(list []rules.Withholding) *datasets {
	d := &datasets{
		ruleSets: newRuleSets(), rules: list, byFold: map[string]ruleSet{}, byText: map[string]ruleSet{},
		records: map[key]ruleSet{}, fields: map[string]bool{}, named: map[commitID]commitID{}, sorting: map[commitID]bool{},
	}
	for i, rule := range list {
		d.byFold[fold(rule.Dataset)] = d.union(d.byFold[fold(rule.Dataset)], d.of([]int{i}))
	}
	return d
}

// eachName passes f the values of the fields that name a data set, however those are spelt, but for codes that say nothing.
func (d *datasets) eachName(fields []byte, f func(name string)) {
	for it := record.Iterate(fields); it.Next(); {
		names, known := d.fields[string(it.Name)]
		if !known {
			names = slices.Contains([]string{"datasetid", "datasetkey", "datasetname", "dataset"}, foldField(it.Name.String()))
			if len(d.fields) < mostRemembered {
				d.fields[string(it.Name)] = names
			}
		}
		if names {
			text := string(it.Value.Unescaped(nil))
			if d.namedBy(text) != 0 || strings.ContainsFunc(text, isLetterOrDigit) && !slices.Contains(missingCodes, fold(text)) {
				f(text)
			}
		}
	}
}

var missingCodes = strings.Fields("na nan nd null nil none unknown missing nodata notapplicable")

func companionKey(name string) key { return keyOf(aCompanion, xxh3.HashString(name), 0) }

// mostRemembered bounds a map of texts that records bring.
const mostRemembered = 1 << 16

// cutShort is the end of a name that was too long for a commit's header or its credit.
var cutShort = regexp.MustCompile(`…([0-9a-f]{8})?$`)

const shortestCut = 100 // bytes

// mostItems is how many of a list's may be one name.
const mostItems = 8

func isLetterOrDigit(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }

// namedBy returns the rules of the data sets that a text names, alone or in a list.
func (d *datasets) namedBy(text string) ruleSet {
	set, known := d.byText[text]
	if known || text == "" {
		return set
	}
	items := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune("|;,/&+\n\t()[]", r) })
	set = d.byFold[fold(text)]
	for i := range items {
		name := ""
		for _, item := range items[i:min(i+mostItems, len(items))] { // a name may have a comma in it
			if strings.ContainsFunc(item, isLetterOrDigit) {
				name += fold(item)
			}
			set = d.union(set, d.byFold[name])
		}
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
		d.named[id] = commitID{id.writer, id.seq - uint64(c.Before)}
	}
	for _, name := range append(names, own.Title) {
		set = d.union(set, d.namedBy(name))
	}
	return set
}

// learn notes an edit of a commit with the given data sets. It reports whether that has put the record in a further one.
func (d *datasets) learn(e record.Edit, by commitID, set ruleSet) bool {
	var byField ruleSet
	var others []string
	if e.Op != record.Seen {
		d.eachName(e.Simplified().Fields, func(name string) {
			if byField = d.union(byField, d.namedBy(name)); d.namedBy(name) == 0 {
				others = append(others, name)
			}
		})
	}
	if byField != 0 {
		set, d.sorting[by], d.sorting[d.named[by]] = d.union(set, byField), true, true
		for _, name := range others {
			d.records[companionKey(name)] = d.union(d.records[companionKey(name)], byField)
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

// ofRecord returns the rules of a record's own data sets, and whether it is known which it is of. It is if a field has a name
// that no withheld record has had, or its import gave one name to all. So it is if it came without an event among rows that
// gave theirs. Its fields are read too, as it may be a public one.
func (d *datasets) ofRecord(id []byte, s record.State) (set ruleSet, named bool) {
	if len(d.rules) == 0 {
		return 0, true
	}
	var companions ruleSet
	set = d.records[memberKey(id)]
	_, fields := s.Cut()
	d.eachName(fields, func(name string) {
		beside := d.records[companionKey(name)]
		set, companions, named = d.union(set, d.namedBy(name)), d.union(companions, beside), named || beside == 0
	})
	if !named {
		set = d.union(set, companions)
	}
	s.Dots(func(dot record.Dot) {
		by := commitID{dot.Writer, dot.Seq}
		command, isNamed := d.named[by]
		named = named || isNamed && !d.sorting[command] || d.sorting[by] && len(eventsOf(s)) == 0
	})
	return set, named
}

// hide reports whether one of some rules keeps whole records out.
func (d *datasets) hide(set ruleSet) bool {
	return slices.ContainsFunc(d.members[set], func(i int) bool { return len(d.rules[i].Fields) == 0 })
}
