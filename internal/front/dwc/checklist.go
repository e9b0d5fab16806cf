package dwc

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/model/index"
)

// A Checklist counts the records of an answer by their scientific names.
type Checklist struct {
	tidewater.QueryResult
	Names   []NameCount // in the order of their bytes, and then of their years
	Unnamed int64       // records that are in no line
}

// A NameCount is one line of a checklist.
type NameCount struct {
	Name     string `json:"scientificName"`
	Year     int    `json:"year,omitempty"` // in a checklist by year, unless the records have no usable date
	Records  int64  `json:"records"`
	Absences int64  `json:"absences,omitempty"` // those of the records that say that it was not found
}

// AskChecklist lists names as they are spelled, so that each one works as a filter by species.
func AskChecklist(ctx context.Context, db tidewater.DB, f tidewater.Filter, root string, byYear bool) (Checklist, error) {
	fields := []string{"scientificName", "eventDate", "occurrenceStatus", "individualCount"}
	a, err := Ask(ctx, db, tidewater.Query{Filter: f, Root: root, Fields: fields}, NDJSON)
	if err != nil {
		return Checklist{}, err
	}
	defer a.Close()
	c, lines := Checklist{QueryResult: a.QueryResult}, map[NameCount]NameCount{}
	err = a.objects(func(o object) error {
		name := gjson.Parse(o.get("scientificName"))
		if name.Type != gjson.String {
			c.Unnamed++
			return nil
		}
		key := NameCount{Name: name.Str}
		if year, ok := index.Year(dateText(o.get("eventDate"))); byYear && ok {
			key.Year = year
		}
		line := cmp.Or(lines[key], key)
		if line.Records++; index.IsAbsence([]byte(o.text("occurrenceStatus")), []byte(o.text("individualCount"))) {
			line.Absences++
		}
		lines[key] = line
		return nil
	})
	c.Names = slices.SortedFunc(maps.Values(lines), func(a, b NameCount) int { return cmp.Or(cmp.Compare(a.Name, b.Name), a.Year-b.Year) })
	return c, err
}
