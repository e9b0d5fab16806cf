//go:build unix

package member

import (
	"path/filepath"
	"testing"

	"tidewater/test/knownbug"
)

// To another user, the service's place is not its own, as here.
func TestKnownBugACommandThatHasAnotherPlaceMissesTheSpareRoster(t *testing.T) {
	knownbug.Expect(t, "takes itself for alone", func(t *testing.T) {
		original, _, isAlone := foundersFolders(t)
		serviceCache, userCache = filepath.Join(t.TempDir(), "none"), filepath.Join(t.TempDir(), "user")
		t.Setenv("CACHE_DIRECTORY", "")
		if isAlone(original, true) {
			t.Error("the founder, restored to before the other joined, takes itself for alone")
		}
	})
}
