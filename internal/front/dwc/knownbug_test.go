package dwc

import (
	"regexp"
	"testing"

	"tidewater/test/knownbug"
)

func expectBugs(t *testing.T, bugs map[string]fileCase) {
	for name, b := range bugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, "it gives: .*"+regexp.QuoteMeta(b.wrong), b.check)
		})
	}
}
