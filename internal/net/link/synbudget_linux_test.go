package link

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/net/member"
)

// deafAddress returns that of a socket whose queue is full, so that the kernel drops every SYN.
func deafAddress(t *testing.T) string {
	fd := must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { syscall.Close(fd) })
	check(t, syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	check(t, syscall.Listen(fd, 0))
	addr := fmt.Sprint("127.0.0.1:", must(syscall.Getsockname(fd)).(*syscall.SockaddrInet4).Port)
	filler := must(net.Dial("tcp", addr))
	t.Cleanup(func() { filler.Close() })
	return addr
}

func TestABoatThatHearsNoStationPacesItsSYNs(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	boat := f.node(member.Boat)
	var stations []Target
	for range 2 * widestRace {
		n := f.node(member.Station)
		f.list(n, deafAddress(t))
		stations = append(stations, at(n))
	}
	for boat.syns.take(seaTimeout, false) > 0 { // as a long search has done
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), synLife+time.Second)
	defer cancel()
	var dials sync.WaitGroup
	for _, to := range stations {
		dials.Go(func() { boat.Connect(ctx, to) })
	}
	dials.Wait()
	sent, _ := boat.Carried()
	syns, most := sent/(v4Headers+synOptions), int64(time.Since(began)/synPace)+2*mostSYNs
	if syns > most {
		t.Errorf("it has sent %d SYNs, where %d would do", syns, most)
	}
	live := f.station()
	if got := must(boat.Connect(t.Context(), at(live))); got.ID != live.self.ID() || boat.syns.take(seaTimeout, false) == 0 {
		t.Error("an answer has not renewed the budget")
	}
}

func TestABoatsFirstDialsLeaveALaterOneItsTurn(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	boat, live := f.node(member.Boat), f.station()
	boat.racing.Add(firstWave)                 // as if those were under way
	boat.syns.paid = time.Now().Add(time.Hour) // and kept the budget spent
	if _, err := boat.Connect(t.Context(), at(live)); err != nil {
		t.Error(err)
	}
}
