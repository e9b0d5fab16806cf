package publish_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/test/knownbug"
)

// exactOf publishes each of some records' fields under its own id, and checks which stay exact.
func (s *scene) exactOf(exact, hidden []string) {
	s.Helper()
	var edits []string
	for i, fields := range slices.Concat(exact, hidden) {
		edits = append(edits, put(fmt.Sprintf("r%03d", i), fields))
	}
	s.commit(edits...)
	s.publish()
	got := s.exact()
	for i, fields := range slices.Concat(exact, hidden) {
		if is := slices.Contains(got, fmt.Sprintf("r%03d", i)); is != (i < len(exact)) {
			s.Errorf("exact is %v: %s", is, fields)
		}
	}
}

func named(names ...string) (fields []string) {
	for _, name := range names {
		fields = append(fields, fmt.Sprintf(`"scientificName":%q`, name))
	}
	return fields
}

func TestWhatMayBeTheTaxonIsProtected(t *testing.T) {
	s := newScene(t, "generalize: [{taxon: 'Dipturus batis (Linnaeus, 1758)', degrees: 1}, {taxon: Isoetes, degrees: 1}, {taxon: '105928', degrees: 1},"+
		" {taxon: Limonium binervosum subsp. cantianum, degrees: 1}]\nunprotected: [Isoetis]")
	s.taxa("1,Rajidae,,", "2,Dipturus,1,", "3,Dipturus batis,2,", "4,Raja batis,,3", "5,Raja,1,", "6,Dipterus valenciennesi,,", "7,Isoetas,,")
	s.exactOf(append(named("Raja clavata", "Dipturus oxyrinchus", "Dipterus valenciennesi", "Isoetas", "Isoetis alba", "Abra alba Isoeter, 1900", "Rajidae", "Gadus morhua",
		"Limonium binervosum subsp. saxonicum", "R. clavata"),
		`"scientificName":"Dipturus oxyrinchus","genus":"Dipturus"`, `"scientificName":"Gadus","locality":"Raja batis bank"`),
		append(named("Dipturus batis", "Dipturus battis", "Dipterus batis", "Ditpurus baits", "Dipturus sp.", "Dipturus", "Dipturus Rafinesque, 1810",
			"Dipturus cf. oxyrinchus", "Dipturus unid.", "Dipturus n. sp.", "Dipturus eggcase", "Unid. Dipturus", "g__Dipturus", "Raja/Dipturus",
			"Dipturusbatis", "Dipturus_batis", "Dipt. batis", "Raja batis", "Raja cf. batis", "Raja batis?", "R. batis", "Raja sp.",
			"Isoëtes lacustris", "ISOËTES", "Isoetse lacustris", "I. lacustris", "Limonium binervosum", "Squatina squatina",
			"Limonium binervosum (G.E.Sm.) C.E.Salmon subsp. cantianum Ingr."),
			`"scientificName":"Common skate","genus":"Dipturus"`, `"scientificName":"Rajidae","verbatimIdentification":"Dipturus sp."`,
			`"genus":"Dipturus"`, `"scientificName":"skate","genus":"Raja","specificEpithet":"batis"`,
			`"scientificName":"Squatina squatina","scientificNameID":"urn:lsid:marinespecies.org:taxname:105928"`,
			`"scientificName":"Pontobdella","occurrenceRemarks":"from a Raja batis"`, `"scientificName":"Pontobdella","habitat":"on D. batis"`,
			`"scientificName":"Gadus","own":[{"note":"also\nIso\u00ebtes"}]`))
}

func TestAHigherTaxonProtectsWhatCantBePlaced(t *testing.T) {
	s := newScene(t, "generalize: [{taxon: Rajidae, degrees: 1}]\nunprotected: [litter]")
	s.taxa("1,Rajidae,,", "2,Dipturus,1,", "5,Gadidae,,", "6,Gadus,5,")
	s.exactOf(append(named("Gadus morhua", "litter"), `"scientificName":"Solea solea","family":"Soleidae"`),
		append(named("Dipturus batis", "Leucoraja naevus"), `"scientificName":"Gadus","eventRemarks":"and a Dipturus"`))
	s.commit(put("says", `"scientificName":"Leucoraja naevus","family":"Rajidae"`))
	s.refused("can't be told for sure")
}

