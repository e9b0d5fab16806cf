package dwc

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/datum"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/rules"
	"tidewater/internal/model/spelling"
	"tidewater/internal/model/splits"
)

// A Flaw is a value that can't be right. It is stored all the same, as only its writer can correct it.
type Flaw struct {
	ID      string `json:"id,omitempty"`
	Field   string `json:"field"`
	Value   string `json:"value"`
	Kind    string `json:"kind"` // "date", "position", "datum", "depth", "count", "number", "name", "event", "field_name" or "rule"
	Problem string `json:"problem"`
}

func (f Flaw) String() string {
	return object.Printable(f.Field) + " " + strconv.Quote(object.Clip(f.Value, 80)) + " " + f.Problem
}

// EditFlaws returns the flaws in what one line of a commit writes.
func EditFlaws(edit string) []Flaw {
	e := gjson.GetMany(edit, "doc", "set", "id")
	o := object.Parse(nil, e[0].Raw+e[1].Raw)
	if !o.Has(terms.IDField) {
		o = o.Set(terms.IDField, e[2].Raw)
	}
	return flawsOf(o)
}

// EachFlaw calls f with every flaw of the records that match a filter.
func EachFlaw(ctx context.Context, db tidewater.DB, filter tidewater.Filter, root string, f func(Flaw) error) (tidewater.QueryResult, error) {
	a, err := export.Ask(ctx, db, tidewater.Query{Filter: filter, Root: root, Splits: true}, export.NDJSON)
	if err != nil {
		return tidewater.QueryResult{}, err
	}
	defer a.Close()
	inForce, err := RulesOf(ctx, db) // only now, so that they are no older than the records
	if err != nil {
		return tidewater.QueryResult{}, err
	}
	var in inspector
	parents := map[splits.Event][]string{}
	for _, s := range a.Splits {
		parents[s.Event] = s.Parents
	}
	return a.QueryResult, a.Objects(func(o object.Object) error {
		flaws := append(in.flaws(o), splitFlaws(o, parents)...)
		inForce.CheckJSON(o.Text(terms.IDField), o.Get, func(b rules.Breach) { flaws = append(flaws, flawOf(b)) })
		for _, flaw := range flaws {
			if err := f(flaw); err != nil {
				return err
			}
		}
		return nil
	})
}

// RulesOf returns the rules in force, which may be nil.
func RulesOf(ctx context.Context, db tidewater.DB) (*rules.Rules, error) {
	set, err := db.Rules(ctx)
	if err != nil {
		return nil, err
	}
	return set.Checker()
}

// EditBreaches returns those in what one line of a commit writes. A bad line has none.
func EditBreaches(inForce *rules.Rules, edit string) (flaws []Flaw) {
	add := func(b rules.Breach) { flaws = append(flaws, flawOf(b)) }
	if doc := gjson.Get(edit, "doc"); doc.IsObject() { // a draft may have no id yet
		o := object.Parse(nil, doc.Raw)
		inForce.CheckJSON(o.Text(terms.IDField), o.Get, add)
	} else if e, err := new(record.Parser).Edit([]byte(strings.TrimSpace(edit))); err == nil {
		inForce.CheckEdit(e, add)
	}
	return flaws
}

func flawOf(b rules.Breach) Flaw { return Flaw{b.ID, b.Field, b.Value, "rule", b.Problem} }

// splitFlaws returns a flaw for each of a record's events that has several parents.
func splitFlaws(o object.Object, parents map[splits.Event][]string) (flaws []Flaw) {
	if len(parents) == 0 {
		return nil
	}
	name := func(parent string) string {
		if parent == "" {
			return "no event"
		}
		return strconv.Quote(object.Clip(parent, 80))
	}
	for _, p := range splits.PlacesOf(o.Get) {
		if all := parents[p.Event]; all != nil {
			other := all[0]
			if other == p.Parent {
				other = all[1]
			}
			problem := fmt.Sprintf("puts event %s under %s, and other records of its data set put it under %s",
				name(p.ID), name(p.Parent), name(other))
			flaws = append(flaws, Flaw{o.Text(terms.IDField), p.ParentField, p.Parent, "event", problem})
		}
	}
	return flaws
}

// flawsOf doesn't count a missing field as one, so it serves for a patch too.
func flawsOf(o object.Object) []Flaw { return new(inspector).flaws(o) }

// An inspector finds the flaws of many objects. Those mostly have the same names in the same places, and few names have a rule.
type inspector struct {
	exempt []string // for each place, the last name there that had none
}

