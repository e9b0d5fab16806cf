package dwc

import (
	"errors"
	"io"
	"testing"

	"tidewater"
)

func TestImportTaxa_withoutLinks(t *testing.T) {
	t.Parallel()
	const described = `<archive xmlns="http://rs.tdwg.org/dwc/text/">
		<core rowType="http://rs.tdwg.org/dwc/terms/Taxon" fieldsTerminatedBy="," ignoreHeaderLines="1">
		<files><location>taxon.txt</location></files><id index="0"/>
		<field index="1" term="http://rs.tdwg.org/dwc/terms/scientificName"/>
		<field index="2" term="http://rs.tdwg.org/dwc/terms/family"/></core></archive>`
	for name, checklist := range map[string]string{
		"archive": writeFile(t, "checklist.zip", zipped(t, map[string]string{
			"meta.xml": described, "taxon.txt": "taxonID,scientificName,family\n1,Gadidae,Gadidae\n2,Gadus morhua,Gadidae\n",
		})),
		"table": writeFile(t, "taxon.csv", "taxonID,acceptedNameUsageID,scientificName,family\n1,,Gadidae,Gadidae\n2,,Gadus morhua,Gadidae\n"),
	} {
		t.Run(name, func(t *testing.T) {
			p := newPeer(t, `{"occurrenceID":"a","scientificName":"Gadus morhua"}`)
			classify := func(path string) (cods int64, err error) {
				_, err = ImportTaxa(t.Context(), p, path, tidewater.TaxaOptions{}, Options{})
				r, failure := p.Query(t.Context(), tidewater.Query{Filter: tidewater.Filter{Taxon: []string{"Gadidae"}}}, io.Discard)
				must(t, failure)
				return r.Records, err
			}
			before, err := classify(writeFile(t, "linked.csv", "taxonID,parentNameUsageID,scientificName\n1,,Gadidae\n2,1,Gadus morhua\n"))
			must(t, err)
			if after, err := classify(checklist); after != 1 || err != nil && !errors.Is(err, tidewater.ErrBadInput) {
				t.Errorf("the import gives %v, and the family then has %d of its %d records", err, after, before)
			}
		})
	}
}
