package ask_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestClassifiedFamily_withADoubtfulAuthor(t *testing.T) {
	t.Parallel()
	for name, taxon := range map[string]string{"bare": "Inachidae MacLeay", "two_words": "Inachidae Mac Leay, 1838"} {
		t.Run(name, func(t *testing.T) {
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
	}
}

// mustFind ends a test whose set-up has not put just some records in a taxon.
func mustFind(t *testing.T, p *TestPeer, taxon string, want ...string) {
	t.Helper()
	if finds(t, p, inTaxon(taxon, ""), want...); t.Failed() {
		t.FailNow()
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

func TestConcurrentTaxa_makeNoCycle(t *testing.T) {
	t.Parallel()
	earlier, later := gadiformes("5|2||Molva"), gadiformes("5|2||Molva")
	earlier[1], later[2] = "2|3||Gadidae", "3|2||Lotidae"
	boat, _ := classifyApart(t, earlier, later)
	if got, want := taxaOfTheLing(boat), []string{"Gadiformes", "Gadidae"}; !slices.Equal(got, want) {
		t.Errorf("the ling is in %v, want %v", got, want)
	}
}

func TestConcurrentTaxa_laterDropsAName(t *testing.T) {
	t.Parallel()
	boat, _ := classifyApart(t, gadiformes("5|3||Molva"), gadiformes("5|2||Gadus"))
	if got := taxaOfTheLing(boat); len(got) > 0 {
		t.Errorf("the ling is in %v, though the later classification lacks its genus", got)
	}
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

// Table n puts the genera whose bits n has in one family, and lacks the others. Any mixture of two has an even number.
func TestConcurrentTaxa_neverMix(t *testing.T) {
	t.Parallel()
	genera, tables := []string{"Aus", "Bus", "Cus", "Dus"}, []int{0b0001, 0b0010, 0b0111, 0b1011, 0b1110}
	f, s := NewFleet(t, 1, 4), newSurvey(1)
	for _, genus := range genera {
		f.Stations[0].MustCommit(seen(genus, genus+" communis", 1))
	}
	f.Stations[0].MustSync()
	boats := []*TestPeer{f.Join("boat"), f.Join("boat"), f.Join("boat")}
	undoable := map[*TestPeer][]string{}
	classify := func(boat *TestPeer) string {
		rows, table := []string{"top|||Gadidae"}, pick(s, tables...)
		for i, genus := range genera {
			if table>>i&1 == 1 {
				rows = append(rows, fmt.Sprint(i, "|top||", genus))
			}
		}
		return Must(boat.ImportTaxa(Patient, taxaOf(rows...), TaxaOptions{})).Root
	}
	classify(boats[0])
	for _, boat := range boats {
		boat.MustSync()
	}
	for step := range 200 {
		boat := pick(s, boats...)
		switch roots, action := undoable[boat], s.IntN(4); {
		case action == 0:
			undoable[boat] = append(roots, classify(boat))
		case action == 1 && len(roots) > 0:
			at := max(len(roots)-1-s.IntN(2), 0)
			Must(boat.Revert(Patient, RevertOptions{Root: roots[at]}))
			undoable[boat] = slices.Delete(roots, at, at+1)
		default:
			boat.MustSync()
		}
		table := 0
		for _, id := range idsOf(Must(boat.Ask(Patient, inTaxon("Gadidae", "")))) {
			table |= 1 << slices.Index(genera, id)
		}
		if !slices.Contains(tables, table) {
			t.Fatalf("after step %d the family has the genera %04b, as in no table", step, table)
		}
	}
}

func TestTaxa_entriesDoNotGrowWithEachImport(t *testing.T) {
	t.Parallel()
	station := NewFleet(t, 1, 4).Stations[0]
	var sizes [10]int
	for i := range sizes {
		Must(station.ImportTaxa(Patient, taxaOf(animals...), TaxaOptions{}))
		station.MustSync()
		db := station.Core().DB
		Check(t, db.Views.EachTaxon(Patient, db.Head(), func(_ []byte, s record.State) error { sizes[i] += len(s); return nil }))
	}
	if sizes[9] > sizes[2] {
		t.Errorf("the entries take %v bytes", sizes)
	}
}

func TestKnownBugAnEarlierBuildsLaterClassificationLoses(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `the ling is in \[Gadiformes Gadidae\]`, func(t *testing.T) {
		f := NewFleet(t, 1, 4)
		station, boat := f.Stations[0], f.Join("boat")
		boat.MustCommit(seen("ling", "Molva molva", 1))
		Must(station.ImportTaxa(Patient, taxaOf(gadiformes("5|2||Molva")...), TaxaOptions{}))
		station.MustSync()
		db, usages := boat.Core().DB, record.Text{Bytes: []byte(`[{"up":"lotidae"}]`)}
		Must(db.Write(Patient, head.Command{ // as folder version 8 wrote it, with no edition
			Parent: db.Head(), Writer: head.TaxaWriter, Header: history.Header{Kind: history.Edit},
			Edits: func(f func(record.Edit) error) error {
				fields := record.AppendField(nil, record.NameOf("usages"), usages)
				return f(record.Edit{Op: record.Put, ID: []byte(record.TaxonPrefix + "molva"), Fields: fields})
			},
		}))
		boat.MustSync()
		if got := taxaOfTheLing(boat); !slices.Contains(got, "Lotidae") {
			t.Errorf("the ling is in %v", got)
		}
	})
}
