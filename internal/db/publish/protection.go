package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
	"tidewater/internal/model/spelling"
	"tidewater/internal/model/taxa"
)

// A protection says which records are of protected taxa.
type protection struct {
	names
	views    *view.Reader
	version  history.Version // whose classification must be able to place every record
	rules    []*protected
	byID     map[string][]*protected // those that give an id in place of a name
	largest  int32
	learnt   []placedName // all names but the rules' own
	isLearnt map[placedName]bool

	cells           map[naming]int32        // of the names that have been met
	identifications map[string]record.State // one record for each
	unplaced        map[string]int32        // the cells of those that may lie in a higher taxon
	scratch         []byte
}

// A protected is one rule.
type protected struct {
	rules.Generalization
	Cell    int32
	index   int
	key     string
	matched bool

	hasSpecies, hasLower bool       // in some classification
	excepted             [][]string // the unprotected names that one has under it
}

// A placedName is a name's key, with the index of a rule that protects it.
type placedName struct {
	Key  string
	Rule int
}

type naming struct {
	text   string
	lowest bool
}

func newProtection(views *view.Reader, r *rules.Rules, version history.Version) *protection {
	p := &protection{
		names: names{byFirst: map[string][]name{}, byEpithet: map[string][]name{}, nearFirst: map[string][]string{}, species: map[string]bool{}},
		views: views, version: version, isLearnt: map[placedName]bool{}, byID: map[string][]*protected{},
		cells: map[naming]int32{}, identifications: map[string]record.State{}, unplaced: map[string]int32{},
	}
	for _, name := range r.Unprotected {
		p.except = append(p.except, wordsOf(index.HigherKey(name)))
	}
	for i, g := range r.Generalize {
		key := strings.TrimSuffix(strings.TrimSuffix(plainLetters(index.HigherKey(g.Taxon)), " spp."), " sp.")
		rule := &protected{Generalization: g, index: i, key: key, Cell: int32(math.Round(float64(g.Degrees) * 1e6))}
		if p.largest = max(p.largest, rule.Cell); strings.Contains(g.Taxon, ":") || spelling.Digits(g.Taxon) {
			rule.key, p.byID[endOfID(g.Taxon)] = g.Taxon+" ", append(p.byID[endOfID(g.Taxon)], rule) // a key that no taxon has
		} else {
			p.add(key, rule)
		}
		p.rules = append(p.rules, rule)
	}
	return p
}

func (rule *protected) isHigherByName() bool { return taxa.RankByName(rule.key) > taxa.Genus }

// place adds a name to those that a rule protects.
func (p *protection) place(key string, rule *protected) {
	if name := (placedName{key, rule.index}); !p.isLearnt[name] {
		p.isLearnt[name], p.learnt = true, append(p.learnt, name)
		p.add(key, rule)
		clear(p.cells)
		clear(p.nearFirst)
	}
}

// placeAllUnder adds those that a classification has had under some.
func (p *protection) placeAllUnder(names []placedName) error {
	tops := map[string][]*protected{}
	for _, n := range names {
		tops[plainLetters(n.Key)] = append(tops[plainLetters(n.Key)], p.rules[n.Rule])
	}
	return p.tree.eachUnder(tops, p.place)
}

// endOfID is the same for an LSID, an address and a bare number.
func endOfID(id string) string {
	id = strings.TrimRight(strings.TrimSpace(id), "/")
	return strings.TrimSuffix(strings.TrimSpace(id[strings.LastIndexAny(id, ":/=")+1:]), ".0")
}

// identified returns the cell that an id asks for. The name beside it is then protected too.
func (p *protection) identified(id string, s record.State) (cell int32) {
	name := strings.TrimSpace(textOf(s, nameField))
	if name == "" { // a classification has no ids, so it could be of any taxon
		cell = p.largest
	}
	for _, rule := range p.byID[endOfID(id)] {
		if rule.matched, cell = true, max(cell, rule.Cell); name != "" {
			p.place(index.TaxonKey(name), rule)
		}
	}
	return cell
}

// A role is what a field's value can say of a record's taxon.
type role byte

const (
	silent      role = iota
	ranking          // it is a name
	identifying      // it is an id
	prose            // it may mention one, as a remark, an extension or a column of the publisher's own may
)