func TestEveryClassificationProtects(t *testing.T) {
	s := newScene(t, skates)
	s.taxa("2,Dipturus,,", "3,Dipturus batis,2,", "4,Raja batis,,3")
	s.taxa("2,Dipturus,,", "3,Dipturus batis,2,")
	s.publish()
	s.exactOf(named("Raja clavata"), named("Raja batis"))
	s.public = &watched{Peer: s.newAtlas(tidewater.Options{})}
	s.exactOf(named("Raja clavata"), named("Raja batis"))
}

func TestEverySideOfACrowdedRecordProtects(t *testing.T) {
	s := newScene(t, skates+"withhold: [{dataset: Skua}]")
	base := s.commit(put("open", `"n":1`))
	for i, name := range []string{"Dipturus", "Raja", "Raja", "Raja", "Raja"} {
		s.now = s.now.AddDate(0, 0, 1)
		track := fmt.Sprintf(`,"track":%q`, strings.Repeat(fmt.Sprint(i), 900_000))
		s.commitOn(base, put("skate", at(name, "1", 1.234, track)), put("held", fmt.Sprintf(`"datasetName":%q`, map[bool]string{true: "Skua"}[i == 0])+track))
	}
	s.publish()
	s.wantExact("open")
}

func TestWhatSharesThePlaceIsGeneralized(t *testing.T) {
	const skate, day = `"scientificName":"Dipturus",`, `"eventDate":"2026-05-04",`
	in := func(event, parent string) string {
		return fmt.Sprintf(`"eventID":%q,"parentEventID":%q`, event, parent)
	}
	at := func(lon, lat float64) string {
		return fmt.Sprintf(`"decimalLongitude":%v,"decimalLatitude":%v`, lon, lat)
	}
	newScene(t, skates).exactOf([]string{
		in("other transect", "dive"), day + at(1.9, 1.9), `"eventDate":"2026-05-06",` + at(1.12, 1.12), day + at(2.02, 2),
		day + in("a", "b") + "," + at(3.0001, 3),
		day + `"locality":"the reef",` + at(8, 8), day + `"footprintWKT":"POLYGON((0 0,9 0,9 9,0 0))",` + at(7, 7),
	}, []string{
		in("dive", ""), in("transect", "dive"), in("quadrat", "transect"), skate + in("core", "quadrat"), in("slice", "core"), in("vial", "slice"), in("drop", "vial"),
		skate + day + `"footprintWKT":"LINESTRING (1.1 1.1, 1.14 1.14)"`, day + `"footprintWKT":"LINESTRING(1.14 1.14,1.1 1.1)"`, day + at(1.12, 1.12),
		skate + day + `"locality":"the reef",` + at(2, 2), day + `"footprintWKT":"LINESTRING Z (1.99 1.99 5, 2.01 2.01 5)"`, day + `"footprintWKT":"POINT(2 2)"`,
		at(2, 2), `"eventDate":"2026-05-03/05",` + at(2, 2), `"eventDate":"2026",` + at(2, 2), day + `"verbatimLatitude":"2°00'N","verbatimLongitude":"2°00'E"`,
		day + `"locality":"The Reef"`, day + at(2.0001, 2), skate + day + in("c", "b") + "," + at(3, 3),
	})
}

