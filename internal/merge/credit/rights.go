package credit

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/model/record"
)

// maxHolders bounds the lines that records' own terms make. In a download of photographs each record may have a
// holder of its own. Beyond it, records are counted by licence alone, and beyond twice that, all together.
const maxHolders = 200

// The fields in which a record states its own terms. "rights" is what Darwin Core had before "license".
var (
	licenceFields = []record.Name{
		record.NameOf("license"), record.NameOf("licence"), record.NameOf("rights"), record.NameOf("accessRights"),
	}
	holderField  = record.NameOf("rightsHolder")
	rightsFields = record.NewProjection(append(slices.Clip(licenceFields), holderField)...)
)

// Rights counts records by the licence and the rights holder that they name themselves. The zero value is ready for use.
type Rights struct {
	records map[terms]int64
	scratch record.State
}

type terms struct{ licence, holder string }

// Add counts one record.
func (r *Rights) Add(s record.State) {
	r.scratch = rightsFields.Append(r.scratch[:0], s)
	s = r.scratch
	t := terms{holder: string(s.Lookup(holderField).Unescaped(nil))}
	for _, name := range licenceFields {
		if text := s.Lookup(name).Unescaped(nil); len(text) > 0 {
			t.licence = strings.TrimPrefix(t.licence+"; "+string(text), "; ")
		}
	}
	if t == (terms{}) {
		return
	} else if r.records == nil {
		r.records = map[terms]int64{}
	}
	t = terms{t.licence[:min(len(t.licence), 2000)], t.holder[:min(len(t.holder), 2000)]}
	if r.records[t] == 0 && len(r.records) >= maxHolders && t.holder != "" {
		t.holder = "others, as each record says"
	}
	if r.records[t] == 0 && len(r.records) >= 2*maxHolders {
		t = terms{licence: "others, as each record says"}
	}
	r.records[t]++
}

// AddRights lists the records' own terms after the data sets, the most common first.
func (c *Credits) AddRights(r Rights) {
	var own []Dataset
	for t, n := range r.records {
		title := "Records that state their own terms"
		if t.holder != "" {
			title = "Records whose rights are held by " + oneLine(t.holder, 300)
		}
		own = append(own, Dataset{Credit{Title: title, Licence: oneLine(t.licence, 1400)}, n})
	}
	slices.SortFunc(own, largestFirst)
	c.Datasets = append(c.Datasets, own...)
}

func largestFirst(a, b Dataset) int {
	return cmp.Or(cmp.Compare(b.Records, a.Records), cmp.Compare(a.String(), b.String()))
}