// termRoles is by the code of each common term.
var termRoles = func() (roles [256]role) {
	for kind, fields := range map[role]string{
		ranking: "scientificName genus genericName subgenus subtribe tribe subfamily family superfamily order class phylum kingdom " +
			"acceptedNameUsage originalNameUsage parentNameUsage verbatimIdentification",
		identifying: "scientificNameID taxonID acceptedNameUsageID taxonConceptID",
		prose: "associatedTaxa associatedOrganisms associatedOccurrences associatedMedia previousIdentifications higherClassification " +
			"identificationQualifier vernacularName verbatimLabel dynamicProperties measurements fieldNotes occurrenceRemarks eventRemarks " +
			"organismRemarks identificationRemarks taxonRemarks locationRemarks materialEntityRemarks measurementRemarks " +
			"habitat behavior typeStatus organismName organismScope preparations disposition sex lifeStage reproductiveCondition " +
			"organismQuantity organismQuantityType measurementType measurementValue measurementMethod georeferenceRemarks " +
			"informationWithheld dataGeneralizations samplingEffort",
	} {
		for field := range strings.FieldsSeq(fields) {
			roles[record.NameOf(field)[0]] = kind
		}
	}
	return roles
}()

var (
	nameField, genusField, genericField = record.NameOf("scientificName"), record.NameOf("genus"), record.NameOf("genericName")
	epithetField, lowerEpithetField     = record.NameOf("specificEpithet"), record.NameOf("infraspecificEpithet")
)

func (p *protection) ofName(text string, lowest bool) int32 {
	cell, known := p.cells[naming{text, lowest}]
	if !known {
		cell = p.named(text, lowest)
		p.cells[naming{text, lowest}] = cell
	}
	return cell
}

var jsonEscape = regexp.MustCompile(`\\+(u[0-9a-fA-F]{4}|[a-z])`)

