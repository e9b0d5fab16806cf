package custody

import (
	"context"
	"runtime"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/station/custody/pace"
	"tidewater/internal/store/chunk"
)

func (ba *base) servingCalls() bool { return ba.host.ServingCalls() }

func (ba *base) pacer(ctx context.Context) (pause func()) {
	return pace.Upkeep(ctx, ba.servingCalls)
}

// walkPacer is pacer for either end of a walk, which would itself count as a call. It also yields at each node,
// or on one processor each goroutine that a small request passes through would wait for a preemption.
func (ba *base) walkPacer(ctx context.Context) (pause func()) {
	giveWay := pace.Upkeep(ctx, ba.host.Computing)
	return func() {
		runtime.Gosched()
		giveWay()
	}
}

// upkeepReader asks the likely holders, once. Both ends give way to calls.
func (ba *base) upkeepReader() fetch.Reader {
	reader := ba.x.Glancing()
	reader.Remote = upkeepRemote{reader.Remote}
	return reader
}

type upkeepRemote struct{ fetch.Remote }

func (u upkeepRemote) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	w.Upkeep = true
	return u.Remote.Fetch(ctx, w, got)
}
