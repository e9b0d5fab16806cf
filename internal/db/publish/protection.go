package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"tidewater/internal/base/op"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
	"tidewater/internal/model/spelling"
	"tidewater/internal/model/taxa"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/store/chunk"
)

// A protection says which records are of protected taxa. Wherever that is in doubt, they are.
type protection struct {
	views    *view.Reader
	versions []history.Version // whose classifications count; the newest is last
	rules    []*protected
	byWord   map[string][]*protected // by the first word of their names
	byID     map[string][]*protected // those that give an id in place of a name
	largest  microdegrees

	placed   placing
	cells    map[string]microdegrees // of every name that has been met
	lineages map[string]record.State // one record for each set of names
	scratch  []byte
}

// A protected is one rule.
type protected struct {
	name, key string
	rest      []string // the words of key after the first
	cell      microdegrees
	mentioned bool
}

// A placing has the names that a classification has put in a protected taxon. Any member can revert or replace a
// classification, so they stay protected until the rules have another list of taxa.
type placing struct {
	Rules chunk.Hash
	Names map[string]microdegrees
	// Higher has the rules' keys that some record has stated as a rank above its genus.
	Higher map[string]bool
}

func newProtection(views *view.Reader, list []rules.Generalization, earlier placing, source, newest history.Version) *protection {
	p := &protection{
		views: views, versions: slices.CompactFunc([]history.Version{source, newest}, history.Version.Equal),
		byWord: map[string][]*protected{}, byID: map[string][]*protected{},
		cells: map[string]microdegrees{}, lineages: map[string]record.State{},
		placed: placing{chunk.Sum(history.Marshal(list)), map[string]microdegrees{}, map[string]bool{}},
	}
	if earlier.Rules == p.placed.Rules {
		maps.Copy(p.placed.Names, earlier.Names)
		maps.Copy(p.placed.Higher, earlier.Higher)
	}
	for _, g := range list {
		key := strings.TrimSuffix(strings.TrimSuffix(index.HigherKey(g.Taxon), " spp."), " sp.")
		rule := &protected{name: g.Taxon, key: key, cell: microdegrees(math.Round(g.Degrees * 1e6))}
		if p.largest = max(p.largest, rule.cell); strings.Contains(g.Taxon, ":") || spelling.Digits(g.Taxon) {
			rule.key, p.byID[endOfID(g.Taxon)] = g.Taxon+" ", append(p.byID[endOfID(g.Taxon)], rule) // a key that no taxon has
		} else if words := wordsOf(key); len(words) > 0 {
			rule.rest, p.byWord[words[0]] = words[1:], append(p.byWord[words[0]], rule)
		}
		p.rules = append(p.rules, rule)
	}
	return p
}

func wordsOf(text string) []string {
	return strings.FieldsFunc(strings.ToLower(spelling.Normal(text)), func(r rune) bool { return !unicode.IsLetter(r) })
}

// endOfID is the same for an LSID, an address and a bare number.
func endOfID(id string) string { return strings.TrimSpace(id[strings.LastIndexAny(id, ":/=")+1:]) }

func (p *protection) identifiedBy(id string) (cell microdegrees) {
	for _, rule := range p.byID[endOfID(id)] {
		rule.mentioned, cell = true, max(cell, rule.cell)
	}
	return cell
}

var shortened = regexp.MustCompile(`^\s*(\pL)\.\s*(\pL.*)`)

// mayStandFor returns the largest cell of the taxa that a name such as "D. batis" could be of.
func (p *protection) mayStandFor(name string) (cell microdegrees) {
	parts := shortened.FindStringSubmatch(strings.ToLower(name))
	for _, rule := range p.rules {
		if parts != nil && (strings.HasPrefix(rule.key, parts[1]) && follow(rule.rest, wordsOf(parts[2])) ||
			len(rule.rest) == 0 && taxa.RankByName(rule.key) > taxa.Genus) {
			cell = max(cell, rule.cell)
		}
	}
	return cell
}

// mentionGap is how many words may stand between those of a name, as in "Dipturus cf. batis" or "Raja subg. Dipturus batis".
const mentionGap = 2

