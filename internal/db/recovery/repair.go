package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// fetchTimeout bounds each wait for other peers to supply a lost commit, or a record.
const fetchTimeout = 10 * time.Second

// RepairOptions say what a repair may do.
type RepairOptions struct {
	// GiveUp gives up a lost commit although another peer may have it. Should it settle after all, it is concurrent
	// with the copies of the later ones, and values that those had replaced come back as conflicts.
	GiveUp bool
}

var errFitfulDisk = errors.New("the disk fails reads now and then, so nothing was given up; check it, and run repair again")

// Repair brings back the commits aboard that the store is known to have lost, from their spares or from other peers.
// It gives up any that are left, and replays this member's later ones without them. The store's Lost says so.
// It gives up nothing, and fails with op.ErrUnreachable, if another peer may have such a commit, or if the copies
// need a record that is out of reach.
func Repair(ctx context.Context, db *atlas.DB, o RepairOptions) error {
	defer db.Work()()
	if err := cmp.Or(db.RepairMetadata(), db.UseSpares(ctx, true)); err != nil {
		return err
	}
	first, err := inspect(ctx, db, db.Commits.Holdings())
	if isMissing(err) {
		return nil // it is a base, which must be fetched first
	} else if err != nil || first.isEmpty() {
		return err
	}
	ctx = op.WithTimeout(ctx, op.AtMost(ctx, 3*fetchTimeout)/3)
	fetchLost(ctx, db, first)
	if err := cmp.Or(checkDiskAnswers(ctx, db), db.UseSpares(ctx, false)); err != nil {
		return err
	}
	r := repair{db: db, options: o, lostBefore: first.lost()}
	return db.Commits.Update(ctx, r.step, r.fetch)
}

// fetchLost gets what it can. Whatever it can't is still lost afterwards.
func fetchLost(ctx context.Context, db *atlas.DB, r *damageReport) {
	if db.Reader().Alone() {
		return
	}
	var wg sync.WaitGroup
	for _, p := range slices.Concat(r.broken, r.unsound) {
		wg.Go(func() { _ = db.SecureRun(ctx, p.Info) })
	}
	if len(r.gaps) > 0 {
		runs, _ := db.Config().Network.Runs(ctx, r.gaps)
		_ = db.Shelve(ctx, runs)
	}
	wg.Wait()
}

// checkDiskAnswers must lie between two failures to read a commit, before that is given up. Otherwise the
// whole disk may just have been away. It writes too, as a read may come from memory.
func checkDiskAnswers(ctx context.Context, db *atlas.DB) error {
	store := db.Config().Store
	if _, err := history.LoadRoot(ctx, store, db.Head().Bases[0]); err != nil {
		return err
	}
	var b chunk.Batch
	b.Delete(probeKey)
	return store.Save(&b)
}

// A repair is the transaction that gives commits up.
type repair struct {
	db         *atlas.DB
	options    RepairOptions
	lostBefore []history.Stretch // before the disk was checked

	// fetch needs these of the last step: why it failed, and its copies if it got that far.
	failure error
	head    history.Version
	copies  []history.Info
}

func (r *repair) step(ctx context.Context, tx *head.Tx) error {
	r.copies = nil
	r.failure = r.giveUp(ctx, tx)
	return r.failure
}

// fetch brings the records that the last step lacked.
func (r *repair) fetch(ctx context.Context) error {
	if r.copies == nil {
		return r.failure
	}
	err := r.db.Keeper.HoldRecords(ctx, r.head, r.copies)
	if !errors.Is(err, op.ErrUnreachable) {
		return err
	}
	return op.Unreachable("a pending commit is lost, and without it later ones need %s; nothing was changed. "+
		"Run repair again in reach of a station, or first put each such record again with all its fields",
		someRecords(r.db.LackedRecords(ctx, r.head, r.copies)))
}

// someRecords names a few of the records that are not aboard.
func someRecords(ids []string, count int) string {
	if count == 0 {
		return "records that are not aboard"
	}
	return fmt.Sprintf("records that are not aboard (%d, such as %q)", count, ids)
}

