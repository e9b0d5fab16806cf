package terms

import (
	"slices"
	"strings"
	"sync"

	"tidewater/internal/model/spelling"
)

const (
	IDField           = "occurrenceID"
	MeasurementsField = "measurements"
	RootColumn        = "_root"    // names the snapshot in an exported CSV file
	CreditsColumn     = "_credits" // and credits its data sets
	DigitsColumn      = "_digits"  // has, in GeoParquet, those of a row's numbers that a double can't hold, as a JSON object

	DwcSpace  = "http://rs.tdwg.org/dwc/terms/"
	IRISpace  = "http://rs.tdwg.org/dwc/iri/" // the same terms, with addresses for values
	DCSpace   = "http://purl.org/dc/terms/"
	OBISSpace = "http://rs.iobis.org/obis/terms/"
	OwnSpace  = "urn:tidewater:field/" // for fields that no standard names
)

// The names of the standard's terms, from https://dwc.tdwg.org/terms/.
const (
	dcTerms   = `type modified language license rightsHolder accessRights bibliographicCitation references`
	obisTerms = `measurementTypeID measurementValueID measurementUnitID`
	dwcTerms  = `institutionID collectionID datasetID institutionCode collectionCode datasetName ownerInstitutionCode
basisOfRecord informationWithheld dataGeneralizations dynamicProperties occurrenceID catalogNumber recordNumber
recordedBy recordedByID individualCount organismQuantity organismQuantityType sex lifeStage reproductiveCondition
caste behavior vitality establishmentMeans degreeOfEstablishment pathway georeferenceVerificationStatus
occurrenceStatus associatedMedia associatedOccurrences associatedReferences associatedTaxa otherCatalogNumbers
occurrenceRemarks organismID organismName organismScope associatedOrganisms previousIdentifications organismRemarks
materialEntityID preparations disposition verbatimLabel associatedSequences materialEntityRemarks materialSampleID
eventID parentEventID eventType fieldNumber eventDate eventTime startDayOfYear endDayOfYear year month day
verbatimEventDate habitat samplingProtocol sampleSizeValue sampleSizeUnit samplingEffort fieldNotes eventRemarks
locationID higherGeographyID higherGeography continent waterBody islandGroup island country countryCode
stateProvince county municipality locality verbatimLocality minimumElevationInMeters maximumElevationInMeters
verbatimElevation verticalDatum minimumDepthInMeters maximumDepthInMeters verbatimDepth
minimumDistanceAboveSurfaceInMeters maximumDistanceAboveSurfaceInMeters locationAccordingTo locationRemarks
decimalLatitude decimalLongitude geodeticDatum coordinateUncertaintyInMeters coordinatePrecision
pointRadiusSpatialFit verbatimCoordinates verbatimLatitude verbatimLongitude verbatimCoordinateSystem verbatimSRS
footprintWKT footprintSRS footprintSpatialFit georeferencedBy georeferencedDate georeferenceProtocol
georeferenceSources georeferenceRemarks identificationID verbatimIdentification identificationQualifier typeStatus
identifiedBy identifiedByID dateIdentified identificationReferences identificationVerificationStatus
identificationRemarks taxonID scientificNameID acceptedNameUsageID parentNameUsageID originalNameUsageID
nameAccordingToID namePublishedInID taxonConceptID scientificName acceptedNameUsage parentNameUsage
originalNameUsage nameAccordingTo namePublishedIn namePublishedInYear higherClassification kingdom phylum class
order superfamily family subfamily tribe subtribe genus genericName subgenus infragenericEpithet specificEpithet
infraspecificEpithet cultivarEpithet taxonRank verbatimTaxonRank scientificNameAuthorship vernacularName
nomenclaturalCode taxonomicStatus nomenclaturalStatus taxonRemarks measurementID parentMeasurementID measurementType
measurementValue measurementAccuracy measurementUnit measurementDeterminedBy measurementDeterminedDate
measurementMethod measurementRemarks`
)

type term struct{ Name, Space string }

// ByName finds a term by its name, as it is spelled or in lower case.
var ByName = sync.OnceValue(func() map[string]term {
	m := map[string]term{}
	for space, names := range map[string]string{DCSpace: dcTerms, OBISSpace: obisTerms, DwcSpace: dwcTerms} {
		for name := range strings.FieldsSeq(names) {
			m[name], m[strings.ToLower(name)] = term{name, space}, term{name, space}
		}
	}
	return m
})

