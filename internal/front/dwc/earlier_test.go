package dwc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/test/knownbug"
)

// idsMadeOfDates returns the ids that rows of the events "cruise" and "haul" get from their species and dates.
func idsMadeOfDates(t *testing.T, rows string) string {
	events := writeFile(t, "events.csv", "eventID,eventDate,year,month,day\ncruise,2020-03-01/2020-03-20,,,\nhaul,,2020,4.0,9\n")
	records, _ := converted(t, writeFile(t, "log.csv", "eventID,scientificName,year,month,day\n"+rows), Options{Events: events, IDColumns: []string{"scientificName", "eventDate"}})
	for i, record := range records {
		records[i] = parseObject(nil, record).text(idField)
	}
	return strings.Join(records, " ")
}

func TestAnIDThatWasMadeOfAnEventsDateStays(t *testing.T) {
	const earlier = "log:Cod:2020-03-01/2020-03-20 log:Sole:2020-03-01/2020-03-20 log:Ling:2020-03-09"
	if got := idsMadeOfDates(t, "cruise,Cod,2020,3.0,4.0\ncruise,Sole,2020.0,4.0,\nhaul,Ling,,3,\n"); got != earlier {
		t.Errorf("the ids are %s, and were %s", got, earlier)
	}
}

// Earlier builds could not read the row's month, so the row took the haul's date, and no year from its parent.
func TestAnIDGetsNoPartOfADateThatItDidNotHave(t *testing.T) {
	events := writeFile(t, "events.csv", "eventID,parentEventID,eventDate,year,month\ncruise,,,2020,\nhaul,cruise,2020-04-09,,\n")
	got, _ := converted(t, writeFile(t, "log.csv", "eventID,scientificName,month\nhaul,Cod,3.0\n"), Options{Events: events, IDColumns: []string{"month", "year"}})
	if id := parseObject(nil, got[0]).text(idField); id != "log:3.0:" {
		t.Errorf("the id is %s", id)
	}
}

func TestRowsThatTheOldestBuildsImportedUnderAWrongDateAreNotDoubled(t *testing.T) {
	const id = "log:Cod:2020-03-01/2020-03-20"
	const oldest = `{"occurrenceID":"` + id + `","eventID":"cruise","scientificName":"Cod","year":2020,"month":3,"day":4,"eventDate":"2020-03-01/2020-03-20"}`
	events := writeFile(t, "events.csv", "eventID,eventDate\ncruise,2020-03-01/2020-03-20\n")
	bring := func(p *tidewater.Peer, rows string) error {
		path := writeFile(t, "log.csv", "eventID,scientificName,year,month,day\n"+rows)
		_, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, Options{Events: events, IDColumns: []string{"scientificName", "eventDate"}})
		return err
	}
	const rows = "cruise,Ling,2020,3,5\ncruise,Cod,2020,3,4\n"
	p := newPeer(t, oldest)
	if err := bring(p, rows); !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), ":2020-03-01/2020-03-20") {
		t.Fatalf("importing the row again gives %v", err)
	}
	_, err := p.Commit(t.Context(), strings.NewReader(`{"op":"delete","id":"`+id+`"}`), tidewater.CommitOptions{})
	must(t, err)
	must(t, bring(p, rows))

	// A row without a date of its own has that id rightly. And rows that have been doubled already can still be corrected.
	p = newPeer(t)
	must(t, bring(p, "cruise,Cod,,,\n"))
	must(t, bring(p, rows))
	_, err = p.Import(t.Context(), strings.NewReader(oldest), tidewater.ImportOptions{})
	must(t, err)
	must(t, bring(p, rows))
}

