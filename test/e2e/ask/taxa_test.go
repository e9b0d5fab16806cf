package ask_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	. "tidewater"
	. "tidewater/test/harness"
)

// taxaOf turns rows of "id|parent|accepted|name" into NDJSON.
func taxaOf(rows ...string) io.Reader {
	var lines bytes.Buffer
	for _, row := range rows {
		c := strings.Split(row, "|")
		fmt.Fprintf(&lines, `{"taxonID":%q,"parentNameUsageID":%q,"acceptedNameUsageID":%q,"scientificName":%q}`+"\n", c[0], c[1], c[2], c[3])
	}
	return &lines
}

var animals = []string{
	"1|||Animalia", "2|1||Mollusca", "3|2||Mytilidae", "4|3||Mytilus", "5|4||Mytilus edulis Linnaeus, 1758", "6|4|5|Perna ungulina",
	"7|1||Chordata", "8|7||Gadus", "9|8||Gadus morhua",
}

func seen(id, name string, longitude int) string {
	return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"scientificName":%q,"decimalLongitude":%d,"decimalLatitude":1}}`, id, name, longitude)
}

// finds checks the ids of an answer, by the indexes and by a scan.
func finds(t *testing.T, p *TestPeer, q Query, want ...string) {
	t.Helper()
	for _, q.Scan = range []bool{false, true} {
		if got := idsOf(Must(p.Ask(Patient, q))); !slices.Equal(got, want) {
			t.Errorf("%+v finds %q, want %q", q, got, want)
		}
	}
}

func idsOf(lines []string) (ids []string) {
	for _, line := range lines {
		ids = append(ids, gjson.Get(line, "occurrenceID").Str)
	}
	return ids
}

func inTaxon(name, root string) Query {
	return Query{Filter: Filter{Taxon: []string{name}}, Root: root}
}

func TestTaxaAreVersioned(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	boat := f.Join("boat")
	boat.MustCommit(seen("mussel", "Mytilus edulis", 1), seen("synonym", "Perna ungulina", 1), seen("cod", "Gadus morhua", 1))
	before := boat.MustSync().Root
	Must(boat.ImportTaxa(Patient, taxaOf(animals...), TaxaOptions{}))
	finds(t, boat, inTaxon("Mollusca", ""), "mussel", "synonym")
	classified := boat.MustSync().Root

	moved := append(slices.Clone(animals[:5]), "8|2||Gadus")
	second := Must(boat.ImportTaxa(Patient, taxaOf(moved...), TaxaOptions{}))
	if second.Taxa != 6 || second.Changed != 5 { // three are gone, one has moved, and one has lost its synonym
		t.Errorf("the second import: %+v", second)
	}
	finds(t, boat, inTaxon("Mollusca", ""), "cod", "mussel")
	boat.MustSync()

	reader := f.Join("reader")
	finds(t, reader, inTaxon("Mollusca", ""), "cod", "mussel")
	finds(t, reader, inTaxon("Mollusca", classified), "mussel", "synonym")
	if _, err := reader.Ask(Patient, inTaxon("Mollusca", before)); !errors.Is(err, ErrBadInput) {
		t.Errorf("before there was a classification, the phylum gives %v", err)
	}
	boat.MustCommit(`{"op":"patch","id":"cod","set":{"sex":"f"}}`, seen("other", "Aus bus", 1))
	var changed, pending bytes.Buffer
	Must(boat.DiffWith(Patient, DiffQuery{From: classified, Filter: inTaxon("Mollusca", "").Filter}, &changed))
	Check(t, boat.Pending(Patient, inTaxon("Mollusca", "").Filter, &pending))
	for _, lines := range []string{changed.String(), pending.String()} {
		if ids := gjson.Get(lines, "..#.id").Raw; ids != `["cod"]` {
			t.Errorf("the edited molluscs are %s", ids)
		}
	}

	Must(boat.Revert(Patient, RevertOptions{Root: second.Root}))
	finds(t, boat, inTaxon("Mollusca", ""), "mussel", "synonym")
	if again := Must(boat.ImportTaxa(Patient, taxaOf(animals...), TaxaOptions{})); again.Changed != 0 {
		t.Errorf("the same classification again changes %d names", again.Changed)
	}
}

func TestTaxaAreNoRecords(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(10)
	a, b := f.Join("boat"), f.Join("boat")
	Must(a.ImportTaxa(Patient, taxaOf(animals...), TaxaOptions{}))
	Must(b.ImportTaxa(Patient, taxaOf("1|||Biota", "2|1||Mollusca"), TaxaOptions{}))
	hidden := func(p *TestPeer) {
		t.Helper()
		var out bytes.Buffer
		Check(t, errors.Join(p.Pending(Patient, Filter{}, &out), p.Diff(Patient, f.Loaded, "", &out), p.Conflicts(Patient, "", &out)))
		if count := Must(p.Query(Patient, Query{Count: true}, &out)).Records; out.Len() > 0 || count != 10 || len(p.All("")) != 10 {
			t.Errorf("there are %d records, and it lists %s", count, &out)
		}
	}
	hidden(a)
	a.MustSync()
	if n := b.MustSync().Conflicts; n != 0 {
		t.Errorf("the sync names %d conflicts", n)
	}
	hidden(b)
	if v := Must(f.Stations[0].Verify(Patient, "", VerifyOptions{})); !v.OK || v.Records != 10 {
		t.Errorf("verify: %+v", v)
	}
	_, err := a.Commit(Patient, strings.NewReader("{\"op\":\"delete\",\"id\":\"\U0010FFFFtaxon:mollusca\"}"), CommitOptions{})
	if !errors.Is(err, ErrBadInput) {
		t.Errorf("an edit of a taxon: %v", err)
	}
}

func TestTaxaAreRescued(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	stranded, rescuer := f.Join("boat"), f.Join("boat")
	stranded.MustCommit(seen("mussel", "Mytilus edulis", 1))
	Must(stranded.ImportTaxa(Patient, taxaOf(animals...), TaxaOptions{}))
	var file bytes.Buffer
	Check(t, stranded.PendingEdits(Patient, Filter{}, &file))
	Must(rescuer.Commit(Patient, &file, CommitOptions{}))
	rescuer.MustSync()
	finds(t, f.Join("reader"), inTaxon("Mollusca", ""), "mussel")
}

func TestTaxaOfKeptAreas(t *testing.T) {
	t.Parallel()
	for _, keepsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("keeps_first_", keepsFirst), func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 8)
			const others, nameBytes = 20_000, otherTaxonBytes
			station, rows := f.Stations[0], withOtherTaxa(others)
			station.MustCommit(seen("mussel", "Mytilus edulis", 1), seen("cod", "Gadus morhua", 1))
			station.MustSync()
			boat := f.Join("boat")
			if keepsFirst {
				Must(boat.Keep(Patient, West))
			}
			Must(station.ImportTaxa(Patient, taxaOf(rows...), TaxaOptions{}))
			received := boat.Received(func() {
				if boat.MustSync(); !keepsFirst {
					Must(boat.Keep(Patient, West))
				}
			})
			if received > others*nameBytes/4 {
				t.Errorf("the boat received %d bytes for two names", received)
			}
			station.MustCommit(seen("new", fmt.Sprintf("N%x", Noise(7, nameBytes)), 2))
			station.MustSync()
			boat.MustSync()
			dropCache(boat)
			f.CutOff(true)
			for taxon, want := range map[string][]string{"mollusca": {"mussel", "new"}, "Perna ungulina": {"mussel"}, "Porifera": nil} {
				lines, err := boat.Ask(Hasty, Query{Filter: Filter{BBox: West.BBox, Taxon: []string{taxon}}})
				if err != nil || !slices.Equal(idsOf(lines), want) {
					t.Errorf("at sea, %s finds %q, %v", taxon, idsOf(lines), err)
				}
			}
			boat.MustCommit(seen("stranger", fmt.Sprintf("N%x", Noise(9, nameBytes)), 2))
			if _, err := boat.Ask(Hasty, Query{Filter: Filter{BBox: West.BBox, Taxon: []string{"Mollusca"}}}); !errors.Is(err, ErrUnreachable) {
				t.Errorf("with a name whose place is not aboard: %v", err)
			}
		})
	}
}

// dropCache leaves a boat only what it keeps.
func dropCache(boat *TestPeer) {
	o := boat.Options()
	o.CacheBytes = 1
	boat.Reopen(o)
	boat.MustCollect()
}
