package importer

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A note says by numbers what its commit had seen. Once a writer has forked, a number doesn't say which branch, so the
// commit's ancestry is asked about each note that lies beyond a fork.

// A twig is such a note.
type twig struct {
	history.Tip
	number int
}

func (c commitNote) tip() history.Tip {
	return history.Tip{Writer: c.Writer, Seq: c.Last, Hash: c.Hash}
}

func (l *ledger) isUntraced() bool { return l.Forked && l.Traced < l.count() }

// traceBranches completes l.Apart.
func (im *Importer) traceBranches(ctx context.Context, l *ledger) error {
	if !l.isUntraced() {
		return nil
	}
	notes, err := l.notes()
	if err != nil {
		return err
	}
	twigs, apart := twigsAmong(notes), make([][]int, len(notes))
	err = inParallel(ctx, len(notes), lookupsAtOnce, func(ctx context.Context, n int) (err error) {
		earlier, _ := slices.BinarySearchFunc(twigs, n, func(t twig, n int) int { return t.number - n })
		if apart[n] = l.Apart[n]; n >= l.Traced && earlier > 0 {
			apart[n], err = im.unseenBy(ctx, notes[n].tip(), twigs[:earlier])
		}
		return err
	})
	if err != nil {
		return err
	}
	l.Apart, l.Traced = map[int][]int{}, len(notes)
	for n, numbers := range apart {
		if numbers != nil {
			l.Apart[n] = numbers
		}
	}
	return nil
}

// twigsAmong returns, in order, the notes from the first number on that their writer has used twice.
func twigsAmong(notes []commitNote) (twigs []twig) {
	lasts, forks := map[record.Writer]uint64{}, map[record.Writer]uint64{}
	for _, c := range notes {
		if c.First <= lasts[c.Writer] {
			forks[c.Writer] = min(cmp.Or(forks[c.Writer], c.First), c.First)
		}
		lasts[c.Writer] = max(lasts[c.Writer], c.Last)
	}
	for n, c := range notes {
		if fork, forked := forks[c.Writer]; forked && c.Last >= fork {
			twigs = append(twigs, twig{c.tip(), n})
		}
	}
	return twigs
}

// unseenBy returns the numbers of those twigs that a commit doesn't descend from.
func (im *Importer) unseenBy(ctx context.Context, commit history.Tip, twigs []twig) (numbers []int, _ error) {
	tips := make([]history.Tip, len(twigs))
	for i, t := range twigs {
		tips[i] = t.Tip
	}
	tips, err := im.db.Commits.UnseenBy(ctx, commit, tips)
	if err != nil {
		return nil, err
	}
	for _, t := range twigs {
		if slices.Contains(tips, t.Tip) {
			numbers = append(numbers, t.number)
		}
	}
	return numbers, nil
}
