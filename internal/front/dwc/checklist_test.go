package dwc

import (
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
)

func TestYearsAgreeWithFilters(t *testing.T) {
	p := newPeer(t, `{"occurrenceID":"a","scientificName":"Cod","eventDate":"2020-12-31T23:30:00-05:00"}`,
		`{"occurrenceID":"b","scientificName":"Ling","eventDate":"20200304"}`)
	for _, c := range []struct {
		filter tidewater.Filter
		want   export.NameCount
	}{
		{tidewater.Filter{From: "2021"}, export.NameCount{Name: "Cod", Year: 2021, Records: 1}},
		{tidewater.Filter{Where: []string{"eventDate>=2021"}}, export.NameCount{Name: "Cod", Year: 2021, Records: 1}},
		{tidewater.Filter{Where: []string{"eventDate<2021"}}, export.NameCount{Name: "Ling", Year: 2020, Records: 1}},
	} {
		list, err := export.AskChecklist(t.Context(), p, c.filter, "", true)
		if err != nil || len(list.Names) != 1 || list.Names[0] != c.want {
			t.Errorf("%+v lists %+v, %v", c.filter, list.Names, err)
		}
	}
}
