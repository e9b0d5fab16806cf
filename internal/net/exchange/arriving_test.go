package exchange

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
)

func TestALongAnswerThatIsStillArrivingIsProgress(t *testing.T) {
	sh := newShore(t, 1, 1, 1, 1)
	station, frame := sh.stations[0], binary.AppendUvarint(nil, 32<<20)
	for _, c := range []struct {
		method link.Method
		length []byte
		ask    func(context.Context, *Exchange)
	}{
		{walkMethod, frame, func(ctx context.Context, x *Exchange) { _ = x.Fetch(ctx, fetch.Chunks(nil, sh.top), nil) }},
		{deliverMethod, frame, func(ctx context.Context, x *Exchange) {
			_ = x.Fetch(ctx, fetch.Want{From: sh.segments, Select: documents}, nil)
		}},
		{recipesMethod, frame, func(ctx context.Context, x *Exchange) {
			_ = x.Rebuild(ctx, recipe.Order{Select: documents, Segments: []recipe.Segment{{New: sh.segments[0]}}}, nil)
		}},
		{runsMethod, binary.BigEndian.AppendUint32(nil, 32<<20), func(ctx context.Context, x *Exchange) {
			_, _ = x.Runs(ctx, []history.Stretch{{From: 1, To: 7}})
		}},
	} {
		station.Node.Handle(c.method, func(ctx context.Context, s *link.Stream) (err error) {
			for part := c.length; err == nil; part = make([]byte, 16<<10) {
				_, _ = s.Write(part)
				if err = s.Flush(); err == nil {
					err = op.Sleep(ctx, 100*time.Millisecond)
				}
			}
			return err
		})
		var advanced atomic.Bool
		ctx, cancel := context.WithTimeout(patient, time.Minute)
		c.ask(op.WithAdvances(ctx, func() { advanced.Store(true); cancel() }), sh.boatAt(station))
		if cancel(); !advanced.Load() {
			t.Errorf("a boat got nowhere while the answer to %s kept coming", c.method.Name)
		}
		neverAnswer(station, c.method)
	}
}
