package builder

import (
	"bytes"
	"context"
	"sync"

	"tidewater/internal/station/epoch"
	"tidewater/internal/station/task"
	"tidewater/internal/store/prolly"
)

// An inflow is how far the rows of a job's first order have arrived. It only lets the
// building start early. If a source is lost, it stands still until the owner says that all rows are there.
type inflow struct {
	moved task.Bell

	mu      sync.Mutex
	reached map[epoch.Source][]byte // for each that hasn't ended, a key below which all its rows are here
	err     error
}

// expect must be called for every source before the pulls begin.
func (in *inflow) expect(from epoch.Source) {
	if in.reached == nil {
		in.reached = map[epoch.Source][]byte{}
	}
	in.reached[from] = []byte{0}
}

// advance takes what a pull has brought so far.
func (in *inflow) advance(a epoch.Pull, e *epoch.Pulled) {
	defer in.moved.Ring()
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, name := range a.Names {
		from := epoch.Source{Holder: a.Holder, Name: name}
		if key, expected := in.reached[from]; e.Done {
			delete(in.reached, from)
		} else if expected && bytes.Compare(e.Reached, key) > 0 {
			in.reached[from] = e.Reached
		}
	}
}

// end says that all rows are there, or why they never will be.
func (in *inflow) end(err error) {
	defer in.moved.Ring()
	in.mu.Lock()
	defer in.mu.Unlock()
	in.reached, in.err = nil, err
}

// await is a settle.Job's Await.
func (in *inflow) await(ctx context.Context, span prolly.Span) (prolly.Span, error) {
	for {
		moved := in.moved.Listen()
		if here, err := in.here(); err != nil || here.Covers(span) {
			return here, err
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return prolly.Span{}, context.Cause(ctx)
		}
	}
}

// here returns the keys whose rows have all arrived.
func (in *inflow) here() (here prolly.Span, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, key := range in.reached {
		if here.Hi == nil || bytes.Compare(key, here.Hi) < 0 {
			here.Hi = key
		}
	}
	return here, in.err
}
