package taxa

import (
	"encoding/json"
	"strings"

	"tidewater/internal/model/record"
)

// A Node is one meaning of a name. Its ID is empty unless that is a homonym.
type Node struct{ Key, ID string }

// EachUsage passes f each meaning that an edit of the classification writes, in whichever edition, with its parent or
// accepted name, and with the keys of the synonyms that stand for it.
func EachUsage(e record.Edit, f func(node, up Node, synonyms []string)) {
	key, isEntry := strings.CutPrefix(string(e.ID), record.TaxonPrefix)
	for it := record.Iterate(e.Simplified().Fields); isEntry && key != "" && it.Next(); {
		var usages []usage
		if json.Unmarshal(it.Value.Bytes, &usages) != nil {
			continue
		}
		for _, u := range usages {
			f(Node{key, u.ID}, Node{u.Up, u.UpID}, u.Also)
		}
	}
}