func (r *repair) giveUp(ctx context.Context, tx *head.Tx) error {
	was := tx.Holdings()
	damage, err := inspect(ctx, r.db, was)
	if err != nil || damage.isEmpty() {
		return err
	}
	if !isWithin(damage.lost(), r.lostBefore) {
		return errFitfulDisk
	}
	own := slices.DeleteFunc(slices.Clone(damage.stranded), func(p history.Part) bool {
		return IsAnothers(ctx, r.db, p.Info) // its author holds all that it builds on
	})
	left := r.mayBeElsewhere(ctx, damage, len(own) > 0)
	if len(left) > 0 && !r.options.GiveUp {
		return op.Unreachable("%s can't be read here, and another peer may have them; nothing was changed. Run repair again "+
			"in reach of the stations, or of the boats that this one has met. If those commits are gone for good, add --give-up",
			describe(left[0]))
	}
	sound := history.Version{Bases: was.Head.Bases, Tips: damage.soundTips(was.Head.Tips)}
	tx.SetHoldings(head.Holdings{Head: sound, Carried: damage.carried})
	copies, err := replayParts(ctx, r.db, tx, own, nil, was)
	if err != nil {
		return err
	}
	if len(copies) > 0 {
		r.head, r.copies = tx.Holdings().Head, copies
		if err := r.db.Keeper.HoldRecords(ctx, r.head, r.copies); err != nil {
			return err
		}
	}
	if err := tx.Unlist(history.RunsOf(slices.Concat(damage.broken, damage.unsound, damage.stranded))); err != nil {
		return err
	}
	r.report(damage.lost(), left)
	return nil
}

// isWithin reports whether each of some stretches lies in one of the others.
func isWithin(stretches, others []history.Stretch) bool {
	return !slices.ContainsFunc(stretches, func(s history.Stretch) bool {
		return !slices.ContainsFunc(others, func(o history.Stretch) bool { return o.Writer == s.Writer && o.From <= s.From && s.To <= o.To })
	})
}

// mayBeElsewhere returns the lost commits that may settle by way of other peers. Another member's don't count unless
// this member's build on them, as the head can then simply do without them.
func (r *repair) mayBeElsewhere(ctx context.Context, damage *damageReport, replays bool) (left []history.Stretch) {
	for _, gap := range damage.gaps {
		if !r.db.Commits.IsUnsent(gap.Writer, gap.From) {
			left = append(left, gap)
		}
	}
	for _, p := range damage.broken {
		if !r.db.Commits.IsUnsent(p.Writer, p.First) && (replays || !IsAnothers(ctx, r.db, p.Info)) {
			left = append(left, stretchOf(p))
		}
	}
	return left
}

// replayParts appends copies of parts, with the edits that keep accepts, and returns their runs. A copy is carried,
// and not in the head, if its original's writer had nothing in the head of was.
func replayParts(ctx context.Context, db *atlas.DB, tx *head.Tx, parts []history.Part, keep EditFilter,
	was head.Holdings) ([]history.Info, error) {
	if len(parts) == 0 {
		return nil, nil
	}
	script := NewScript(db.Config().Space)
	defer script.Close()
	if err := script.addParts(ctx, db, parts, keep); err != nil {
		return nil, err
	}
	return replayAboard(ctx, db, tx, script, was)
}

// replayAboard is replayParts for the script of those parts.
func replayAboard(ctx context.Context, db *atlas.DB, tx *head.Tx, script *Script, was head.Holdings) ([]history.Info, error) {
	h := tx.Holdings()
	done, err := replayScript(ctx, db, tx, script, h.Head.With(OwnCarried(ctx, db, h)...))
	if err != nil {
		return nil, err
	}
	h = tx.Holdings()
	for old, writers := range done.Writers {
		for _, w := range writers {
			if tip := h.Head.Tip(w); was.Head.Seq(old) == 0 {
				h.Head.Tips, h.Carried = history.WithoutTips(h.Head.Tips, []history.Tip{tip}), append(slices.Clip(h.Carried), tip)
			}
		}
	}
	tx.SetHoldings(h)
	return done.Runs, nil
}

// replayScript seals a script of this peer's own, and appends the copies of what a version aboard lacks of it.
func replayScript(ctx context.Context, db *atlas.DB, tx *head.Tx, script *Script, aboard history.Version) (Replayed, error) {
	if err := script.Seal(); err != nil {
		return Replayed{}, err
	}
	replay, err := NewReplay(ctx, db, script, aboard, ReplayOptions{})
	if err != nil {
		return Replayed{}, err
	}
	return replay.Append(ctx, tx)
}

func describe(s history.Stretch) string {
	return fmt.Sprintf("commits %d to %d of writer %s, the last with root %s,", s.From, s.To, s.Writer, s.End.Short())
}

func today(db *atlas.DB) string { return db.Config().Now().UTC().Format(time.DateOnly) }

// report notes the losses. It comes before they are saved, so that no crash can leave one untold.
func (r *repair) report(lost, left []history.Stretch) {
	for _, s := range lost {
		then := "unless another peer has them, their edits must be made again"
		if slices.Contains(left, s) {
			then = "another peer may have them, and if they settle after all, values that later commits had replaced come back as conflicts"
		}
		r.db.Config().Store.NoteLoss(fmt.Sprintf("this disk has lost %s which were given up on %s: %s; later commits have new roots",
			describe(s), today(r.db), then))
	}
}
