package dwc

import (
	"slices"
	"strings"
	"sync"

	"tidewater/internal/model/spelling"
)

const (
	idField           = "occurrenceID"
	measurementsField = "measurements"
	rootColumn        = "_root"    // names the snapshot in an exported CSV file
	creditsColumn     = "_credits" // and credits its data sets

	dwcSpace  = "http://rs.tdwg.org/dwc/terms/"
	iriSpace  = "http://rs.tdwg.org/dwc/iri/" // the same terms, with addresses for values
	dcSpace   = "http://purl.org/dc/terms/"
	obisSpace = "http://rs.iobis.org/obis/terms/"
	ownSpace  = "urn:tidewater:field/" // for fields that no standard names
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

type term struct{ name, space string }

// terms finds a term by its name, as it is spelled or in lower case.
var terms = sync.OnceValue(func() map[string]term {
	m := map[string]term{}
	for space, names := range map[string]string{dcSpace: dcTerms, obisSpace: obisTerms, dwcSpace: dwcTerms} {
		for name := range strings.FieldsSeq(names) {
			m[name], m[strings.ToLower(name)] = term{name, space}, term{name, space}
		}
	}
	return m
})

// eventTerms are Darwin Core's classes Event, Location and GeologicalContext, and the names of data sets.
var eventTerms = termSet(termsFrom("eventID", "identificationID"), laterEventTerms, "datasetID datasetName")

// namingTerms are its classes Identification and Taxon.
var namingTerms = termSet(termsFrom("identificationID", "measurementID"))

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

// standardName spells a term as the standard does, whatever its case or prefix
// ("dwc:EventDate"). It leaves other names alone.
func standardName(name string) string {
	if t, ok := terms()[strings.ToLower(localName(name))]; ok && (!strings.Contains(name, "/") || strings.Contains(name, "://")) {
		return t.name
	}
	return name
}

// How strong a heading's claim to its standardName is.
const (
	foreignClaim  = iota // "prey:sex"
	standardClaim        // "Sex", "dwc:sex"
	exactClaim
)

func claim(heading string) int {
	prefix := strings.ToLower(strings.TrimSuffix(heading, localName(heading)))
	switch {
	case heading == standardName(heading):
		return exactClaim
	case slices.Contains([]string{"", "dwc:", "dc:", "dcterms:", "obis:", dwcSpace, dcSpace, obisSpace}, prefix):
		return standardClaim
	}
	return foreignClaim
}

// localName drops a URI's namespace.
func localName(uri string) string { return uri[strings.LastIndexAny(uri, "/#:")+1:] }

// A kind says what a column's text becomes.
type kind byte

const (
	textual kind = iota
	latitude
	longitude
	numeric    // a number, however it is spelled
	whole      // likewise, of a term that has no fractions
	quantity   // a number if it is spelled as one: "12", but not "many" or "007"
	numberText // a quantity that stays text: "depth" is no standard term, but searches by depth read it
	dated      // a date in ISO 8601, however it is spelled
	taxonName  // text that searches compare, so that its spaces matter
	label      // the name of a place, a person or a data set
	code       // text in which NA means something: Namibia
	structure  // the JSON text that an export wrote
)

func kindOf(name string) kind {
	switch name {
	case "decimalLatitude":
		return latitude
	case "decimalLongitude":
		return longitude
	case "coordinateUncertaintyInMeters", "coordinatePrecision", "sampleSizeValue",
		"minimumDepthInMeters", "maximumDepthInMeters", "minimumElevationInMeters", "maximumElevationInMeters",
		"minimumDistanceAboveSurfaceInMeters", "maximumDistanceAboveSurfaceInMeters":
		return numeric
	case "individualCount", "year", "month", "day", "startDayOfYear", "endDayOfYear", "namePublishedInYear":
		return whole
	case "organismQuantity", "measurementValue", "measurementAccuracy", "pointRadiusSpatialFit", "footprintSpatialFit":
		return quantity
	case "depth":
		return numberText
	case "scientificName", "scientificNameAuthorship", "acceptedNameUsage", "parentNameUsage", "originalNameUsage",
		"kingdom", "phylum", "class", "order", "superfamily", "family", "subfamily", "tribe", "subtribe", "genus",
		"genericName", "subgenus", "specificEpithet", "infraspecificEpithet", "species":
		return taxonName
	case "vernacularName", "organismName", "datasetName", "recordedBy", "identifiedBy", "rightsHolder", "continent",
		"waterBody", "islandGroup", "island", "country", "stateProvince", "county", "municipality", "locality",
		"institutionCode", "collectionCode", "measurementType":
		return label
	case "countryCode":
		return code
	case measurementsField:
		return structure
	}
	if spelling.IsDateTerm(name) {
		return dated
	}
	return textual
}

func (k kind) isNumeric() bool { return k >= latitude && k <= whole }

func (k kind) isText() bool { return k == textual || k > dated }

func (k kind) isQuantity() bool { return k == quantity || k == numberText }

// axis returns "" unless the kind is that of a coordinate.
func (k kind) axis() spelling.Axis {
	switch k {
	case latitude:
		return spelling.Latitude
	case longitude:
		return spelling.Longitude
	}
	return ""
}
