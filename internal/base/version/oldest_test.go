package version_test

import (
	"strings"
	"testing"

	"tidewater/internal/base/version"
)

func TestEarlierProtocolsAreRefused(t *testing.T) {
	for protocol := 1; protocol < version.OldestProtocol; protocol++ {
		early := version.Info{Folder: 1, Protocol: protocol, OldestProtocol: 1, Shore: 1}
		if err := early.Check(version.Current(), false); err == nil || !strings.Contains(err.Error(), "upgrade tidewater here") {
			t.Errorf("a boat of protocol %d is told: %v", protocol, err)
		}
		if version.Current().Check(early, false) == nil {
			t.Errorf("a station lets in a boat of protocol %d", protocol)
		}
	}
	check(t, version.Current().Check(version.Info{Folder: 1, Protocol: version.OldestProtocol, OldestProtocol: 1, Shore: 2}, false))
}

// A boat that comes back after the oldest protocol was raised is told to upgrade, and hands its commits over once it has.
func TestOutdatedBoatKeepsItsCommits(t *testing.T) {
	t.Parallel()
	later := laterBuild(t, "Folder", "Protocol", "OldestProtocol", "Shore", "Socket")
	station, boat := pairIn(t, thisBuild(t), t.TempDir())
	station.must("init")
	station.serve()
	boat.must("join", station.must("invite", "--role", "boat"), "--peer", station.addr)
	boat.feed(puts(0, 10), "commit", "-")
	station.restart(later)

	before := boat.status()
	if _, stderr, status := boat.run("", "sync"); status != 1 || !strings.Contains(stderr, "upgrade tidewater here") {
		t.Errorf("sync exits %d: %s", status, stderr)
	}
	if after := boat.status(); after.Root != before.Root || after.Pending != 1 || station.must("query", "--count") != "0" {
		t.Errorf("the refused boat has %+v", after)
	}
	boat.feed(puts(10, 20), "commit", "-")
	boat.binary = later
	if boat.must("sync"); station.must("query", "--count") != "20" {
		t.Error("the upgraded boat has not handed over all its commits")
	}
}