func TestAnIDColumnThatTheFileLacksIsRefused(t *testing.T) {
	table := writeFile(t, "log.csv", "scientificName,eventID,haul,tray\nCod,e,1,\n")
	events := writeFile(t, "events.csv", "eventID,station,year\ne,7,2020\n")
	list := writeFile(t, "log.json", `[{"haul":1},{"haul":2,"tray":"x"}]`)
	for _, c := range []struct{ path, columns, id string }{
		{table, "haul,statoin", ""}, {list, "haul,trey", ""},
		{table, "haul,station", "log:1:7"}, {table, "haul,tray", "log:1:"}, {table, "haul,", "log:1:"},
		{table, "haul,scientificname,eventDate", "log:1:Cod:2020"}, {list, "haul,tray", "log:1:"},
		{writeFile(t, "log.csv", "occurrenceID\na\n"), "haul,tray", `"a"`},
	} {
		var got strings.Builder
		_, err := Convert(t.Context(), c.path, Options{Events: events, IDColumns: strings.Split(c.columns, ",")}, &got)
		if errors.Is(err, op.ErrBadInput) != (c.id == "") || !strings.Contains(got.String(), c.id) {
			t.Errorf("%s gives %s, %v", c.columns, &got, err)
		}
	}
}

func TestEmptyLinesNeitherHideARecordNorMakeOneOfTheHeadings(t *testing.T) {
	archive := func(table string) string {
		return writeFile(t, "a.zip", zipped(t, map[string]string{"o.txt": table, "meta.xml": `<archive><core rowType="Occurrence" ignoreHeaderLines="2">` +
			`<files><location>o.txt</location></files><field index="0" term="occurrenceID"/><field index="1" term="genus"/><field index="2" term="taxonRank"/></core></archive>`}))
	}
	if _, err := Convert(t.Context(), archive("occurrenceID,genus,taxonRank\n\na,Gadus,genus\nb,Molva,genus\n"), Options{}, io.Discard); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("a record of the rank genus passes for headings: %v", err)
	}
	got, _ := converted(t, archive("\nSurvey\noccurrenceID,genus,taxonRank\na,Gadus,genus\n"), Options{})
	wantRecords(t, got, `{"occurrenceID":"a","genus":"Gadus","taxonRank":"genus"}`)
}

func TestAZipOfSeveralArchivesIsRefused(t *testing.T) {
	const meta = `<archive><core rowType="Occurrence"><files><location>o.txt</location></files><field index="0" term="occurrenceID"/></core></archive>`
	for _, c := range []struct {
		files   map[string]string
		refused bool
	}{
		{map[string]string{"2020/meta.xml": meta, "2020/o.txt": "a\n", "2021/meta.xml": meta, "2021/o.txt": "b\n"}, true},
		{map[string]string{"2020/meta.xml": meta, "2020/o.txt": "a\n"}, false},
		{map[string]string{"meta.xml": meta, "o.txt": "a\n", "old/meta.xml": meta, "older/meta.xml": meta}, false},
	} {
		if _, err := Convert(t.Context(), writeFile(t, "a.zip", zipped(t, c.files)), Options{}, io.Discard); errors.Is(err, op.ErrBadInput) != c.refused {
			t.Errorf("%q: %v", c.files, err)
		}
	}
}

const oldestCod = `{"occurrenceID":"log:Cod:2020-03-01/2020-03-20","eventID":"cruise","scientificName":"Cod","year":2020,"month":3,"day":4,"eventDate":"2020-03-01/2020-03-20"}`

func TestSuchRowsAreNotDoubledEitherIfAllHaveChangedSince(t *testing.T) {
	events := writeFile(t, "events.csv", "eventID,eventDate\ncruise,2020-03-01/2020-03-20\n")
	bring := func(p *tidewater.Peer, rows string) error {
		path := writeFile(t, "log.csv", "eventID,scientificName,year,month,day,sex\n"+rows)
		_, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, Options{Events: events, IDColumns: []string{"scientificName", "eventDate"}})
		return err
	}
	if err := bring(newPeer(t, oldestCod), "cruise,Ling,2020,3,5,male\ncruise,Cod,2020,3,4,male\n"); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("importing the row with one more column gives %v", err)
	}
	p := newPeer(t) // in which it has been doubled already
	must(t, bring(p, "cruise,Cod,2020,3,4,male\n"))
	_, err := p.Import(t.Context(), strings.NewReader(oldestCod), tidewater.ImportOptions{})
	must(t, err)
	must(t, bring(p, "cruise,Cod,2020,3,4,female\n"))
}

