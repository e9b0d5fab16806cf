package sync_test

import (
	"io"
	"net"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
)

// thinUplink returns an address that leads to a station. After its first 8 KiB, each connection sends it 2 KiB a second.
func thinUplink(t *testing.T, station string) string {
	l := Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	relay := func(boat net.Conn) {
		defer boat.Close()
		shore, err := net.Dial("tcp", station)
		if err != nil {
			return
		}
		defer shore.Close()
		go io.Copy(boat, shore)
		for n := int64(8 << 10); err == nil && t.Context().Err() == nil; n = 256 {
			_, err = io.CopyN(shore, boat, n)
			time.Sleep(time.Second / 8)
		}
	}
	go func() {
		for boat, err := l.Accept(); err == nil; boat, err = l.Accept() {
			go relay(boat)
		}
	}()
	return l.Addr().String()
}

// A TLS record takes longer than the timeout, but bytes arrive all the time. See journal/bugs/dial-leaves-an-upload-no-time.md.
func TestAnUploadOnAThinLinkOutlastsAShortTimeout(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 10)
	boat := f.Join("boat")
	boat.MustCommit(Puts(0, 48<<10/NoiseBytes)...)
	boat.Reopen(Options{}) // so that it has no connection
	if _, err := boat.Sync(WithTimeout(Patient, 3*time.Second), SyncOptions{Peer: thinUplink(t, f.Stations[0].Addr())}); err != nil {
		t.Errorf("the sync ended with: %v", err)
	}
}
