package version_test

import (
	"strings"
	"testing"

	"tidewater/internal/base/version"
)

func TestABoatOfProtocol1IsToldToUpgrade(t *testing.T) {
	early := version.Info{Build: "cde77bd", Folder: 1, Protocol: 1, OldestProtocol: 1, Shore: 1}
	if err := early.Check(version.Current(), false); err == nil || !strings.Contains(err.Error(), "upgrade tidewater here") {
		t.Errorf("the boat is told: %v", err)
	}
	if version.Current().Check(early, false) == nil {
		t.Error("a station lets it in")
	}
	check(t, version.Current().Check(version.Info{Folder: 1, Protocol: 2, OldestProtocol: 1, Shore: 2}, false))
}
