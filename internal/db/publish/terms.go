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
	ofBody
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
	figure               // numbers, as in a date or a shape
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
	for _, group := range []struct {
		term
		names string
	}{
		{term{figure, ofPosition, ofPosition}, "decimalLatitude decimalLongitude footprintWKT"},
		{term{label, ofPosition, ofPosition}, "verbatimCoordinates verbatimLatitude verbatimLongitude"},
		{term{unlisted, ofPosition, 0}, "latitude longitude lat lon long lng coordinates position geometry"},
		{term{figure, 0, 0}, "coordinateUncertaintyInMeters coordinatePrecision pointRadiusSpatialFit footprintSpatialFit sampleSizeValue " +
			"measurementAccuracy namePublishedInYear"},
		{term{label, ofSite, ofPlace | ofDepth}, "locality verbatimLocality locationID"},
		{term{label, ofSite | ofRegion, ofPlace}, "municipality county island higherGeography higherGeographyID"},
		{term{label, ofRegion, ofRegion}, "continent waterBody islandGroup country countryCode stateProvince"},

		{term{figure, ofTime, ofTime}, "eventDate"},
		{term{label, ofTime, ofTime}, "verbatimEventDate"},
		{term{unlisted, ofTime, 0}, "date datetime timestamp"},
		{term{figure, ofYear, ofYear}, "year"},
		{term{figure, ofMonth | ofDay, ofMonth}, "month"},
		{term{figure, ofDay, ofDay}, "day"},
		{term{figure, ofMonth | ofDay, ofMonth | ofDay}, "startDayOfYear endDayOfYear"},
		{term{figure, ofClock, ofClock}, "eventTime"},
		{term{unlisted, ofClock, 0}, "time"},
		{term{figure, 0, ofTime}, "modified dateIdentified georeferencedDate measurementDeterminedDate"},
		{term{label, ofDepth, ofDepth}, "verbatimDepth verbatimElevation"},
		{term{unlisted, ofDepth, 0}, "depth elevation bathymetry"},
		{term{label, ofSpecies | ofLineage, ofLineage}, "kingdom phylum class order superfamily family subfamily tribe subtribe"},
		{term{label, ofSpecies, ofSpecies | ofLineage}, "verbatimIdentification"},
		{term{unlisted, ofSpecies, 0}, "species"},
		{term{label, ofPerson, ofPerson}, "recordedBy recordedByID identifiedBy identifiedByID georeferencedBy measurementDeterminedBy"},
		{term{label, 0, ofPerson}, "rightsHolder"},
		{term{figure, ofAmount, ofAmount}, "individualCount organismQuantity"},
		{term{eventID, ofEvent, ofEvent}, "eventID parentEventID higherEventIDs"},
		{term{label, ofDataset, ofDataset}, "datasetID datasetKey datasetName"},
		{term{figure, ofMeasurements, ofMeasurements}, "measurements measurementValue"},
		{term{label, 0, ofMeasurements}, "measurementType measurementTypeID measurementValueID " +
			"measurementUnit measurementUnitID measurementID parentMeasurementID"},
		// These are keys into other collections, which have the rest.
		{term{label, 0, ofPlace | ofTime | ofPerson | ofDepth | ofSpecies | ofEvent}, "catalogNumber otherCatalogNumbers recordNumber " +
			"fieldNumber materialSampleID materialEntityID organismID identificationID"},

		{term{figure, ofDepth, ofDepth}, "minimumDepthInMeters maximumDepthInMeters minimumElevationInMeters maximumElevationInMeters " +
			"minimumDistanceAboveSurfaceInMeters maximumDistanceAboveSurfaceInMeters"},
		{term{label, ofSpecies, ofSpecies | ofLineage}, "scientificName genus genericName subgenus infragenericEpithet specificEpithet " +
			"infraspecificEpithet cultivarEpithet acceptedNameUsage originalNameUsage"},
		{term{label, 0, ofSpecies | ofLineage}, "scientificNameID taxonID acceptedNameUsageID parentNameUsageID originalNameUsageID taxonConceptID " +
			"parentNameUsage scientificNameAuthorship vernacularName higherClassification"},
		{term{choice, 0, 0}, "type basisOfRecord occurrenceStatus organismQuantityType taxonRank verbatimTaxonRank taxonomicStatus " +
			"nomenclaturalCode establishmentMeans degreeOfEstablishment vitality eventType identificationQualifier"},
		{term{choice, ofBody, 0}, "sex lifeStage"},
		{term{choice, ofBody, ofBody}, "reproductiveCondition"},
		{term{label, 0, 0}, "license licence rights accessRights " +
			"language institutionID institutionCode ownerInstitutionCode collectionID collectionCode geodeticDatum verticalDatum " +
			"verbatimCoordinateSystem verbatimSRS footprintSRS sampleSizeUnit"},
	} {
		for name := range strings.FieldsSeq(group.names) {
			all[strings.ToLower(name)] = group.term
		}
	}
	return all
}()
