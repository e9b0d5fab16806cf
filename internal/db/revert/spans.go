package revert

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A member's many commits are undone as if each were reverted in turn, the newest first, but by one command.
//
// Commits that follow one another with nothing between are a span, and a record is read only before and after each. If
// nobody else has touched it, one edit takes it back to the start. Otherwise it is read again around each command. Each of
// those is decided on the state that the edits before will leave, and goes in a later part of the revert.

// A span is the commits from one place among a target's up to the next span's.
type span struct {
	first  int // its newest commit's place
	stage  int
	parent history.Version
	tips   []history.Tip
}

// A division has all of a target's commits, the newest first.
type division []span

func (d *division) add(place int, c core.Logged, stage int, isNew bool) {
	if isNew {
		*d = append(*d, span{first: place, stage: stage})
	}
	s := &(*d)[len(*d)-1]
	s.parent, s.tips = c.Parent, append(s.tips, c.Tip())
}

// of returns the place of a commit's span.
func (d division) of(commit int) int {
	i, _ := slices.BinarySearchFunc(d, commit+1, func(s span, end int) int { return s.first - end })
	return i - 1
}

// A stage is spans that may be joined. The ledger must learn of each import of this member's by name, so that is one.
type stage struct {
	target   record.Dot // for the headers
	inLedger bool
}

// RunAll is Run for some commits of one member, the newest first, which the head holds. At sea it makes no commit unless
// every record is in reach.
func RunAll(ctx context.Context, db *atlas.DB, commits []core.Logged, o Options) (Result, error) {
	_, tooLong := message(commits[0].Hash, o.Message)
	if err := cmp.Or(db.MayWrite(""), tooLong); err != nil {
		return Result{}, err
	}
	defer db.Work()()
	t := &target{commits: commits, edits: db.Config().Space.NewSet(), own: commits[0].Author == db.Config().Signer.PublicKey()}
	defer t.close()
	t.divide(db.Config().Signer.PublicKey())
	w := t.edits.NewWriter()
	add := t.editAdder(w.Add)
	err := blame.EditsOf(ctx, db, commits, func(place int, e record.Edit) error {
		if e.Op == record.Seen && !t.stageOf(place).inLedger {
			return nil
		}
		return add(place, e)
	})
	if err = cmp.Or(err, w.Close()); err != nil {
		return Result{}, err
	}
	return t.run(ctx, db, o)
}

// divide fills in the spans, commands and stages.
func (t *target) divide(self [32]byte) {
	command := func(c core.Logged) record.Dot { d := c.Origin(); d.Seq += uint64(c.After); return d }
	for i, c := range t.commits {
		is := stage{command(c), c.Kind != history.Edit && (t.own && c.Marked || c.IsCopy() && core.HasMark(c.Origin().Writer, self))}
		newStage := i == 0
		if !newStage {
			last := t.stages[len(t.stages)-1]
			newStage = (is.inLedger || last.inLedger) && is != last
		}
		if newStage {
			t.stages = append(t.stages, is)
		}
		newSpan := newStage || !t.commits[i-1].Parent.Equal(c.Version())
		t.spans.add(i, c, len(t.stages)-1, newSpan)
		t.commands.add(i, c, len(t.stages)-1, newSpan || c.After == 0)
	}
}

// stageOf returns the stage of a commit. One command is one stage.
func (t *target) stageOf(commit int) stage {
	if t.spans == nil {
		return stage{t.last().Origin(), t.inLedger()}
	}
	return t.stages[t.spans[t.spans.of(commit)].stage]
}

// standIn has the target's parent read from its commits, if that was collected before a commit on it came ashore.
func (t *target) standIn(ctx context.Context, db *atlas.DB, c core.Logged) bool {
	ctx = fetch.AsBestEffort(ctx, nil)
	named, err := db.Roots.Resolve(ctx, c.Hash.String())
	if err != nil && !errors.Is(err, core.ErrCollected) {
		return false
	}
	base, ok := db.Roots.BaseFromCommits(ctx, named)
	if ok {
		t.parent = base.With(t.parent.Tips...)
	}
	return ok
}

// A link is one record before and after some spans of one stage. It has the oldest one's edit.
type link struct {
	reading
	edit  edit
	stage int
	// touched is set if another member has edited the record since this link's last commit.
	touched bool
}

// A visit is the reading of those of a batch's records that one span has edited.
type visit struct {
	span
	places   []int // in the batch
	edits    []edit
	readings []reading
}

// spansAtOnce are read side by side, as each may take some round trips.
const spansAtOnce = 16

// linksOf returns the links of each of some records, the newest first.
func (r *reverter) linksOf(ctx context.Context, keys prolly.Keys) ([][]link, error) {
	links, err := r.linksBy(ctx, r.target.spans, keys)
	var again []int
	for i, own := range links {
		if slices.ContainsFunc(own, func(l link) bool { return l.touched && l.edit.repeated }) {
			again = append(again, i)
		}
	}
	if len(again) == 0 {
		return links, err
	}
	finer, err := r.linksBy(ctx, r.target.commands, keysAt(keys, again))
	for n, own := range finer {
		links[again[n]] = own
	}
	return links, err
}

func (r *reverter) linksBy(ctx context.Context, spans division, keys prolly.Keys) ([][]link, error) {
	visits, err := r.target.visitsTo(spans, keys)
	if err != nil {
		return nil, err
	}
	if r.reader.snapshots[now] == nil {
		if r.reader.snapshots[now], err = r.db.Views.Snapshot(ctx, r.head, wholeStates); err != nil {
			return nil, err
		}
	}
	links := make([][]link, len(keys))
	for some := range slices.Chunk(visits, spansAtOnce) {
		var g errgroup.Group
		for _, v := range some {
			g.Go(func() error { return r.read(ctx, keys, v) })
		}
		if err := g.Wait(); err != nil {
			return nil, err
		}
		for _, v := range some {
			for n, i := range v.places {
				links[i] = withLink(links[i], link{reading: v.readings[n], edit: v.edits[n], stage: v.stage})
			}
			v.readings = nil
		}
	}
	return links, nil
}

