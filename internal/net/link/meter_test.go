package link

import (
	"io"
	"testing"

	"tidewater/internal/net/member"
)

func TestCarried_counts_packets_and_outlasts_connections(t *testing.T) {
	f := newFleet(t)
	station, boat := f.station(), f.node(member.Boat)
	const calls = 20
	for range calls {
		check(t, callEcho(t.Context(), boat, at(station)))
	}
	written, read := boat.Traffic()
	sent, received := boat.Carried()
	if sent < written+v4Headers || received < read+v4Headers || sent > written+10*calls*v4Headers || received > read+10*calls*v4Headers {
		t.Fatalf("%d and %d bytes of data are counted as %d and %d on the link", written, read, sent, received)
	}
	boat.pooled(at(station), false).fail(io.EOF)
	if s, r := boat.Carried(); s < sent || r < received {
		t.Fatalf("the counts fell from %d and %d to %d and %d when the connection ended", sent, received, s, r)
	}
}
