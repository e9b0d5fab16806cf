package flight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/opinion"
)

// One station sorts a run, and every builder goes by its rows. So while the epoch is built, another custodian
// reads the run and sums its edits. No root is made unless the documents took just those.

var confirmEditsMethod = link.Method{Name: "confirm.edits", MaxBytes: link.MaxMessage}

const (
	// readingBytes bounds the descriptions in one request, apart from those of its last run.
	readingBytes = 1 << 20
	// readingsAtOnce bounds a flight's requests.
	readingsAtOnce = 256
	// editTime is more than a small core that has other work takes to read an edit.
	editTime = 50 * time.Microsecond
)

// A reading is some runs that the same stations are likely to hold.
type reading struct {
	parts    []history.Part
	bytes    int
	stations []member.ID
}

// editSums is what a station finds in them.
type editSums struct {
	Edits        settle.Digest
	Misdescribed bool
}

// beginReading has a plan's runs read, and returns what checks the edits that were applied against them.
func (f *flight) beginReading(ctx context.Context, plan history.Plan) (check func(applied settle.Digest) error) {
	readings := f.divideReading(plan)
	first := sync.OnceValues(func() (editSums, error) { return f.read(ctx, readings) })
	f.Running.Go(func() { _, _ = first() })
	return func(applied settle.Digest) error {
		want := editSums{Edits: applied}
		found, err := first()
		if err != nil || found != want { // the fault may be a reader's
			found, err = f.read(ctx, readings)
		}
		if err != nil {
			return fmt.Errorf("no second station has read the commits: %w", err)
		} else if found != want {
			return fmt.Errorf("%w: the documents took other edits than the commits have", settle.ErrSums)
		}
		return nil
	}
}

func (f *flight) divideReading(plan history.Plan) (readings []*reading) {
	open := map[[2]member.ID]*reading{}
	for _, parts := range settle.PartsByRun(plan.All()) {
		stations, taker := f.x.Rosters.Roster().Rank(parts[0].Key()), f.takers[parts[0].Hash]
		if at := slices.Index(stations, taker); at >= 0 { // it comes after those to which it has relayed the run
			stations = slices.Insert(slices.Delete(stations, at, at+1), min(len(stations)-1, exchange.RelayedTo), taker)
		}
		var first [2]member.ID
		copy(first[:], stations)
		if open[first] == nil || open[first].bytes >= readingBytes {
			open[first] = &reading{stations: stations}
			readings = append(readings, open[first])
		}
		for _, p := range parts {
			p.Marks = nil
			open[first].parts, open[first].bytes = append(open[first].parts, p), open[first].bytes+p.Size()
		}
	}
	return readings
}

// read adds up the readings. Those who answer are asked last the next time.
func (f *flight) read(ctx context.Context, readings []*reading) (total editSums, _ error) {
	var mu sync.Mutex
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(min(readingsAtOnce, 4*len(f.x.Rosters.Roster().Stations())))
	for _, r := range readings {
		g.Go(func() error {
			poll := opinion.Ask[editSums](ctx, f.panel, r.stations, opinion.Question{Method: confirmEditsMethod,
				Takes: time.Duration(editsOf(r.parts)) * editTime,
				Send:  func(_ context.Context, stream *link.Stream) error { return stream.Queue(r.parts) }})
			defer poll.Close()
			answer, err := poll.Next()
			if at := slices.Index(r.stations, answer.From); at >= 0 {
				r.stations = append(slices.Delete(r.stations, at, at+1), answer.From)
			}
			mu.Lock()
			defer mu.Unlock()
			total.Edits.Add(answer.Value.Edits)
			total.Misdescribed = cmp.Or(total.Misdescribed, answer.Value.Misdescribed)
			return err
		})
	}
	err := g.Wait()
	return total, err
}

func editsOf(parts []history.Part) (n uint64) {
	for i := range parts {
		n += parts[i].Edits
	}
	return n
}

func (r *Runner) serveConfirmEdits(ctx context.Context, stream *link.Stream) error {
	var parts []history.Part
	if err := stream.Recv(&parts); err != nil {
		return err
	} else if !(history.Plan{Parts: parts}).WellFormed() {
		return op.BadInput("the runs' descriptions are malformed")
	}
	return opinion.Give(ctx, r.panel, stream, func(ctx context.Context, progress *opinion.Progress) (editSums, error) {
		reading := ctx
		if editsOf(parts) >= exchange.LargeUpload {
			reading = op.WithProgress(ctx, func(op.Progress) { progress.Moved(); r.scheduler.Pause(ctx) })
		}
		edits, err := r.merger.SumRuns(reading, parts)
		if errors.Is(err, settle.ErrSums) {
			return editSums{Misdescribed: true}, nil
		}
		return editSums{Edits: edits}, err
	})
}