func withLink(links []link, earlier link) []link {
	next, later := earlier.stored[now], (*link)(nil)
	for i := len(links) - 1; i >= 0 && later == nil; i-- {
		if links[i].whole {
			next, later = links[i].stored[before], &links[i]
		}
	}
	earlier.touched = earlier.whole && (later != nil && later.touched || !bytes.Equal(earlier.stored[after], next))
	if later == nil || !earlier.whole || earlier.touched || later.stage != earlier.stage {
		return append(links, earlier)
	}
	later.stored[before], later.edit = earlier.stored[before], earlier.edit
	return links
}

// visitsTo returns the visits to some records, the newest span's first.
func (t *target) visitsTo(spans division, keys prolly.Keys) ([]*visit, error) {
	it := t.edits.Read(keys[0], append(slices.Clip(keys[len(keys)-1]), 0))
	defer it.Close()
	visits := make([]*visit, len(spans))
	for it.Next() {
		place, wanted := slices.BinarySearchFunc(keys, it.Key(), bytes.Compare)
		if !wanted {
			continue
		}
		e := decodeEdit(it.Value())
		s := spans.of(e.part)
		if visits[s] == nil {
			visits[s] = &visit{span: spans[s]}
		}
		if v, n := visits[s], len(visits[s].places)-1; n < 0 || v.places[n] != place {
			v.places, v.edits = append(v.places, place), append(v.edits, e)
		} else {
			v.edits[n] = t.firstOf(v.edits[n], e)
		}
	}
	return slices.DeleteFunc(visits, func(v *visit) bool { return v == nil }), it.Err()
}

// read fills in a visit's readings.
func (r *reverter) read(ctx context.Context, keys prolly.Keys, v *visit) error {
	t := *r.target
	t.parent, t.tips = v.parent, v.tips
	try := func() (err error) {
		own := reader{db: r.db, target: &t, head: r.head}
		own.snapshots[now] = r.reader.snapshots[now].With(wholeStates)
		defer own.close()
		v.readings, err = own.read(fetch.AsBestEffort(ctx, nil), keysAt(keys, v.places), v.edits)
		return err
	}
	err := try()
	if errors.Is(err, core.ErrCollected) && t.standIn(ctx, r.db, t.commits[v.first]) {
		return try()
	}
	return err
}

// unwritten stands for the revert's writer, which is not known until it commits.
var unwritten = record.Writer([]byte("\xfe unwritten "))

// decideSpans returns the verdicts on each of some consecutive records, in the order in which they are to be written.
func (r *reverter) decideSpans(ctx context.Context, keys prolly.Keys) ([][]verdict, error) {
	links, err := r.linksOf(ctx, keys)
	if err != nil {
		return nil, err
	}
	verdicts, places := make([][]verdict, len(keys)), make([]int, 0, len(keys))
	for i := range links {
		if v, ok := unfit(links[i]); ok {
			verdicts[i] = []verdict{v}
		} else {
			places = append(places, i)
		}
	}
	for round := 0; len(places) > 0; round++ {
		readings, edits := make([]reading, len(places)), make([]edit, len(places))
		for n, i := range places {
			readings[n], edits[n] = links[i][round].reading, links[i][round].edit
		}
		decided, err := r.decideAll(ctx, keysAt(keys, places), edits, readings)
		if err != nil {
			return nil, err
		}
		more := places[:0]
		for n, i := range places {
			v, l := decided[n], links[i][round]
			if v.step = (step{l.stage, 0}); round > 0 && verdicts[i][round-1].step.stage == l.stage {
				v.step.turn = verdicts[i][round-1].step.turn + 1
			}
			if round > 0 && v.changesRecord() && bytes.Contains(v.edit.Append(nil), unwritten[:]) {
				v = verdict{left: []string{record.DeletedField}, step: v.step}
			}
			if verdicts[i] = append(verdicts[i], v); round+1 == len(links[i]) {
				continue
			}
			if more = append(more, i); l.whole {
				if err := r.passOn(links[i][round+1:], l.stored[now], v, round); err != nil {
					return nil, err
				}
			}
		}
		places = more
	}
	return verdicts, nil
}

// unfit returns the one verdict on a record whose links can't be decided one after another.
func unfit(links []link) (_ verdict, ok bool) {
	var read, unread int
	for _, l := range links {
		if slices.ContainsFunc(l.stored[:], record.State.Crowded) {
			return verdict{left: []string{CrowdedField}}, true
		} else if l.whole {
			read++
		} else if l.edit.op != record.Seen {
			unread++
		}
	}
	return waitsForPort, unread > 0 && read+unread > 1
}

// passOn gives a record's earlier links the state that a verdict will leave.
func (r *reverter) passOn(earlier []link, state record.State, v verdict, round int) (err error) {
	if v.changesRecord() {
		c := record.Commit{Dot: record.Dot{Time: r.db.Config().Now().UnixMilli(), Writer: unwritten, Seq: uint64(round) + 1}, Exact: true}
		state, err = record.Apply(nil, state, v.edit, c, func(record.Dot) bool { return true })
	}
	for i := range earlier {
		if earlier[i].stored[now] = state; earlier[i].whole {
			break
		}
	}
	return err
}
