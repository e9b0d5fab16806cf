package dwc

import (
	"slices"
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

func TestChecklistHasOneLineForNamesThatLookAlike(t *testing.T) {
	p := newPeer(t, `{"occurrenceID":"a","scientificName":"Mola mola"}`, `{"occurrenceID":"b","scientificName":"Mola tecta"}`,
		`{"occurrenceID":"c","scientificName":"Mola\u00a0mola","occurrenceStatus":"absent"}`)
	list, err := export.AskChecklist(t.Context(), p, tidewater.Filter{}, "", false)
	want := []export.NameCount{{Name: "Mola mola", Records: 2, Absences: 1}, {Name: "Mola tecta", Records: 1}}
	if err != nil || !slices.Equal(list.Names, want) {
		t.Errorf("it lists %+v, %v", list.Names, err)
	}
}