// withoutEscapes reads those of JSON that lies within a value, where "\nDipturus" would be one word.
func withoutEscapes(text string) string {
	if !strings.Contains(text, `\`) {
		return text
	}
	return text + " " + jsonEscape.ReplaceAllStringFunc(text, func(escape string) string {
		if code, err := strconv.ParseUint(strings.TrimLeft(escape, `\u`), 16, 16); err == nil && code > 0xf {
			return string(rune(code))
		}
		return " "
	})
}

// cellOf returns the cell that one side of a record asks for, or 0. Its batch must have been learnt.
func (p *protection) cellOf(s record.State) (cell int32) {
	if len(p.rules) == 0 {
		return 0
	}
	genus, epithet, name := textOf(s, genusField)+" "+textOf(s, genericField), textOf(s, epithetField), textOf(s, nameField)
	isOpen := strings.TrimSpace(epithet) == "" && !p.isSpecies(name)
	_, fields := s.Cut()
	for it := record.Iterate(fields); it.Next(); {
		kind := prose
		if len(it.Name) == 1 {
			kind = termRoles[it.Name[0]]
		}
		if kind == silent || len(it.Value.Bytes) == 0 {
			continue
		}
		switch text := string(it.Value.Unescaped(nil)); kind {
		case ranking:
			cell = max(cell, p.ofName(text, isOpen || bytes.Equal(it.Name, nameField)))
		case identifying:
			cell = max(cell, p.identified(text, s))
		case prose:
			cell = max(cell, p.mentioned(wordsOf(withoutEscapes(text)), proseGap))
		}
	}
	if epithet != "" {
		cell = max(cell, p.ofName(genus+" "+epithet+" "+textOf(s, lowerEpithetField), !p.isSpecies(name)))
	}
	if len(p.unplaced) > 0 {
		p.scratch = taxa.AppendIdentification(p.scratch[:0], s)
		cell = max(cell, p.unplaced[string(p.scratch)])
	}
	return cell
}

func identificationKey(s record.State) key {
	return keyOf(aLineage, xxh3.Hash(taxa.AppendIdentification(nil, s)), 0)
}

// learn notes the new identifications of a batch, and protects those that the classification can't place in or outside a
// higher taxon.
func (p *protection) learn(ctx context.Context, batch []change) error {
	var fresh []string
	for _, c := range batch {
		if p.scratch = taxa.AppendIdentification(p.scratch[:0], c.after); c.after.Live() && p.identifications[string(p.scratch)] == nil {
			p.identifications[string(p.scratch)], fresh = withOnly(c.after, lineageFields), append(fresh, string(p.scratch))
		}
	}
	sought := map[int32][]taxa.Sought{}
	for _, rule := range p.rules {
		if !strings.Contains(rule.key, " ") && !rule.hasSpecies && (rule.hasLower || rule.isHigherByName()) {
			sought[rule.Cell] = append(sought[rule.Cell], taxa.Sought{Key: rule.key, Rank: taxa.RankByName(rule.key)})
		}
	}
	if len(fresh) == 0 || len(sought) == 0 {
		return nil
	}
	return p.views.ReadTaxa(ctx, p.version, func(lookup taxa.Lookup) (err error) {
		for cell, some := range sought {
			err = errors.Join(err, taxa.EachUnplaced(fresh, some, lookup, func(identification, lowest string) {
				if !startsWithAny(wordsOf(lowest), p.except) && !startsWithAny(wordsOf(textOf(p.identifications[identification], nameField)), p.except) {
					p.unplaced[identification] = max(p.unplaced[identification], cell)
				}
			}))
		}
		return err
	})
}

var lineageFields = record.NewProjection(nameField, genusField, record.NameOf("family"), record.NameOf("order"), record.NameOf("class"),
	record.NameOf("phylum"), record.NameOf("kingdom"), record.NameOf("taxonRank"))

func withOnly(s record.State, fields *record.Projection) record.State { return fields.Append(nil, s) }

// check says why a rule for a higher taxon could miss records, whenever a search for it would be refused.
func (p *protection) check(ctx context.Context) (refusal string, _ error) {
	c := view.SearchCheck{Version: p.version}
	c.Among = func(see func([]byte, record.State) bool) error {
		for identification, s := range p.identifications {
			if see([]byte(identification), s) {
				break
			}
		}
		return nil
	}
	keys, err := p.keysToCheck(ctx)
	if err != nil || len(keys) == 0 || len(p.identifications) == 0 {
		return "", err
	}
	for _, key := range keys {
		c.Filter.Taxon = append(c.Filter.Taxon, index.Capitalised(key))
	}
	if _, err = p.views.CheckSearch(ctx, c); !errors.Is(err, op.ErrBadInput) {
		return "", err
	}
	reason, _, _ := strings.Cut(err.Error(), ";")
	return fmt.Sprintf("a protected taxon can't be told for sure: %s; "+
		"import a classification that has those names with `taxa import`, or name its genera in the rules", reason), nil
}

// keysToCheck leaves out the species, and what the classification lacks and nothing shows to be above a genus. To find
// that out, a search's own check would count every record.
func (p *protection) keysToCheck(ctx context.Context) (keys []string, _ error) {
	stated := map[string]bool{}
	for _, s := range p.identifications {
		for _, name := range index.ParseLineage(string(index.AppendLineage(nil, s))) {
			if name.Field != "scientificName" && name.Field != "genus" {
				stated[strings.ToLower(name.Name)] = true
			}
		}
	}
	for _, rule := range p.rules {
		if !strings.Contains(rule.key, " ") {
			keys = append(keys, rule.key)
		}
	}
	lacked := slices.Clone(keys)
	err := p.views.ReadTaxa(ctx, p.version, func(lookup taxa.Lookup) (err error) { lacked, err = taxa.Lacked(keys, lookup); return err })
	return slices.DeleteFunc(keys, func(key string) bool {
		return slices.Contains(lacked, key) && !stated[key] && taxa.RankByName(key) <= taxa.Genus
	}), err
}

// idle describes the rules that no record has matched.
func (p *protection) idle() (idle []string) {
	for _, rule := range p.rules {
		if !rule.matched && !rule.Unseen {
			idle = append(idle, fmt.Sprintf("taxon %q", rule.Taxon))
		}
	}
	return idle
}

// isKnown reports whether a key is that of a name in the rules or in a classification. With a space at its end, it
// asks whether a classification has lower taxa of that one.
func (p *protection) isKnown(key string) bool {
	words := wordsOf(key)
	return p.tree.lists(key) || len(words) > 0 &&
		slices.ContainsFunc(p.byFirst[words[0]], func(n name) bool { return n.rule.key == plainLetters(key) })
}
