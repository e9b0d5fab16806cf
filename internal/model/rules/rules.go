// Package rules reads an atlas's rules, and finds what breaks them. It does no I/O.
//
// Rules never take part in a merge, as boats sail with old ones. They are checked beside a write, and they decide what
// package publish lets out.
package rules

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// MaxBytes bounds their text. It has room for some 5,000 protected taxa.
const MaxBytes = 256 << 10

// OBISTerms are the eight that OBIS requires of a record.
var OBISTerms = []string{
	record.IDField, "eventDate", "decimalLongitude", "decimalLatitude",
	"scientificName", "scientificNameID", "occurrenceStatus", "basisOfRecord",
}

// Rules are immutable. Nil stands for none.
type Rules struct {
	Withhold   []Withholding
	Generalize []Generalization
	// Public are fields that go out although a withholding or a generalization would take them along.
	Public []string
	// Unprotected are names that are of no protected taxon, whatever they look like and a classification has said.
	Unprotected []string

	checks []check
}

// AlsoHiding returns rules with r's checks, which let out only what both do.
func (r *Rules) AlsoHiding(o *Rules) *Rules {
	inBoth := func(a, b []string) []string {
		return slices.DeleteFunc(slices.Clone(a), func(name string) bool { return !slices.Contains(b, name) })
	}
	return &Rules{
		Withhold: slices.Concat(r.Withhold, o.Withhold), Generalize: slices.Concat(r.Generalize, o.Generalize),
		Public: inBoth(r.Public, o.Public), Unprotected: inBoth(r.Unprotected, o.Unprotected), checks: r.checks,
	}
}

// A Withholding keeps a data set out of a publication, or some fields, or those fields of that data set.
type Withholding struct {
	Dataset string   `yaml:"dataset"`
	Fields  []string `yaml:"fields"`
	Until   string   `yaml:"until"` // the first day, in UTC, on which it no longer holds
	// Unseen says that it is spelt rightly, though no record may match it yet.
	Unseen bool `yaml:"unseen"`
}

// HoldsOn reports whether an embargo has yet to end on a day, which is written as Until is.
func (w Withholding) HoldsOn(day string) bool { return w.Until == "" || day < w.Until }

// A Generalization protects a taxon, whose events are published only to a cell of so many degrees.
type Generalization struct {
	Taxon   string  `yaml:"taxon"`
	Degrees Decimal `yaml:"degrees"`
	Unseen  bool    `yaml:"unseen"` // as in a Withholding
}

// A Decimal is a number whose leading zeros mean nothing, as in a record. To YAML they would make it octal.
type Decimal float64

// UnmarshalYAML implements [yaml.Unmarshaler].
func (d *Decimal) UnmarshalYAML(node *yaml.Node) error {
	err := node.Decode((*float64)(d))
	if n, notDecimal := strconv.ParseFloat(strings.ReplaceAll(node.Value, "_", ""), 64); err == nil && notDecimal == nil {
		*d = Decimal(n)
	}
	return err
}

// A cell of the least size is about 100 m across.
const leastDegrees, mostDegrees = 0.001, 90

// file is the YAML. Its lists have pointers, as the library would otherwise drop an empty item in silence.
type file struct {
	Preset     string                `yaml:"preset"`
	Required   []string              `yaml:"required"`
	Ranges     map[string][]*Decimal `yaml:"ranges"`
	Values     map[string][]string   `yaml:"values"`
	Withhold   []*Withholding        `yaml:"withhold"`
	Generalize []*Generalization     `yaml:"generalize"`

	Public      []string `yaml:"public"`
	Unprotected []string `yaml:"unprotected"`
}

// Parse reads YAML. It refuses whatever it doesn't know, as a misspelt rule would let a secret out. See CheckTyping too.
func Parse(text []byte) (*Rules, error) {
	f, err := decode(text)
	r := new(Rules)
	if err == nil {
		r.Public, r.Unprotected = f.Public, f.Unprotected
		r.checks, err = f.checks()
	}
	if err == nil {
		r.Withhold, err = validated("withhold", f.Withhold)
	}
	if err == nil {
		r.Generalize, err = validated("generalize", f.Generalize)
	}
	if err != nil {
		return nil, op.BadInput("rules: %w", err)
	}
	return r, nil
}

var (
	unknownKey = regexp.MustCompile(`field (.*) not found in type rules\.(\w+)`)
	knownKeys  = map[string]string{
		"file":        "preset, required, ranges, values, withhold or generalize, or else public or unprotected",
		"Withholding": "dataset, fields or until, or else unseen", "Generalization": "taxon or degrees, or else unseen",
	}
)

