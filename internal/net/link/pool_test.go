package link

import (
	"io"
	"reflect"
	"testing"
	"unsafe"

	"tidewater/internal/net/member"
)

// age makes a connection one that has so many requests left before it makes way, in net/http's count too.
func age(t *testing.T, c *conn, left int64) {
	c.opened.Store(mostRequests - left)
	inner := reflect.ValueOf(c.client).Elem().FieldByName("cc").Elem().FieldByName("cc").Elem()
	id := inner.FieldByName("nextStreamID")
	if id.Kind() != reflect.Uint32 {
		t.Fatal("net/http no longer keeps its next stream id there")
	}
	*(*uint32)(unsafe.Pointer(id.UnsafeAddr())) = 1<<31 - 1 - 2*uint32(left+2)
}

func TestLink_outlives_its_stream_ids(t *testing.T) {
	f := newFleet(t)
	station := f.station()
	for name, from := range map[string]*Node{"boat": f.node(member.Boat), "station": f.station(), "itself": station} {
		t.Run(name, func(t *testing.T) {
			long := must(from.Open(t.Context(), at(station), Method{Name: mirror.Name}))
			mirrors := func() {
				check(t, long.Send("ahoy"))
				check(t, long.Recv(new(string)))
			}
			mirrors()
			old := from.pooled(at(station), false)
			age(t, old, 3)
			for range 10 {
				check(t, callEcho(t.Context(), from, at(station)))
			}
			mirrors() // a stream that was open goes on
			check(t, long.CloseSend())
			must(io.Copy(io.Discard, long))
			eventually(t, "the old connection ends", func() bool { return old.ctx.Err() != nil })
			check(t, callEcho(t.Context(), from, at(station)))
		})
	}
}
