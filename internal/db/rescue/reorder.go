package rescue

import (
	"cmp"
	"context"
	"time"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A boat may take the way back before another whose records it has corrected. So it remembers what it copied, and
// replays that whenever more of the lost base has arrived.

const (
	// leftPrefix, this package's only metadata, and the hash of a lost base hold a leftBase.
	leftPrefix = "left-base/"
	// awaitedFor is longer than any voyage.
	awaitedFor = 365 * 24 * time.Hour
)

// A leftBase describes a way back that has been taken.
type leftBase struct {
	Lacks, Copied []history.Stretch
	Waiting       []string // the ids of patched records that were not ashore
	Time          int64    // Unix seconds
	Arrivals      uint64   // by [recovery.CountArrivals], at the last replay
}

// Reorder puts the copies of each way back after those of their past that the head has gained. It reports whether it
// made commits.
func Reorder(ctx context.Context, db *atlas.DB) (wrote bool, err error) {
	notes := map[string]leftBase{}
	err = history.ScanMeta(db.Store(), leftPrefix, func(key string, l leftBase) error { notes[key] = l; return nil })
	if err = history.SkipUnreadable(err); err != nil || len(notes) == 0 {
		return false, err
	}
	defer db.Work()()
	for key, l := range notes {
		arrivals, err := recovery.CountArrivals(ctx, db, history.Version{Bases: db.Head().Bases}, l.Lacks)
		if err == nil && arrivals != l.Arrivals {
			var copied bool
			copied, err = l.replay(ctx, db)
			wrote = wrote || copied
		}
		var b chunk.Batch
		switch {
		case err != nil:
			return wrote, err
		case db.Config().Now().Sub(time.Unix(l.Time, 0)) > awaitedFor:
			b.Delete(key)
		case arrivals == l.Arrivals:
			continue
		default:
			l.Arrivals = arrivals
			b.Set(key, history.Marshal(l))
		}
		if err := db.Store().Apply(&b); err != nil {
			return wrote, err
		}
	}
	return wrote, nil
}

func (l leftBase) replay(ctx context.Context, db *atlas.DB) (wrote bool, err error) {
	parts, err := partsOf(db, l.Copied, func(history.Info) bool { return false })
	if err == nil {
		err = restateParents(ctx, db, parts, l.Lacks)
	}
	script := recovery.NewScript(db.Config().Space)
	defer script.Close()
	for _, p := range history.PastFirst(parts) {
		if err == nil {
			err = script.AddPart(ctx, db, p, nil)
		}
	}
	if err = cmp.Or(err, script.Seal()); err != nil {
		return false, err
	}
	waiting, err := l.stillWaiting(ctx, db)
	if err != nil {
		return false, err
	}
	c := committer{db: db, options: Options{Message: "Corrections put after what they correct"}, onlyCopies: true}
	result, err := c.replay(ctx, script, recovery.ReplayOptions{LostSettled: true, Reorder: true, Waiting: waiting})
	return result.Replayed, err
}

func (l leftBase) stillWaiting(ctx context.Context, db *atlas.DB) (map[string]bool, error) {
	head, err := db.Views.Snapshot(ctx, db.Head(), view.SnapshotOptions{})
	if err != nil {
		return nil, err
	}
	defer head.Close()
	lines, waiting := map[string]uint64{}, map[string]bool{}
	for _, id := range l.Waiting {
		lines[id] = 0
	}
	return waiting, checkPatched(ctx, head, lines, waiting)
}
