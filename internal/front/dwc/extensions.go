package dwc

import (
	"net/url"
	"slices"
	"strings"

	"tidewater/internal/model/spelling"
)

// A record has only the last part of each term's address. Where no outline has the rest, an extensionType gives it
// back, for the extensions that https://rs.gbif.org/extension/ registers and marine data sets use.
type extensionType struct {
	rowType, file string
	spaces        map[string]string // the names in each
	rest          string            // the space of any other name that is no term of Darwin Core
}

const (
	gbifSpace     = "http://rs.gbif.org/terms/1.0/"
	acSpace       = "http://rs.tdwg.org/ac/terms/"
	mixsSpace     = "https://w3id.org/mixs/" // whose names are numbers
	elementsSpace = "http://purl.org/dc/elements/1.1/"
)

var (
	measurementsType = &extensionType{rowType: obisSpace + "ExtendedMeasurementOrFact", file: "extendedmeasurementorfact"}
	simpleMediaType  = &extensionType{gbifSpace + "Multimedia", "multimedia", nil, dcSpace}
	audiovisualType  = &extensionType{acSpace + "Multimedia", "audiovisual", map[string]string{
		dcSpace:                               "identifier title modified available description temporal",
		elementsSpace:                         "type rights source creator language format",
		"http://ns.adobe.com/xap/1.0/":        "MetadataDate Rating CreateDate",
		"http://ns.adobe.com/xap/1.0/rights/": "Owner UsageTerms WebStatement",
		"http://ns.adobe.com/photoshop/1.0/":  "Credit",
		"http://ns.adobe.com/exif/1.0/":       "PixelXDimension PixelYDimension",
		"http://iptc.org/std/Iptc4xmpExt/2008-02-29/": "CVterm LocationShown LocationCreated WorldRegion CountryCode CountryName " +
			"ProvinceState City Sublocation",
	}, acSpace}

	// extensionTypes are in the order of an archive's tables.
	extensionTypes = []*extensionType{
		measurementsType, simpleMediaType, audiovisualType,
		{gbifSpace + "DNADerivedData", "dnaderiveddata", map[string]string{
			"http://rs.gbif.org/terms/": "dna_sequence pcr_primer_forward pcr_primer_reverse pcr_primer_name_forward " +
				"pcr_primer_name_reverse pcr_primer_reference",
			"http://data.ggbn.org/schemas/ggbn/terms/": "concentration concentrationUnit methodDeterminationConcentrationAndRatios " +
				"ratioOfAbsorbance260_230 ratioOfAbsorbance260_280",
		}, "http://rs.gbif.org/terms/miqe/"},
		{gbifSpace + "Image", "image", map[string]string{"http://www.w3.org/2003/01/geo/wgs84_pos#": "latitude longitude"}, dcSpace},
		{gbifSpace + "Reference", "reference", nil, dcSpace},
		{gbifSpace + "Identifier", "identifier", nil, dcSpace},
		{dwcSpace + "Identification", "identification", nil, ""},
		{dwcSpace + "ResourceRelationship", "resourcerelationship", nil, dwcSpace},
	}
)

// typeOfList returns the extension that a record's list of rows came from, or nil.
func typeOfList(field string, rows []object) *extensionType {
	at := slices.IndexFunc(extensionTypes, func(x *extensionType) bool { return extensionField(localName(x.rowType)) == field })
	switch {
	case at < 0:
		return nil
	case extensionTypes[at] == simpleMediaType && slices.ContainsFunc(rows, isAudiovisual):
		return audiovisualType
	}
	return extensionTypes[at]
}

// isAudiovisual reports whether a row of multimedia has a term that the simple extension lacks.
func isAudiovisual(row object) bool {
	const simple = " type format identifier references title description created creator contributor publisher audience source " +
		"license rightsHolder datasetID eventID "
	return slices.ContainsFunc(row, func(f field) bool { return !strings.Contains(simple, " "+f.name+" ") })
}

// termOf returns the address of a column. hasText says that some value of it is no address itself.
func (x *extensionType) termOf(name string, hasText bool) string {
	for space, names := range x.spaces {
		for term := range strings.FieldsSeq(names) {
			switch {
			case space == elementsSpace && strings.TrimSuffix(name, "_2") == term && !hasText:
				return dcSpace + term // each of these has a twin there for addresses, which an import numbers
			case strings.EqualFold(name, term), space == elementsSpace && name == term+"_2":
				return space + term
			}
		}
	}
	switch term := terms()[name]; {
	case name != "" && term.name == name:
		return term.space + name
	case exactTerms()[name] != "":
		return exactTerms()[name] + name
	case x.file == "dnaderiveddata" && spelling.Digits(name):
		return mixsSpace + name
	case x.rest != "" && name != "" && name == url.QueryEscape(name):
		return x.rest + name
	}
	return ownSpace + url.QueryEscape(name)
}