func (in *inspector) flaws(o object.Object) (flaws []Flaw) {
	if len(in.exempt) < len(o) {
		in.exempt = make([]string, len(o))
	}
	for i, f := range o {
		if f.Name == in.exempt[i] {
			continue
		}
		if kind, problem := problemOf(o, f); problem != "" {
			flaws = append(flaws, Flaw{o.Text(terms.IDField), f.Name, object.Plain(f.Value), kind, problem})
		} else if kind == "" {
			in.exempt[i] = strings.Clone(f.Name)
		}
	}
	return flaws
}

// problemOf says what is wrong with a field, if anything. It returns no kind only if no value could be wrong under that name.
func problemOf(o object.Object, f object.Field) (kind, problem string) {
	inBounds := func() bool {
		n, ok := o.Number(f.Name)
		return ok && index.BoundsOf(f.Name).Hold(n)
	}
	unless := func(ok bool, kind, problem string) (string, string) {
		if ok {
			return kind, ""
		}
		return kind, problem
	}
	switch f.Name {
	case "eventDate":
		if !object.UsableDate(f.Value) {
			return "date", "is not a date that exists, written year first"
		}
		return unless(!inFuture(object.Plain(f.Value)), "date", "is in the future")
	case "month":
		return unless(inBounds(), "date", "is not from 1 to 12")
	case "day":
		year, known := o.Number("year")
		month, _ := o.Number("month")
		if !known {
			year = 2000 // a leap year
		}
		last := time.Date(int(year), time.Month(month)+1, 0, 0, 0, 0, 0, time.UTC).Day()
		day, _ := o.Number(f.Name)
		return unless(inBounds() && day <= float64(last), "date", "is not a day of that month")
	case "decimalLatitude":
		lat, ok := o.Number(f.Name)
		if ok && lat <= 0 && lat >= -90 && lat == math.Trunc(lat) {
			if lon, ok := o.Number("decimalLongitude"); ok && lon == lat {
				return "position", "with longitude " + strconv.Itoa(int(lon)) + " usually means that the position is missing"
			}
		}
		return unless(inBounds(), "position", "is not a number from -90 to 90")
	case "decimalLongitude":
		return unless(inBounds(), "position", "is not a number from -180 to 180")
	case datum.Field:
		return unless(!datum.IsOther(object.Plain(f.Value)), datumFlaw,
			"is not known to agree with WGS 84, so searches by area may be off by hundreds of metres")
	case "minimumDepthInMeters", "maximumDepthInMeters", "depth":
		return "depth", depthProblem(o, f.Name)
	case "scientificName":
		name := object.Plain(f.Value)
		return unless(spelling.Name(name) == name, "name", "has odd spaces or loose accents, so a search for the plain name may miss it")
	case "individualCount":
		return unless(inBounds(), "count", "is not a whole number of 0 or more")
	case "organismQuantity": // which may be a word
		_, isNumber := o.Number(f.Name)
		return unless(!isNumber || inBounds(), "count", "is less than 0")
	}
	if terms.KindOf(f.Name).IsNumeric() {
		if _, isNumber := o.Number(f.Name); !isNumber {
			return unless(strings.TrimSpace(object.Plain(f.Value)) == "" || f.Value == "null", "number", "is not a number")
		}
		return unless(inBounds(), "number", "is less than 0")
	}
	if terms.ByName()[f.Name].Name == f.Name {
		return "", ""
	} else if t, ok := terms.ByName()[strings.ToLower(f.Name)]; ok {
		return "field_name", "is under a name that differs from the standard " + t.Name + " only in case"
	}
	return "", ""
}

// startYear spares older dates a look at the clock.
var startYear = strconv.Itoa(time.Now().Year())

func inFuture(date string) bool {
	if date[:4] < startYear {
		return false
	}
	tomorrow := time.Now().UTC().Add(24 * time.Hour).Format(time.DateOnly) // as it already is in some zone
	day := date[:min(len(date), len(tomorrow))]
	return day[:4] > tomorrow[:4] || day > tomorrow && strings.Contains(day, "-")
}

const datumFlaw = "datum"

func depthProblem(o object.Object, name string) string {
	depth, ok := o.Number(name)
	switch {
	case !ok && name == "depth": // which is no standard term, and may hold anything
		return ""
	case ok && math.Trunc(depth) == index.BoundsOf(name).Fill:
		return "usually means that the depth is missing"
	case !ok || !index.BoundsOf(name).Hold(depth):
		return "is not a number from 0 to 11,000"
	case name != "minimumDepthInMeters":
		return ""
	}
	if most, ok := o.Number("maximumDepthInMeters"); ok && depth > most && most >= 0 {
		return "is more than maximumDepthInMeters"
	}
	return ""
}
