package dwc

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// takeAcceptedName gives a record without a name what its accepted identification says.
func (r *row) takeAcceptedName(sum *Summary) {
	list := r.fields.get("identification")
	if !strings.HasPrefix(list, "[") || r.fields.has("scientificName") {
		return
	}
	accepted := acceptedIdentification(list)
	if accepted == nil {
		sum.noteAt(noAcceptedName, r.at, "", "")
	}
	for _, f := range accepted {
		if namingTerms()[f.name] && !r.fields.has(f.name) {
			r.keepLiteral()
			r.fields = append(r.fields, f)
		}
	}
}

// acceptedIdentification returns the one that is marked so, or else one that is not marked otherwise. It returns nil if
// that leaves a choice of names.
func acceptedIdentification(list string) object {
	var accepted, unmarked []object
	for _, item := range gjson.Parse(list).Array() {
		o := parseObject(nil, item.Raw)
		switch mark := strings.ToLower(o.text("isAcceptedIdentification")); {
		case !item.IsObject():
		case slices.Contains([]string{"true", "t", "yes", "y", "1", "1.0"}, mark):
			accepted = append(accepted, o)
		case mark == "" && o.has("scientificName"):
			unmarked = append(unmarked, o)
		}
	}
	if len(accepted) == 0 {
		accepted = unmarked
	}
	if len(accepted) == 0 || slices.ContainsFunc(accepted, func(o object) bool {
		return !o.has("scientificName") || !sameValue(o, accepted[0], "scientificName")
	}) {
		return nil
	}
	return accepted[0]
}