// EventTerms are Darwin Core's classes Event, Location and GeologicalContext, and the names of data sets.
var EventTerms = termSet(termsFrom("eventID", "identificationID"), laterEventTerms, "datasetID datasetName")

// NamingTerms are its classes Identification and Taxon.
var NamingTerms = termSet(termsFrom("identificationID", "measurementID"))

func termsFrom(first, end string) string {
	return dwcTerms[strings.Index(dwcTerms, first):strings.Index(dwcTerms, end)]
}

func termSet(lists ...string) func() map[string]bool {
	return sync.OnceValue(func() map[string]bool {
		set := map[string]bool{}
		for name := range strings.FieldsSeq(strings.Join(lists, " ")) {
			set[name] = true
		}
		return set
	})
}

// StandardName spells a term as the standard does, whatever its case or prefix
// ("dwc:EventDate"). It leaves other names alone.
func StandardName(name string) string {
	if t, ok := ByName()[strings.ToLower(LocalName(name))]; ok && (!strings.Contains(name, "/") || strings.Contains(name, "://")) {
		return t.Name
	}
	return name
}

// How strong a heading's claim to its standardName is.
const (
	ForeignClaim  = iota // "prey:sex"
	standardClaim        // "Sex", "dwc:sex"
	exactClaim
)

func Claim(heading string) int {
	prefix := strings.ToLower(strings.TrimSuffix(heading, LocalName(heading)))
	switch {
	case heading == StandardName(heading):
		return exactClaim
	case slices.Contains([]string{"", "dwc:", "dc:", "dcterms:", "obis:", DwcSpace, DCSpace, OBISSpace}, prefix):
		return standardClaim
	}
	return ForeignClaim
}

// LocalName drops a URI's namespace.
func LocalName(uri string) string { return uri[strings.LastIndexAny(uri, "/#:")+1:] }

// A Kind says what a column's text becomes.
type Kind byte

const (
	Textual Kind = iota
	Latitude
	Longitude
	Numeric    // a number, however it is spelled
	Whole      // likewise, of a term that has no fractions
	Quantity   // a number if it is spelled as one: "12", but not "many" or "007"
	NumberText // a quantity that stays text: "depth" is no standard term, but searches by depth read it
	Dated      // a date in ISO 8601, however it is spelled
	TaxonName  // text that searches compare, so that its spaces matter
	Label      // the name of a place, a person or a data set
	code       // text in which NA means something: Namibia
	Structure  // the JSON text that an export wrote
)

func KindOf(name string) Kind {
	switch name {
	case "decimalLatitude":
		return Latitude
	case "decimalLongitude":
		return Longitude
	case "coordinateUncertaintyInMeters", "coordinatePrecision", "sampleSizeValue",
		"minimumDepthInMeters", "maximumDepthInMeters", "minimumElevationInMeters", "maximumElevationInMeters",
		"minimumDistanceAboveSurfaceInMeters", "maximumDistanceAboveSurfaceInMeters":
		return Numeric
	case "individualCount", "year", "month", "day", "startDayOfYear", "endDayOfYear", "namePublishedInYear":
		return Whole
	case "organismQuantity", "measurementValue", "measurementAccuracy", "pointRadiusSpatialFit", "footprintSpatialFit":
		return Quantity
	case "depth":
		return NumberText
	case "scientificName", "scientificNameAuthorship", "acceptedNameUsage", "parentNameUsage", "originalNameUsage",
		"kingdom", "phylum", "class", "order", "superfamily", "family", "subfamily", "tribe", "subtribe", "genus",
		"genericName", "subgenus", "specificEpithet", "infraspecificEpithet", "species":
		return TaxonName
	case "vernacularName", "organismName", "datasetName", "recordedBy", "identifiedBy", "rightsHolder", "continent",
		"waterBody", "islandGroup", "island", "country", "stateProvince", "county", "municipality", "locality",
		"institutionCode", "collectionCode", "measurementType":
		return Label
	case "countryCode":
		return code
	case MeasurementsField:
		return Structure
	}
	if spelling.IsDateTerm(name) {
		return Dated
	}
	return Textual
}

func (k Kind) IsNumeric() bool { return k >= Latitude && k <= Whole }

func (k Kind) IsText() bool { return k == Textual || k > Dated }

func (k Kind) IsQuantity() bool { return k == Quantity || k == NumberText }

// Axis returns "" unless the kind is that of a coordinate.
func (k Kind) Axis() spelling.Axis {
	switch k {
	case Latitude:
		return spelling.Latitude
	case Longitude:
		return spelling.Longitude
	}
	return ""
}
