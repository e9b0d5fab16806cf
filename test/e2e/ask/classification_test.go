package ask_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestKnownBugAClassifiedFamilyWithItsAuthorFindsNothing(t *testing.T) {
	t.Parallel()
	for name, taxon := range map[string]string{"bare": "Inachidae MacLeay", "two_words": "Inachidae Mac Leay, 1838"} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, `with its author, the family finds \[\], <nil>`, func(t *testing.T) {
				station := NewFleet(t, 1, 4).Stations[0]
				Must(station.ImportTaxa(Patient, taxaOf("1|||Inachidae", "2|1||Inachus"), TaxaOptions{}))
				station.MustCommit(seen("crab", "Inachus dorsettensis", 1))
				station.MustSync()
				mustFind(t, station, "Inachidae", "crab")
				lines, err := station.Ask(Patient, inTaxon(taxon, ""))
				if !errors.Is(err, ErrBadInput) && (err != nil || len(lines) != 1) {
					t.Errorf("with its author, the family finds %q, %v; want the crab, or a refusal", idsOf(lines), err)
				}
			})
		})
	}
}

// mustFind ends a test whose set-up has not put just some records in a taxon.
func mustFind(t *testing.T, p *TestPeer, taxon string, want ...string) {
	t.Helper()
	if finds(t, p, inTaxon(taxon, ""), want...); t.Failed() {
		t.FailNow()
	}
}

func TestKnownBugAnUnclassifiedFamilyGivesAPart(t *testing.T) {
	t.Parallel()
	cods := ofTaxon("Gadidae")
	for name, count := range map[string]func(boat *TestPeer, before string) (int64, error){
		"query": func(boat *TestPeer, _ string) (int64, error) {
			r, err := boat.Query(Patient, Query{Filter: cods}, io.Discard)
			return r.Records, err
		},
		"keep": func(boat *TestPeer, _ string) (int64, error) {
			r, err := boat.Keep(Patient, cods)
			return r.Records, err
		},
		"diff": func(boat *TestPeer, before string) (int64, error) {
			r, err := boat.DiffWith(Patient, DiffQuery{From: before, Filter: cods, Stat: true}, io.Discard)
			return r.Added, err
		},
		"pending": func(boat *TestPeer, _ string) (int64, error) {
			var lines strings.Builder
			err := boat.Pending(Patient, cods, &lines)
			return int64(strings.Count(lines.String(), "\n")), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, `it has 1 cod, <nil>`, func(t *testing.T) {
				boat := NewFleet(t, 1, 4).Join("boat")
				before := boat.MustSync().Root
				boat.MustCommit(seen("bare", "Gadus morhua", 1), PutA(`"scientificName":"Gadus morhua","family":"Gadidae"`))
				n, err := count(boat, before)
				if refused := errors.Is(err, ErrBadInput) || errors.Is(err, ErrPartial); !refused && (err != nil || n != 2) {
					t.Errorf("it has %d cod, %v; want both, or a refusal", n, err)
				}
			})
		})
	}
}

// gadiformes returns an order with three families, and some more rows.
func gadiformes(more ...string) []string {
	return append([]string{"1|||Gadiformes", "2|1||Gadidae", "3|1||Lotidae", "4|1||Phycidae"}, more...)
}

// classifyApart settles a ling among the Gadidae, and then two concurrent classifications. It returns a boat that
// has both, and their roots.
func classifyApart(t *testing.T, earlier, later []string) (_ *TestPeer, roots [2]string) {
	f := NewFleet(t, 1, 4)
	a, b := f.Join("boat"), f.Join("boat")
	a.MustCommit(seen("ling", "Molva molva", 1))
	Must(a.ImportTaxa(Patient, taxaOf(gadiformes("5|2||Molva")...), TaxaOptions{}))
	a.MustSync()
	b.MustSync()
	mustFind(t, b, "Gadiformes", "ling")
	roots[0] = Must(a.ImportTaxa(Patient, taxaOf(earlier...), TaxaOptions{})).Root
	first := Must(a.Log(Patient, "", 1))[0].Time
	Eventually(t, "the clock had passed the first import", func() bool { return time.Since(first) > time.Millisecond })
	roots[1] = Must(b.ImportTaxa(Patient, taxaOf(later...), TaxaOptions{})).Root
	a.MustSync()
	b.MustSync()
	return b, roots
}

// taxaOfTheLing returns those of the order and its families that find a record.
func taxaOfTheLing(p *TestPeer) []string {
	return slices.DeleteFunc([]string{"Gadiformes", "Gadidae", "Lotidae", "Phycidae"}, func(taxon string) bool {
		return len(Must(p.Ask(Patient, inTaxon(taxon, "")))) == 0
	})
}

func TestKnownBugConcurrentClassificationsMakeACycle(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `the ling is in \[Gadidae Lotidae\],`, func(t *testing.T) {
		earlier, later := gadiformes("5|2||Molva"), gadiformes("5|2||Molva")
		earlier[1], later[2] = "2|3||Gadidae", "3|2||Lotidae"
		boat, _ := classifyApart(t, earlier, later)
		if got, want := taxaOfTheLing(boat), []string{"Gadiformes", "Gadidae"}; !slices.Equal(got, want) {
			t.Errorf("the ling is in %v, want %v", got, want)
		}
	})
}

func TestKnownBugAnEarlierClassificationKeepsADroppedName(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `the ling is in \[Gadiformes Lotidae\],`, func(t *testing.T) {
		boat, _ := classifyApart(t, gadiformes("5|3||Molva"), gadiformes())
		if got := taxaOfTheLing(boat); len(got) > 0 {
			t.Errorf("the ling is in %v, though the later classification lacks its genus", got)
		}
	})
}

func TestConcurrentTaxa_canBeReverted(t *testing.T) {
	t.Parallel()
	for first, name := range []string{"earlier_first", "later_first"} {
		t.Run(name, func(t *testing.T) {
			boat, roots := classifyApart(t, gadiformes("5|3||Molva"), gadiformes("5|4||Molva"))
			undo := func(root, family string) {
				t.Helper()
				r := Must(boat.Revert(Patient, RevertOptions{Root: root}))
				boat.MustSync()
				if got := taxaOfTheLing(boat); !slices.Equal(got, []string{"Gadiformes", family}) {
					t.Errorf("the revert leaves %d names alone, and the ling in %v, want %s", r.LeftAloneCount, got, family)
				}
			}
			undo(roots[first], []string{"Lotidae", "Phycidae"}[1-first])
			undo(roots[1-first], "Gadidae")
		})
	}
}
