package ask_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	. "tidewater"
	"tidewater/internal/db/core"
	"tidewater/internal/db/importer"
	"tidewater/internal/front/dwc"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// inAnOldAtlas is a peer whose roster doesn't say with which version the atlas was created.
type inAnOldAtlas struct{ *TestPeer }

func (p inAnOldAtlas) Import(ctx context.Context, records io.Reader, _ ImportOptions) (ImportResult, error) {
	r, err := p.Core().Importer.Import(ctx, records, importer.Options{})
	return ImportResult{ImportCounts: new(ImportCounts), Unjudged: r.MayDouble.Notes("old_ids", "row", "may double")}, err
}

const logWithAUnit = "scientificName,eventDate (UTC)\nMola tecta,2020\n"

func TestImportAtSea_countsRowsThatMayBeUnderOldIDs(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{
		"unit.csv":          logWithAUnit,
		"loose.csv":         "scientificName,eventID\nMola tecta,To\u0301rshavn\n",
		"T\u00f3rshavn.csv": "scientificName,eventID\nMola tecta,1\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), name)
			Check(t, os.WriteFile(path, []byte(text), 0o600))
			f, atSea := fleetWith(t, putOf("other", `"n":1`)), core.Offline(Patient)
			old := inAnOldAtlas{f.Join("boat")}
			counted := func(r dwc.Result, err error) (rows int64) {
				Check(t, err)
				for _, note := range r.Unjudged {
					rows += note.Count
				}
				return rows
			}
			first := counted(dwc.Import(atSea, old, path, ImportOptions{}, dwc.Options{}))
			again := counted(dwc.Import(atSea, old, path, ImportOptions{}, dwc.Options{}))
			inPort := counted(dwc.Import(Patient, inAnOldAtlas{f.Join("boat")}, path, ImportOptions{}, dwc.Options{}))
			inANewAtlas := counted(dwc.Import(atSea, f.Join("boat"), path, ImportOptions{}, dwc.Options{}))
			if first != 1 || again+inPort != 0 || inANewAtlas != 1 { // which may have been made from an old one's export
				t.Errorf("it counts %d rows, then %d, in port %d, and in a new atlas %d", first, again, inPort, inANewAtlas)
			}
		})
	}
}

func TestKnownBugARowWhoseIDWasMadeWithoutItsDateIsDoubledAtSea(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "there are 2 records", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "log.csv")
		Check(t, os.WriteFile(path, []byte(logWithAUnit), 0o600))
		f := fleetWith(t, putOf("other", `"n":1`))
		asBefore := dwc.Options{Map: map[string]string{"eventDate (UTC)": "eventDate (UTC)"}}
		Must(dwc.Import(Patient, f.Stations[0], path, ImportOptions{}, asBefore))
		f.Stations[0].MustSync()
		boat := f.Join("boat")
		Must(dwc.Import(core.Offline(Patient), inAnOldAtlas{boat}, path, ImportOptions{}, dwc.Options{}))
		boat.MustSync()
		if n := Must(boat.Query(Patient, Query{Filter: Filter{Species: []string{"Mola tecta"}}}, io.Discard)).Records; n != 1 {
			t.Errorf("there are %d records", n)
		}
	})
}
