package publish

import "strings"

// subjects are what a field may speak of.
type subjects uint16

const (
	ofPosition subjects = 1 << iota
	ofSite
	ofRegion
	ofYear
	ofMonth
	ofDay
	ofClock
	ofDepth
	ofSpecies
	ofLineage
	ofPerson
	ofAmount
	ofEvent
	ofDataset
	ofMeasurements

	ofPlace = ofPosition | ofSite | ofRegion
	ofTime  = ofYear | ofMonth | ofDay | ofClock
	// inNumbers are those that a measurement of any type may restate.
	inNumbers = ofPosition | ofTime | ofDepth | ofSpecies | ofAmount | ofMeasurements
)

// A form is what a term's values may look like.
type form byte

const (
	unlisted form = iota // anything, so it stays out while any field is withheld
	value                // a number, a date or the name of a taxon
	choice               // a few words of the vocabulary
	label                // a name or a code, which stays out if it has a withheld value in it
	eventID              // the same, but it is then hashed
)

// A term has the subjects that go if it is withheld, and those that it could give away.
type term struct {
	form      form
	is, tells subjects
}

// terms lists, by folded name, all that is let out while a field is withheld. It also has the subjects of some other names.
var terms = func() map[string]term {
	all := map[string]term{}
	for t, names := range map[term]string{
		{value, ofPosition, ofPosition}: "decimalLatitude decimalLongitude footprintWKT",
		{label, ofPosition, ofPosition}: "verbatimCoordinates verbatimLatitude verbatimLongitude",
		{unlisted, ofPosition, 0}:       "latitude longitude lat lon long lng coordinates position geometry",
		{value, 0, 0}: "coordinateUncertaintyInMeters coordinatePrecision pointRadiusSpatialFit footprintSpatialFit sampleSizeValue " +
			"measurementAccuracy namePublishedInYear",
		{label, ofSite, ofPlace | ofDepth}:  "locality verbatimLocality locationID",
		{label, ofSite | ofRegion, ofPlace}: "municipality county island higherGeography higherGeographyID",
		{label, ofRegion, ofRegion}:         "continent waterBody islandGroup country countryCode stateProvince",

		{value, ofTime, ofTime}:                   "eventDate",
		{label, ofTime, ofTime}:                   "verbatimEventDate",
		{unlisted, ofTime, 0}:                     "date datetime timestamp",
		{value, ofYear, ofYear}:                   "year",
		{value, ofMonth | ofDay, ofMonth}:         "month",
		{value, ofDay, ofDay}:                     "day",
		{value, ofMonth | ofDay, ofMonth | ofDay}: "startDayOfYear endDayOfYear",
		{value, ofClock, ofClock}:                 "eventTime",
		{unlisted, ofClock, 0}:                    "time",
		{value, 0, ofTime}:                        "modified dateIdentified georeferencedDate measurementDeterminedDate",
		{label, ofDepth, ofDepth}:                 "verbatimDepth verbatimElevation",
		{unlisted, ofDepth, 0}:                    "depth elevation bathymetry",
		{value, ofSpecies | ofLineage, ofLineage}: "kingdom phylum class order superfamily family subfamily tribe subtribe",
		{label, ofSpecies, ofSpecies | ofLineage}: "verbatimIdentification",
		{unlisted, ofSpecies, 0}:                  "species",
		{label, ofPerson, ofPerson}:               "recordedBy recordedByID identifiedBy identifiedByID georeferencedBy measurementDeterminedBy",
		{label, 0, ofPerson}:                      "rightsHolder",
		{value, ofAmount, ofAmount}:               "individualCount organismQuantity",
		{eventID, ofEvent, ofEvent}:               "eventID parentEventID higherEventIDs",
		{label, ofDataset, ofDataset}:             "datasetID datasetKey datasetName",
		{value, ofMeasurements, ofMeasurements}:   "measurements measurementValue",
		{label, 0, ofMeasurements}:                "measurementType measurementTypeID measurementValueID measurementUnit measurementUnitID measurementID parentMeasurementID",
		{label, 0, ofPlace | ofTime | ofPerson | ofDepth | ofSpecies | ofEvent}:// keys into other collections, which have the rest
		"catalogNumber otherCatalogNumbers recordNumber fieldNumber materialSampleID materialEntityID organismID identificationID",

		{value, ofDepth, ofDepth}: "minimumDepthInMeters maximumDepthInMeters minimumElevationInMeters maximumElevationInMeters " +
			"minimumDistanceAboveSurfaceInMeters maximumDistanceAboveSurfaceInMeters",
		{value, ofSpecies, ofSpecies | ofLineage}: "scientificName genus genericName subgenus infragenericEpithet specificEpithet " +
			"infraspecificEpithet cultivarEpithet acceptedNameUsage originalNameUsage",
		{value, 0, ofSpecies | ofLineage}: "scientificNameID taxonID acceptedNameUsageID parentNameUsageID originalNameUsageID taxonConceptID " +
			"parentNameUsage scientificNameAuthorship vernacularName higherClassification",
		{choice, 0, 0}: "type basisOfRecord occurrenceStatus sex lifeStage organismQuantityType taxonRank verbatimTaxonRank taxonomicStatus " +
			"nomenclaturalCode establishmentMeans degreeOfEstablishment vitality reproductiveCondition eventType identificationQualifier " +
			"license licence rights accessRights",
		{label, 0, 0}: "language institutionID institutionCode ownerInstitutionCode collectionID collectionCode geodeticDatum verticalDatum " +
			"verbatimCoordinateSystem verbatimSRS footprintSRS sampleSizeUnit",
	} {
		for name := range strings.FieldsSeq(names) {
			all[strings.ToLower(name)] = t
		}
	}
	return all
}()
