package revert

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
)

// A target is a command to undo.
type target struct {
	commits []core.Logged // newest first; only a large command has several
	edits   int64         // of those
	own     bool          // this member made it
	// originMarked is set for a copy whose original's writer has this member's mark.
	originMarked bool
	whole        bool            // its last commit writes a whole record, as an import does. Only readCommand knows that
	parent       history.Version // of the first commit, as it is to be read
	turn, span   int             // its places in a plan
}

func newTarget(db *atlas.DB, turn int, commits []core.Logged) *target {
	self, last := db.Config().Signer.PublicKey(), commits[0]
	t := &target{commits: commits, turn: turn, own: last.Author == self, parent: commits[len(commits)-1].Parent}
	t.originMarked = last.IsCopy() && core.HasMark(last.Origin().Writer, self)
	for _, c := range commits {
		t.edits += int64(c.Edits)
	}
	return t
}

// An edit is what a target did to one record.
type edit struct {
	op   record.Op
	part int // its place in target.commits
	// removesNothing is set for an import that lists no writer, if the target has no other edit of that record.
	removesNothing bool
}

func (e edit) append(dst []byte) []byte {
	flag := byte(0)
	if e.removesNothing {
		flag = 1
	}
	return binary.AppendUvarint(append(dst, byte(e.op), flag), uint64(e.part))
}

func decodeEdit(b []byte) edit {
	part, _ := binary.Uvarint(b[2:])
	return edit{op: record.Op(b[0]), removesNothing: b[1] == 1, part: int(part)}
}

func (t *target) last() core.Logged        { return t.commits[0] }
func (t *target) first() core.Logged       { return t.commits[len(t.commits)-1] }
func (t *target) origin(e edit) record.Dot { return t.commits[e.part].Origin() }

// inLedger reports whether the member's ledger of imports must learn of the revert, which it does from a marked
// writer. The oldest imports had none, and can't be told from edits.
//
// The ledger knows a command by its origin, so it makes no difference who made the copy that is undone.
// A mark that another's writer has by chance only adds entries about a command that the ledger lacks.
func (t *target) inLedger() bool {
	return t.originMarked || t.own && (t.last().Marked || t.last().Kind == history.Old)
}

// mayBeAnothers reports whether another member made the target or, for all that is known, its original. A member's
// copies of its own imports have its mark. Its copies of plain edits count as its own.
func (t *target) mayBeAnothers() bool {
	return !t.own || slices.ContainsFunc(t.commits, func(c core.Logged) bool { return c.IsCopy() && !c.Marked && c.Kind != history.Edit })
}

// name returns the origin of the command's last commit, by which a revert's header names it.
func (t *target) name() record.Dot {
	d := t.last().Origin()
	d.Seq += uint64(t.last().After)
	return d
}

// ruleOf returns what the merge rule knows of a commit.
func ruleOf(c core.Logged) record.Commit {
	return record.Commit{Dot: c.Dot, Original: c.Origin(), Old: c.Kind == history.Old, Exact: c.Exact, Stays: c.Stays, Hides: c.Hides}
}

// readTarget reads the command that a root stands for, or says why it stands for none.
func readTarget(ctx context.Context, db *atlas.DB, root history.Named, anyway bool, add editSink) (_ *target, err error) {
	tip, isCommit := root.Tip()
	if !isCommit {
		if tip, err = newestOf(ctx, db, root); err != nil {
			return nil, err
		}
	}
	return readCommand(ctx, db, tip, add, func(t *target) error { return t.checkMeant(ctx, db, root, anyway) })
}

// readCommand reads a command from its last commit back. check is called once that one is read.
func readCommand(ctx context.Context, db *atlas.DB, tip history.Tip, add editSink, check func(*target) error) (*target, error) {
	var commits []core.Logged
	for found, whole := true, false; found; {
		c, err := db.Commits.ReadCommit(ctx, tip, func(e record.Edit) error {
			whole = whole || e.Op.Whole()
			return add(0, len(commits), e)
		})
		if commits = append(commits, c); err == nil && len(commits) == 1 {
			last := newTarget(db, 0, commits)
			last.whole = whole
			err = check(last)
		}
		if err == nil {
			tip, found, err = previousPart(ctx, db, c)
		}
		if err != nil {
			return nil, err
		}
	}
	return newTarget(db, 0, commits), nil
}

// newestOf returns the commit of a settled root that has seen all its others, if a station made it. The only station of
// an atlas settles each import at once, so its head, or a tag of that, may well be meant for the import.
func newestOf(ctx context.Context, db *atlas.DB, root history.Named) (history.Tip, error) {
	log := blame.Log
	if core.IsOffline(ctx) {
		log = blame.LogAboard
	}
	newest, err := log(ctx, db, root.Version, 1)
	if errors.Is(err, core.ErrPartial) {
		return history.Tip{}, errAtSea
	}
	if len(newest) == 1 && atlas.NewAuthors(db).Of(ctx, newest[0].Dot).Role != member.Boat {
		if all, err := history.NewPast(ctx, db.Reader(), newest[0].Version()).HasVersion(root.Version); all || err != nil {
			return newest[0].Tip(), err
		}
	}
	return history.Tip{}, cmp.Or(err, errNoOneCommand(root))
}

func errNoOneCommand(root history.Named) error {
	return op.BadInput("root %s is not that of one commit, import or revert, so nothing was undone; "+
		"give the root that the command printed, or find it with log", root.Hash.Short())
}

// checkMeant refuses a root unless it can only mean the target.
func (t *target) checkMeant(ctx context.Context, db *atlas.DB, root history.Named, anyway bool) error {
	last := t.last()
	isOld, isSettled := last.Kind == history.Old, last.Hash != root.Hash
	if isSettled && !(last.Kind == history.Import || isOld && (t.whole || last.Marked)) {
		return errNoOneCommand(root)
	}
	if err := checkIsLast(ctx, db, last); err != nil || anyway {
		return err
	}
	switch {
	case isSettled && !t.own:
		return op.BadInput("root %s is a settled one, which any sync may have printed, so nothing was undone; "+
			"to undo its newest commit, which is another member's import, revert %s", root.Hash.Short(), last.Hash)
	case isOld:
		return op.BadInput("commit %s is from an older version, in which an import or revert that wrote nothing printed the root "+
			"before it, so nothing was undone; give --anyway if log shows it as the one to undo", last.Hash.Short())
	}
	return nil
}

func (p *plan) checkHeldBy(ctx context.Context, db *atlas.DB, head history.Version) error {
	past := history.NewPast(ctx, db.Reader(), head)
	if past.Has(p.named.Dot) {
		return nil
	}
	return cmp.Or(past.Err(), op.BadInput("this peer's head doesn't hold commit %s, so nothing was undone; "+
		"sync first or, if a repair has given it a new root, find that with log", p.named.Hash.Short()))
}

// standIn has the target's parent read from its commits, if that was collected before a commit on it came ashore.
func (t *target) standIn(ctx context.Context, db *atlas.DB) bool {
	ctx = fetch.AsBestEffort(ctx, nil)
	named, err := db.Roots.Resolve(ctx, t.last().Hash.String())
	if err != nil && !errors.Is(err, core.ErrCollected) {
		return false
	}
	base, ok := db.Roots.BaseFromCommits(ctx, named)
	if ok {
		t.parent = base.With(t.parent.Tips...)
	}
	return ok
}
