package ask_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// A survey makes random records and filters. Records with close numbers have much in common, as real ones do.
type survey struct{ *rand.Rand }

func newSurvey(seed uint64) survey { return survey{rand.New(rand.NewPCG(seed, 0))} }

func idOf(n int) string { return fmt.Sprintf("r%05d", n) }

func pick[T any](s survey, choices ...T) T { return choices[s.IntN(len(choices))] }

func (s survey) name() string {
	return pick(s, "Mytilus edulis", "Mytilus edulis Linnaeus, 1758", "Mytilus sp.", "Perna ungulina", "Gadus morhua", "Gadus Ogac", "Aus bus")
}

func (s survey) put(n int) string {
	doc := map[string]any{
		"scientificName": fmt.Sprint("Other ", s.IntN(50)), "datasetName": fmt.Sprint("set", n/150), "eventID": fmt.Sprint("haul", n/10),
		"parentEventID": fmt.Sprint("cruise", n/100), "minimumDepthInMeters": n/20 + s.IntN(5), "sex": pick(s, "f", "m"),
		"individualCount": s.IntN(200), "eventDate": fmt.Sprintf("%d-%02d/P40D", 2000+n/200, 1+s.IntN(12)),
		"decimalLongitude": s.IntN(360) - 180, "decimalLatitude": s.IntN(20), "tag": Noise(s.Int(), NoiseBytes),
	}
	if s.IntN(25) == 0 {
		doc["scientificName"] = s.name()
	} else if s.IntN(100) == 0 {
		doc["scientificName"], doc["family"] = nil, "Mytilidae"
	}
	if s.IntN(20) == 0 {
		doc[pick(s, "datasetName", "eventDate", "decimalLatitude", "minimumDepthInMeters")] = nil
	}
	doc["occurrenceID"] = idOf(n)
	return string(Must(json.Marshal(map[string]any{"op": "put", "doc": doc})))
}

func (s survey) load(f *Fleet, n int) (root string) {
	var puts []string
	for i := range n {
		puts = append(puts, s.put(i))
	}
	f.Stations[0].MustCommit(puts...)
	return f.Stations[0].MustSync().Root
}

// edit changes some of the records from 0 to n so that they leave and enter filters, and adds a few.
func (s survey) edit(p *TestPeer, n int) {
	var edits []string
	for _, i := range s.Perm(n + n/20)[:60] {
		switch change := s.IntN(3); {
		case change == 0 || !p.Has(idOf(i)):
			edits = append(edits, s.put(i))
		case change == 1:
			edits = append(edits, fmt.Sprintf(`{"op":"delete","id":%q}`, idOf(i)))
		default:
			edits = append(edits, fmt.Sprintf(`{"op":"patch","id":%q,"set":{"scientificName":%q,"datasetName":"set1"}}`, idOf(i), s.name()))
		}
	}
	p.MustCommit(edits...)
}

func (s survey) filter() (f Filter) {
	for range s.IntN(3) + s.IntN(2) {
		s.narrow(&f)
	}
	return f
}

// narrow adds a condition, or leaves the filter as it is.
func (s survey) narrow(f *Filter) {
	switch part := s.IntN(10); {
	case part <= 1 && f.Taxon == nil:
		f.Taxon = []string{pick(s, "Mollusca", "mytilidae", "Mytilus", "Perna ungulina", "gadus morhua", "Animalia", "Porifera")}
	case part == 2 && f.Dataset == nil:
		f.Dataset = []string{"set1", fmt.Sprint("set", s.IntN(12))}[s.IntN(2):]
	case part == 3 && f.Event == "":
		f.Event = pick(s, "cruise", "haul") + fmt.Sprint(s.IntN(16))
	case part == 4 && f.MinDepth == "":
		depth := s.IntN(80)
		f.MinDepth, f.MaxDepth = fmt.Sprint(depth), fmt.Sprint(depth+s.IntN(9))
	case part == 5 || part == 6:
		f.Where = append(slices.Clip(f.Where), pick(s, "sex=f", "individualCount>=195", "individualCount=7", "datasetName!=set1",
			"_absent=true", "_absent=false", "_placed=false", "_during=2003-02/2003-03"))
	case part == 7 && f.BBox == "":
		f.BBox = fmt.Sprintf("%d,0,%d,15", s.IntN(360)-180, s.IntN(360)-180)
	case part == 8 && f.From == "":
		f.From = fmt.Sprint(2000 + s.IntN(7))
	case part == 9 && f.IDFrom == "" && s.IntN(2) == 0:
		f.IDFrom = idOf(s.IntN(1000))
	case part == 9 && f.Species == nil:
		f.Species = []string{s.name()}
	}
}

