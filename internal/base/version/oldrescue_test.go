package version_test

import (
	"strings"
	"testing"

	"tidewater/test/knownbug"
)

func TestKnownBugRescuingAnEarlierVersionsPutAddsAConflict(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `the rescue has added .*individualCount.*"value":null`, func(t *testing.T) {
		var r recordedEdits
		station, boat := pairIn(t, thisBuild(t), unpack(t, editsArchive, &r))
		if strings.Contains(r.Conflicts, "h1") {
			t.Fatalf("the original put has conflicts too: %s", r.Conflicts)
		}
		station.feed(boat.must("pending", "--edits")+"\n", "commit", "-")
		if conflicts := station.must("conflicts", "h1"); conflicts != "" {
			t.Errorf("the rescue has added %s", conflicts)
		}
	})
}
