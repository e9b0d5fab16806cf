package recovery

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A damageReport sorts the commits aboard by what damage has done to them.
type damageReport struct {
	sound    map[record.Writer]history.Tip // each writer's last commit that has all its past
	gaps     []history.Stretch             // commits whose runs are not listed
	broken   []history.Part                // those that lack a chunk
	stranded []history.Part                // intact ones that build on either
	carried  []history.Tip                 // the carried tips, as far as they are intact
	unsound  []history.Part                // the runs of other members that are carried, and lack a chunk
}

func (r *damageReport) isEmpty() bool { return len(r.gaps)+len(r.broken)+len(r.unsound) == 0 }

// lost returns the commits that can't be read.
func (r *damageReport) lost() []history.Stretch {
	lost := slices.Clone(r.gaps)
	for _, p := range slices.Concat(r.broken, r.unsound) {
		lost = append(lost, stretchOf(p))
	}
	return lost
}

func stretchOf(p history.Part) history.Stretch { return history.StretchTo(p.From-1, p.EndTip()) }

// lacks reports whether a commit comes after the last sound one of its writer.
func (r *damageReport) lacks(t history.Tip) bool {
	sound, known := r.sound[t.Writer]
	return known && t.Seq > sound.Seq
}

// soundTips returns what is sound of some tips.
func (r *damageReport) soundTips(tips []history.Tip) (sound []history.Tip) {
	for _, t := range tips {
		if r.lacks(t) {
			t = r.sound[t.Writer]
		}
		if t.Seq > 0 {
			sound = append(sound, t)
		}
	}
	return sound
}

// lacksChunks reports whether a run is known to be incomplete. It reads no block.
func lacksChunks(ctx context.Context, store *chunk.Store, p history.Part) (bool, error) {
	if p.Hash.IsZero() {
		return false, nil // it is in the journal
	}
	c, err := chunk.GetOne(ctx, store, p.Hash)
	if isMissing(err) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	run, err := history.ParseRun(c)
	return err == nil && slices.ContainsFunc(run.Blocks, func(h chunk.Hash) bool { return !store.Has(h) }), err
}

func isMissing(err error) bool {
	_, missing := errors.AsType[*chunk.MissingError](err)
	return missing
}

// inspect asks only the store.
func inspect(ctx context.Context, db *atlas.DB, h head.Holdings) (*damageReport, error) {
	r := &damageReport{sound: map[record.Writer]history.Tip{}}
	if len(h.Tips()) == 0 {
		return r, nil
	}
	ctx = core.Offline(ctx)
	bases, err := history.MaximalRoots(ctx, db.Config().Store, h.Head.Bases)
	if err != nil {
		return nil, err
	}
	own := OwnCarried(ctx, db, h) // they have no other author to make them again
	for _, tip := range slices.Concat(h.Head.Tips, own) {
		if err := r.inspectWriter(ctx, db, bases, tip); err != nil {
			return nil, err
		}
	}
	for _, tip := range history.WithoutTips(h.Carried, own) {
		if err := r.inspectCarried(ctx, db, bases[0], tip); err != nil {
			return nil, err
		}
	}
	if r.isEmpty() {
		return &damageReport{}, nil
	}
	r.findSound()
	r.carried = append(r.carried, r.soundTips(own)...)
	return r, nil
}

// OwnCarried returns the carried tips of writers of this member's that have nothing in the head, and all aboard.
func OwnCarried(ctx context.Context, db *atlas.DB, h head.Holdings) []history.Tip {
	return slices.DeleteFunc(slices.Clone(h.Carried), func(t history.Tip) bool {
		runs, _ := db.Commits.RunsOf(t.Writer, 1)
		return h.Head.Seq(t.Writer) > 0 || !slices.ContainsFunc(runs, func(run history.Info) bool { return run.First == 1 }) ||
			!slices.ContainsFunc(runs, func(run history.Info) bool { return IsOwn(ctx, db, run) })
	})
}

// IsOwn reports whether a run can be read here, and is this member's.
func IsOwn(ctx context.Context, db *atlas.DB, info history.Info) bool {
	own, _ := authorOf(ctx, db, info)
	return own
}

// IsAnothers reports whether a run can be read here, and is another member's.
func IsAnothers(ctx context.Context, db *atlas.DB, info history.Info) bool {
	_, other := authorOf(ctx, db, info)
	return other
}