// agreesWithScan checks p's count, summary, pages and records against a scan by judge.
func agreesWithScan(t *testing.T, p, judge *TestPeer, q Query) {
	t.Helper()
	count, err := p.Query(Patient, Query{Filter: q.Filter, Root: q.Root, Count: true}, io.Discard)
	if errors.Is(err, ErrBadInput) { // a word may be an author, or no classification has the taxon
		if _, errScan := judge.Ask(Patient, Query{Filter: q.Filter, Root: q.Root, Scan: true}); !errors.Is(errScan, ErrBadInput) {
			t.Errorf("%+v gives %v, and a scan %v", q, err, errScan)
		}
		if !q.StatedOnly {
			q.StatedOnly = true
			agreesWithScan(t, p, judge, q)
		}
		return
	} else if err != nil {
		t.Fatalf("%+v: %v", q, err)
	}
	q.Root = count.Root
	want := Must(judge.Ask(Patient, Query{Filter: q.Filter, Root: q.Root, Scan: true}))
	if count.Records != int64(len(want)) {
		t.Errorf("%+v counts %d, and a scan %d", q, count.Records, len(want))
	}
	var groups, scanned, pages bytes.Buffer
	by := []string{"year", "datasetName"}
	Must(p.Summary(Patient, SummaryQuery{Filter: q.Filter, Root: q.Root, By: by}, &groups))
	Must(judge.Summary(Patient, SummaryQuery{Filter: q.Filter, Root: q.Root, By: by, Scan: true}, &scanned))
	if groups.String() != scanned.String() {
		t.Errorf("%+v sums up to\n%sand a scan to\n%s", q, &groups, &scanned)
	}
	for page, more := (Query{Filter: q.Filter, Root: q.Root, Limit: count.Records/4 + 1}), true; more; more = page.After != "" {
		page.After = Must(p.Query(Patient, page, &pages)).Next
	}
	paged := idsOf(slices.Sorted(strings.Lines(pages.String())))
	if got := Must(p.Ask(Patient, q)); !slices.Equal(got, want) || !slices.Equal(paged, idsOf(want)) {
		t.Errorf("%+v finds %d records, %d in pages, and a scan %d", q, len(got), len(paged), len(want))
	}
}

// judgeOf returns a boat that has p's pending commits, so that p itself need never read all the documents.
func judgeOf(f *Fleet, p *TestPeer) *TestPeer {
	judge := f.Join("boat")
	judge.MustSync()
	var file bytes.Buffer
	Must(p.SyncToFile(Patient, &file))
	Must(judge.SyncFromFile(Patient, &file))
	judge.All("")
	return judge
}

func TestRandomFilters(t *testing.T) {
	t.Parallel()
	const records = 1500
	for _, c := range []struct{ stations, lost int }{{1, 0}, {3, 2}, {6, 0}, {6, 2}} {
		t.Run(fmt.Sprintf("%d_stations_%d_lost", c.stations, c.lost), func(t *testing.T) {
			t.Parallel()
			f, s := NewFleet(t, c.stations, 6), newSurvey(uint64(10*c.stations+c.lost))
			roots := []string{"", "", s.load(f, records)}
			Must(f.Stations[0].ImportTaxa(Patient, taxaOf(animals...), TaxaOptions{}))
			s.edit(f.Stations[0], records)
			roots = append(roots, f.Stations[0].MustSync().Root)
			f.AwaitAllCopies()
			boat := f.Join("boat")
			boat.MustSync()
			s.edit(boat, records)
			judge := judgeOf(f, boat)
			Stop(f.Stations[c.stations-c.lost:]...)
			for i := range 48 {
				if i%3 == 0 {
					dropCache(boat)
				}
				agreesWithScan(t, boat, judge, Query{Filter: s.filter(), Root: pick(s, roots...)})
			}
			agreesWithScan(t, f.Stations[0], judge, Query{Filter: Filter{Taxon: []string{"Mollusca"}}})
		})
	}
}

func TestRandomKeptFilters(t *testing.T) {
	t.Parallel()
	const records = 1500
	f, s := NewFleet(t, 3, 6), newSurvey(1)
	s.load(f, records)
	Must(f.Stations[0].ImportTaxa(Patient, taxaOf(animals...), TaxaOptions{}))
	f.Stations[0].MustSync()
	filters := []Filter{{Taxon: []string{"Mollusca"}}, {Taxon: []string{"gadus morhua"}}, {Dataset: []string{"set1"}}}
	for range 12 {
		filter := s.filter()
		if _, err := f.Stations[0].Ask(Patient, Query{Filter: filter, Scan: true}); !errors.Is(err, ErrBadInput) {
			filters = append(filters, filter)
		}
	}
	var keepers, prefetchers []*TestPeer
	for _, filter := range filters {
		boat := f.Join("boat")
		boat.MustSync()
		Must(boat.Keep(Patient, filter))
		keepers, prefetchers = append(keepers, boat), append(prefetchers, f.Join("boat"))
	}
	s.edit(f.Stations[0], records)
	f.Stations[0].MustSync()
	judge := f.Join("reader")
	judge.MustSync()
	Must(judge.Keep(Patient, Filter{}))
	for i, filter := range filters {
		keepers[i].MustSync()
		dropCache(keepers[i])
		Must(prefetchers[i].Sync(Patient, SyncOptions{Filter: &filter}))
	}
	f.CutOff(true)
	for i, filter := range filters {
		agreesWithScan(t, keepers[i], judge, Query{Filter: filter})
		if size := Must(keepers[i].Measure(Patient, filter)); !size.Aboard {
			t.Errorf("%+v is kept, but not said to be aboard", filter)
		}
		agreesWithScan(t, prefetchers[i], judge, Query{Filter: filter})
		for range 3 {
			s.narrow(&filter)
			agreesWithScan(t, keepers[i], judge, Query{Filter: filter})
		}
	}
}
