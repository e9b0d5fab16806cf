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
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A target is the command to undo. It must be closed.
type target struct {
	commits []core.Logged // newest first; only a large command or a rescue has several
	edits   *extsort.Set  // key of a document → an edit
	own     bool          // this member made it
	// originMarked is set for a copy whose original's writer has this member's mark.
	originMarked bool
	whole        bool // it writes a whole record, as an import does
	// rescue is set for one. carried has those of its copies that stay, which are not among commits.
	rescue  bool
	carried []history.Tip
	parent  history.Version // of the first commit, as it is to be read
	// These are nil for one command: see spans.go. tips are those of the one span that is being read.
	spans, commands division
	stages          []stage
	tips            []history.Tip
}

// An edit is what a target did to one record.
type edit struct {
	op   record.Op
	part int // its place in target.commits
	// removesNothing is set for an import that lists no writer, if the target has no other edit of that record.
	removesNothing bool
	// besideCarried is set if a rescue's copy that stays has edited the record too. Only editsOf knows that.
	besideCarried bool
	repeated      bool // it stands for several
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

func (t *target) close()                   { t.edits.Close() }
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

// readTarget reads the command that a root stands for, or says why it stands for none.
func readTarget(ctx context.Context, db *atlas.DB, root history.Named, anyway bool) (_ *target, err error) {
	tip, isCommit := root.Tip()
	if !isCommit {
		if tip, err = newestOf(ctx, db, root); err != nil {
			return nil, err
		}
	}
	t := &target{edits: db.Config().Space.NewSet()}
	w := t.edits.NewWriter()
	err = cmp.Or(t.readCommits(ctx, db, tip, w.Add, func() error { return t.checkMeant(ctx, db, root, anyway) }), w.Close())
	if err == nil && t.rescue {
		err = t.checkOutsideLedger(db.Config().Signer.PublicKey())
	}
	if err == nil && t.rescue && !anyway {
		err = t.checkWhoseCopies()
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

// editAdder returns what passes on the row of an edit of one of the commits.
func (t *target) editAdder(row func(key, value []byte) error) func(part int, e record.Edit) error {
	var key, value []byte
	return func(part int, e record.Edit) error {
		_, listed := record.CutReplaced(e.Fields)
		t.whole = t.whole || e.Op.Whole()
		key = index.DocKey(key[:0], e.ID)
		value = edit{op: e.Op, part: part, removesNothing: e.Op == record.Import && len(listed) == 0}.append(value[:0])
		return row(key, value)
	}
}

// readCommits reads a command from its last commit back, and passes on a row for each edit. check is called once that one is read.
func (t *target) readCommits(ctx context.Context, db *atlas.DB, tip history.Tip, row func(key, value []byte) error, check func() error) error {
	add := t.editAdder(row)
	for found := true; found; {
		c, err := db.Commits.ReadCommit(ctx, tip, func(e record.Edit) error { return add(len(t.commits), e) })
		if t.commits = append(t.commits, c); err == nil && len(t.commits) == 1 {
			self := db.Config().Signer.PublicKey()
			t.own, t.originMarked = c.Author == self, c.IsCopy() && core.HasMark(c.Origin().Writer, self)
			err = check()
		}
		if err == nil {
			tip, found, err = previousPart(ctx, db, c)
		}
		if err != nil {
			return err
		}
	}
	if t.isRescue() {
		return t.readRescued(ctx, db, add)
	}
	return nil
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

func (t *target) checkHeldBy(ctx context.Context, db *atlas.DB, head history.Version) error {
	past := history.NewPast(ctx, db.Reader(), head)
	if past.Has(t.last().Dot) {
		return nil
	}
	return cmp.Or(past.Err(), op.BadInput("this peer's head doesn't hold commit %s, so nothing was undone; "+
		"sync first or, if a repair has given it a new root, find that with log", t.last().Hash.Short()))
}

// versions returns the roots before and after the target.
func (t *target) versions(ctx context.Context, db *atlas.DB) (before, after history.Version, err error) {
	before, err = db.Roots.Trusted(ctx, t.parent)
	if t.tips != nil {
		return before, before.With(t.tips...), err
	}
	tips := make([]history.Tip, len(t.commits))
	for i, c := range t.commits {
		tips[i] = c.Tip()
	}
	return before, before.With(append(tips, t.carried...)...), err
}

// editsOf returns the first edit of each of some consecutive records. One that was too large for an edit has several.
func (t *target) editsOf(keys prolly.Keys) ([]edit, error) {
	it := t.edits.Read(keys[0], append(slices.Clip(keys[len(keys)-1]), 0))
	defer it.Close()
	edits := make([]edit, 0, len(keys))
	for it.Next() {
		e, n := decodeEdit(it.Value()), len(edits)
		if n == 0 || string(keys[n-1]) != string(it.Key()) {
			edits = append(edits, e)
			continue
		}
		edits[n-1] = t.firstOf(edits[n-1], e)
	}
	return edits, it.Err()
}

// firstOf returns the edit that stands for two of one record.
func (t *target) firstOf(a, b edit) edit {
	beside := a.besideCarried || t.rescue && (a.op == record.Seen || b.op == record.Seen)
	if b.part > a.part {
		a = b
	}
	a.removesNothing, a.besideCarried, a.repeated = false, beside, true
	return a
}