func decode(text []byte) (f *file, err error) {
	if len(text) > MaxBytes || !utf8.Valid(text) {
		return nil, fmt.Errorf("they must be UTF-8 text of at most %d KiB", MaxBytes>>10)
	}
	d := yaml.NewDecoder(bytes.NewReader(text))
	d.KnownFields(true)
	err = d.Decode(&f)
	if wrong, ok := errors.AsType[*yaml.TypeError](err); ok {
		problem := wrong.Errors[0]
		if m := unknownKey.FindStringSubmatch(problem); m != nil {
			problem = strings.Replace(problem, m[0], fmt.Sprintf("unknown key %q; write %s", m[1], knownKeys[m[2]]), 1)
		}
		return nil, errors.New(problem)
	}
	switch {
	case err != nil && err != io.EOF:
		return nil, err
	case f == nil:
		return nil, errors.New("the file is empty; to have no rules, write {}")
	case d.Decode(new(yaml.Node)) != io.EOF:
		return nil, errors.New("the file has a second document; remove the line of --- before it")
	}
	return f, nil
}

func validated[T interface{ validate() error }](key string, items []*T) (valid []T, _ error) {
	for i, item := range items {
		if item == nil {
			item = new(T)
		}
		if err := (*item).validate(); err != nil {
			return nil, fmt.Errorf("%s, item %d: %w", key, i+1, err)
		}
		valid = append(valid, *item)
	}
	return valid, nil
}

func (w Withholding) validate() error {
	if strings.TrimSpace(w.Dataset) == "" && (w.Dataset != "" || len(w.Fields) == 0) || w.Fields != nil && len(w.Fields) == 0 {
		return errors.New("name a dataset, some fields, or both")
	}
	if _, err := time.Parse(time.DateOnly, w.Until); err != nil && w.Until != "" {
		return fmt.Errorf("until %q is not a date; write it like 2029-01-01", w.Until)
	}
	for _, field := range w.Fields {
		if strings.EqualFold(field, record.IDField) {
			return fmt.Errorf("every record needs its %s, so that can't be withheld", record.IDField)
		} else if err := validateField(field); err != nil {
			return err
		}
	}
	return nil
}

func (g Generalization) validate() error {
	if index.TaxonKey(g.Taxon) == "" {
		return errors.New("name a taxon")
	} else if !(g.Degrees >= leastDegrees && g.Degrees <= mostDegrees) {
		return fmt.Errorf("give degrees, from %v to %v", leastDegrees, mostDegrees)
	}
	return nil
}

// validateField refuses a name that is all but certainly a slip.
func validateField(name string) error {
	words := strings.FieldsFunc(name, func(r rune) bool { return r == ' ' || r == ',' || r == ';' })
	switch term := record.TermMistyped(name); {
	case len(words) == 0 || name == MeasurementPrefix:
		return errors.New("a field's name is empty")
	case term != "":
		return fmt.Errorf("the field %q looks like %s misspelt; write that", name, term)
	case len(words) > 1 && !slices.ContainsFunc(words, func(word string) bool { return !record.IsTerm(word) }):
		return fmt.Errorf("%q is several fields; write them as [%s]", name, strings.Join(words, ", "))
	}
	return nil
}

func (f *file) checks() ([]check, error) {
	byField := map[string]*check{}
	of := func(field string) *check {
		if byField[field] == nil {
			byField[field] = &check{field: field, name: record.NameOf(field), least: math.Inf(-1), most: math.Inf(1)}
		}
		return byField[field]
	}
	if strings.EqualFold(f.Preset, "obis") {
		f.Required = append(f.Required, OBISTerms...)
	} else if f.Preset != "" {
		return nil, fmt.Errorf("there is no preset %q; the only one is obis", f.Preset)
	}
	for _, field := range f.Required {
		of(field).required = true
	}
	for field, ends := range f.Ranges {
		if err := of(field).setRange(ends); err != nil {
			return nil, err
		}
	}
	for field, values := range f.Values {
		if of(field).values = values; len(values) == 0 {
			return nil, fmt.Errorf("values: list those that %q may have", field)
		}
	}
	var checks []check
	for _, c := range byField {
		if err := validateField(c.field); err != nil {
			return nil, err
		}
		var err error
		if c.measured, err = index.ParseField(c.field); err != nil && strings.HasPrefix(c.field, MeasurementPrefix) {
			return nil, errors.New("a field's name is empty")
		}
		checks = append(checks, *c)
	}
	slices.SortFunc(checks, func(a, b check) int { return strings.Compare(a.field, b.field) })
	return checks, nil
}