// mentionedIn returns the largest cell of the taxa that a text names.
func (p *protection) mentionedIn(text string) (cell microdegrees) {
	words := wordsOf(text)
	for i, word := range words {
		for _, rule := range p.byWord[word] {
			if follow(rule.rest, words[i+1:]) {
				rule.mentioned, cell = true, max(cell, rule.cell)
			}
		}
	}
	return cell
}

func follow(sought, words []string) bool {
	if len(sought) == 0 {
		return true
	}
	at := slices.Index(words[:min(len(words), mentionGap+1)], sought[0])
	return at >= 0 && follow(sought[1:], words[at+1:])
}

// A role is what a field's value can say of a record's taxon.
type role byte

const (
	silent      role = iota
	naming           // it is a name
	identifying      // it is an id
	prose            // it may mention one, as a remark, an extension or a column of the publisher's own may
)

// termRoles is by the code of each common term.
var termRoles = func() (roles [256]role) {
	for kind, fields := range map[role]string{
		naming: "scientificName genus genericName subgenus subtribe tribe subfamily family superfamily order class phylum kingdom " +
			"acceptedNameUsage originalNameUsage parentNameUsage verbatimIdentification",
		identifying: "scientificNameID taxonID acceptedNameUsageID taxonConceptID",
		prose: "associatedTaxa associatedOrganisms associatedOccurrences associatedMedia previousIdentifications higherClassification " +
			"identificationQualifier vernacularName verbatimLabel dynamicProperties measurements fieldNotes occurrenceRemarks eventRemarks " +
			"organismRemarks identificationRemarks taxonRemarks locationRemarks materialEntityRemarks measurementRemarks",
	} {
		for field := range strings.FieldsSeq(fields) {
			roles[record.NameOf(field)[0]] = kind
		}
	}
	return roles
}()

var nameField, genusField, epithetField = record.NameOf("scientificName"), record.NameOf("genus"), record.NameOf("specificEpithet")

// eachText passes f the values that may name a record's taxon, on every side of its conflicts.
func (p *protection) eachText(s record.State, f func(role, []byte)) {
	if !s.Live() {
		return
	}
	for _, side := range sidesOf(s) {
		_, fields := side.Cut()
		for it := record.Iterate(fields); it.Next(); {
			kind := prose
			if len(it.Name) == 1 {
				kind = termRoles[it.Name[0]]
			}
			if kind != silent && len(it.Value.Bytes) > 0 {
				f(kind, it.Value.Unescaped(nil))
			}
			if bytes.Equal(it.Name, epithetField) {
				f(naming, slices.Concat(side.Lookup(genusField).Bytes, []byte(" "), it.Value.Bytes))
			}
		}
	}
}

// cellOf returns the cell that a record asks for, or 0. Its batch must have been learnt.
func (p *protection) cellOf(s record.State) (cell microdegrees) {
	p.eachText(s, func(kind role, text []byte) {
		switch {
		case kind == naming:
			cell = max(cell, p.cells[string(text)])
		case kind == identifying && len(bytes.TrimSpace(s.Lookup(nameField).Bytes)) == 0: // a classification has no ids, so it could be of any taxon
			cell = p.largest
		case kind == identifying && len(p.byID) > 0:
			cell = max(cell, p.identifiedBy(string(text)))
		case kind == prose:
			cell = max(cell, p.mentionedIn(string(text)))
		}
	})
	return cell
}

// learn places the new names of a batch.
func (p *protection) learn(ctx context.Context, batch []change) error {
	var names []string
	add := func(kind role, text []byte) {
		if kind != naming {
			return
		} else if _, known := p.cells[string(text)]; !known {
			name := string(text)
			p.cells[name], names = max(p.mentionedIn(name), p.mayStandFor(name), p.placed.Names[name]), append(names, name)
		}
	}
	for _, c := range batch {
		p.eachText(c.before, add)
		p.eachText(c.after, add)
		if p.scratch = index.AppendLineage(p.scratch[:0], c.after); c.after.Live() && p.lineages[string(p.scratch)] == nil {
			p.lineages[string(p.scratch)] = bytes.Clone(c.after)
		}
	}
	keys := map[microdegrees][]string{}
	for _, rule := range p.rules {
		keys[rule.cell] = append(keys[rule.cell], rule.key)
	}
	slices.Sort(names)
	for cell, some := range keys {
		err := p.eachWithin(ctx, names, some, func(name string) {
			p.cells[name], p.placed.Names[name] = max(p.cells[name], cell), max(p.placed.Names[name], cell)
		})
		if err != nil {
			return fmt.Errorf("read the classification: %w", err)
		}
	}
	return nil
}

