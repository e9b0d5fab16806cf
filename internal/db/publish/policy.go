package publish

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
)

// A policy turns a record into its public form, under the withholdings that hold on one day.
type policy struct {
	rules  *rules.Rules
	hasher *hasher

	datasets     *datasets
	everyone     []*fieldRule
	byDataset    [][]*fieldRule // for each of the data sets' rules
	unmatched    []*fieldRule
	hidesRecords bool
	fieldSets    map[ruleSet]*fieldSet
	telling      map[key]bool // the events whose ids have a value that is withheld from any of their records
}

func newPolicy(r *rules.Rules, day string, h *hasher) *policy {
	p := &policy{rules: r, hasher: h, hidesRecords: len(r.Generalize) > 0, fieldSets: map[ruleSet]*fieldSet{}, telling: map[key]bool{}}
	var named []rules.Withholding
	for _, w := range r.Withhold {
		if !w.HoldsOn(day) {
			continue
		}
		var fields []*fieldRule
		for _, name := range w.Fields {
			fields = append(fields, &fieldRule{name: name, matched: w.Unseen})
		}
		if p.unmatched = append(p.unmatched, fields...); w.Dataset == "" {
			p.everyone = append(p.everyone, fields...)
		} else {
			named, p.byDataset, p.hidesRecords = append(named, w), append(p.byDataset, fields), p.hidesRecords || fields == nil
		}
	}
	p.datasets = newDatasets(named)
	return p
}

// fold leaves a name's letters and digits, in one case and without accents, so that a rule holds however the name is spaced.
func fold(name string) string {
	folded := strings.Map(func(r rune) rune {
		if isLetterOrDigit(r) {
			return r
		}
		return -1
	}, plainLetters(name))
	if folded == "" {
		return name
	}
	return folded
}

// fieldsOf returns those that are withheld from the records of some data sets.
func (p *policy) fieldsOf(set ruleSet) *fieldSet {
	if p.fieldSets[set] == nil {
		withheld := slices.Clone(p.everyone)
		for _, i := range p.datasets.members[set] {
			withheld = append(withheld, p.byDataset[i]...)
		}
		p.fieldSets[set] = newFieldSet(p, withheld)
	}
	return p.fieldSets[set]
}

// match notes the rules for fields that a record matches, be it published or not.
func (p *policy) match(s record.State, set ruleSet) {
	if p.unmatched = slices.DeleteFunc(p.unmatched, func(rule *fieldRule) bool { return rule.matched }); len(p.unmatched) > 0 {
		p.fieldsOf(set).match(s)
	}
}

// noteTellingEvents reports whether a record has any.
func (p *policy) noteTellingEvents(s record.State, set ruleSet) (found bool) {
	t := stripping{fieldSet: p.fieldsOf(set)}
	if !t.byList || len(eventsOf(s)) == 0 {
		return false
	}
	t.findSecrets(s)
	for _, id := range index.EventsOf(s) {
		if event, _ := eventKey(id); t.tells(id, true) {
			p.telling[keyOf(tellingEvent, event, 0)], found = true, true
		}
	}
	return found
}

// publicForm returns the public id and fields of a record that is not withheld.
func (p *policy) publicForm(id []byte, s record.State, m mark, names *protection) (publicID, fields []byte) {
	fields, telling := p.fieldsOf(m.sets).strip(id, s)
	if m.cell > 0 {
		fields = generalization{p, names, microdegrees(m.cell), s, stateOf(fields)}.fields()
	}
	if m.cell > 0 || telling {
		id = p.hasher.recordID(id)
	}
	return id, fields
}

// idle describes the withholdings that no record has matched.
func (p *policy) idle() (idle []string) {
	for i, rule := range p.datasets.rules {
		if !rule.Unseen && !slices.Contains(p.datasets.members[p.datasets.matched], i) {
			idle = append(idle, fmt.Sprintf("dataset %q", rule.Dataset))
		}
	}
	for _, rule := range p.unmatched {
		if !rule.matched {
			idle = append(idle, fmt.Sprintf("field %q", rule.name))
		}
	}
	return idle
}

// stateOf returns a live state with no history.
func stateOf(fields []byte) record.State { return append(record.State{0}, fields...) }
