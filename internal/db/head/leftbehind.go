package head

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

func LeftBehindKey(p history.Part) string {
	return fmt.Sprintf("%s%s/%d", LeftBehindPrefix, p.Writer, p.From)
}

// NoteLeftBehind notes the commits aboard that root has, except those that a call has answered for.
// One whose run is not at hand is noted without it, as that must not hold up the head. The caller holds WriteMu.
func (db *Commits) NoteLeftBehind(ctx context.Context, b *chunk.Batch, root history.Root, answered []history.Tip) error {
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
		parts, lacking, err := db.CoverLocally(ctx, base, []history.Tip{tip}, db.open)
		if err != nil || len(lacking) > 0 {
			parts = []history.Part{{Info: history.Info{Writer: tip.Writer}, From: 1, To: tip.Seq}}
		}
		if len(lacking) > 0 {
			parts[0].From = lacking[0].From
		}
		for _, p := range parts {
			if p.From <= settled.Seq {
				b.Set(LeftBehindKey(p), history.Marshal(p))
			}
		}
	}
	return nil
}

// noteJoined is noteLeftBehind for each base that a join has given the head. The caller holds WriteMu.
func (db *Commits) noteJoined(ctx context.Context, b *chunk.Batch, joined history.Version) error {
	for _, h := range joined.Bases {
		if slices.Contains(db.state.Head.Bases, h) {
			continue
		}
		root, err := history.LoadRoot(ctx, db.reader, h)
		if err == nil {
			err = db.NoteLeftBehind(ctx, b, root, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