// eachWithin passes f the names that a classification puts in some taxa, in any of their meanings.
func (p *protection) eachWithin(ctx context.Context, names, keys []string, f func(name string)) error {
	var place func(names []string, lookup taxa.Lookup) error
	place = func(names []string, lookup taxa.Lookup) error {
		trimmed := make([]string, len(names))
		for i, name := range names {
			trimmed[i] = strings.TrimSpace(name)
		}
		within, homonyms, err := taxa.Within(trimmed, keys, lookup)
		if homonyms && len(names) > 1 { // it doesn't say which they are
			return errors.Join(place(names[:len(names)/2], lookup), place(names[len(names)/2:], lookup))
		}
		slices.Sort(within)
		for i, name := range names {
			if _, found := slices.BinarySearch(within, trimmed[i]); found || homonyms {
				f(name)
			}
		}
		return err
	}
	for i := 0; i < len(p.versions) && len(names) > 0; i++ {
		if err := p.views.ReadTaxa(ctx, p.versions[i], func(lookup taxa.Lookup) error { return place(names, lookup) }); err != nil {
			return err
		}
	}
	return nil
}

// check refuses a rule for a higher taxon whenever a search for it would be refused, as it could miss records.
func (p *protection) check(ctx context.Context) (unplaced bool, _ error) {
	c := view.SearchCheck{Version: p.versions[len(p.versions)-1]}
	c.Among = func(see func([]byte, record.State) bool) error {
		for lineage, s := range p.lineages {
			if see([]byte(lineage), s) {
				break
			}
		}
		return nil
	}
	keys, err := p.keysToCheck(ctx, c.Version)
	if err != nil || len(keys) == 0 || len(p.lineages) == 0 {
		return false, err
	}
	for _, key := range keys {
		c.Filter.Taxon = append(c.Filter.Taxon, index.Capitalised(key))
	}
	notes, err := p.views.CheckSearch(ctx, c)
	if errors.Is(err, op.ErrBadInput) {
		reason, _, _ := strings.Cut(err.Error(), ";")
		err = op.BadInput("a protected taxon can't be told for sure, so nothing was published: %s; "+
			"import a classification that has those names with `taxa import`, or name its genera in the rules", reason)
	}
	return slices.ContainsFunc(notes, func(n unjudged.Note) bool { return n.Kind == "unplaced" }), err
}

// keysToCheck leaves out the species, and what the classification lacks and nothing shows to be above a genus. To find
// that out, a search's own check would count every record.
func (p *protection) keysToCheck(ctx context.Context, at history.Version) (keys []string, _ error) {
	stated := map[string]bool{}
	for lineage := range p.lineages {
		for _, name := range index.ParseLineage(lineage) {
			if name.Field != "scientificName" && name.Field != "genus" {
				stated[strings.ToLower(name.Name)] = true
			}
		}
	}
	for _, rule := range p.rules {
		if stated[rule.key] {
			p.placed.Higher[rule.key] = true
		}
		if !strings.Contains(rule.key, " ") {
			keys = append(keys, rule.key)
		}
	}
	lacked := slices.Clone(keys)
	err := p.views.ReadTaxa(ctx, at, func(lookup taxa.Lookup) (err error) { lacked, err = taxa.Lacked(keys, lookup); return err })
	return slices.DeleteFunc(keys, func(key string) bool {
		return slices.Contains(lacked, key) && !p.placed.Higher[key] && taxa.RankByName(key) <= taxa.Genus
	}), err
}

// idle describes the rules that no record has matched.
func (p *protection) idle(ctx context.Context) (idle []string, _ error) {
	placed := slices.Sorted(maps.Keys(p.placed.Names))
	for _, rule := range p.rules {
		if !rule.mentioned {
			if err := p.eachWithin(ctx, placed, []string{rule.key}, func(string) { rule.mentioned = true }); err != nil {
				return nil, err
			}
		}
		if !rule.mentioned {
			idle = append(idle, fmt.Sprintf("taxon %q", rule.name))
		}
	}
	return idle, nil
}
