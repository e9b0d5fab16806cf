package revert

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"strings"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// A later turn's edit may name an earlier turn's commit, in a scope or as the undo that it answers. So the commits in a
// bracket have new writers, and each has its dot as soon as it has an edit.

// An output is the edits of a revert. It must be closed.
type output struct {
	db      *atlas.DB
	time    int64
	writers [2]newWriter // the second has this member's mark
	parts   []part
	edits   *extsort.Set // part and id → an edit
	w       *extsort.Writer
	credits credit.Tally // the commits whose values come back
}

type newWriter struct {
	nonce history.Nonce
	last  record.Dot // zero until it is drawn
}

// A part is one commit in a bracket. One command's edits are divided anew as they are saved.
type part struct {
	target       *target
	dot          record.Dot
	edits, bytes int
	hasCredit    bool
	place, of    int // among its turn's
}

// partBytes bounds a part. Its blocks are at least half full.
const partBytes = head.PartBlocks * head.BlockBytes / 2

func newOutput(db *atlas.DB) *output {
	o := &output{db: db, time: db.Config().Now().UnixMilli(), edits: db.Config().Space.NewSet(), credits: credit.Tally{}}
	o.w = o.edits.NewWriter()
	return o
}

func (o *output) close() { o.edits.Close() }

func (o *output) isOwn(w record.Writer) bool {
	return w == o.writers[0].last.Writer || w == o.writers[1].last.Writer
}

func (o *output) writerOf(t *target) *newWriter { return &o.writers[compareBools(t.inLedger(), false)] }

func (o *output) nextDot(t *target) record.Dot {
	w, self := o.writerOf(t), o.db.Config().Signer.PublicKey()
	if w.last.Seq == 0 {
		if w.nonce = history.NewNonce(o.db.Config().Now()); t.inLedger() {
			w.nonce = head.WithMark(w.nonce, self)
		}
		w.last = record.Dot{Time: o.time, Writer: w.nonce.Writer(self)}
	}
	w.last.Seq++
	return w.last
}

// add takes the edit of a verdict, and returns the commit that it will have in a bracket.
func (o *output) add(t *target, v verdict) (record.Commit, error) {
	if n := len(o.parts); n == 0 || o.parts[n-1].target != t {
		o.parts = append(o.parts, part{target: t, dot: o.nextDot(t), of: 1})
	} else if last := o.parts[n-1]; last.bytes >= partBytes {
		o.parts = append(o.parts, part{target: t, dot: o.nextDot(t), place: last.of})
		for i := n - last.of; i <= n; i++ {
			o.parts[i].of = last.of + 1
		}
	}
	p, edit := &o.parts[len(o.parts)-1], v.edit.Append(nil)
	p.edits, p.bytes = p.edits+1, p.bytes+len(edit)
	for _, d := range v.credits {
		if p.hasCredit = true; !o.isOwn(d.Writer) {
			o.credits.AddDot(d)
		}
	}
	return record.Commit{Dot: p.dot, Original: p.dot, Exact: true}, o.w.Add(turnKey(nil, len(o.parts)-1, v.edit.ID), edit)
}

// commit writes the edits on the head that was read, so that whatever is written meanwhile conflicts, and isn't replaced.
func (r *reverter) commit(ctx context.Context) (Result, error) {
	text, err := message(r.plan.named.Hash, r.options.Message)
	if err != nil {
		return Result{}, err
	}
	// Restored values keep their own credits. The message has them too, for people, and for a copy of this commit.
	finder := credit.Finder{Reader: r.db.Reader(), FindRuns: r.db.Commits.FindRuns, Past: history.NewPast(ctx, r.db.Reader(), r.head)}
	credits, err := finder.PassOn(ctx, r.out.credits, text)
	if err != nil {
		return Result{}, err
	}
	c := head.Command{
		Parent: r.head, Header: history.Header{Kind: history.Revert, Target: r.plan.named.Origin()}, Messages: credits.Messages,
		Edits: head.EditsIn(r.out.edits, nil, nil), DraftOptions: head.DraftOptions{InParts: true, Count: r.out.edits.Rows()},
	}
	if core.IsOffline(ctx) {
		c.Also = r.checkStillReadable
	}
	if r.plan.isOneCommand() && r.plan.targets[0].inLedger() {
		c.Writer = head.ImportWriter
	} else if !r.plan.isOneCommand() && len(r.out.parts) > 0 {
		if err := r.bracket(ctx, &c, text); err != nil {
			return Result{}, err
		}
	}
	commits, err := r.db.Write(ctx, c)
	if err != nil {
		return Result{}, err
	}
	r.result.Root, r.result.Parent = commits[len(commits)-1].Hash, r.head
	return r.result, nil
}

