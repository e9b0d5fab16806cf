package publish_test

import (
	"testing"

	"tidewater/test/knownbug"
)

func TestKnownBugTheHaulsAroundAProtectedOneAreExact(t *testing.T) {
	knownbug.Expect(t, "exact is true", func(t *testing.T) {
		haul := func(id, hour, longitude string) string {
			return `"parentEventID":"cruise","eventID":"` + id + `","eventDate":"2026-05-04T` + hour + `:00Z","decimalLatitude":56.7,"decimalLongitude":` + longitude
		}
		newScene(t, skates).exactOf(nil, []string{haul("1", "10", "-5.91"), `"scientificName":"Dipturus",` + haul("2", "11", "-5.93"), haul("3", "12", "-5.95")})
	})
}
