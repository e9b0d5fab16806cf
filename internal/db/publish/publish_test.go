package publish_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/model/record"
	"tidewater/internal/peer"
	"tidewater/test/corpus"
)

// A scene is an atlas and its public one, with all that the second was ever given.
type scene struct {
	*testing.T
	source *tidewater.Peer
	public *watched
	now    time.Time
}

type watched struct {
	*tidewater.Peer
	given bytes.Buffer
	cutAt int64 // unless it is 0, the frames end there
	lose  bool  // the answer to a publication
}

var errCut = errors.New("cut")

func (w *watched) TakePublication(ctx context.Context, frames io.Reader, o tidewater.TakeOptions) (string, error) {
	if fmt.Fprint(&w.given, o); w.cutAt > 0 {
		frames = io.LimitReader(frames, w.cutAt)
	}
	root, err := w.Peer.TakePublication(ctx, io.TeeReader(iotest.HalfReader(frames), &w.given), o)
	if w.lose {
		return "", errCut
	}
	return root, err
}

func newScene(t *testing.T, rules string) *scene {
	t.Parallel()
	s := &scene{T: t, now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	var o tidewater.Options
	peer.SetClock(&o, func() time.Time { return s.now })
	s.source, s.public = s.newAtlas(o), &watched{Peer: s.newAtlas(tidewater.Options{})}
	if rules != "" {
		s.rules(rules)
	}
	return s
}

func (s *scene) newAtlas(o tidewater.Options) *tidewater.Peer {
	p := must(tidewater.Init(s.TempDir(), 4, o))
	s.Cleanup(func() { p.Close() })
	return p
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s *scene) rules(text string) string { return must(s.source.SetRules(s.Context(), text)).Root }

func put(id, fields string) string {
	return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,%s}}`, id, fields)
}

func at(name, event string, lat float64, more string) string {
	return fmt.Sprintf(`"scientificName":%q,"eventID":%q,"decimalLatitude":%v,"decimalLongitude":-3.21,"eventDate":"2026-05-04"%s`, name, event, lat, more)
}

func (s *scene) commitOn(parent string, edits ...string) string {
	o := tidewater.CommitOptions{Parent: parent, Message: "SECRET message"}
	return must(s.source.Commit(s.Context(), strings.NewReader(strings.Join(edits, "\n")), o)).Root
}

func (s *scene) commit(edits ...string) string { return s.commitOn("", edits...) }

func (s *scene) taxa(rows ...string) string {
	var lines string
	for _, row := range rows {
		cells := strings.Split(row, ",")
		lines += fmt.Sprintf(`{"taxonID":%q,"scientificName":%q,"parentNameUsageID":%q,"acceptedNameUsageID":%q}`+"\n", cells[0], cells[1], cells[2], cells[3])
	}
	return must(s.source.ImportTaxa(s.Context(), strings.NewReader(lines), tidewater.TaxaOptions{})).Root
}

func (s *scene) try(o tidewater.PublishOptions) (tidewater.PublishResult, error) {
	return s.source.Publish(s.Context(), s.public, o)
}

var toAccept = regexp.MustCompile(`--accept (\w+-\w+)`)

// accepting returns some options with all that a dry run asks to have accepted.
func (s *scene) accepting(o tidewater.PublishOptions) tidewater.PublishOptions {
	_, err := s.try(tidewater.PublishOptions{Root: o.Root, DryRun: true})
	for _, name := range toAccept.FindAllStringSubmatch(fmt.Sprint(err), -1) {
		o.Accept = append(o.Accept, name[1])
	}
	return o
}

// refused checks that a publication is refused for a reason, whatever else is accepted, and changes nothing.
func (s *scene) refused(why string) {
	s.Helper()
	before := must(s.public.Status(s.Context())).Root
	for _, dry := range []bool{true, false} {
		_, err := s.try(tidewater.PublishOptions{DryRun: dry, Anyway: true, Accept: []string{"exact", "pointed-00000000"}})
		if !errors.Is(err, tidewater.ErrBadInput) || !strings.Contains(err.Error(), why) || must(s.public.Status(s.Context())).Root != before {
			s.Fatalf("got %v, want %q and no change", err, why)
		}
	}
}

// publish checks the totals against what the public atlas shows.
func (s *scene) publish() tidewater.PublishResult {
	s.Helper()
	r, err := s.try(tidewater.PublishOptions{})
	if err != nil {
		s.Fatal(err)
	}
	if all, exact := s.records(s.public), s.exact(); int(r.Records) != len(all) || int(r.Generalized) != strings.Count(fmt.Sprint(all), "middle of a cell") {
		s.Fatalf("%+v, but it shows %d records, and %d with their own ids", r, len(all), len(exact))
	}
	return r
}

func (s *scene) records(db tidewater.DB) (all []gjson.Result) {
	var lines strings.Builder
	must(db.Query(s.Context(), tidewater.Query{Scan: true}, &lines))
	for line := range strings.Lines(lines.String()) {
		all = append(all, gjson.Parse(line))
	}
	return all
}

func (s *scene) exact() (ids []string) {
	for _, r := range s.records(s.public) {
		if id := r.Get("occurrenceID").Str; !strings.HasPrefix(id, "generalized:") {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *scene) wantExact(ids ...string) {
	s.Helper()
	if got := s.exact(); !slices.Equal(got, ids) {
		s.Errorf("%q have their own ids, want %q", got, ids)
	}
}

func (s *scene) neverGiven(secrets ...string) {
	s.Helper()
	for _, secret := range secrets {
		if at := bytes.Index(s.public.given.Bytes(), []byte(secret)); at >= 0 {
			s.Errorf("the public atlas was given %q: %q", secret, s.public.given.Bytes()[max(at-60, 0):at+len(secret)])
		}
	}
}

const skates = "generalize: [{taxon: Dipturus, degrees: 0.5, unseen: true}]\n"

func TestNoSecretIsGiven(t *testing.T) {
	s := newScene(t, "generalize: [{taxon: Dipturus, degrees: 0.5}, {taxon: 'urn:lsid:marinespecies.org:taxname:105928', degrees: 1}]\n"+
		"public: [dynamicProperties, n]\nwithhold: [{dataset: Skua 2026}, {fields: [recordedBy, 'measurement:bycatch']}, {dataset: Tern, fields: [decimalLatitude]}]")
	const place = `"decimalLatitude":56.71234,"decimalLongitude":-5.98765,"eventDate":"2026-05-04T13:47:11Z"`
	s.commit(
		put("SECRET-skate", `"scientificName":"Dipturus batis","eventID":"SECRET-haul","parentEventID":"station","higherEventIDs":["cruise"],`+place+
			`,"locality":"SECRET","occurrenceRemarks":"SECRET","minimumDepthInMeters":123.45,"own":"SECRET","footprintWKT":"SECRET","sex":"male",`+
			`"multimedia":[{"identifier":"SECRET"}],"measurements":[{"measurementValue":"SECRET"}],"lifeStage":{"a":"SECRET"},"coordinateUncertaintyInMeters":37`),
		put("SECRET-mate", at("Gadus morhua", "SECRET-haul", 56.71299, "")),
		put("SECRET-subsample", `"eventID":"SECRET-tray","parentEventID":"SECRET-haul","verbatimLatitude":"SECRET"`),
		put("SECRET-sibling", `"eventID":"SECRET-grab","parentEventID":"station","decimalLatitude":56.712340,"decimalLongitude":"-5.98765"`),
		put("SECRET-station", `"eventID":"station","parentEventID":"cruise","locality":"SECRET"`),
		put("SECRET-loose", `"scientificName":"Molva molva",`+place),
		put("SECRET-unplaced", `"scientificName":"Dipturus","eventID":"SECRET-5"`),
		put("SECRET-placed", at("Gadus morhua", "SECRET-5", 14.71234, "")),
		put("SECRET-beside", at("Gadus morhua", "SECRET-6", 14.71234, "")),
		put("loose", `"measurementType":"bycatch","measurementValue":"SECRET"`),
		put("SECRET-slip", `"eventID":" secret-5"`),
		put("SECRET-words", `"eventID":"SECRET-6","verbatimCoordinates":"SECRET"`),
		put("SECRET-parts", `"year":2026,"month":"5","day":4,"decimalLatitude":14.71234,"decimalLongitude":-3.21`),
		put("SECRET-short", at("D. batis", "SECRET-7", 15.71234, "")),
		put("SECRET-nameless", `"scientificNameID":"urn:lsid:marinespecies.org:taxname:105869","decimalLatitude":16.71234`),
		put("SECRET-lsid", at("angel", "SECRET-8", 17.71234, `,"taxonID":"https://example.org/?id=105928"`)),
		put("properties", `"dynamicProperties":"recordedBy=SECRET; x=1"`),
		put("SECRET-remark", at("Gadus morhua", "SECRET-2", 10.71234, `,"eventRemarks":"and one dipturus, released"`)),
		put("SECRET-cf", at("cf. DIPTURUS sp.", "SECRET-3", 11.71234, "")),
		put("SECRET-embargo", `"datasetName":"skua  2026"`),
		put("Skua 2026:SECRET", `"sex":"SECRET"`),
		put("SECRET:0123456789abcdef#2", `"datasetID":"Tern","decimalLatitude":12.71234,"verbatimCoordinates":"SECRET"`),
		put("by-SECRET", `"recordedBy":"SECRET"`),
		put("other", at("Gadus morhua", "haul 2", 57.1, `,"parentEventID":"station 2","higherEventIDs":["cruise"],"recordedBy":"SECRET",`+
			`"dwc:RecordedBy_2":"SECRET","recordedByID":"SECRET","dynamicProperties":"{\"recorded_by\":\"SECRET\",\"n\":1}","associatedOccurrences":"SECRET-skate",`+
			`"measurements":[{"measurementType":"length","measurementValue":6.70,"recordedBy":"SECRET"},{"measurementType":"Bycatch","measurementValue":"SECRET"}]`)),
	)
	base := s.commit(put("SECRET-doubt", at("Raja", "SECRET-4", 13.71234, "")), put("quarrel", `"n":0`))
	s.commitOn(base, `{"op":"patch","id":"SECRET-doubt","set":{"scientificName":"Dipturus batis"}}`, `{"op":"patch","id":"quarrel","set":{"n":"SECRET"}}`)
	s.now = s.now.Add(time.Hour)
	s.commitOn(base, `{"op":"patch","id":"SECRET-doubt","set":{"scientificName":"Raja clavata"}}`, `{"op":"patch","id":"quarrel","set":{"n":2}}`)
	credit := tidewater.Credit{Title: "SECRET title"}
	must(s.source.Import(s.Context(), strings.NewReader(`{"occurrenceID":"SECRET-row"}`),
		tidewater.ImportOptions{Message: credit.Message(""), NamedAfter: tidewater.FileName{Dataset: "Skua 2026"}}))

	if r := s.publish(); r.Withheld != 3 || r.Generalized != 18 || r.Exposed != 0 || len(r.Idle) > 0 {
		t.Errorf("%+v", r)
	}
	s.wantExact("loose", "other", "properties", "quarrel")
	s.neverGiven("SECRET", ".712", "98765", "123.45", "13:47")
	for _, r := range s.records(s.public) {
		const skate = `[56.75,-5.75,"2026-05-04","male",32897]`
		if r.Get("sex").Exists() && r.Get("[decimalLatitude,decimalLongitude,eventDate,sex,coordinateUncertaintyInMeters]").Raw != skate {
			t.Errorf("got %s, want %s", r.Raw, skate)
		}
	}
	other := must(s.public.Get(s.Context(), "other", "")).Doc
	if got := gjson.GetBytes(other, "[dynamicProperties,measurements,decimalLatitude]").Raw; got != `["{\"n\":1}",[{"measurementType":"length","measurementValue":6.70}],57.1]` {
		t.Errorf("got %s", other)
	}
}

func TestClassificationProtects(t *testing.T) {
	s := newScene(t, "generalize: [{taxon: Rajidae, degrees: 1}]")
	early := s.commit(put("skate", at("Dipturus batis", "1", 1, "")), put("synonym", at("Flapper vetus", "2", 2, "")),
		put("homonym", at("Twin", "3", 3, "")), put("cod", at("Gadus morhua", "4", 4, "")))
	if _, err := s.try(tidewater.PublishOptions{Anyway: true}); !errors.Is(err, tidewater.ErrBadInput) {
		t.Fatalf("a family with no classification: %v", err)
	}
	root := s.taxa("1,Rajidae,,", "2,Dipturus,1,", "3,Dipturus batis,2,", "4,Flapper vetus,,3", "5,Gadidae,,", "6,Gadus,5,", "7,Twin,1,", "8,Twin,5,")
	must(s.try(tidewater.PublishOptions{Root: early}))
	s.wantExact("cod")
	s.publish()
	found := must(s.public.Query(s.Context(), tidewater.Query{Filter: tidewater.Filter{Taxon: []string{"Dipturus"}}, Count: true}, io.Discard))
	if found.Records != 2 {
		t.Errorf("the public classification finds %d", found.Records)
	}
	must(s.source.Revert(s.Context(), tidewater.RevertOptions{Root: root}))
	s.taxa("1,Rajidae,,", "5,Gadidae,,", "6,Gadus,5,", "2,Dipturus,5,")
	s.publish()
	s.wantExact("cod")
}

func TestRulesNeverGoBack(t *testing.T) {
	s := newScene(t, "{}")
	early := s.commit(put("skate", at("Dipturus", "1", 1.234, "")))
	must(s.source.Revert(s.Context(), tidewater.RevertOptions{Root: s.rules(skates)}))
	if r := must(s.try(tidewater.PublishOptions{Root: early})); r.Serial != 2 || r.Generalized != 1 {
		t.Errorf("%+v", r)
	}
	s.neverGiven("1.234")
}

func TestLaterRecordsProtectAnEarlierRoot(t *testing.T) {
	s := newScene(t, skates)
	s.publish()
	reviewed := s.commit(put("mate", at("Gadus", "1", 1.234, "")))
	s.commit(put("skate", at("Dipturus", "1", 1.234, "")))
	for range 2 { // by the difference, and then by reading all
		if r := must(s.try(tidewater.PublishOptions{Root: reviewed})); r.Records != 1 || r.Generalized != 1 {
			t.Errorf("%+v", r)
		}
		s.rules(skates)
	}
	s.publish()
	s.neverGiven("1.234")
}

func TestCorrectionsStayInTheirDataset(t *testing.T) {
	for _, between := range []bool{false, true} {
		t.Run(fmt.Sprint("published between: ", between), func(t *testing.T) {
			s := newScene(t, "withhold: [{dataset: Skua}]")
			load := func(dataset, row string) {
				o := tidewater.ImportOptions{NamedAfter: tidewater.FileName{Dataset: dataset}, Corrects: true}
				must(s.source.Import(s.Context(), strings.NewReader(row), o))
			}
			load("Skua", `{"occurrenceID":"row"}`)
			if s.commit(put("named", `"datasetName":"Skua"`), put("moved", `"datasetName":"Skua"`)); between {
				s.publish()
			}
			s.commit(put("row", `"n":"SECRET"`), put("named", `"n":"SECRET"`), put("moved", `"datasetName":"Tern"`))
			reviewed := s.commit(put("relabelled", `"n":1`))
			s.publish()
			s.wantExact("relabelled")
			s.commit(`{"op":"patch","id":"relabelled","set":{"datasetID":"Skua"}}`)
			must(s.try(tidewater.PublishOptions{Root: reviewed}))
			s.wantExact()
			s.publish()
			s.wantExact()
			s.neverGiven("SECRET")
		})
	}
}

func TestEmbargoEnds(t *testing.T) {
	const embargo = "withhold: [{dataset: Skua, until: 2029-01-01}]"
	s := newScene(t, embargo)
	s.commit(put("a", `"datasetName":"Skua"`))
	s.now = time.Date(2029, 1, 1, 11, 59, 59, 0, time.FixedZone("", 12*3600))
	if s.rules(embargo); s.publish().Withheld != 1 {
		t.Error("it has ended before its day in UTC")
	}
	s.now = s.now.Add(time.Second)
	if r := s.publish(); r.Withheld != 1 || !slices.Equal(r.Held, []string{"Skua"}) {
		t.Errorf("by one clock: %+v", r)
	}
	s.rules(embargo)
	s.publish()
	s.now = s.now.AddDate(-1, 0, 0)
	s.publish()
	s.wantExact("a")
}

func TestExposureIsRefusedOrTold(t *testing.T) {
	skate := put("skate", at("Dipturus", "1", 1.1, ""))
	const deleteCod, deleteSkate = `{"op":"delete","id":"cod"}`, `{"op":"delete","id":"skate"}`
	withSkate := func(s *scene) { s.commit(skate) }
	for name, c := range map[string]struct {
		first, then       func(*scene)
		refusal           string
		exposed, released int64
		withoutEvent      bool
	}{
		"an edit":            {then: func(s *scene) { s.commit(put("cod", at("Molva", "9", 9, ""))) }},
		"a new haul":         {then: func(s *scene) { s.commit(put("skate", at("Dipturus", "2", 1.2, ""))) }},
		"a record in a haul": {then: withSkate, exposed: 1, refusal: "point"},
		"a new name":         {then: func(s *scene) { s.commit(put("cod", at("Dipturus", "1", 1, ""))) }, exposed: 1, refusal: "point"},
		"a replacement":      {then: func(s *scene) { s.commit(skate, deleteCod) }, exposed: 1, refusal: "point"},
		"an emptied haul":    {then: func(s *scene) { s.commit(deleteCod); s.publish(); s.commit(skate) }, exposed: 1, refusal: "point"},
		"an emptied place": {exposed: 1, withoutEvent: true, refusal: "point",
			then: func(s *scene) { s.commit(deleteCod); s.publish(); s.commit(put("skate", at("Dipturus", "", 1, ""))) }},
		"a new taxon":        {then: func(s *scene) { s.rules("generalize: [{taxon: Gadus, degrees: 1}]") }, exposed: 1, refusal: "point"},
		"a new data set":     {then: func(s *scene) { s.rules("withhold: [{dataset: D}]") }, exposed: 1},
		"a new field":        {then: func(s *scene) { s.rules("withhold: [{fields: [sex]}]") }, exposed: 1},
		"a data set's field": {then: func(s *scene) { s.rules("withhold: [{dataset: D, fields: [sex]}]") }, exposed: 1},
		"a larger cell":      {first: withSkate, exposed: 2, refusal: "point", then: func(s *scene) { s.rules("generalize: [{taxon: Dipturus, degrees: 2}]") }},
		"a finer cell in the history": {exposed: 1, refusal: "point", then: withSkate,
			first: func(s *scene) {
				s.rules("generalize: [{taxon: Gadus, degrees: 0.001}, {taxon: Dipturus, degrees: 1, unseen: true}]")
			}},
		"a smaller cell": {first: withSkate, released: 2, refusal: "exact",
			then: func(s *scene) { s.rules("generalize: [{taxon: Dipturus, degrees: 0.1}]") }},
		"a deleted skate": {first: withSkate, then: func(s *scene) { s.commit(deleteSkate) }, released: 1, refusal: "exact"},
		"a renamed skate under hashed ids": {released: 1, refusal: "exact",
			first: func(s *scene) {
				s.rules(skates + "withhold: [{fields: [eventID]}]")
				s.commit(put("a:0123456789abcdef", at("Dipturus", "7", 7.7, "")))
			},
			then: func(s *scene) { s.commit(put("a:0123456789abcdef", at("Raja", "7", 7.7, ""))) }},
		"a haul that comes back under other ids": {first: withSkate, withoutEvent: true, released: 1, refusal: "exact",
			then: func(s *scene) {
				s.commit(deleteCod, deleteSkate)
				s.publish()
				s.commit(put("ling", at("Molva", "", 1.1, "")))
			}},
		"a lost answer": {then: func(s *scene) {
			s.commit(skate)
			o := s.accepting(tidewater.PublishOptions{})
			s.public.lose = true
			_, err := s.try(o)
			if s.public.lose = false; !errors.Is(err, errCut) {
				s.Fatal(err)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, skates)
			if s.commit(put("cod", at("Gadus", "1", 1, `,"datasetID":"D","sex":"male"`))); c.first != nil {
				c.first(s)
			}
			s.publish()
			if c.then(s); c.refusal != "" {
				s.refused("--accept " + c.refusal)
			}
			o := s.accepting(tidewater.PublishOptions{DryRun: true})
			for _, o.DryRun = range []bool{true, false} {
				if r := must(s.try(o)); r.Exposed != c.exposed || r.Released != c.released || (c.refusal != "") != (len(o.Accept) == 1) {
					t.Errorf("%+v, with %q", r, o.Accept)
				}
			}
			if r := s.publish(); r.Exposed+r.Released+r.Added+r.Changed+r.Removed+r.Read != 0 {
				t.Errorf("again: %+v", r)
			}
			event := "1"
			if c.withoutEvent {
				event = ""
			}
			s.commit(put("more", at("Molva", event, 1, ""))) // what is accepted once stays so
			s.publish()
		})
	}
}

func TestIdleRulesAreRefused(t *testing.T) {
	s := newScene(t, "{}")
	s.commit(put("a", at("Gadus", "1", 1, `,"datasetName":"Skua 2026","recordedBy":"me"`)))
	s.publish()
	for _, rule := range []string{"generalize: [{taxon: Dipturis, degrees: 1%s}]", "withhold: [{dataset: Skua 2062%s}]", "withhold: [{fields: [recordBy]%s}]"} {
		s.commit(put("a", at("Gadus", "1", 1, "")))
		s.publish()
		s.rules(fmt.Sprintf(rule, ""))
		s.refused("no record matches")
		s.rules(fmt.Sprintf(rule, ", unseen: true"))
		s.publish()
	}
}

func TestARefusalWithdrawsWhatIsWithheld(t *testing.T) {
	s := newScene(t, skates)
	s.commit(put("skate", at("Dipturus", "1", 1.234, "")), put("cod", at("Gadus", "1", 1.234, `,"sex":"male"`)),
		put("held", `"datasetName":"D"`), put("deleted", at("Dipturus", "2", 2, `,"datasetName":"D"`)), put("open", `"sex":"male","year":2026`))
	s.publish()
	s.commit(`{"op":"delete","id":"skate"}`, `{"op":"delete","id":"deleted"}`, put("new", `"year":2027`), put("open", `"sex":"male","year":2025`))
	s.rules(skates + "withhold: [{dataset: D}, {fields: [sex]}, {dataset: misspelt}]")
	if _, err := s.try(tidewater.PublishOptions{}); !errors.Is(err, tidewater.ErrBadInput) || !strings.Contains(err.Error(), "withdrawn from 4") {
		t.Fatal(err)
	}
	s.wantExact("open")
	if all := fmt.Sprint(s.records(s.public)); strings.Contains(all, "male") || !strings.Contains(all, `"year":2026`) || strings.Count(all, "middle of a cell") != 2 {
		t.Errorf("it shows %s", all)
	}
	s.refused("no record matches")
	s.neverGiven("1.234")
}

func TestCreditsGoAlong(t *testing.T) {
	s := newScene(t, skates)
	load := func(title, licence, row string) {
		message := tidewater.Credit{Title: title, Licence: licence}.Message("SECRET")
		must(s.source.Import(s.Context(), strings.NewReader(row), tidewater.ImportOptions{Message: message, Replace: true}))
	}
	same := func() {
		t.Helper()
		s.publish()
		var credits [2]string
		for i, db := range []tidewater.DB{s.source, s.public} {
			credits[i] = fmt.Sprintf("%+v", must(db.Query(s.Context(), tidewater.Query{Count: true, Credits: true}, io.Discard)).Credits)
		}
		if credits[0] != credits[1] {
			t.Errorf("got %s, want %s", credits[1], credits[0])
		}
	}
	load("A", "CC0", `{"occurrenceID":"a","scientificName":"Dipturus"}`)
	load("B", "CC-BY", `{"occurrenceID":"b"}`)
	s.commit(put("c", `"n":1`), `{"op":"patch","id":"b","set":{"n":1}}`)
	same()
	for _, licence := range []string{"CC-BY-NC", "other"} {
		s.commit(`{"op":"delete","id":"a"}`)
		load("A", licence, `{"occurrenceID":"a","scientificName":"Dipturus"}`)
		if licence == "other" {
			s.rules(skates)
		}
		same()
	}
	s.neverGiven("SECRET")
	if log := must(s.public.Log(s.Context(), "", 0)); log[len(log)-1].Parts != 3 {
		t.Errorf("the first publication is not one command of three parts: %+v", log)
	}
}

func TestWholeOrNotAtAll(t *testing.T) {
	s := newScene(t, skates)
	s.taxa("1,Dipturus,,", "2,Dipturus batis,1,")
	s.commit(put("a", `"n":1`), put("b", at("Dipturus", "1", 1, "")))
	for s.public.cutAt = 1; ; s.public.cutAt += 7 {
		if _, err := s.try(tidewater.PublishOptions{}); err == nil {
			break
		} else if log := must(s.public.Log(s.Context(), "", 0)); len(log) > 0 {
			t.Fatalf("cut at %d, it has committed %+v", s.public.cutAt, log)
		}
	}
	if r := s.publish(); r.Records != 2 || s.public.cutAt < 400 {
		t.Errorf("%+v from %d bytes", r, s.public.cutAt)
	}
}

func TestRefusals(t *testing.T) {
	s := newScene(t, "required: [sex]\nwithhold: [{dataset: D}, {fields: [sex]}]\npublic: [n]")
	refused := func(public tidewater.DB, why string) {
		t.Helper()
		before := must(public.Status(s.Context())).Root
		_, err := s.source.Publish(s.Context(), public, tidewater.PublishOptions{})
		if !errors.Is(err, tidewater.ErrBadInput) || !strings.Contains(err.Error(), why) || must(public.Status(s.Context())).Root != before {
			t.Errorf("got %v, want %q and no change", err, why)
		}
	}
	s.commit(put("good", `"sex":"male"`), put("withheld", `"datasetID":"D"`))
	s.publish()
	s.commit(put("bad", `"n":1`))
	refused(s.public, `record "bad"`)
	must(s.try(tidewater.PublishOptions{Anyway: true}))
	s.wantExact("bad", "good")

	refused(s.source, "member of this atlas")
	other := s.newAtlas(tidewater.Options{})
	must(other.Commit(s.Context(), strings.NewReader(put("theirs", `"n":1`)), tidewater.CommitOptions{}))
	must(other.Sync(s.Context(), tidewater.SyncOptions{}))
	refused(other, "would be lost")

	must(s.public.Commit(s.Context(), strings.NewReader(put("stray", `"n":1`)+"\n"+put("good", `"n":2`)), tidewater.CommitOptions{}))
	if r := s.publish(); r.Removed != 1 || r.Changed != 1 {
		t.Errorf("after a write to the public atlas: %+v", r)
	}
}

func TestPublishedRootIsTagged(t *testing.T) {
	s := newScene(t, "")
	for _, id := range []string{"a", "b"} {
		s.commit(put(id, `"n":1`))
		source := s.publish().Source
		listed := must(s.source.Publications(s.Context()))
		if tags := must(s.source.Status(s.Context())).Tags; len(listed) != 1 || listed[0].Source != source || tags["published-"+listed[0].Atlas] != source {
			t.Errorf("%s was published, but it has %+v and %v", source, listed, tags)
		}
	}
}

func FuzzTake(f *testing.F) {
	corpus.Add(f, []byte("\x00z"), true)
	edit := must(new(record.Parser).Edit([]byte(put("a", `"n":1`)))).Append(nil)
	corpus.Add(f, slices.Concat([]byte("\x01ma"), []byte{byte(len(edit)), 'e'}, edit, []byte("\x00z")), false)
	public := must(tidewater.Init(f.TempDir(), 0, tidewater.Options{}))
	f.Cleanup(func() { public.Close() })
	f.Fuzz(func(t *testing.T, frames []byte, classified bool) {
		before := must(public.Status(t.Context())).Root
		_, err := public.TakePublication(t.Context(), bytes.NewReader(frames), tidewater.TakeOptions{Classification: classified})
		if status := must(public.Status(t.Context())); err != nil && (status.Root != before || !errors.Is(err, tidewater.ErrBadInput)) || !status.Settled {
			t.Fatal(err, status.Root)
		}
	})
}

// Its notes once had a key for each occasion, in one batch that was too large to save.
func TestALargePublicationIsNotedAndWithdrawn(t *testing.T) {
	const sightings, levels = 1100, 1000
	s := newScene(t, skates)
	var edits []string
	for i := range sightings {
		above := make([]string, levels)
		for level := range above {
			above[level] = fmt.Sprintf(`"%d"`, i*levels+level)
		}
		edits = append(edits, put(fmt.Sprint(i), at("Dipturus", fmt.Sprint("e", i), 1, `,"datasetName":"D","higherEventIDs":[`+strings.Join(above, ",")+"]")))
	}
	s.commit(edits...)
	r := must(s.source.Publish(s.Context(), s.public.Peer, tidewater.PublishOptions{}))
	if listed := must(s.source.Publications(s.Context())); r.Generalized != sightings || len(listed) != 1 || listed[0].Source != r.Source {
		t.Errorf("%+v is noted as %+v", r, listed)
	}
	s.rules("withhold: [{dataset: D}]")
	if r := s.publish(); r.Removed != sightings {
		t.Errorf("%+v", r)
	}
}

func TestARefusalOutlastsItsWithdrawal(t *testing.T) {
	s := newScene(t, "{}")
	s.commit(put("a", `"sex":"M"`), put("b", `"recordedBy":"me"`))
	s.publish()
	s.rules("values: {sex: [male]}\nwithhold: [{fields: [recordedBy]}]")
	for range 2 {
		if _, err := s.try(tidewater.PublishOptions{}); !errors.Is(err, tidewater.ErrBadInput) {
			t.Fatal(err)
		}
	}
	must(s.try(tidewater.PublishOptions{Anyway: true}))
	s.publish()
}

func TestAnEmbargoThatAnEarlierBuildEndedStaysSo(t *testing.T) {
	s := newScene(t, "{}")
	s.now = time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)
	s.rules("withhold: [{dataset: Skua, until: 2002-01-01}]")
	s.now = s.now.AddDate(30, 0, 0)
	row := put("a", `"datasetName":"Skua"`)
	s.commit(row)
	message := fmt.Sprintf("Published from atlas %s under rules of serial 2", s.source.Atlas())
	must(s.public.Commit(s.Context(), strings.NewReader(row), tidewater.CommitOptions{Message: message}))
	if r := s.publish(); r.Records != 1 || r.Removed != 0 || len(r.Held) > 0 {
		t.Errorf("%+v", r)
	}
}