func TestWhatMayBeOfTheDatasetIsWithheld(t *testing.T) {
	long := strings.Repeat("Benthic macrofauna ", 7) + "2026"
	s := newScene(t, "withhold: [{dataset: Skua 2026}, {dataset: 'urn:catalog:Tern'}, {dataset: "+long+"}]")
	load := func(id, dataset string) {
		o := tidewater.ImportOptions{NamedAfter: tidewater.FileName{Dataset: dataset}}
		must(s.source.Import(s.Context(), strings.NewReader(fmt.Sprintf(`{"occurrenceID":%q}`, id)), o))
	}
	load("long", long)
	load("again", "")
	load("again", "Skua 2026")
	s.commit(put("urn:catalog:Tern:1", `"n":1`), put("haul", at("Gadus", "7", 7.7, `,"parentEventID":"cruise","datasetName":"Skua 2026"`)))
	s.commit(put("reworded", `"datasetName":"Skua 2026"`), put("tow", at("Gadus", "tow", 3, `,"parentEventID":"cruise","datasetName":"Minch"`)))
	s.commit(put("reworded", `"datasetName":"Skua 2026, spring"`), put("listed", `"datasetName":"Minch | skua 2026"`), put("array", `"datasetID":["a","Skua 2026"]`))
	s.exactOf([]string{at("Solea", "7", 7.7, `,"datasetName":"Minch"`), at("Solea", "tow", 3, `,"parentEventID":"cruise"`), at("Solea", "", 4, "")},
		[]string{`"eventID":"7"`, at("Solea", "", 7.7, ""), at("Solea", "8", 8, `,"parentEventID":"cruise"`)})
	s.wantExact("r000", "r001", "r002", "tow")
}

// publicOf returns the public form of one record, without the remarks and ids that generalizing gives it.
func publicOf(t *testing.T, rules, id, fields string) string {
	s := newScene(t, rules)
	s.commit(put(id, fields))
	s.publish()
	var kept []string
	s.records(s.public)[0].ForEach(func(name, value gjson.Result) bool {
		if !slices.Contains([]string{"dataGeneralizations", "informationWithheld", "geodeticDatum"}, name.Str) {
			kept = append(kept, name.Str+"="+hashedID.ReplaceAllString(value.String(), "#"))
		}
		return true
	})
	slices.Sort(kept)
	return strings.Join(kept, " ")
}

func TestFieldsAreLetOutByAList(t *testing.T) {
	for name, c := range map[string]struct{ withheld, more, id, fields, want string }{
		"depth": {"minimumDepthInMeters, maximumDepthInMeters", "", "a",
			`"minimumDepthInMeters":412,"verbatimDepth":"225 fathoms","depth":412,"eventRemarks":"deep","year":2026,` +
				`"measurements":[{"measurementType":"wire out","measurementValue":900}]`, "occurrenceID=a year=2026"},
		"name": {"scientificName", "", "a", `"scientificName":"Abra alba","verbatimIdentification":"A. a.","genus":"Abra","taxonID":"1","family":"Semelidae"`,
			"family=Semelidae occurrenceID=a"},
		"position": {"decimalLatitude", "", "at-56.71", `"decimalLatitude":56.7123,"decimalLongitude":1,"source.decimalLatitude":"56.712300",` +
			`"footprintWKT":"POINT(1 56)","locality":"the wreck","country":"Scotland","sex":"male, at 56 42 N"`, "country=Scotland occurrenceID=#"},
		"day": {"month, day", "", "20260614-1", `"year":2026,"month":6,"day":14,"eventDate":"2026-06-14","modified":"2026-06-15","eventID":"14JUN"`,
			"eventID=# occurrenceID=# year=2026"},
		"date": {"eventDate", "", "a", `"year":2026,"month":6,"day":14,"eventDate":"2026-06-14","eventTime":"10:00","sex":"male"`, "occurrenceID=a sex=male"},
		"time": {"eventTime", "", "a", `"eventDate":"2026-06-14T10:00Z","eventTime":"10:00"`, "eventDate=2026-06-14 occurrenceID=a"},
		"person": {"recordedBy", "public: [gear, skipper]", "a", `"recordedBy":"Ann Smith","identifiedBy":"AS","locality":"Smith's reef","own":"x","gear":"trawl",` +
			`"skipper":"A. Smith","measurements":[{"measurementType":"length","measurementValue":4,"measurementRemarks":"AS"},{"measurementType":"observer","measurementValue":"AS"}]`,
			`gear=trawl measurements=[{"measurementType":"length","measurementValue":4}] occurrenceID=a`},
		"words in a figure": {"recordedBy", "", "a", `"recordedBy":"Ann Gray","scientificName":"Raja alba Gray, 1851","individualCount":"3, says Ann",` +
			`"minimumDepthInMeters":"40 m","license":"Ask us first"`, "license=Ask us first minimumDepthInMeters=40 m occurrenceID=a scientificName=Raja alba"},
		"a term that is named as public": {"verbatimIdentification", "public: [scientificName]", "a",
			`"verbatimIdentification":"Abra alba?","scientificName":"Abra alba","genus":"Abra"`, "occurrenceID=a scientificName=Abra alba"},
		"a measurement": {"'measurement:weight'", "", "a", `"organismQuantity":1.2345,"organismQuantityType":"wet weight","measurements":` +
			`[{"measurementType":"weight","measurementValue":1234.5},{"measurementType":"biomass","measurementValue":1234.5}]`,
			"occurrenceID=a organismQuantityType=wet weight"},
		"within a term": {"sex, locality", "", "a", `"sex":"female","lifeStage":"adult female","locality":"Sunart","vernacularName":"cod (Sunart)"`, "occurrenceID=a"},
		"too deep to read": {"recordedBy", "public: [own]", "a",
			fmt.Sprintf(`"recordedBy":"me","own":"%s{\"recordedBy\":\"you\"}%s"`, strings.Repeat("[", 300_000), strings.Repeat("]", 300_000)), "occurrenceID=a"},
	} {
		t.Run(name, func(t *testing.T) {
			if got := publicOf(t, "withhold: [{fields: ["+c.withheld+"]}]\n"+c.more, c.id, c.fields); got != c.want {
				t.Errorf("got %.300s, want %s", got, c.want)
			}
		})
	}
}