func TestSuchRowsAreFoundBehindManyNewOnes(t *testing.T) {
	events := writeFile(t, "events.csv", "eventID,eventDate\ncruise,2020-03-01/2020-03-20\n")
	path := writeFile(t, "log.csv", "eventID,scientificName,year,month,day,sex\n"+strings.Repeat("cruise,Ling,2020,3,5,male\n", 200)+"cruise,Cod,2020,3,4,male\n")
	if _, err := Import(t.Context(), newPeer(t, oldestCod), path, tidewater.ImportOptions{}, Options{Events: events, IDColumns: []string{"scientificName", "eventDate"}}); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("importing the rows gives %v", err)
	}
}

// voyage returns a boat of an atlas that has oldestCod, and a function that has it sail.
func voyage(t *testing.T) (boat *tidewater.Peer, sail func()) {
	station, err := tidewater.Init(t.TempDir(), 8, tidewater.Options{})
	must(t, err)
	_, err = station.Import(t.Context(), strings.NewReader(oldestCod), tidewater.ImportOptions{})
	must(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	must(t, station.Serve(l, tidewater.ServeOptions{}))
	token, err := station.Invite(t.Context(), "boat")
	must(t, err)
	boat, err = tidewater.Join(t.Context(), t.TempDir(), token, l.Addr().String(), tidewater.Options{CacheBytes: 1})
	must(t, err)
	t.Cleanup(func() { boat.Close() })
	return boat, func() { must(t, station.Close()) }
}

// bringDated imports rows of a cruise that have their own dates.
func bringDated(t *testing.T, p *tidewater.Peer, idColumns, rows string) error {
	events := writeFile(t, "events.csv", "eventID,eventDate\ncruise,2020-03-01/2020-03-20\n")
	path := writeFile(t, "log.csv", "eventID,scientificName,year,month,day,sex\n"+rows)
	_, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, Options{Events: events, IDColumns: strings.Split(idColumns, ",")})
	return err
}

func TestABoatAtSeaDoesNotDoubleRowsThatTheOldestBuildsImportedUnderAWrongDate(t *testing.T) {
	t.Parallel()
	boat, sail := voyage(t)
	sail()
	if err := bringDated(t, boat, "scientificName,eventDate", "cruise,Cod,2020,3,4,\n"); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("importing the row at sea gives %v", err)
	}
	if status, err := boat.Status(t.Context()); err != nil || status.Pending > 0 {
		t.Errorf("it has %d commits: %v", status.Pending, err)
	}
	must(t, bringDated(t, boat, "scientificName,year,month,day", "cruise,Ling,2020,3,4,\n"))
}

func TestRowsWithIDsOfTheirOwnDatesAreAddedToAndCorrectedAtSea(t *testing.T) {
	t.Parallel()
	boat, sail := voyage(t)
	must(t, bringDated(t, boat, "scientificName,eventDate", "cruise,Ling,2020,3,4,\n"))
	sail()
	_, err := boat.Collect(t.Context()) // which empties the cache
	must(t, err)
	must(t, bringDated(t, boat, "scientificName,eventDate", "cruise,Sole,2020,3,5,\ncruise,Ling,2020,3,4,\n"))
	must(t, bringDated(t, boat, "scientificName,eventDate", "cruise,Sole,2020,3,5,male\ncruise,Ling,2020,3,4,male\n"))
}

func TestKnownBugNewRowsWhoseIDsTheOldestBuildsMadeOtherwiseWaitForPort(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "can't be checked", func(t *testing.T) {
		boat, sail := voyage(t)
		sail()
		if err := bringDated(t, boat, "scientificName,eventDate", "cruise,Ling,2020,3,4,\n"); err != nil {
			t.Error(err)
		}
	})
}

func TestSuchRowsAreNotDoubledBesideOneThatWasImportedSince(t *testing.T) {
	const ids, ling = "scientificName,eventDate", "cruise,Ling,2020,3,5,\n"
	for _, cod := range []string{"cruise,Cod,2020,3,4,\n", "cruise,Cod,2020,3,4,male\n"} {
		p := newPeer(t, oldestCod)
		must(t, bringDated(t, p, ids, ling))
		if err := bringDated(t, p, ids, cod+ling); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("importing the whole log gives %v", err)
		}
	}

	// A row that was doubled, and whose new record has been deleted, is left out.
	p := newPeer(t)
	must(t, bringDated(t, p, ids, "cruise,Cod,2020,3,4,\n"))
	_, err := p.Commit(t.Context(), strings.NewReader(`{"op":"put","doc":`+oldestCod+"}\n"+`{"op":"delete","id":"log:Cod:2020-03-04"}`), tidewater.CommitOptions{})
	must(t, err)
	must(t, bringDated(t, p, ids, "cruise,Cod,2020,3,4,\n"+ling))
}

