package record

import "strings"

// Terms is how many names have a code of one byte.
const Terms = len(terms)

// terms gives each common Darwin Core name its one-byte code: its position here.
// The table is part of the format. Changing it, even by appending, changes roots.
var terms = [...]string{
	// Indexed fields come first, so that State.Indexed can stop early.
	"scientificName", "decimalLongitude", "decimalLatitude", "eventDate",
	// Fields that most marine records have.
	"basisOfRecord", "occurrenceStatus", "eventID", "parentEventID", "scientificNameID", "minimumDepthInMeters",
	"maximumDepthInMeters", "individualCount",
	// Record level.
	"type", "modified", "language", "license", "rightsHolder", "accessRights", "bibliographicCitation",
	"references", "institutionID", "collectionID", "datasetID", "institutionCode", "collectionCode",
	"datasetName", "ownerInstitutionCode", "informationWithheld", "dataGeneralizations", "dynamicProperties",
	// Occurrence.
	"catalogNumber", "recordNumber", "recordedBy", "recordedByID", "organismQuantity", "organismQuantityType",
	"sex", "lifeStage", "reproductiveCondition", "caste", "behavior", "vitality", "establishmentMeans",
	"degreeOfEstablishment", "pathway", "georeferenceVerificationStatus", "preparations", "disposition",
	"associatedMedia", "associatedOccurrences", "associatedReferences", "associatedSequences", "associatedTaxa",
	"otherCatalogNumbers", "occurrenceRemarks",
	// Organism and material.
	"organismID", "organismName", "organismScope", "associatedOrganisms", "previousIdentifications",
	"organismRemarks", "materialEntityID", "materialEntityRemarks", "verbatimLabel", "materialSampleID",
	// Event.
	"eventType", "fieldNumber", "eventTime", "startDayOfYear", "endDayOfYear", "year", "month", "day",
	"verbatimEventDate", "habitat", "samplingProtocol", "sampleSizeValue", "sampleSizeUnit", "samplingEffort",
	"fieldNotes", "eventRemarks",
	// Location.
	"locationID", "higherGeographyID", "higherGeography", "continent", "waterBody", "islandGroup", "island",
	"country", "countryCode", "stateProvince", "county", "municipality", "locality", "verbatimLocality",
	"minimumElevationInMeters", "maximumElevationInMeters", "verbatimElevation", "verticalDatum", "verbatimDepth",
	"minimumDistanceAboveSurfaceInMeters", "maximumDistanceAboveSurfaceInMeters", "locationAccordingTo",
	"locationRemarks", "geodeticDatum", "coordinateUncertaintyInMeters", "coordinatePrecision",
	"pointRadiusSpatialFit", "verbatimCoordinates", "verbatimLatitude", "verbatimLongitude",
	"verbatimCoordinateSystem", "verbatimSRS", "footprintWKT", "footprintSRS", "footprintSpatialFit",
	"georeferencedBy", "georeferencedDate", "georeferenceProtocol", "georeferenceSources", "georeferenceRemarks",
	// Geological context.
	"geologicalContextID", "earliestEonOrLowestEonothem", "latestEonOrHighestEonothem",
	"earliestEraOrLowestErathem", "latestEraOrHighestErathem", "earliestPeriodOrLowestSystem",
	"latestPeriodOrHighestSystem", "earliestEpochOrLowestSeries", "latestEpochOrHighestSeries",
	"earliestAgeOrLowestStage", "latestAgeOrHighestStage", "lowestBiostratigraphicZone",
	"highestBiostratigraphicZone", "lithostratigraphicTerms", "group", "formation", "member", "bed",
	// Identification.
	"identificationID", "verbatimIdentification", "identificationQualifier", "typeStatus", "identifiedBy",
	"identifiedByID", "dateIdentified", "identificationReferences", "identificationVerificationStatus",
	"identificationRemarks",
	// Taxon.
	"taxonID", "acceptedNameUsageID", "parentNameUsageID", "originalNameUsageID", "nameAccordingToID",
	"namePublishedInID", "taxonConceptID", "acceptedNameUsage", "parentNameUsage", "originalNameUsage",
	"nameAccordingTo", "namePublishedIn", "namePublishedInYear", "higherClassification", "kingdom", "phylum",
	"class", "order", "superfamily", "family", "subfamily", "tribe", "subtribe", "genus", "genericName",
	"subgenus", "infragenericEpithet", "specificEpithet", "infraspecificEpithet", "cultivarEpithet", "taxonRank",
	"verbatimTaxonRank", "scientificNameAuthorship", "vernacularName", "nomenclaturalCode", "taxonomicStatus",
	"nomenclaturalStatus", "taxonRemarks",
	// Measurement.
	"measurementID", "parentMeasurementID", "measurementType", "measurementTypeID", "measurementValue",
	"measurementValueID", "measurementAccuracy", "measurementUnit", "measurementUnitID",
	"measurementDeterminedBy", "measurementDeterminedDate", "measurementMethod", "measurementRemarks",
	"measurements",
}

// termCodes is the inverse of terms.
var termCodes = func() map[string]byte {
	codes := make(map[string]byte, len(terms))
	for code, term := range terms {
		codes[term] = byte(code)
	}
	return codes
}()

// termKeys has what precedes each term's value in a JSON object.
var termKeys = func() (keys [256]string) {
	for code, term := range terms {
		keys[code] = `,"` + term + `":`
	}
	return keys
}()

// IsTerm reports whether name is one of the common terms.
func IsTerm(name string) bool {
	_, ok := termCodes[name]
	return ok
}

// TermLike returns the common term that differs from name at most in case, or else name.
func TermLike(name string) string {
	for _, term := range terms {
		if strings.EqualFold(term, name) {
			return term
		}
	}
	return name
}

// TermMistyped returns the common term that name is but for one wrong, missing, extra or swapped letter, or else "".
// It leaves out short terms, and a letter at the end, as "years" and "locality2" may well be fields. So may "event_date".
func TermMistyped(name string) string {
	if IsTerm(name) || strings.ContainsAny(name, "_-. ") {
		return ""
	}
	for _, term := range terms {
		a, b := strings.ToLower(name), strings.ToLower(term)
		for a != "" && b != "" && a[0] == b[0] {
			a, b = a[1:], b[1:]
		}
		if len(term) < len("eventDate") || len(a) < 2 || len(b) < 2 {
			continue
		}
		if a[1:] == b[1:] || a == b[1:] || a[1:] == b || a[0] == b[1] && a[1] == b[0] && a[2:] == b[2:] {
			return term
		}
	}
	return ""
}