// bracket makes a command, whose message starts with text, the bracket around the parts.
func (r *reverter) bracket(ctx context.Context, c *head.Command, text string) error {
	runs, err := r.out.draft(ctx)
	credited, messagesOf := "", c.Messages
	c.Time, c.Messages = r.out.time, func(w record.Writer, first uint64) []string {
		messages := messagesOf(w, first)
		credited = messages[len(messages)-1]
		return messages
	}
	c.Inner = func(tx *head.Tx, parent history.Version) (history.Version, error) {
		return r.out.appendRuns(tx, parent, runs, func(p part) string {
			own, _ := message(p.target.last().Hash, r.options.Message) // it is as long as text
			if p.hasCredit {
				return strings.Replace(credited, text, own, 1)
			}
			return own
		})
	}
	return err
}

// A draftedRun is some parts in a row.
type draftedRun struct {
	parts []part
	draft head.Draft
}

// runCommits keeps the messages of a run within the size of a block.
const runCommits = head.BlockBytes / history.MaxMessage

// draft stores the parts. One writer's small commands share a run, as each run takes a signature and a file.
func (o *output) draft(ctx context.Context) (runs []draftedRun, _ error) {
	for first, end := 0, 1; first < len(o.parts); first, end = end, end+1 {
		isSmall := func(p part) bool { return p.of == 1 && p.dot.Writer == o.parts[first].dot.Writer }
		for size := o.parts[first].bytes; end < min(len(o.parts), first+runCommits) && isSmall(o.parts[first]); end++ {
			if size += o.parts[end].bytes; size > head.BlockBytes || !isSmall(o.parts[end]) {
				break
			}
		}
		var commits []history.Commit
		for _, p := range o.parts[first:end] {
			h := history.Header{Kind: history.Revert, Target: p.target.name(), Before: uint32(p.place), After: uint32(p.of - 1 - p.place)}
			commits = append(commits, history.Commit{Header: h, Time: o.time, Edits: uint64(p.edits)})
		}
		d, err := o.db.Commits.DraftRun(ctx, commits, head.EditsIn(o.edits, turnKey(nil, first, nil), turnKey(nil, end, nil)))
		if err != nil {
			return nil, err
		}
		runs = append(runs, draftedRun{o.parts[first:end], d})
	}
	return runs, nil
}

// appendRuns signs the runs, each on the one before, and returns the version with them all.
func (o *output) appendRuns(tx *head.Tx, parent history.Version, runs []draftedRun, messageOf func(part) string) (history.Version, error) {
	chains := map[*newWriter]*head.Chain{}
	for _, run := range runs {
		w := o.writerOf(run.parts[0].target)
		if chains[w] == nil {
			chains[w] = tx.ChainOf(w.nonce)
		}
		for i, p := range run.parts {
			run.draft.Commits[i].Message = messageOf(p)
		}
		if _, err := chains[w].Append(parent, run.draft); err != nil {
			return parent, err
		}
		parent = parent.With(chains[w].Last())
	}
	return parent, nil
}

// checkedBytes bounds a batch of eachByID, unless it is one record's.
const checkedBytes = 1 << 20

// eachByID passes f the edits that change records, in batches, by id and then in order.
func (o *output) eachByID(f func([]view.NextEdit) error) error {
	byID := o.db.Config().Space.NewSet()
	defer byID.Close()
	w, parts := byID.NewWriter(), o.edits.Read(nil, nil)
	defer parts.Close()
	var err error
	for err == nil && parts.Next() {
		err = w.Add(orderedKey(nil, parts.Key()[turnSize:], parts.Key()[:turnSize]), parts.Value())
	}
	if err = cmp.Or(err, parts.Err(), w.Close()); err != nil {
		return err
	}
	it := byID.Read(nil, nil)
	defer it.Close()
	var batch []view.NextEdit
	for size := 0; err == nil && it.Next(); {
		var e record.Edit
		if e, err = record.DecodeEdit(it.Value()); err != nil || e.Op == record.Seen {
			continue
		} else if size >= checkedBytes && !bytes.Equal(e.ID, batch[len(batch)-1].ID) {
			err, batch, size = f(batch), nil, 0
		}
		part := binary.BigEndian.Uint32(it.Key()[len(it.Key())-turnSize:])
		batch, size = append(batch, view.NextEdit{Edit: e.Clone(), Dot: o.parts[part].dot}), size+e.Size()
	}
	return cmp.Or(err, it.Err(), f(batch))
}
