package dwc

import (
	"errors"
	"strings"
	"testing"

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
