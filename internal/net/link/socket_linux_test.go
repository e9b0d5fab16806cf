package link

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/net/member"
)

func TestBursts_areFollowedOnlyAtAStationsEnd(t *testing.T) {
	f, l := newFleet(t), listen()
	defer l.Close()
	for own, other := range map[member.Role]member.Role{member.Station: member.Boat, member.Boat: member.Station} {
		n := f.node(own)
		line := n.newSocket(must(net.Dial("tcp", l.Addr().String())))
		defer line.Close()
		if n.newConn(line, line, peer{Member: member.Member{Role: other}}, 0); (line.bursts.Load() != nil) != (own == member.Station) {
			t.Errorf("a %s does otherwise towards a %s", own, other)
		}
	}
}

func TestAcks_areDelayedOnlyBetweenStations(t *testing.T) {
	n, l := newFleet(t).node(member.Station), listen()
	defer l.Close()
	for role, want := range map[member.Role]int{member.Station: 0, member.Boat: 1} {
		line := n.newSocket(must(net.Dial("tcp", l.Addr().String())))
		defer line.Close()
		n.newConn(line, line, peer{Member: member.Member{Role: role}}, 0)
		must(line.Write([]byte{0}))
		check(t, withFD(line.tcp, func(fd int) error {
			quick, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
			if quick != want {
				t.Errorf("TCP_QUICKACK is %d towards a %s", quick, role)
			}
			return err
		}))
	}
}

func TestFirstRTT_leavesOutAWaitForACore(t *testing.T) {
	l := listen()
	defer l.Close()
	line := newFleet(t).node(member.Station).newSocket(must(net.Dial("tcp", l.Addr().String())))
	defer line.Close()
	const took = slowTrip - time.Millisecond
	if got, want := line.firstRTT(took), min(leastRTT(line.tcp), took); want > 0 && got != want {
		t.Errorf("the round trip is taken for %v, where the kernel measured %v", got, want)
	}
}
