package atlas

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Commits can settle without a call of this peer hearing of it: a station's head follows the shore, and a boat's moves
// to a root that it commits on, or joins it. A sync must still report their conflicts. So they are noted whenever the
// head gains a base.

func leftBehindKey(p history.Part) string {
	return fmt.Sprintf("%s%s/%d", leftBehindPrefix, p.Writer, p.From)
}

// noteLeftBehind notes the commits aboard that root has, except those that a call has answered for.
// One whose run is not at hand is noted without it, as that must not hold up the head. The caller holds writeMu.
func (db *DB) noteLeftBehind(ctx context.Context, b *chunk.Batch, root history.Root, answered []history.Tip) error {
	tips := history.WithoutTips(Holdings{Head: db.state.Head, Carried: db.state.Carried}.Tips(), answered)
	if len(tips) == 0 {
		return nil
	}
	base, err := history.LoadRoot(ctx, db.reader, db.state.Head.Bases[0])
	if err != nil {
		return err
	}
	for _, tip := range tips {
		settled, err := root.Tip(ctx, db.reader, tip.Writer)
		if err != nil {
			return err
		}
		parts, lacking, err := db.coverLocally(ctx, base, []history.Tip{tip}, db.open)
		if err != nil || len(lacking) > 0 {
			parts = []history.Part{{Info: history.Info{Writer: tip.Writer}, From: 1, To: tip.Seq}}
		}
		if len(lacking) > 0 {
			parts[0].From = lacking[0].From
		}
		for _, p := range parts {
			if p.From <= settled.Seq {
				b.Set(leftBehindKey(p), history.Marshal(p))
			}
		}
	}
	return nil
}

// noteJoined is noteLeftBehind for each base that a join has given the head. The caller holds writeMu.
func (db *DB) noteJoined(ctx context.Context, b *chunk.Batch, joined history.Version) error {
	for _, h := range joined.Bases {
		if slices.Contains(db.state.Head.Bases, h) {
			continue
		}
		root, err := history.LoadRoot(ctx, db.reader, h)
		if err == nil {
			err = db.noteLeftBehind(ctx, b, root, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// SuspectLeftBehind adds the records of the commits that the head has left behind, except those of a call that has
// just answered for them. It deletes their notes in b, in which the caller must save s.
// Commits that root is known to lack are left for a later sync.
func (db *DB) SuspectLeftBehind(ctx context.Context, b *chunk.Batch, s *Suspects, root history.Root, answered []history.Part) (some bool) {
	isAnswered := map[chunk.Hash]uint64{} // by run, from which commit
	for _, p := range answered {
		isAnswered[p.Hash] = p.From
	}
	var notes []history.Part
	err := db.store.ScanMeta(leftBehindPrefix, func(key string, value []byte) error {
		var p history.Part
		if history.Unmarshal(value, &p) == nil {
			notes = append(notes, p)
		} else {
			b.Delete(key)
			s.Incomplete, some = true, true
		}
		return nil
	})
	s.Incomplete = s.Incomplete || err != nil
	var parts []history.Part
	for _, p := range notes {
		if settled, err := root.Tip(ctx, db.reader, p.Writer); err == nil && settled.Seq < p.From {
			continue
		}
		b.Delete(leftBehindKey(p))
		if from, ok := isAnswered[p.Hash]; !ok || p.From < from {
			parts = append(parts, p)
		}
		some = true
	}
	if len(parts) > 0 {
		db.Suspect(ctx, s, parts)
	}
	return some
}
