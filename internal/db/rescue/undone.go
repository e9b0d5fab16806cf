package rescue

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/revert"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A replay skips the commits that the head has, even if they have been reverted: another copy would lose whatever its
// kin have lost. So it names those reverts, which it finds by the headers of the commits that have come since.

// Undone says what keeps some of a file's commits undone.
type Undone struct {
	By      []string // the roots of the reverts, the newest first
	Unknown bool     // later commits were out of reach, so there may be such reverts
}

// findUndone looks at the head and ashore. It refuses a file that has nothing but undone copies. Any other is taken, as
// a refusal would strand its new commits, or fail a retry.
func (c *committer) findUndone(ctx context.Context, replay *recovery.Replay, head history.Version) (u Undone, err error) {
	if !c.isFile {
		return u, nil
	}
	t := undoTracker{db: c.db, later: map[record.Dot]core.Logged{}, effects: map[record.Dot]effects{},
		brackets: map[record.Dot]chunk.Hash{}}
	if t.held, err = replay.Earlier(); len(t.held) == 0 || err != nil {
		return u, err
	}
	ctx = fetch.AsBestEffort(op.Afresh(ctx), nil)
	if !c.ashore.IsZero() {
		head, err = history.Join(ctx, c.db.Reader(), head, history.Settled(c.ashore))
	}
	if err == nil {
		u.By, err = t.undoers(ctx, head)
	}
	switch {
	case errors.Is(err, core.ErrCollected), errors.Is(err, op.ErrUnreachable):
		return Undone{Unknown: true}, nil
	case err == nil && len(u.By) > 0 && replay.Copies() == 0 && t.onlyUndoneCopies():
		err = op.BadInput("the file's commits have been rescued before, and reverted, so nothing was committed; "+
			"to bring back all that was undone, sync, and revert %s", strings.Join(u.By, ", and then "))
	}
	return u, err
}

// effects are those of a revert on a file's commits, by their origins: true if it undoes one, and false if it redoes it.
type effects map[record.Dot]bool

// An undoTracker follows the reverts that have come since a file's commits. Its maps are by origin.
type undoTracker struct {
	db      *atlas.DB
	held    map[record.Dot]recovery.Earlier
	later   map[record.Dot]core.Logged // the last commits of reverts and rescues, but for the file's own
	effects map[record.Dot]effects     // of those reverts
	// brackets has, for each of the reverts that one command made of many, the root of that command.
	brackets map[record.Dot]chunk.Hash

	reverted map[record.Dot]bool
	undone   map[record.Dot]bool
}

// undoers returns the roots of the reverts that keep some commit undone in a version, the newest first.
func (t *undoTracker) undoers(ctx context.Context, at history.Version) (roots []string, err error) {
	t.reverted, t.undone = map[record.Dot]bool{}, map[record.Dot]bool{}
	reverts, err := t.readLater(ctx, at)
	for i := 0; i < len(reverts) && err == nil; i++ {
		_, err = t.effectsOf(ctx, reverts[i])
	}
	if err != nil {
		return nil, err
	}
	reverts = slices.DeleteFunc(reverts, func(c core.Logged) bool { return t.reverted[c.Origin()] || len(t.effects[c.Origin()]) == 0 })
	for _, c := range reverts {
		keeps := false
		for origin, undoes := range t.effects[c.Origin()] {
			redoes := func(other core.Logged) bool {
				undid, has := t.effects[other.Origin()][origin]
				return has && !undid && history.NewPast(ctx, t.db.Reader(), other.Parent).Has(c.Dot)
			}
			if undoes && !slices.ContainsFunc(reverts, redoes) {
				keeps, t.undone[origin] = true, true
			}
		}
		if root := cmp.Or(t.brackets[c.Origin()], c.Hash).String(); keeps && !slices.Contains(roots, root) {
			roots = append(roots, root)
		}
	}
	return roots, nil
}

// readLater fills later, and returns the reverts among those that have changed something, the newest first.
func (t *undoTracker) readLater(ctx context.Context, at history.Version) (reverts []core.Logged, err error) {
	var since history.Version
	for _, e := range t.held {
		since = history.Union(since, history.Version{Bases: e.Bases})
	}
	commits, err := blame.CommandsSince(ctx, t.db, since.Bases, at, func(c history.Commit) bool {
		endsRescue := c.Kind == history.Edit && c.Before == 1 && c.Edits == 0
		return endsRescue || c.Kind == history.Revert && (c.Edits > 0 || c.Before > 0)
	})
	if err == nil {
		commits, err = t.openBrackets(ctx, commits)
	}
	for _, c := range commits {
		_, inFile := t.held[c.Origin()]
		if _, met := t.later[c.Origin()]; !met && !inFile {
			if t.later[c.Origin()] = c; c.Kind == history.Revert {
				reverts = append(reverts, c)
			}
		}
	}
	return reverts, err
}

// openBrackets puts in place of each revert of many commands the last commits of its own reverts.
func (t *undoTracker) openBrackets(ctx context.Context, commits []core.Logged) (opened []core.Logged, _ error) {
	for _, c := range commits {
		if c.Kind != history.Revert || c.Edits > 0 {
			opened = append(opened, c)
			continue
		}
		all, err := revert.Undoes(ctx, t.db, c.Tip())
		if err != nil {
			return nil, err
		}
		inner := slices.DeleteFunc(all, func(o core.Logged) bool { return o.After > 0 || o.Dot.Writer == c.Dot.Writer })
		for _, o := range inner {
			t.brackets[o.Origin()] = c.Hash
		}
		if opened = append(opened, inner...); len(inner) == 0 {
			opened = append(opened, c)
		}
	}
	return opened, nil
}

// undoneBy returns the origins of the commits that a revert undoes, if they may lead to the file's.
func (t *undoTracker) undoneBy(ctx context.Context, c core.Logged) (origins []record.Dot, _ error) {
	held, later := t.held[c.Target], t.later[c.Target]
	if held.Alone || later.Kind == history.Revert && later.Before == 0 {
		return []record.Dot{c.Target}, nil
	}
	target := cmp.Or(held.Tip, later.Tip())
	if target.Seq == 0 {
		return nil, nil
	}
	commits, err := revert.Undoes(ctx, t.db, target)
	for _, undone := range commits {
		origins = append(origins, undone.Origin())
	}
	return origins, err
}

// effectsOf follows a revert to the file's commits, by way of any rescues and reverts that it undoes.
func (t *undoTracker) effectsOf(ctx context.Context, c core.Logged) (effects, error) {
	did, known := t.effects[c.Origin()]
	if known {
		return did, nil
	}
	did = effects{}
	t.effects[c.Origin()] = did // at once, as a member could close a chain of reverts into a ring
	origins, err := t.undoneBy(ctx, c)
	for i := 0; i < len(origins) && err == nil; i++ {
		origin := origins[i]
		if t.reverted[origin] = true; t.held[origin].Changes {
			did[origin] = true
		} else if earlier := t.later[origin]; earlier.Kind == history.Revert {
			var undid effects
			undid, err = t.effectsOf(ctx, earlier)
			for origin := range undid {
				did[origin] = !undid[origin]
			}
		}
	}
	return did, err
}

func (t *undoTracker) onlyUndoneCopies() bool {
	for origin, e := range t.held {
		if !e.OnlyCopy || e.Changes && !t.undone[origin] {
			return false
		}
	}
	return true
}
