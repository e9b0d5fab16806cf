package dwc

import (
	"context"
	"maps"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater"
)

// A Checklist counts the records of an answer by their scientific names.
type Checklist struct {
	tidewater.QueryResult
	Names   []NameCount // in the order of their bytes
	Unnamed int64       // records that are in no line
}

// A NameCount is one line of a checklist.
type NameCount struct {
	Name    string `json:"scientificName"`
	Records int64  `json:"records"`
}

// AskChecklist lists names as they are spelled, so that each one works as a filter by species.
func AskChecklist(ctx context.Context, db tidewater.DB, f tidewater.Filter, root string) (Checklist, error) {
	a, err := Ask(ctx, db, tidewater.Query{Filter: f, Root: root, Fields: []string{"scientificName"}}, NDJSON)
	if err != nil {
		return Checklist{}, err
	}
	defer a.Close()
	c, counts := Checklist{QueryResult: a.QueryResult}, map[string]int64{}
	err = a.Each(func(record string) error {
		if name := gjson.Get(record, "scientificName"); name.Type == gjson.String {
			counts[name.Str]++
		} else {
			c.Unnamed++
		}
		return nil
	})
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		c.Names = append(c.Names, NameCount{name, counts[name]})
	}
	return c, err
}
