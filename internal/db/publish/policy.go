package publish

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
	"tidewater/internal/model/spelling"
)

// A policy turns a record into its public form, under the withholdings that hold at one time.
type policy struct {
	hasher  *hasher
	holding []bool // for each of the rules' withholdings

	datasets  []*datasetRule
	byDataset map[string][]*datasetRule // by any text that has been met
	everyone  *fieldSet                 // withheld from every record
	anyone    *fieldSet                 // from some
	fields    []*fieldRule
}

// A datasetRule withholds a data set's records or, if it has fields, only those.
type datasetRule struct {
	name, folded string
	fields       *fieldSet
	matched      bool
}

// linkFields name other records. One of those may be hidden, and its id may name its site.
var linkFields = []string{"associatedOccurrences", "associatedOrganisms", "resourceRelationship", "relatedResourceID"}

func newPolicy(r *rules.Rules, now time.Time, h *hasher) *policy {
	p := &policy{hasher: h, byDataset: map[string][]*datasetRule{}, everyone: newFieldSet(), anyone: newFieldSet()}
	hidesRecords := len(r.Generalize) > 0
	for _, w := range r.Withhold {
		if p.holding = append(p.holding, w.HoldsAt(now)); !w.HoldsAt(now) {
			continue
		}
		fields := p.everyone
		if w.Dataset != "" {
			rule := &datasetRule{name: w.Dataset, folded: fold(w.Dataset)}
			if p.datasets = append(p.datasets, rule); len(w.Fields) > 0 {
				rule.fields = newFieldSet()
			}
			fields, hidesRecords = rule.fields, hidesRecords || rule.fields == nil
		}
		for _, name := range w.Fields {
			rule := &fieldRule{name: name}
			p.fields = append(p.fields, rule)
			fields.add(rule)
			p.anyone.add(&fieldRule{name: name})
		}
	}
	for i := 0; hidesRecords && i < len(linkFields); i++ {
		p.everyone.add(&fieldRule{name: linkFields[i]})
	}
	return p
}

// fold leaves a name's letters and digits, in one case, so that a rule holds however the name is spaced.
func fold(name string) string {
	folded := strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, spelling.Normal(name))
	if folded == "" {
		return name
	}
	return folded
}

func (p *policy) namesDatasets() bool { return len(p.datasets) > 0 }

var datasetFields = []record.Name{record.NameOf("datasetID"), record.NameOf("datasetKey"), record.NameOf("datasetName")}

// mostRemembered bounds a map of texts that records bring.
const mostRemembered = 1 << 16

// rulesFor returns those of a record's data sets. It is in those that it names on any side of a conflict, those that its
// imports named, and the one that its id starts with, as a made id does.
func (p *policy) rulesFor(id []byte, s record.State, from *origin) (found []*datasetRule) {
	if len(p.datasets) == 0 {
		return nil
	}
	add := func(text []byte) {
		matching, known := p.byDataset[string(text)]
		if !known {
			folded := fold(string(text))
			matching = slices.DeleteFunc(slices.Clone(p.datasets), func(rule *datasetRule) bool { return rule.folded != folded })
			if len(p.byDataset) < mostRemembered {
				p.byDataset[string(text)] = matching
			}
		}
		for _, rule := range matching {
			rule.matched, found = true, append(found, rule)
		}
	}
	for _, side := range sidesOf(s) {
		for _, field := range datasetFields {
			add(side.Lookup(field).Unescaped(nil))
		}
	}
	for _, name := range from.datasets {
		add([]byte(name))
	}
	if scope, _, made := bytes.Cut(id, []byte(":")); made {
		add(scope)
	}
	return found
}

// hides reports whether the rules would keep a public record out, as far as it shows its data set.
func (p *policy) hides(id []byte, s record.State) bool {
	return slices.ContainsFunc(p.rulesFor(id, s, new(origin)), func(rule *datasetRule) bool { return rule.fields == nil })
}

// wouldStrip reports whether a public record has a field that is withheld from all or, if own is set, from some.
func (p *policy) wouldStrip(s record.State, own bool) bool {
	fields := p.everyone
	if own {
		fields = p.anyone
	}
	_, list := s.Cut()
	kept, _ := fields.strip(nil, list)
	return !bytes.Equal(kept, list)
}

// publicForm returns a record's public id and row. A withheld one gets the id that it would have if it were generalized.
func (p *policy) publicForm(id []byte, s record.State, from *origin, cell microdegrees) ([]byte, row) {
	r := row{kind: shown, group: from.group, cell: cell}
	_, fields := s.Cut()
	fields, telling := p.everyone.strip(id, fields)
	for _, rule := range p.rulesFor(id, s, from) {
		if rule.fields == nil {
			return p.hasher.recordID(id), row{kind: hidden}
		}
		kept, tells := rule.fields.strip(id, fields)
		fields, telling, r.stripped = kept, telling || tells, true
	}
	if r.fields = fields; cell > 0 {
		r.fields = generalize(stateOf(fields), cell, p.hasher)
	}
	if cell > 0 || telling {
		id = p.hasher.recordID(id)
	}
	return id, r
}

// idle describes the withholdings that no record has matched.
func (p *policy) idle() (idle []string) {
	for _, rule := range p.datasets {
		if !rule.matched {
			idle = append(idle, fmt.Sprintf("dataset %q", rule.name))
		}
	}
	for _, rule := range p.fields {
		if !rule.matched {
			idle = append(idle, fmt.Sprintf("field %q", rule.name))
		}
	}
	return idle
}
