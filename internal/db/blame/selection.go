package blame

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
)

// A Selection is some of a version's commits.
type Selection struct {
	Since history.Version          // which lacks them; the zero version lacks all
	By    func(member.Member) bool // accepts their authors; nil for anyone
	// Aboard is as in LogAboard.
	Aboard bool
}

// Log is the function of that name for the selected commits. It compares two logs, and reads no run of another author.
func (s Selection) Log(ctx context.Context, db *atlas.DB, version history.Version, limit int) ([]core.Logged, error) {
	if s.Aboard {
		ctx = core.Offline(ctx)
	}
	fails := func(err error) bool { return err != nil && !(s.Aboard && errors.Is(err, op.ErrUnreachable)) }
	want, forked, err := s.stretches(ctx, db, version)
	if err != nil {
		return nil, err
	}
	want, missed := s.ofAuthors(ctx, db, want)
	if fails(missed) {
		return nil, missed
	}
	parts, err := describe(ctx, db, want)
	if fails(err) {
		return nil, err
	} else if err != nil || missed != nil {
		missed = core.ErrPartial
	}
	l := newLister(db, limit, nil)
	if l.first = map[record.Writer]uint64{}; len(forked) > 0 {
		l.limit = 0
	}
	for _, stretch := range want {
		l.first[stretch.Writer] = min(stretch.From, cmp.Or(l.first[stretch.Writer], stretch.From))
	}
	log, err := l.list(ctx, parts)
	if err == nil && len(forked) > 0 {
		if log, err = s.withoutHeldTwigs(ctx, db, log, forked); limit > 0 {
			log = log[:min(len(log), limit)]
		}
	}
	return log, cmp.Or(err, missed)
}

// stretches goes by numbers. Those don't tell a writer's branches apart, so it takes all of a fork, and names its writer.
func (s Selection) stretches(ctx context.Context, db *atlas.DB, v history.Version) (want []history.Stretch, forked map[record.Writer]bool, err error) {
	var since history.Root
	if len(s.Since.Bases) > 0 {
		if since, err = history.LoadRoot(ctx, db.Reader(), s.Since.Bases[0]); err != nil {
			return nil, nil, err
		}
	}
	past := history.NewPast(ctx, db.Reader(), s.Since)
	add := func(held uint64, tip history.Tip) {
		if held < tip.Seq {
			want = append(want, history.StretchTo(held, tip))
		}
	}
	for _, tip := range v.Tips {
		add(past.Seq(tip.Writer), tip)
	}
	forked = map[record.Writer]bool{}
	for _, h := range v.Bases {
		base, err := history.LoadRoot(ctx, db.Reader(), h)
		if err == nil {
			err = history.DiffChains(ctx, db.Reader(), since, base, func(_, c history.Chain) error {
				for _, tip := range c.Ends() {
					if held := past.Seq(tip.Writer); c.Forked() {
						forked[tip.Writer] = true
						add(min(held, c.Trunk.Seq), tip)
					} else {
						add(held, tip)
					}
				}
				return nil
			})
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return want, forked, past.Err()
}

func (s Selection) withoutHeldTwigs(ctx context.Context, db *atlas.DB, log []core.Logged, forked map[record.Writer]bool) ([]core.Logged, error) {
	if len(s.Since.Bases) == 0 {
		return log, nil
	}
	var twigs []history.Tip
	for _, c := range log {
		if forked[c.Dot.Writer] {
			twigs = append(twigs, c.Tip())
		}
	}
	lacked, err := db.Commits.Lacks(ctx, s.Since, twigs)
	held := map[history.Tip]bool{}
	for _, tip := range history.WithoutTips(twigs, lacked) {
		held[tip] = true
	}
	return slices.DeleteFunc(log, func(c core.Logged) bool { return held[c.Tip()] }), err
}

// ofAuthors returns the stretches of the selected members. With an error, it leaves out those whose members are not known.
func (s Selection) ofAuthors(ctx context.Context, db *atlas.DB, want []history.Stretch) ([]history.Stretch, error) {
	if s.By == nil {
		return want, nil
	}
	var group errgroup.Group
	group.SetLimit(logFetches)
	authors := atlas.NewAuthors(db)
	for i, stretch := range want {
		group.Go(func() error {
			author, err := authors.Find(ctx, record.Dot{Writer: stretch.Writer, Seq: stretch.To})
			if err != nil || !s.By(author) {
				want[i].To = 0
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(want, func(s history.Stretch) bool { return s.To == 0 }), err
}

// EditsOf passes f the edits of some commits, each with its commit's place among them. It reads every run once.
func EditsOf(ctx context.Context, db *atlas.DB, commits []core.Logged, f func(place int, e record.Edit) error) error {
	var runs []*history.Info
	places := map[*history.Info]map[uint64]int{}
	for i, c := range commits {
		if places[c.Run] == nil {
			places[c.Run], runs = map[uint64]int{}, append(runs, c.Run)
		}
		places[c.Run][c.Dot.Seq] = i
	}
	for _, run := range runs {
		_, err := db.ReadRun(ctx, *run, func(d record.Dot, e record.Edit) error {
			if place, wanted := places[run][d.Seq]; wanted {
				return f(place, e)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
