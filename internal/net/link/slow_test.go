package link

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/test/corpus"
)

// stationAfar starts a station whose every answer is late, and counts its connections.
func (f *fleet) stationAfar(delay time.Duration, connections *atomic.Int32) *Node {
	n, l := f.node(member.Station), listen()
	f.t.Cleanup(func() { l.Close() })
	addr := serve(n)
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			connections.Add(1)
			far := must(net.Dial("tcp", addr))
			go func() { io.Copy(far, near); far.Close() }()
			go func() {
				defer near.Close()
				for buf := make([]byte, 300); ; {
					n, err := far.Read(buf)
					if time.Sleep(delay); err != nil {
						return
					}
					near.Write(buf[:n])
				}
			}()
		}
	}()
	f.list(n, l.Addr().String())
	return n
}

func TestSlowLink(t *testing.T) {
	together(t, map[string]func(*testing.T){
		"a handshake that moves outlasts every timeout": func(t *testing.T) {
			f := newFleet(t)
			boat, station := f.node(member.Boat), f.stationAfar(4*time.Second, new(atomic.Int32)) // in three parts
			ctx, wait := op.Wait(op.WithTimeout(t.Context(), 8*time.Second))
			defer wait.End()
			must(boat.Connect(ctx, at(station)))
			check(t, callEcho(t.Context(), boat, at(station)))
			if boat.Lag() < ThinLag || station.RTT(boat.self.ID()) < ThinLag {
				t.Errorf("the lag is %v", boat.Lag())
			}
		},
		"the next process dials one station, and resumes its session": func(t *testing.T) {
			f, path := newFleet(t), filepath.Join(t.TempDir(), "conditions")
			var connections atomic.Int32
			station, id := f.stationAfar(time.Second, &connections), f.invite(member.Boat)
			call := func() (received int64) {
				boat := f.start(id)
				defer boat.Close()
				boat.Remember(path)
				check(t, callEcho(t.Context(), boat, Target{ID: must(boat.Nearest(t.Context(), nil))}))
				_, received = boat.Traffic()
				return received
			}
			if full, resumed := call(), call(); resumed > full-400 {
				t.Errorf("%d bytes came from %s, and then %d", full, station.self.ID(), resumed)
			}
			for range 5 {
				f.stationAfar(time.Second, &connections)
			}
			before := connections.Load()
			if call(); connections.Load()-before != 1 {
				t.Errorf("it made %d connections", connections.Load()-before)
			}
		},
	})
}

func TestAResumedSession(t *testing.T) {
	start := func(t *testing.T) (f *fleet, station *Node, restart func() *Node) {
		f, path := newFleet(t), filepath.Join(t.TempDir(), "conditions")
		station, id := f.station(), f.invite(member.Boat)
		boat := f.start(id)
		boat.Remember(path)
		check(t, callEcho(t.Context(), boat, at(station)))
		return f, station, func() *Node {
			boat.Close()
			boat = f.start(id)
			boat.Remember(path)
			return boat
		}
	}
	t.Run("lets no revoked member in", func(t *testing.T) {
		f, station, restart := start(t)
		boat := restart()
		if len(boat.conditions.get().Sessions) != 1 {
			t.Fatal("there is no session to resume")
		}
		f.revoke(boat)
		if err := callEcho(t.Context(), boat, at(station)); !errors.Is(err, ErrDenied) {
			t.Errorf("the call gave %v", err)
		}
	})
	t.Run("is not that of an earlier member of the folder", func(t *testing.T) {
		f, station, restart := start(t)
		earlier := restart()
		path := earlier.conditions.path
		earlier.Close()
		later := f.node(member.Boat)
		later.Remember(path)
		check(t, callEcho(t.Context(), later, at(station)))
		station.mu.Lock()
		defer station.mu.Unlock()
		if len(station.conns[later.self.ID()]) == 0 {
			t.Error("the station takes the caller for another member")
		}
	})
	t.Run("is with no revoked station", func(t *testing.T) {
		f, station, restart := start(t)
		addr := must(station.addresses(at(station)))[0]
		f.revoke(station)
		if _, err := restart().Connect(t.Context(), Target{Addr: addr}); !errors.Is(err, member.ErrRevoked) {
			t.Errorf("the dial gave %v", err)
		}
	})
	t.Run("gives way to a full handshake if the station has forgotten it", func(t *testing.T) {
		_, station, restart := start(t)
		station.tickets.mu.Lock()
		clear(station.tickets.of)
		station.tickets.mu.Unlock()
		check(t, callEcho(t.Context(), restart(), at(station)))
	})
}

// No file keeps a boat from dialling.
func FuzzConditions(f *testing.F) {
	fl, path := newFleet(f), filepath.Join(f.TempDir(), "conditions")
	boat, station := fl.node(member.Boat), fl.station()
	boat.Remember(path)
	check(f, callEcho(f.Context(), boat, at(station)))
	boat.Close()
	corpus.Add(f, must(os.ReadFile(path)))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "conditions")
		check(t, os.WriteFile(path, data, 0o600))
		n := New(boat.self, fl.rosters, nil)
		defer n.Close()
		n.Remember(path)
		if err := callEcho(t.Context(), n, at(station)); err != nil {
			t.Error(err)
		}
	})
}
