package builder

import (
	"context"
	"errors"

	"tidewater/internal/station/custody"
	"tidewater/internal/station/custody/check"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// framesPerPause is about a fifth of a millisecond's work.
const framesPerPause = 8

// buildSegment is a settle.Job's Build. If an old leaf proves to be a wrong copy, the job fails, and is given to another station.
func (j *job) buildSegment(ctx context.Context, t prolly.Task, edits prolly.Edits) (prolly.Subtree, error) {
	if err := j.awaitOld(ctx, t); err != nil {
		return prolly.Subtree{}, err
	}
	if j.rank != task.First && len(j.inPart()) == 0 {
		defer j.scheduler.Build(j.rank)()
	}
	var written check.Written
	frames := FrameSink{j.store, j.custody, func(f chunk.Frame) {
		if written.Add(f)%framesPerPause != 1 {
			return
		}
		if j.moved(); j.rank != task.First {
			j.scheduler.PauseBuilding(ctx, j.rank)
		}
	}}
	var sink chunk.Sink = frames
	if len(j.x.Rosters.Roster().Stations()) > 1 {
		sink = shortcutSink{frames, &written}
	}
	segment, err := prolly.TrySegment(ctx, j.merger.Source(t), sink, t.Span, t.Old, edits)
	if err == nil && j.holdsWhole(t) {
		j.custody.Checks().Built(segment, t.Old, written)
	}
	return segment, err
}

type shortcutSink struct {
	FrameSink
	written *check.Written
}

// PutShortcut implements chunk.ShortcutSink.
func (k shortcutSink) PutShortcut(f chunk.Frame) {
	k.Custody.KeepShortcut(f)
	k.written.AddShortcut(f)
}

// A FrameSink stores chunks, each as a delta on a like one if that pays, and passes on their frames.
type FrameSink struct {
	Store   *chunk.Store
	Custody *custody.Custodian
	To      func(chunk.Frame) // the body is valid only during the call
}

// Put implements chunk.Sink.
func (k FrameSink) Put(c, like chunk.Chunk) error {
	err := k.PutFrame(chunk.Pack(c, like))
	if _, baseGone := errors.AsType[*chunk.MissingError](err); baseGone {
		return k.PutFrame(chunk.Pack(c, chunk.Chunk{}))
	}
	return err
}

// PutFrame implements chunk.FrameSink.
func (k FrameSink) PutFrame(f chunk.Frame) error {
	if err := k.Store.PutFrame(f); err != nil {
		return err
	}
	k.Custody.Entrust(f)
	k.To(f)
	return nil
}
