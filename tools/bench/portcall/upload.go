//go:build linux

package portcall

import (
	"context"
	"slices"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/netem"
)

// An uploadWatch finds when a boat's upload ended, from its link alone, so that it works with any build.
type uploadWatch struct {
	seconds []float64
	payload []int64 // bytes delivered by then
}

// watchUpload samples a link until the function that it returns is called, which gives the upload's seconds.
func watchUpload(m *netem.Machine) (stop func() float64) {
	const (
		every   = 10 * time.Millisecond
		headers = 52 // bytes of IP and of TCP with timestamps, which are all that an acknowledgement has
	)
	start, before := time.Now(), m.Traffic()
	result := make(chan *uploadWatch)
	go func() {
		var w uploadWatch
		for {
			up := m.Traffic().Since(before).Up
			w.seconds, w.payload = append(w.seconds, time.Since(start).Seconds()), append(w.payload, up.Bytes-headers*up.Packets)
			select {
			case <-time.After(every):
			case result <- &w:
				return
			}
		}
	}()
	return func() float64 { return (<-result).end() }
}

// end is when 98% of the bytes had arrived. The rest allows for the requests that follow an upload.
func (w *uploadWatch) end() float64 {
	most := slices.Max(w.payload) * 98 / 100
	return w.seconds[max(slices.IndexFunc(w.payload, func(n int64) bool { return n >= most }), 0)]
}

// awaitUploads returns when about half of the boats have ended their uploads: when together they send at under
// half of their highest rate.
func awaitUploads(ctx context.Context, boats []*boat) {
	const (
		every  = 100 * time.Millisecond
		window = 5 // samples over which a rate is taken
	)
	var sent []int64
	var highest int64
	for cli.Sleep(ctx, every) {
		var now, u int64
		for _, t := range boats {
			now, u = now+t.machine.Traffic().Up.Bytes, u+t.U
		}
		sent = append(sent, now)
		rate := now - sent[max(0, len(sent)-1-window)]
		if highest = max(highest, rate); rate < highest/2 && now-sent[0] > u/3 { // an upload is over half of U
			return
		}
	}
}
