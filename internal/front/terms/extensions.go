package terms

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"tidewater/internal/front/object"
	"tidewater/internal/model/spelling"
)

// ExtensionField names the record's list of an extension's rows.
func ExtensionField(rowType string) string {
	if strings.Contains(rowType, "MeasurementOrFact") {
		return MeasurementsField
	}
	name := strings.TrimLeft(rowType, "_")
	if len(name) > 1 && name[0] >= 'A' && name[0] <= 'Z' && name[1] >= 'a' { // Multimedia, but not DNADerivedData
		name = strings.ToLower(name[:1]) + name[1:]
	}
	return cmp.Or(name, "extension")
}

// A record has only the last part of each term's address. Where no outline has the rest, an extensionType gives it
// back, for the extensions that https://rs.gbif.org/extension/ registers and marine data sets use.
type ExtensionType struct {
	RowType, File string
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
	MeasurementsType = &ExtensionType{RowType: OBISSpace + "ExtendedMeasurementOrFact", File: "extendedmeasurementorfact"}
	simpleMediaType  = &ExtensionType{gbifSpace + "Multimedia", "multimedia", nil, DCSpace}
	audiovisualType  = &ExtensionType{acSpace + "Multimedia", "audiovisual", map[string]string{
		DCSpace:                               "identifier title modified available description temporal",
		elementsSpace:                         "type rights source creator language format",
		"http://ns.adobe.com/xap/1.0/":        "MetadataDate Rating CreateDate",
		"http://ns.adobe.com/xap/1.0/rights/": "Owner UsageTerms WebStatement",
		"http://ns.adobe.com/photoshop/1.0/":  "Credit",
		"http://ns.adobe.com/exif/1.0/":       "PixelXDimension PixelYDimension",
		"http://iptc.org/std/Iptc4xmpExt/2008-02-29/": "CVterm LocationShown LocationCreated WorldRegion CountryCode CountryName " +
			"ProvinceState City Sublocation",
	}, acSpace}

	// ExtensionTypes are in the order of an archive's tables.
	ExtensionTypes = []*ExtensionType{
		MeasurementsType, simpleMediaType, audiovisualType,
		{gbifSpace + "DNADerivedData", "dnaderiveddata", map[string]string{
			"http://rs.gbif.org/terms/": "dna_sequence pcr_primer_forward pcr_primer_reverse pcr_primer_name_forward " +
				"pcr_primer_name_reverse pcr_primer_reference",
			"http://data.ggbn.org/schemas/ggbn/terms/": "concentration concentrationUnit methodDeterminationConcentrationAndRatios " +
				"ratioOfAbsorbance260_230 ratioOfAbsorbance260_280",
		}, "http://rs.gbif.org/terms/miqe/"},
		{gbifSpace + "Image", "image", map[string]string{"http://www.w3.org/2003/01/geo/wgs84_pos#": "latitude longitude"}, DCSpace},
		{gbifSpace + "Reference", "reference", nil, DCSpace},
		{gbifSpace + "Identifier", "identifier", nil, DCSpace},
		{DwcSpace + "Identification", "identification", nil, ""},
		{DwcSpace + "ResourceRelationship", "resourcerelationship", nil, DwcSpace},
	}
)

// TypeOfList returns the extension that a record's list of rows came from, or nil.
func TypeOfList(field string, rows []object.Object) *ExtensionType {
	at := slices.IndexFunc(ExtensionTypes, func(x *ExtensionType) bool { return ExtensionField(LocalName(x.RowType)) == field })
	switch {
	case at < 0:
		return nil
	case ExtensionTypes[at] == simpleMediaType && slices.ContainsFunc(rows, isAudiovisual):
		return audiovisualType
	}
	return ExtensionTypes[at]
}

// isAudiovisual reports whether a row of multimedia has a term that the simple extension lacks.
func isAudiovisual(row object.Object) bool {
	const simple = " type format identifier references title description created creator contributor publisher audience source " +
		"license rightsHolder datasetID eventID "
	return slices.ContainsFunc(row, func(f object.Field) bool { return !strings.Contains(simple, " "+f.Name+" ") })
}

// TermOf returns the address of a column. hasText says that some value of it is no address itself.
func (x *ExtensionType) TermOf(name string, hasText bool) string {
	for space, names := range x.spaces {
		for term := range strings.FieldsSeq(names) {
			switch {
			case space == elementsSpace && strings.TrimSuffix(name, "_2") == term && !hasText:
				return DCSpace + term // each of these has a twin there for addresses, which an import numbers
			case strings.EqualFold(name, term), space == elementsSpace && name == term+"_2":
				return space + term
			}
		}
	}
	switch term := ByName()[name]; {
	case name != "" && term.Name == name:
		return term.Space + name
	case exactTerms()[name] != "":
		return exactTerms()[name] + name
	case x.File == "dnaderiveddata" && spelling.Digits(name):
		return mixsSpace + name
	case x.rest != "" && name != "" && name == url.QueryEscape(name):
		return x.rest + name
	}
	return OwnSpace + url.QueryEscape(name)
}
