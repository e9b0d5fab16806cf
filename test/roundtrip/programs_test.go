package roundtrip_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tidewater/internal/front/export"
)

// A route is one way in which a program opens an export, and saves it again.
type route struct {
	name   string // that of the saved file
	format export.Format
	save   func(t *testing.T, dir, in, out string)
}

// The options of LibreOffice's filter for text are the delimiter, the quote, the encoding, the first line, the formats
// of columns, the language, whether quoted cells are text, and whether to look for dates and the like.
const (
	american, british, german = 1033, 2057, 1031
	// With localDates, days are shown in the short form of the settings, as Excel shows them.
	localDates, isoDates = true, false

	commas     = "csv:Text - txt - csv (StarCalc):44,34,76,1,,0,false,true,true"
	semicolons = "csv:Text - txt - csv (StarCalc):59,34,76,1,,0,false,true,true"
)

var routes = []route{
	{"calc-us.csv", export.CSV, calc("en-US", american, localDates, commas)},
	{"calc-us.xlsx", export.CSV, calc("en-US", american, isoDates, "xlsx")},
	{"calc-gb.csv", export.CSV, calc("en-GB", british, localDates, commas)},
	{"calc-gb.xlsx", export.CSV, calc("en-GB", british, isoDates, "xlsx")},
	{"calc-de-commas.csv", export.CSV, calc("de-DE", american, isoDates, commas)},
	{"calc-de-semicolons.csv", export.CSV, calc("de-DE", american, localDates, semicolons)},
	{"calc-de-points-as-text.csv", export.CSV, calc("de-DE", german, isoDates, semicolons)},
	{"pandas.csv", export.CSV, pandas("to_csv(sys.argv[2])")},
	{"pandas.xlsx", export.CSV, pandas("to_excel(sys.argv[2], index=False)")},
	{"r.csv", export.CSV, func(t *testing.T, dir, in, out string) {
		run(t, dir, "Rscript", "-e", fmt.Sprintf("write.csv(read.csv(%q), %q)", in, out))
	}},
	{"ogr.geojson", export.GeoJSON, func(t *testing.T, dir, in, out string) { run(t, dir, "ogr2ogr", "-lco", "RFC7946=YES", out, in) }},
	{"ogr-by-geopackage.geojson", export.GeoJSON, func(t *testing.T, dir, in, out string) {
		run(t, dir, "ogr2ogr", "-nomd", "-noNativeData", "layer.gpkg", in)
		run(t, dir, "ogr2ogr", out, "layer.gpkg")
	}},
}

func calc(locale string, language int, local bool, filter string) func(t *testing.T, dir, in, out string) {
	const settings = `<oor:items xmlns:oor="http://openoffice.org/2001/registry"><item oor:path="/org.openoffice.Setup/L10N">` +
		`<prop oor:name="ooSetupSystemLocale" oor:op="fuse"><value>%s</value></prop></item></oor:items>`
	return func(t *testing.T, dir, in, out string) {
		user := filepath.Join(dir, "profile", "user")
		check(t, os.MkdirAll(user, 0o700))
		check(t, os.WriteFile(filepath.Join(user, "registrymodifications.xcu"), fmt.Appendf(nil, settings, locale), 0o600))
		convert := func(filter, folder string, open ...string) {
			run(t, dir, "soffice", append([]string{"-env:UserInstallation=file://" + filepath.Dir(user), "--headless",
				"--convert-to", filter, "--outdir", folder}, open...)...)
		}
		open := []string{fmt.Sprintf("--infilter=CSV:44,34,76,1,,%d,false,true", language), in}
		if local {
			convert("xlsx", ".", open...)
			run(t, dir, *python, "-c", showLocalDates, "export.xlsx")
			open = []string{"export.xlsx"}
		}
		convert(filter, "saved", open...)
		check(t, os.Rename(filepath.Join(dir, "saved", "export"+filepath.Ext(out)), filepath.Join(dir, out)))
	}
}

// showLocalDates gives a workbook's days the standard's format 14, which each locale shows in its own way.
const showLocalDates = `
import sys, openpyxl
book = openpyxl.load_workbook(sys.argv[1])
for row in book.active:
    for cell in row:
        if cell.number_format.lower().endswith("dd"):
            cell.number_format = "mm-dd-yy"
book.save(sys.argv[1])
`

func pandas(save string) func(t *testing.T, dir, in, out string) {
	return func(t *testing.T, dir, in, out string) {
		run(t, dir, *python, "-c", "import sys, pandas; pandas.read_csv(sys.argv[1])."+save, in, out)
	}
}

func run(t *testing.T, dir, program string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "LC_ALL=C.UTF-8")
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", program, err, said)
	}
}

// through returns what the route's program makes of an export.
func (r route) through(t *testing.T, export []byte) []byte {
	dir, in := t.TempDir(), "export"+r.format.Extension()
	check(t, os.WriteFile(filepath.Join(dir, in), export, 0o600))
	r.save(t, dir, in, r.name)
	saved, err := os.ReadFile(filepath.Join(dir, r.name))
	check(t, err)
	return saved
}