// authorOf says whether a run is known to be this member's, or known to be another's.
func authorOf(ctx context.Context, db *atlas.DB, info history.Info) (own, other bool) {
	run, err := db.LoadRun(core.Offline(ctx), info)
	if err != nil {
		return false, false
	}
	signer := db.Config().Signer
	own = signer != nil && run.Author == signer.PublicKey()
	return own, !own
}

// inspectWriter sorts the commits after the bases that lead to tip. It takes all that are intact for stranded.
func (r *damageReport) inspectWriter(ctx context.Context, db *atlas.DB, bases []history.Root, tip history.Tip) error {
	store, held := db.Config().Store, history.Tip{Writer: tip.Writer}
	for _, base := range bases {
		if t, err := base.Tip(ctx, store, tip.Writer); err != nil {
			return err
		} else if t.Seq > held.Seq {
			held = t
		}
	}
	r.sound[tip.Writer] = held
	runs, err := db.Commits.RunsOf(tip.Writer, held.Seq+1)
	if err != nil {
		return err
	}
	for _, p := range r.partsAroundGaps(runs, held.Seq, tip) {
		if lacks, err := lacksChunks(ctx, store, p); err != nil {
			return err
		} else if lacks {
			r.broken = append(r.broken, p)
		} else {
			r.stranded = append(r.stranded, p)
		}
	}
	return nil
}

// partsAroundGaps returns, in order, what the runs have of a writer's commits after number held and up to tip.
func (r *damageReport) partsAroundGaps(runs []history.Info, held uint64, tip history.Tip) (parts []history.Part) {
	for tip.Seq > held {
		if tail := history.Tail(runs, held, tip); len(tail) > 0 {
			parts, tip = append(tail, parts...), tail[0].PrevTip()
			continue
		}
		before := history.Tip{Writer: tip.Writer, Seq: held}
		for _, run := range runs {
			if run.Writer == tip.Writer && run.Last < tip.Seq && run.Last > before.Seq {
				before = run.LastTip()
			}
		}
		r.gaps, tip = append(r.gaps, history.StretchTo(before.Seq, tip)), before
	}
	return parts
}

// inspectCarried cuts a carried tip back to before its first damaged run.
func (r *damageReport) inspectCarried(ctx context.Context, db *atlas.DB, base history.Root, tip history.Tip) error {
	parts, err := db.Commits.CarriedParts(ctx, base, tip)
	if err != nil {
		return err
	}
	for i, p := range slices.Backward(parts) {
		if lacks, err := lacksChunks(ctx, db.Config().Store, p); err != nil {
			return err
		} else if lacks {
			if r.unsound, tip = append(r.unsound, p), (history.Tip{}); i > 0 {
				tip = parts[i-1].EndTip()
			}
		}
	}
	if tip.Seq > 0 {
		r.carried = append(r.carried, tip)
	}
	return nil
}

// findSound takes out of stranded the parts that have all their past, and leaves the rest with their past first.
// The broken parts are ordered with them, as one may be all that links two others.
func (r *damageReport) findSound() {
	broken := map[chunk.Hash]bool{}
	for _, p := range r.broken {
		broken[p.Hash] = true
	}
	r.stranded = slices.DeleteFunc(history.PastFirst(slices.Concat(r.stranded, r.broken)), func(p history.Part) bool {
		if broken[p.Hash] {
			return true
		}
		if p.From != r.sound[p.Writer].Seq+1 || slices.ContainsFunc(p.Parent.Tips, r.lacks) {
			return false
		}
		r.sound[p.Writer] = p.EndTip()
		return true
	})
}

// ErrStranded says what to do about pending commits that the disk has lost.
var ErrStranded = errors.New("some commits aboard are damaged or lost, and hold up the others: run repair")

// Stranded reports whether damage is known to hold up the commits aboard, and returns the holdings that can still be described.
func Stranded(ctx context.Context, db *atlas.DB) (h head.Holdings, stranded bool) {
	h = db.Commits.Holdings()
	r, err := inspect(ctx, db, h)
	if err != nil || r.isEmpty() || !db.Head().Equal(h.Head) {
		return h, false // or it has looked at runs that have settled meanwhile
	}
	if len(r.gaps) > 0 {
		h.Head.Tips = r.soundTips(h.Head.Tips)
	}
	return h, true
}
