package main

import (
	"strings"
	"testing"
	"time"

	"tidewater/test/harness"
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

func TestServe_ListsAnAddressThatIsUp(t *testing.T) {
	t.Parallel()
	d := wiredDeck(t)
	d.ip(t, "addr add 192.0.2.1/24 dev lan0", "addr add 198.51.100.1/24 dev lan1", "link set lan1 up")
	station := newFolder(t, t.TempDir())
	d.serve(station)
	if listed := station.must("", "status", "--json"); !strings.Contains(listed, "198.51.100.1:7400") {
		t.Errorf("it is listed as %s", listed)
	}
	for _, move := range [][3]string{
		{"addr del 198.51.100.1/24 dev lan1", "addr add 2001:db8::1/64 dev lan1 nodad", "[2001:db8::1]:7400"},
		{"link set lan1 up", "addr add 198.51.100.2/24 dev lan1", "198.51.100.2:7400"},
	} {
		d.ip(t, move[0], move[1])
		for tries := 0; !strings.Contains(station.must("", "status", "--json"), move[2]); tries++ {
			if time.Sleep(500 * time.Millisecond); tries == 120 {
				t.Fatalf("it is never listed at %s", move[2])
			}
		}
	}
}

func TestServe_AnswersOnALANThatComesUpLater(t *testing.T) {
	t.Parallel()
	d := wiredDeck(t)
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
}
