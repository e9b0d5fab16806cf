package index

import (
	"encoding/json"
	"testing"
)

func TestFilterWithin(t *testing.T) {
	where := func(conditions ...string) Filter { return Filter{Where: conditions} }
	for name, c := range map[string]struct{ narrow, wide Filter }{
		"anything":      {Filter{Event: "a"}, Filter{}},
		"datasets":      {Filter{Dataset: []string{"a"}}, Filter{Dataset: []string{"a", "b"}}},
		"box":           {Filter{BBox: "1,1,2,2"}, Filter{BBox: "1,0,3,2"}},
		"wrapped_box":   {Filter{BBox: "175,0,-175,1"}, Filter{BBox: "170,0,-170,1"}},
		"one_side":      {Filter{BBox: "-179,0,-175,1"}, Filter{BBox: "170,0,-170,1"}},
		"dates":         {Filter{From: "2020-02", To: "2021"}, Filter{From: "2020", To: "2021"}},
		"depths":        {Filter{MinDepth: "10", MaxDepth: "20"}, Filter{MinDepth: "9.5", MaxDepth: "20"}},
		"ids":           {Filter{IDFrom: "b", IDTo: "c"}, Filter{IDTo: "d"}},
		"conditions":    {where("sex=f", "individualCount>=20"), where("individualCount>10")},
		"open_bound":    {where("individualCount<10"), where("individualCount<=10")},
		"one_value":     {where("n=5"), where("n>=2")},
		"other_value":   {where("sex=f"), where("sex!=m")},
		"date_bound":    {where("eventDate<1986-04-20"), where("eventDate<1990")},
		"text_bound":    {where(`locality>"N"`), where(`locality>="M"`)},
		"year_bound":    {where("n>=1000"), where("n>=50").WithDates()},
		"dataset_field": {where("datasetName=a"), Filter{Dataset: []string{"a"}}},
		"series":        {Filter{Event: "Å3é9"}, Filter{Event: "Å3" + eventSeparator + "Å3é1"}.WithSeries()},
		"genus":         {Filter{Taxon: []string{"Gadus morhua"}}, Filter{Taxon: []string{"gadus"}}},
		"exact_in_one":  {Filter{Species: []string{"Gadus morhua"}}, Filter{Taxon: []string{"Gadus"}}},
	} {
		if !c.narrow.Within(c.wide, false) || c.wide.Within(c.narrow, false) {
			t.Errorf("%s: only the first is within the second", name)
		}
	}
	if (Filter{Taxon: []string{"Gadus molva"}}).Within(Filter{Taxon: []string{"Gadus"}}, true) {
		t.Error("a species, which may be a synonym of one in another genus, is taken to be within its own")
	}
}

func TestAConditionWithinAnotherHasNoOtherValue(t *testing.T) {
	values := []string{"5", "5.0", "05", "7", "2020", "2020.0", "2021", "3000.5", "20200304", "2020-03", "2020-03-04", "f", "true"}
	conditions := map[string]condition{}
	for _, operator := range []string{"=", "!=", "<", "<=", ">", ">="} {
		for _, v := range values {
			for _, text := range []string{"n" + operator + v, "n" + operator + v + anyDateMark, "n" + operator + `"` + v + `"`} {
				if c, err := parseCondition(text); err == nil {
					conditions[text] = c
				}
			}
		}
	}
	for narrow, c := range conditions {
		for wide, w := range conditions {
			if !(Filter{Where: []string{narrow}}).Within(Filter{Where: []string{wide}}, false) {
				continue
			}
			for _, v := range values {
				for _, isString := range []bool{true, !json.Valid([]byte(v))} {
					if c.holdsOf([]byte(v), isString) && !w.holdsOf([]byte(v), isString) {
						t.Errorf("%s is taken to be within %s, but %s meets only the first", narrow, wide, v)
					}
				}
			}
		}
	}
}
