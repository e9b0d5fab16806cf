package main

import (
	"strings"
	"testing"
	"time"

	"tidewater/test/harness"
	"tidewater/test/knownbug"
)

// wiredDeck has the interfaces lan0 and lan1, which are down.
func wiredDeck(t *testing.T) deck {
	d := newDeck(t)
	d.ip(t, "link set lo up", "link add lan0 type veth peer name far0", "link add lan1 type veth peer name far1",
		"link set far0 up", "link set far1 up")
	return d
}

func (d deck) serve(f folder) {
	s := harness.Must(startServer(d.command("tidewater", "serve", "--dir", f.dir, "--listen", "0.0.0.0:7400")))
	f.t.Cleanup(s.kill)
}

func TestKnownBugAStationListsTheAddressOfAnInterfaceThatIsDown(t *testing.T) {
	t.Parallel()
	d := wiredDeck(t)
	knownbug.Expect(t, `it is listed as .*192\.0\.2\.1:7400`, func(t *testing.T) {
		d.ip(t, "addr add 192.0.2.1/24 dev lan0", "addr add 198.51.100.1/24 dev lan1", "link set lan1 up")
		station := newFolder(t, t.TempDir())
		d.serve(station)
		if listed := station.must("", "status", "--json"); !strings.Contains(listed, "198.51.100.1:7400") {
			t.Errorf("it is listed as %s", listed)
		}
	})
}

func TestKnownBugABoatIsNotFoundOnALANThatComesUpLater(t *testing.T) {
	t.Parallel()
	d := wiredDeck(t)
	knownbug.Expect(t, "the boat doesn't listen for others on lan1", func(t *testing.T) {
		station, boat := newFolder(t, t.TempDir()), folder{t, t.TempDir()}
		boat.must("", "join", station.must("", "invite", "--role", "boat"), "--peer", station.serve().ready[1])
		listensOn := func(lan string) {
			for range 30 {
				if groups := harness.Must(d.command("ip", "maddr", "show", "dev", lan).Output()); strings.Contains(string(groups), "224.0.0.251") {
					return
				}
				time.Sleep(500 * time.Millisecond)
			}
			t.Fatalf("the boat doesn't listen for others on %s", lan)
		}
		d.ip(t, "addr add 192.0.2.1/24 dev lan0", "link set lan0 up")
		d.serve(boat)
		listensOn("lan0")
		d.ip(t, "addr add 198.51.100.1/24 dev lan1", "link set lan1 up")
		listensOn("lan1")
	})
}
