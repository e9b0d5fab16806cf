package recovery

import (
	"context"
	"strings"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/head"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// runBytes bounds the edits of a run of several copies, as a journal bounds those of their originals.
const runBytes = 4 << 20

// ReplayOptions say how a script is replayed.
type ReplayOptions struct {
	// LostSettled says that a settled commit is lost from the parents. A row that an import only found in its record
	// may have been there by way of that commit, so the copies forget such rows, and the same file writes them.
	LostSettled bool
	// Reorder copies again the edits whose copies came before their past. It reads records, so not in a transaction.
	Reorder bool
	// Waiting has the ids whose edits are not to be copied yet.
	Waiting map[string]bool
	// Note is put before each copy's message, if there is room for it.
	Note string
}

// A Replay is the copies of a script's commits, with their edits stored, and ready to be appended to a head.
type Replay struct {
	db     *atlas.DB
	script *Script
	held   *held
	plans  []plan // for each commit of the script
	lines  []line
	// Skipped counts the commits that the head had already.
	Skipped int64
}

// A plan says what becomes of one commit.
type plan struct {
	copied bool
	line   int
	commit history.Commit // of the copy
	bytes  int            // of its edits
	draft  *head.Draft    // if it starts a run
}

// A line is commits of one writer, each of which has seen the one before. Their copies get one new writer.
type line struct {
	last   int
	copies []int
}

// NewReplay stores the edits that a head lacks of a sealed script. The head must hold the bases of the script's parents.
// The caller is inside a [core.Core.Work] until it has appended the replay.
func NewReplay(ctx context.Context, db *atlas.DB, s *Script, head history.Version, o ReplayOptions) (*Replay, error) {
	return planReplay(ctx, db, s, head, o, func(r *Replay, lacked editsOf) error { return r.draft(ctx, lacked) })
}

// editsOf passes f some of the edits of a script's commits, from index from up to index to.
type editsOf func(from, to int, f func(int, record.Edit) error) error

// planReplay decides what becomes of each commit, and gives then the edits that the head lacks.
func planReplay(ctx context.Context, db *atlas.DB, s *Script, head history.Version, o ReplayOptions,
	then func(*Replay, editsOf) error,
) (*Replay, error) {
	h, err := findHeld(ctx, db, s, head, o.Reorder)
	if err != nil {
		return nil, err
	}
	defer h.close()
	r := &Replay{db: db, script: s, held: h, plans: make([]plan, s.Len())}
	lacked := func(from, to int, f func(int, record.Edit) error) error {
		return s.EachEdit(from, to, func(i int, e record.Edit) error {
			if o.LostSettled && e.Op == record.Seen && s.commits[i].Kind == history.Import || o.Waiting[string(e.ID)] {
				return nil
			}
			if needed, err := h.needsCopy(i, e); !needed || err != nil {
				return err
			}
			return f(i, e)
		})
	}
	err = lacked(0, s.Len(), func(i int, e record.Edit) error {
		r.plans[i].commit.Edits++
		r.plans[i].bytes += e.Size()
		return nil
	})
	if err != nil {
		return nil, err
	}
	for i := range r.plans {
		r.plan(i, o.Note)
	}
	for _, l := range r.lines {
		r.countParts(l.copies)
	}
	return r, then(r, lacked)
}

// Copies counts the commits that are copied.
func (r *Replay) Copies() int64 { return int64(len(r.plans)) - r.Skipped }

// Copied yields the commits that are copied.
func (r *Replay) Copied(yield func(Original) bool) {
	for i, p := range r.plans {
		if p.copied && !yield(r.script.At(i)) {
			return
		}
	}
}

// IsOneCommand reports whether the copies are the commits of one command, and nothing is skipped.
func (r *Replay) IsOneCommand() bool {
	return r.Skipped == 0 && len(r.lines) == 1 && int(r.plans[0].commit.After) == len(r.plans)-1
}

// plan decides whether commit i is copied, and by which writer.
func (r *Replay) plan(i int, note string) {
	o, p := r.script.At(i), &r.plans[i]
	before := r.script.latest(o.Parent.Tip(o.Tip.Writer), i)
	if before >= 0 && r.lines[r.plans[before].line].last == before && isOneLineage(r.script.commits[before].Original, o) {
		p.line = r.plans[before].line
	} else {
		p.line, r.lines = len(r.lines), append(r.lines, line{})
	}
	l := &r.lines[p.line]
	l.last = i
	if p.copied = p.commit.Edits > 0 || len(r.held.commits[i]) == 0; !p.copied {
		r.Skipped++
		return
	}
	l.copies = append(l.copies, i)
	p.commit.Header, p.commit.Time, p.commit.Message = o.Header, o.Time, withNote(note, o.Message)
	if !o.Anonymous {
		p.commit.Original = o.Origin()
	}
}

func isOneLineage(a, b Original) bool {
	return a.Origin().Writer == b.Origin().Writer && a.Marked == b.Marked && a.Author == b.Author
}

func withNote(note, message string) string {
	if noted := strings.TrimSuffix(note+"\n\n"+message, "\n\n"); note != "" && len(noted) <= history.MaxMessage {
		return noted
	}
	return message
}

// countParts numbers the parts of each command anew, as some may be lost, or need no copy.
func (r *Replay) countParts(copies []int) {
	first := func(i int) uint64 { return r.script.commits[i].Tip.Seq - uint64(r.script.commits[i].Before) }
	for len(copies) > 0 {
		n := 1
		for n < len(copies) && first(copies[n]) == first(copies[0]) {
			n++
		}
		for k, i := range copies[:n] {
			if c := &r.plans[i].commit; c.Kind != history.Old {
				c.Before, c.After = uint32(k), uint32(n-1-k)
			}
		}
		copies = copies[n:]
	}
}

// draft stores the copies' edits, a run at a time.
func (r *Replay) draft(ctx context.Context, each editsOf) error {
	for from := 0; from < len(r.plans); from++ {
		if !r.plans[from].copied {
			continue
		}
		commits, bytes := []history.Commit{r.plans[from].commit}, r.plans[from].bytes
		for next := from + 1; r.mayShareRun(next, commits) && bytes+r.plans[next].bytes <= runBytes; next++ {
			commits, bytes = append(commits, r.plans[next].commit), bytes+r.plans[next].bytes
		}
		d, err := r.db.Commits.DraftRun(ctx, commits, func(f func(record.Edit) error) error {
			return each(from, from+len(commits), func(_ int, e record.Edit) error { return f(e) })
		})
		if err != nil {
			return err
		}
		r.plans[from].draft = &d
		from += len(commits) - 1
	}
	return nil
}

// mayShareRun reports whether the copy of commit i can go on a run that ends with the copy of the one before.
func (r *Replay) mayShareRun(i int, run []history.Commit) bool {
	if i == len(r.plans) || !r.plans[i].copied || !r.script.commits[i].follows || r.plans[i].line != r.plans[i-1].line {
		return false
	}
	isSmall := func(i int) bool { // a command of several parts, or with a credit, is looked for only in runs of one commit
		c := r.script.commits[i]
		dataset, _ := credit.Parse(c.Message)
		return c.Kind <= history.Edit && c.Before+c.After == 0 && !c.Marked && dataset == credit.Credit{}
	}
	return isSmall(i-1) && isSmall(i) && len(r.held.commits[i-1]) == 0 && r.plans[i].commit.MayFollow(run)
}

// Replayed describes the copies that a replay has appended.
type Replayed struct {
	Edits int64
	Runs  []history.Info
	// Writers has the new writers for each old one.
	Writers map[record.Writer][]record.Writer
}

// Append signs the copies, and adds them to a transaction's head. It may be called again for another transaction.
func (r *Replay) Append(ctx context.Context, tx *head.Tx) (Replayed, error) {
	a := appender{Replay: r, tx: tx, chains: make([]*head.Chain, len(r.lines)), stands: make([]standIn, len(r.plans))}
	a.done.Writers = map[record.Writer][]record.Writer{}
	for i, p := range r.plans {
		if p.copied && p.draft == nil {
			continue // it went with the start of its run
		}
		if a.stands[i].parent = a.parentOf(ctx, i); p.copied {
			if err := a.appendRun(i, a.stands[i].parent); err != nil {
				return Replayed{}, err
			}
		}
	}
	return a.done, nil
}

// An appender is one attempt to append a replay.
type appender struct {
	*Replay
	tx     *head.Tx
	chains []*head.Chain // for each line
	stands []standIn     // for each commit
	done   Replayed
}

// A standIn is a commit that stands for one of the script's, and its parent. One that needs no copy has only the parent.
type standIn struct {
	parent history.Version
	tip    history.Tip
}

// versionOf returns the commits that stand for commit i and its past.
func (a *appender) versionOf(i int) history.Version {
	v := a.stands[i].parent
	if a.plans[i].copied {
		v = v.With(a.stands[i].tip)
	}
	for _, held := range a.held.commits[i] {
		v = history.Union(v, held.parent.With(held.tip))
	}
	return v
}

// parentOf returns the parent of commit i with copies for originals, and without what is lost.
func (a *appender) parentOf(ctx context.Context, i int) history.Version {
	c := a.script.commits[i]
	pieces := []history.Version{{Bases: c.Parent.Bases}}
	if c.follows {
		pieces, c.Parent.Tips = []history.Version{a.versionOf(i - 1)}, nil
	}
	for _, t := range c.Parent.Tips {
		if at := a.script.latest(t, i); at >= 0 {
			pieces = append(pieces, a.versionOf(at))
		}
		pieces = append(pieces, a.held.tips[t])
	}
	all := history.Union(pieces...) // which only lists more than it must
	if !a.plans[i].copied {
		return all
	}
	joined, err := history.Join(ctx, a.db.Reader(), all)
	if err != nil {
		return all
	}
	// That goes by numbers, and a base may have another branch of a tip's writer.
	astray, err := a.db.Ancestry().VersionLacks(ctx, joined, history.WithoutTips(all.Tips, joined.Tips))
	if err != nil {
		return all
	}
	return joined.With(astray...)
}

// appendRun appends the run that starts with the copy of commit i.
func (a *appender) appendRun(i int, parent history.Version) error {
	o, p := a.script.commits[i].Original, a.plans[i]
	if a.chains[p.line] == nil {
		a.chains[p.line] = a.tx.ChainOf(nonceFor(a.db.Config(), o))
		a.done.Writers[o.Tip.Writer] = append(a.done.Writers[o.Tip.Writer], a.chains[p.line].Last().Writer)
	}
	commits, err := a.chains[p.line].Append(parent, *p.draft)
	if err != nil {
		return err
	}
	for k, c := range commits {
		a.stands[i+k] = standIn{commits[0].Parent, c.Tip()}
		a.done.Edits += int64(c.Edits)
	}
	a.done.Runs = append(a.done.Runs, *commits[0].Run)
	return nil
}
