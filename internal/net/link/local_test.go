package link

import (
	"net"
	"testing"
	"time"

	"tidewater/internal/net/member"
)

func TestOnlyANearMemberOfAnOwnNetworkIsLocal(t *testing.T) {
	lans := []lan{{IPNet: &net.IPNet{IP: net.IPv4(192, 168, 1, 7), Mask: net.CIDRMask(24, 32)}}}
	for _, c := range []struct {
		ip    string
		rtt   time.Duration
		local bool
	}{
		{"192.168.1.9", time.Millisecond, true},
		{"127.0.0.1", time.Millisecond, true},
		{"192.168.2.9", time.Millisecond, false},      // beyond a router
		{"192.168.1.9", 40 * time.Millisecond, false}, // through a tunnel
	} {
		if got := isLocal(lans, net.ParseIP(c.ip), c.rtt); got != c.local {
			t.Errorf("%s at %v: local is %v", c.ip, c.rtt, got)
		}
	}
}

func TestANeighbourDoesNotChangeTheLag(t *testing.T) {
	f := newFleet(t)
	boat, neighbour := f.node(member.Boat), f.node(member.Boat)
	boat.conditions.noteLag(ThinLag)
	if must(boat.Connect(t.Context(), Target{neighbour.self.ID(), serve(neighbour)})); boat.Lag() != ThinLag {
		t.Errorf("the lag is now %v", boat.Lag())
	}
}

func TestABreakWithANeighbourGivesOnlyThatBoatATether(t *testing.T) {
	f := newFleet(t)
	boat, neighbour, other := f.node(member.Boat), f.node(member.Boat), f.node(member.Boat)
	boat.ownLANs = findLANs(net.FlagLoopback)
	to := Target{neighbour.self.ID(), serve(neighbour)}
	must(boat.Connect(t.Context(), to))
	broken := boat.pooled(to, false)
	broken.noteDrop()
	broken.fail(errSilent)
	if must(boat.Connect(t.Context(), to)); boat.pooled(to, false).mender == nil {
		t.Error("the next connection has no tether")
	}
	if boat.conditions.dropsWith(other.self.ID()) {
		t.Error("the way to another member is blamed too")
	}
}