func TestSuchRowsAreNotDoubledAfterManyNewOnes(t *testing.T) {
	var rows string
	for n := range 2*maxRenamed/900_000 + 2 {
		rows += fmt.Sprintf("cruise,Ling%d,2020,3,5,%s\n", n, strings.Repeat("x", 900_000))
	}
	p := newPeer(t, oldestCod)
	if err := bringDated(t, p, "scientificName,eventDate", rows+"cruise,Cod,2020,3,4,\n"); err == nil || !strings.Contains(err.Error(), "there twice") {
		t.Errorf("importing the whole log gives %v", err)
	}
	must(t, bringDated(t, p, "scientificName,eventDate", rows))
}

func TestKnownBugSuchRowsAreDoubledAtSeaBesideOneThatTheBoatHasImportedSince(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "there twice", func(t *testing.T) {
		boat, sail := voyage(t)
		must(t, bringDated(t, boat, "scientificName,eventDate", "cruise,Ling,2020,3,4,\n"))
		sail()
		_, err := boat.Collect(t.Context()) // which empties the cache
		must(t, err)
		if bringDated(t, boat, "scientificName,eventDate", "cruise,Cod,2020,3,4,\ncruise,Ling,2020,3,4,\n") == nil {
			t.Error("the cod is there twice")
		}
	})
}

// The first batch passes at sea, as the boat has imported it. See journal/bugs/old-ids-doubled-late-in-a-file.md.
func TestKnownBugSuchRowsAreDoubledAtSeaIfTheyComeLateInAFile(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "there twice", func(t *testing.T) {
		const ids = "scientificName,eventDate"
		var rows string
		for n := range maxRenamed/900_000 + 1 {
			rows += fmt.Sprintf("cruise,Ling%d,2020,3,5,%s\n", n, strings.Repeat("x", 900_000))
		}
		boat, sail := voyage(t)
		must(t, bringDated(t, boat, ids, rows))
		sail()
		_, err := boat.Collect(t.Context()) // which empties the cache
		must(t, err)
		if bringDated(t, boat, ids, rows+"cruise,Cod,2020,3,4,\n") == nil {
			t.Error("the cod is there twice")
		}
	})
}

// aSilentShore notes how long a Get would have waited.
type aSilentShore struct {
	tidewater.DB
	waited time.Duration
}

func (s *aSilentShore) Get(ctx context.Context, _, _ string) (tidewater.Record, error) {
	s.waited += op.Timeout(ctx)
	return tidewater.Record{}, op.ErrUnreachable
}

func TestSuchRowsAreRefusedAtSeaWithoutAnotherWait(t *testing.T) {
	db := new(aSilentShore)
	if err := new(renamed).checkAtSea(t.Context(), db); !errors.Is(err, op.ErrUnreachable) || db.waited == 0 || db.waited > 100*time.Millisecond {
		t.Errorf("it gives %v after %v", err, db.waited)
	}
}

func (s *aSilentShore) Import(ctx context.Context, _ io.Reader, _ tidewater.ImportOptions) (res tidewater.ImportResult, _ error) {
	s.waited += op.Timeout(ctx)
	res.Records, res.Unchecked = 1, 1
	return res, nil
}

func TestLaterBatchesOfSuchRowsDoNotWaitForPeersAgain(t *testing.T) {
	db, k := new(aSilentShore), renamed{rows: 1, later: true}
	ctx := op.WithTimeout(t.Context(), time.Hour)
	must(t, k.check(ctx, db))
	db.waited = 0
	if must(t, k.check(ctx, db)); db.waited == 0 || db.waited > 100*time.Millisecond {
		t.Errorf("the next batch waits for %v", db.waited)
	}
}