func TestAGeneralizedRecordKeepsOnlyPlainValues(t *testing.T) {
	const skate, place = `"scientificName":"Dipturus",`, `"decimalLongitude":-6,"decimalLatitude":56`
	const middle = "decimalLatitude=56.25 decimalLongitude=-5.75"
	for fields, want := range map[string]string{
		skate + `"sex":"female","lifeStage":"adult","organismQuantity":3,"license":"CC-BY 4.0","rightsHolder":"Us","datasetName":"Skua"`: "datasetName=Skua " +
			"license=CC-BY 4.0 lifeStage=adult organismQuantity=3 rightsHolder=Us sex=female",
		skate + `"sex":"female, off Oban","lifeStage":"egg 56.71 5.98","organismQuantity":"3 on the reef","datasetName":"Oban","family":"see Oban"`: "",
		skate + `"eventDate":"2007-11-13/15"`:                 "eventDate=2007-11-13/15",
		skate + `"eventDate":"1986-04/06"`:                    "eventDate=1986-04/06",
		skate + `"eventDate":"2026-W18"`:                      "eventDate=2026-W18",
		skate + `"eventDate":"20260504T2330Z/20260505T0110Z"`: "eventDate=20260504/20260505",
		skate + `"eventDate":"2026-05-04T23:30-05:00/23:50"`:  "eventDate=2026-05-04",
		skate + `"eventDate":"2026-05-04T10/12"`:              "eventDate=2026-05-04",
		skate + `"eventDate":"2026-05-04T10:00/P2DT3H"`:       "eventDate=2026-05-04/P2D",
		skate + `"eventDate":"at the wreck"`:                  "",
		skate + place + `.001`:                                "coordinateUncertaintyInMeters=31995 " + middle,
		skate + place + `.001,"coordinatePrecision":1`:        "coordinateUncertaintyInMeters=143995 " + middle,
		skate + place: "coordinateUncertaintyInMeters=110995 " + middle,
		skate + place + `.001,"dataGeneralizations":"rounded"`: middle,
	} {
		t.Run(fields, func(t *testing.T) {
			rules := skates
			if strings.Contains(fields, "Skua") {
				rules += "public: [rightsHolder]\nvalues: {datasetName: [Skua]}"
			}
			got := publicOf(t, rules, "a", fields)
			if got = strings.Join(strings.Fields(strings.NewReplacer("occurrenceID=#", "", "scientificName=Dipturus", "").Replace(got)), " "); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
	for name, want := range map[string]string{
		"Dipturus batis (Linnaeus, 1758)": "Dipturus batis (Linnaeus, 1758)", "Dipturus cf. batis": "Dipturus cf. batis", "Dipturus sp.": "Dipturus sp.",
		"Dipturus batis at the wreck": "Dipturus batis", "Dipturus off Oban": "Dipturus", "Dipturus batis (Oban, 2026)": "Dipturus batis",
		"Zostera subg. Zostera marina": "Zostera subg. Zostera marina", "Raja clavata x montagui": "Raja clavata x montagui",
		"Mytilus edulis agg.": "Mytilus edulis agg.", "GADUS MORHUA": "GADUS MORHUA", "? Gadus morhua": "? Gadus morhua",
		"Larus fuscus ssp. graellsii": "Larus fuscus ssp. graellsii", "Raja (Dipturus) batis": "Raja (Dipturus) batis", "Dipturus batis, Iona": "Dipturus batis",
		"Dipturus (Oban)": "Dipturus", "Dipturus batis craignure": "Dipturus batis", "Dipturus batis var. alba 56.7": "Dipturus batis var. alba",
	} {
		t.Run(name, func(t *testing.T) {
			if got := publicOf(t, skates, "a", named(name)[0]+`,"year":2026,"eventRemarks":"a Dipturus"`); got != "occurrenceID=# scientificName="+want+" year=2026" {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
}

func TestAGeneralizedNameKeepsNoWordThatNothingVouchesFor(t *testing.T) {
	for name, want := range map[string]string{
		"Dipturus batis iona": "Dipturus batis", "Dipturus batis Iona": "Dipturus batis", "DIPTURUS BATIS IONA": "DIPTURUS BATIS",
		"Dipturus Iona": "Dipturus", "Dipturus sp. iona": "Dipturus sp.", "Dipturus sp. Iona": "Dipturus sp.", "Dipturus nr iona": "Dipturus nr",
		"Dipturus batis cf. jura": "Dipturus batis cf.", "Dipturus batis juv. Jura": "Dipturus batis juv.", "Dipturus batis f. Jura": "Dipturus batis f.",
		"Dipturus (Iona) batis": "Dipturus batis", "Dipturus subg. Iona batis": "Dipturus batis", "Dipturus batis x Iona": "Dipturus batis x",
		"Dipturus batis Iona, 2019": "Dipturus batis", "Dipturus batis iona Linnaeus, 1758": "Dipturus batis", "Dipturus batis (Darwin, 2019)": "Dipturus batis",
		"Phoca vitulina vitulina": "Phoca vitulina vitulina", "Zostera marina L.": "Zostera marina L.",
		"Pleuronectes platessa x Platichthys flesus jura": "Pleuronectes platessa x Platichthys flesus",
		"Dipturus batis x Rockall area":                   "Dipturus batis x", "Dipturus batis x Iona area": "Dipturus batis x",
		"Dipturus batis x rockall": "Dipturus batis x", "Dipturus batis x Rockall plateaus": "Dipturus batis x",
		// The classification has the species of Larus.
		"Larus marinus Linnaeus, 1758": "Larus marinus Linnaeus, 1758", "Larus armenicus Buturlin, 1934": "Larus armenicus", "Larus iona Oban, 2019": "Larus",
		"Larus fuscus graellsii": "Larus fuscus graellsii", "Larus fuscus graellsii iona": "Larus fuscus graellsii", "Larus iona": "Larus",
		"Larus Fuscus": "Larus Fuscus", "Larus cf. fuscus": "Larus cf. fuscus",
		// And it has Porifera, with a class under it, and Pagurus with nothing.
		"PORIFERA SUNART": "PORIFERA", "Porifera iona": "Porifera", "Paguridae iona": "Paguridae", "Pagurus sunart": "Pagurus",
		"Pagurus bernhardus": "Pagurus bernhardus", "Sunart sponge": "", "Iona sponge": "", "Sunart": "", "Sunart/2": "", "? Sunart": "?",
		"Sunart Porifera": "", "Sunart porifera": "", "Sunart (Argyll)": "", "Sunart algae": "", "Sunart indet.": "", "SUNART SPONGES": "",
		"Pecten maximus": "Pecten maximus", "Pecten sp.": "Pecten sp.", "Gadus": "Gadus", "Urophycis chuss (Walbaum, 1792)": "Urophycis chuss (Walbaum, 1792)",
		// The record's other fields have these.
		"Sterna hirundo longipennis": "Sterna hirundo longipennis", "Sterna hirundo Nordmann, 1835": "Sterna hirundo Nordmann, 1835",
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, skates)
			s.taxa("1,Larus,,", "2,Larus fuscus,1,", "3,Larus fuscus graellsii,2,", "4,Porifera,,", "5,Calcarea,4,", "6,Pagurus,,")
			s.commit(put("a", named(name)[0]+`,"eventRemarks":"a Dipturus","infraspecificEpithet":"longipennis","scientificNameAuthorship":"Nordmann, 1835"`))
			s.publish()
			if got := s.records(s.public)[0].Get("scientificName").Str; got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
}

func TestARulesIDProtectsWhatLiesUnderItsName(t *testing.T) {
	s := newScene(t, "generalize: [{taxon: 'urn:lsid:a:7', degrees: 1}]")
	s.taxa("1,Rajidae,,", "2,Dipturus,1,", "3,Dipturus batis,2,", "4,Flapper vetus,,3")
	s.exactOf(named("Gadus morhua"), append(named("Dipturus batis", "Flapper vetus"), `"scientificName":"Rajidae","scientificNameID":"7"`))
}

func TestAnUnprotectedGenusTakesOnlyItsOwnSpeciesAlong(t *testing.T) {
	s := newScene(t, skates+"unprotected: [Raja, Gadus]")
	s.taxa("2,Dipturus,,", "3,Dipturus batis,2,", "4,Raja batis,,3", "5,Gadus,2,", "6,Gadus morhua,5,")
	s.exactOf(named("Raja", "Raja sp.", "Gadus morhua"), named("Raja batis", "Raja battis"))
}

func TestAFlawedPositionIsShared(t *testing.T) {
	const skate = `"scientificName":"Dipturus",`
	at := func(lon, lat string) string {
		return `"eventDate":"2026-05-04","decimalLongitude":` + lon + `,"decimalLatitude":` + lat
	}
	newScene(t, skates).exactOf([]string{at("350.5", "56.9123"), at("-1.5", "62.5"), at(`"-7,5"`, `"57,5"`)}, []string{
		skate + at("354.0124", "56.7123"), at("354.0124", "56.7123"), at("-5.9876", "56.7123"), at("354.012", "56.712"),
		skate + at(`"-6,9876"`, `"55,7123"`), at(`"-6,9876"`, `"55,7123"`), at("-6.9876", "55.7123"),
		skate + at("-41.25", "174.75"), at("-41.25", "174.75"), at("174.75", "-41.25"),
		skate + at(`"(3.5)"`, `"(51.5)"`), at(`"(3.5)"`, `"(51.5)"`), skate + at("-1.5", "60.5"), at("358.5", "60.5"),
		skate + at("-599.876", "52.1234"), at("-5.99876", "52.1234"), skate + at("7.4321", "null"), at("7.4321", "53.5"),
	})
}

func TestTracksAndCellsOfAnySizeAreShared(t *testing.T) {
	const skate, day = `"scientificName":"Dipturus",`, `"eventDate":"2026-05-04",`
	at := func(lon, lat float64) string {
		return fmt.Sprintf(`"decimalLongitude":%v,"decimalLatitude":%v`, lon, lat)
	}
	const nextDay, cell = `"eventDate":"2026-05-05","eventID":"b",`, `"footprintWKT":"POLYGON((9 9,9.25 9,9.25 9.25,9 9.25,9 9))"`
	newScene(t, skates).exactOf([]string{
		day + at(-5.9, 56.9), day + at(0, -44), nextDay + at(-5.6, 56.3), `"eventDate":"2026-06",` + cell,
	}, []string{
		skate + day + `"eventID":"a","parentEventID":"P","footprintWKT":"LINESTRING(-6 56,-4.8 56.9)"`, day + at(-5.6, 56.3),
		`"eventDate":"2026-05-05","eventID":"c","parentEventID":"P",` + at(-5.2, 56.6), day + `"footprintWKT":"LINESTRING(-5 56,-6 57)"`,
		skate + day + `"footprintWKT":"LINESTRING(179.95 -44,-179.95 -44)"`, day + at(179.98, -44), day + at(-179.98, -44),
		skate + `"eventDate":"2026-05",` + cell, day + at(9.1, 9.2), skate + day + at(20.009999, 20), day + at(20.01, 20),
	})
}

// Each square of each cell on each day was once a key, and all were saved.
func TestMonthlyCellsLeaveFewMarks(t *testing.T) {
	s := newScene(t, skates)
	var edits []string
	for i := range 100 {
		edits = append(edits, put(fmt.Sprint(i), fmt.Sprintf(`"scientificName":"Dipturus","eventDate":"%d-05",`+
			`"footprintWKT":"POLYGON((9 9,9.25 9,9.25 9.25,9 9.25,9 9))"`, 1900+i)))
	}
	s.commit(edits...)
	s.publish()
	if s.commit(put("apart", `"n":1`)); s.publish().Read != 1 {
		t.Error("the marks were too many to keep")
	}
}

func TestAnEmbargoHoldsWhateverItsHaulsAreCalled(t *testing.T) {
	s := newScene(t, "withhold: [{dataset: 'Skua, 2026'}]")
	const held = `,"datasetName":"Skua 2026"`
	rows := `{"occurrenceID":"titled",` + at("Gadus", "1", 1, held) + "}\n" + `{"occurrenceID":"blank",` + at("Molva", "1", 1, "") + "}"
	must(s.source.Import(s.Context(), strings.NewReader(rows), tidewater.ImportOptions{Message: tidewater.Credit{Title: "All our cruises"}.Message("")}))
	s.commit(put("deleted", at("Gadus", "2", 2, held)), put("moved", at("Gadus", "3", 3, held+`,"datasetID":"4711"`)))
	s.commit(`{"op":"delete","id":"deleted"}`, `{"op":"patch","id":"moved","set":{"eventID":"9","eventDate":"2020-01-01"}}`)
	s.exactOf([]string{`"datasetName":"Petrel, 2026"`}, []string{
		`"eventID":"2"`, `"eventID":"1","datasetName":"NA"`, `"datasetName":"Skua, 2026, Petrel 2026"`,
		`"datasetName":"Petrel / Skua 2026"`, `"dwc:DatasetName":"Skua 2026"`,
	})
	s.commit(put("by its other name", `"datasetID":"4711"`))
	s.publish()
	s.commit(put("at its former place", at("Molva", "", 3, "")))
	s.publish()
	s.wantExact("r000")
}

func TestAHaulHasOnePublicID(t *testing.T) {
	s := newScene(t, "withhold: [{fields: [recordedBy]}]")
	s.commit(put("a", `"eventID":"Olsen-1","recordedBy":"Kari Olsen"`), put("b", `"eventID":"Olsen-1","recordedBy":"Per Berg"`))
	s.publish()
	s.commit(put("c", `"eventID":"Olsen-1"`))
	s.publish()
	if all := s.records(s.public); len(all) != 3 || all[0].Get("eventID").Str != all[2].Get("eventID").Str {
		t.Errorf("it shows %v", all)
	}
	s.neverGiven("Olsen")
}

func TestKnownBugASpeciesThatTheClassificationLacksIsGeneralizedToItsGenus(t *testing.T) {
	knownbug.Expect(t, "is published as Larus", func(t *testing.T) {
		s := newScene(t, skates)
		s.taxa("1,Larus,,", "2,Larus fuscus,1,")
		s.commit(put("a", named("Larus marinus")[0]+`,"eventRemarks":"a Dipturus"`))
		s.publish()
		if got := s.records(s.public)[0].Get("scientificName").Str; got != "Larus marinus" {
			t.Errorf("it is published as %s", got)
		}
	})
}
