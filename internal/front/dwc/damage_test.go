package dwc

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"tidewater"
)

func smallArchive(t *testing.T, rights string) string {
	return zipped(t, map[string]string{
		"meta.xml": `<archive metadata="eml.xml"><core rowType="Occurrence" ignoreHeaderLines="1"><files><location>o.txt</location></files><id index="0"/>
			<field index="1" term="scientificName"/><field index="2" term="decimalLatitude"/><field index="3" term="decimalLongitude"/></core></archive>`,
		"eml.xml": `<eml packageId="survey"><dataset><title>Survey</title><intellectualRights>` + rights + `</intellectualRights></dataset></eml>`,
		"o.txt":   "id,name,lat,lon\n1,Gadus morhua,55.1,3.2\n",
	})
}

func TestAnArchiveWhoseMetadataCannotBeReadIsRefused(t *testing.T) {
	archive := smallArchive(t, "CC-BY&nbsp;4.0")
	refused(t, "a.zip", archive, Options{}, "eml.xml")
	got, sum := converted(t, writeFile(t, "a.zip", archive), Options{Dataset: "mine", Credit: tidewater.Credit{Licence: "CC0"}})
	if !strings.Contains(got[0], `"mine:1"`) || sum.Credit.Licence != "CC0" {
		t.Errorf("got %s with %v", got, sum.Credit)
	}
}

func TestADamagedZipIsReadRightOrRefused(t *testing.T) {
	read := func(name string, content []byte) (string, error) {
		var out strings.Builder
		sum, err := Convert(t.Context(), "-", Options{Name: name, Stdin: strings.NewReader(string(content))}, &out)
		return out.String() + sum.Credit.String(), err
	}
	for name, content := range map[string]string{
		"a.zip":  smallArchive(t, "CC-BY 4.0"),
		"a.xlsx": workbookOf(t, `<row><c><v>12</v></c><c s="1"><v>43830</v></c><c s="2"><v>55.1</v></c></row>`),
	} {
		want, err := read(name, []byte(content))
		must(t, err)
		for at := range len(content) {
			flipped := []byte(content)
			flipped[at] ^= 1 << (at % 8)
			for _, damaged := range [][]byte{flipped, flipped[:at]} {
				if got, err := read(name, damaged); !errors.Is(err, tidewater.ErrBadInput) && (err != nil || got != want) {
					t.Fatalf("%s, damaged at byte %d of %d: got %q, %v", name, at, len(damaged), got, err)
				}
			}
		}
	}
}

func TestATextThatIsUsedManyTimesTakesLittleMemory(t *testing.T) {
	const uses = 200
	text := strings.Repeat("a", 1<<20)
	book := func(rows string) string {
		return zipped(t, map[string]string{
			workbookFile:                 `<workbook><sheets><sheet name="a" id="a"/></sheets></workbook>`,
			"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="a" Target="a.xml"/></Relationships>`,
			"xl/sharedStrings.xml":       `<sst><si><t>` + text + `</t></si><si><t>occurrenceID</t></si></sst>`,
			"xl/a.xml":                   `<worksheet>` + rows + `</worksheet>`,
		})
	}
	long, short := `<row>`+strings.Repeat(`<c t="s"><v>0</v></c>`, uses)+`</row>`, `<row>`+strings.Repeat(`<c t="s"><v>1</v></c>`, uses)+`</row>`
	refusedCheaply(t, "a.xlsx", book(short+long), "row 2: the record has too many bytes")
	refusedCheaply(t, "a.xlsx", book(long), "headings")
	refusedCheaply(t, "a.xlsx", book(strings.Repeat("<a>", 1000)), "nested too deeply")

	core := `<archive><core rowType="Occurrence"><files><location>o.txt</location></files><id index="0"/>`
	refusedCheaply(t, "a.zip", zipped(t, map[string]string{
		"meta.xml": core + strings.Repeat(`<field index="1" term="x"/>`, uses) + `</core></archive>`, "o.txt": "1," + text + "\n",
	}), "line 1: the record has too many bytes")
	refusedCheaply(t, "a.zip", zipped(t, map[string]string{
		"meta.xml": core + `</core><extension rowType="x"><files><location>x.txt</location></files><coreid index="0"/><field term="x" default="` + text + `"/></extension></archive>`,
		"o.txt":    "1\n", "x.txt": strings.Repeat("1\n", uses),
	}), "the record has too many bytes")

	type tagged struct {
		ID   string   `parquet:"occurrenceID"`
		Tags []string `parquet:"tags,dict"`
	}
	var file strings.Builder
	must(t, parquet.Write(&file, []tagged{{"a", slices.Repeat([]string{text}, uses)}}))
	refusedCheaply(t, "a.parquet", file.String(), "row 1: the record has too many bytes")
}
