package dwc

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// takeAcceptedName gives a record without a name what its accepted identification says.
func (r *row) takeAcceptedName(sum *Summary) {
	list := r.fields.Get("identification")
	if !strings.HasPrefix(list, "[") || r.fields.Has("scientificName") {
		return
	}
	accepted := acceptedIdentification(list)
	if accepted == nil {
		sum.noteAt(noAcceptedName, r.at, "", "")
	}
	for _, f := range accepted {
		if terms.NamingTerms()[f.Name] && !r.fields.Has(f.Name) {
			r.keepLiteral()
			r.fields = append(r.fields, f)
		}
	}
}

// acceptedIdentification returns the one that is marked so, or else one that is not marked otherwise. It returns nil if
// that leaves a choice of names.
func acceptedIdentification(list string) object.Object {
	var accepted, unmarked []object.Object
	for _, item := range gjson.Parse(list).Array() {
		o := object.Parse(nil, item.Raw)
		switch mark := strings.ToLower(o.Text("isAcceptedIdentification")); {
		case !item.IsObject():
		case slices.Contains([]string{"true", "t", "yes", "y", "1", "1.0"}, mark):
			accepted = append(accepted, o)
		case mark == "" && o.Has("scientificName"):
			unmarked = append(unmarked, o)
		}
	}
	if len(accepted) == 0 {
		accepted = unmarked
	}
	if len(accepted) == 0 || slices.ContainsFunc(accepted, func(o object.Object) bool {
		return !o.Has("scientificName") || !object.SameValue(o, accepted[0], "scientificName")
	}) {
		return nil
	}
	return accepted[0]
}
