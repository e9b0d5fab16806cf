package inbox

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// Each side sorts a run for itself. The station that takes a large upload does so for its own, and asks one on the other
// side to do the same with what is relayed. That only saves time: if anything is amiss, the run is sorted when it is ordered.

// pickSorter returns the station on the other side that is to sort a key's runs, if there is any.
// In a large fleet that is no lead, as its whole side would wait while it sorts on a full core.
func (ib *Inbox) pickSorter(key []byte) member.ID {
	sides, roster, ids := ib.host.Sides(), ib.roster(), ib.standIns(key)
	if len(roster.Stations()) >= member.LargeFleet {
		ids = opposites(ib.self, slices.DeleteFunc(slices.Clone(roster.Succession()), ib.host.Leads), sides)
	}
	for _, id := range ids {
		if sides.Apart(id, ib.self) && !ib.x.Health.Ailing(id) {
			return id
		}
	}
	return member.ID{}
}

// opposites lists those of line that are on the other side, from the one that has the same place there as self has on its own.
// The documents wait for whoever has sorted the most calls, and that way sorters are spread as evenly as takers. By the
// runs' keys, some had three or four. See journal/sources-of-documents.md.
func opposites(self member.ID, line []member.ID, sides epoch.Sides) []member.ID {
	var other []member.ID
	place, at := 0, slices.Index(line, self)
	for i, id := range line {
		if sides.Apart(id, self) {
			other = append(other, id)
		} else if i < at {
			place++
		}
	}
	place %= max(len(other), 1)
	return slices.Concat(other[place:], other[:place])
}

// A foresort checks and sorts the chunks of a relay, which are each run's own and then its blocks. One that is nil ignores them.
type foresort struct {
	*Upload
	sight    *builder.Foresight
	ctx      context.Context
	cancel   context.CancelFunc
	checkers *errgroup.Group
	wanted   []chunk.Hash // the blocks that are to come
	blocks   chan chunk.Hash
}

func (ib *Inbox) newForesort() *foresort {
	f := &foresort{Upload: ib.NewUpload(nil, ib.merger.NewLot(), new(Progress), true)}
	f.sight = ib.host.Foresee(f.Steps.Load)
	f.ctx, f.cancel = context.WithCancel(ib.tasks.Ctx)
	f.checkers, f.ctx = errgroup.WithContext(f.ctx)
	f.checkers.SetLimit(op.Workers())
	return f
}

// take is given each chunk once it is in the store.
func (f *foresort) take(c chunk.Chunk) {
	switch {
	case f == nil || f.ctx.Err() != nil:
	case len(f.wanted) == 0:
		f.begin(c)
	case c.Hash != f.wanted[0] || len(c.Data) > 2*editblock.MaxRaw:
		f.cancel()
	default:
		f.wanted = f.wanted[1:]
		f.blocks <- c.Hash
	}
}

func (f *foresort) begin(c chunk.Chunk) {
	f.endRun()
	run, err := history.DecodeRun(c)
	if err == nil {
		_, err = exchange.Author(f.ib.x.Self.Atlas(), run)
	}
	if err != nil {
		f.cancel()
		return
	}
	taken, blocks := new(takenRun), make(chan chunk.Hash, len(run.Blocks))
	f.runs, f.wanted, f.blocks = append(f.runs, taken), run.Blocks, blocks
	f.sight.Expect(c.Hash)
	f.checkers.Go(func() error { return f.check(f.ctx, c.Hash, run, blocks, taken) })
}

func (f *foresort) endRun() {
	if f.blocks != nil {
		close(f.blocks)
		f.blocks = nil
	}
}

// end has the rows held under the name of the runs that were handed over, if it has found those as they were described.
func (f *foresort) end(runs []history.Info) {
	if f == nil {
		return
	} else if f.endRun(); len(runs) == 0 {
		f.cancel()
	}
	finish := func(ctx context.Context) {
		defer f.cancel()
		err, found := f.checkers.Wait(), map[chunk.Hash]history.Info{}
		for _, taken := range f.runs {
			found[taken.info.Hash] = taken.info
		}
		if err != nil || slices.ContainsFunc(runs, func(r history.Info) bool { return !bytes.Equal(found[r.Hash].Essence(), r.Essence()) }) {
			runs = nil
		}
		f.sight.End(ctx, runs, f.lot)
	}
	if !f.ib.tasks.Spawn(finish) {
		finish(f.ib.tasks.Ctx)
	}
}
