package ask_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestAboard_FindsTheBoatsOwnHaulAtSea(t *testing.T) {
	t.Parallel()
	catch := func(id, haul string, longitude int) string {
		return fmt.Sprintf(`{"occurrenceID":%q,"eventID":%q,"datasetName":"Skua","scientificName":"Gadus morhua","eventDate":"2026-03",`+
			`"decimalLongitude":%d,"decimalLatitude":5}`+"\n", id, haul, longitude)
	}
	f := NewFleet(t, 2, 8)
	f.Load(3000)
	Must(f.Stations[0].Import(Patient, strings.NewReader(catch("kept", "h1", 1)+catch("moved", "h1", 2)+catch("r05far", "h1", 17)), ImportOptions{}))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	Must(boat.Keep(Patient, West))
	Must(boat.Keep(Patient, Filter{IDFrom: "kept", IDTo: "kept0"})) // so it is aboard twice
	f.CutOff(true)
	boat.Reopen(Options{})
	Must(boat.Import(Patient, strings.NewReader(catch("new", "h1", -90)+catch("other", "h2", -90)), ImportOptions{}))
	boat.MustCommit(`{"op":"patch","id":"moved","set":{"eventID":"h2"}}`)

	ctx := context.Background() // with no timeout, as a crew types it
	haul, cruise := Filter{Event: "h1"}, Filter{Dataset: []string{"Skua"}}
	sex := Update{Selection: Selection{Filter: haul}, Set: map[string]json.RawMessage{"sex": []byte(`"male"`)}}
	_, errQuery := boat.Query(ctx, Query{Filter: haul}, io.Discard)
	_, errCount := boat.Query(ctx, Query{Filter: cruise, Count: true}, io.Discard)
	_, errUpdate := boat.Update(ctx, sex)
	for _, err := range []error{errQuery, errCount, errUpdate} {
		if !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "add --aboard") {
			t.Errorf("without Aboard: %v", err)
		}
	}

	haul.Aboard, cruise.Aboard, sex.Filter.Aboard = true, true, true
	isPart := func(notes []Unjudged) bool {
		return slices.ContainsFunc(notes, func(n Unjudged) bool { return n.Kind == "aboard" })
	}
	var pages strings.Builder
	for q := (Query{Filter: haul, Limit: 1, Fields: []string{"occurrenceID"}}); ; {
		page := Must(boat.Query(ctx, q, &pages))
		if q.After == "" && !isPart(page.Unjudged) {
			t.Errorf("the answer passes for whole: %+v", page)
		}
		if q.Root, q.After = page.Root, page.Next; page.Next == "" {
			break
		}
	}
	if want := `{"occurrenceID":"kept"}` + "\n" + `{"occurrenceID":"new"}` + "\n"; pages.String() != want {
		t.Errorf("the haul aboard is %s", &pages)
	}
	if r := Must(boat.Query(ctx, Query{Filter: cruise, Count: true}, io.Discard)); r.Records != 4 || !isPart(r.Unjudged) {
		t.Errorf("the count gives %+v", r)
	}
	if r := Must(boat.Update(ctx, sex)); r.Changed != 2 || !isPart(r.Unjudged) {
		t.Errorf("the update gives %+v", r)
	}

	f.CutOff(false)
	boat.MustSync()
	if males := Must(boat.Ask(Patient, Query{Filter: Filter{Event: "h1", Where: []string{"sex=male"}}})); len(males) != 2 {
		t.Errorf("the update has changed %v", males)
	}
	boat.Reopen(Options{})
	if all := Must(boat.Ask(ctx, Query{Filter: Filter{Event: "h1"}})); len(all) != 3 {
		t.Errorf("in port, the haul is %v", all)
	}
}

func TestAboard_IsNoFilterByItself(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(10)
	p, aboard := f.Stations[0], Filter{Aboard: true}
	_, errDelete := p.Delete(Patient, Selection{Filter: aboard})
	_, errKeep := p.Keep(Patient, aboard)
	_, errSync := p.Sync(Patient, SyncOptions{Filter: &aboard})
	for _, err := range []error{errDelete, errKeep, errSync} {
		if !errors.Is(err, ErrBadInput) {
			t.Errorf("got %v", err)
		}
	}
}
