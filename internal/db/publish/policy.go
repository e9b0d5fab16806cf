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

	datasets *datasets
	everyone *fieldSet // withheld from every record
	anyone   *fieldSet // from some
	fields   []*fieldRule
}

// linkFields name other records. One of those may be hidden, and its id may name its site.
var linkFields = []string{"associatedOccurrences", "associatedOrganisms", "resourceRelationship", "relatedResourceID"}

func newPolicy(r *rules.Rules, now time.Time, h *hasher, members *hashSet) *policy {
	p := &policy{hasher: h, everyone: newFieldSet(), anyone: newFieldSet()}
	p.datasets = &datasets{byName: map[string][]*datasetRule{}, members: members}
	hidesRecords := len(r.Generalize) > 0
	for _, w := range r.Withhold {
		if p.holding = append(p.holding, w.HoldsAt(now)); !w.HoldsAt(now) {
			continue
		}
		fields := p.everyone
		if w.Dataset != "" {
			rule := &datasetRule{name: w.Dataset, folded: fold(w.Dataset)}
			if p.datasets.rules = append(p.datasets.rules, rule); len(w.Fields) > 0 {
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

// hides reports whether the rules would keep a public record out.
func (p *policy) hides(id []byte, s record.State) bool {
	return slices.ContainsFunc(p.datasets.rulesFor(id, s, p.datasets.members.has), func(rule *datasetRule) bool { return rule.fields == nil })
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
func (p *policy) publicForm(id []byte, s record.State, group uint64, cell microdegrees, isMember func(uint64) bool) ([]byte, row) {
	r := row{kind: shown, group: group, cell: cell}
	_, fields := s.Cut()
	fields, telling := p.everyone.strip(id, fields)
	for _, rule := range p.datasets.rulesFor(id, s, isMember) {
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
	for _, rule := range p.datasets.rules {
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
