// Package revert commits the undoing of a command: a commit, an import or another revert.
//
// Each record that the command edits is read before it, after it and at the head, and those three states decide
// what is written (undo.go). No later commit's edits are read, so the cost doesn't grow with what has happened since.
// Where the command's values stand beside another's, that one's parent is looked up too (beside.go).
// At sea a record may be out of reach; reach.go says what can be done for it even so. spans.go undoes many commands.
package revert

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/splits"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// Options say how to revert.
type Options struct {
	Message string
	// Ask refuses, with atlas.ErrUnconfirmed, to delete many records that other members have written to.
	Ask bool
	// Anyway takes a root that may have been printed by another command than the one that it stands for.
	Anyway bool
	// Base, unless it is nil, is read in place of the root's base, which is collected. It has the same commits.
	Base *history.Version
	// Probe, unless it is nil, is called once a record is not aboard. It returns an core.Offline context at sea.
	Probe func(context.Context) context.Context
}

// A Result describes a revert's commits.
type Result struct {
	Root    chunk.Hash
	Records int64 // that it changed
	// Left has the records in which some of the command stays, in order of id.
	Left       []Left
	LeftCount  int64
	OutOfReach int64 // of those
	// OldRows were undone without their records in reach, and are of imports from before rows only hid.
	OldRows unjudged.Count
	// Regained has the events to which it may have brought records back, with no parents yet.
	Regained splits.Census
}

// Left is a record that was not undone, or not wholly.
type Left struct {
	ID     string
	Fields []string
}

// OutOfReachField is listed in place of the fields of a record that can only be reverted in port. Of a row that
// was added at sea, the fields that have been written since follow it.
const OutOfReachField = "_out_of_reach"

// UndoneField follows OutOfReachField if a pending revert has taken the row back, so that nothing waits for port.
const UndoneField = "_undone"

// CrowdedField is listed with the fields of a record that is left because it is too large to be restored by one edit.
const CrowdedField = "_crowded"

// CarriedField is listed for a record that a rescue has edited for a current member, whose work its revert leaves alone.
const CarriedField = "_carried"

// RescuedField follows CarriedField if that member has patched a row of the rescued one, whose edits of it stand too.
const RescuedField = "_rescued"

// Run commits, on the head, the undoing of the command that returned root. It makes a commit even if nothing is left to
// undo, so that every revert has a root of its own. At sea it fails instead, if that is for records that are out of reach.
func Run(ctx context.Context, db *atlas.DB, root history.Named, o Options) (Result, error) {
	_, tooLong := message(root.Hash, o.Message)
	if err := cmp.Or(db.MayWrite(""), tooLong); err != nil {
		return Result{}, err
	}
	defer db.Work()()
	t, err := readTarget(ctx, db, root, o.Anyway)
	if err != nil {
		return Result{}, err
	}
	defer t.close()
	if t.parent = t.first().Parent; o.Base != nil && slices.Equal(t.parent.Bases, root.Version.Bases) {
		t.parent = o.Base.With(t.parent.Tips...)
	}
	return t.run(ctx, db, o)
}

func (t *target) run(ctx context.Context, db *atlas.DB, o Options) (Result, error) {
	for {
		if result, err := attempt(ctx, db, t, o); !errors.Is(err, errOvertaken) {
			return result, err
		}
	}
}

// A reverter works out one revert's edits, on one head.
type reverter struct {
	db       *atlas.DB
	target   *target
	options  Options
	head     history.Version
	reader   *reader
	authors  *atlas.Authors
	rivals   *rivals
	recopies *recopies
	places   map[place]*occupants

	edits   *extsort.Set // by step and id
	steps   map[step]bool
	writer  *extsort.Writer
	credits credit.Tally // the commits whose values come back
	deleted int          // other members' records, if Ask is set
	result  Result
}

func attempt(ctx context.Context, db *atlas.DB, t *target, o Options) (Result, error) {
	head, release := db.HoldHead()
	defer release()
	if err := t.checkHeldBy(ctx, db, head); err != nil {
		return Result{}, err
	}
	r := &reverter{db: db, target: t, options: o, head: head, authors: atlas.NewAuthors(db)}
	r.reader, r.edits = &reader{db: db, target: t, head: head, probe: o.Probe}, db.Config().Space.NewSet()
	r.rivals, r.places = &rivals{db: db, head: head, authors: r.authors}, map[place]*occupants{}
	r.recopies = &recopies{db: db, target: t}
	defer r.recopies.close()
	defer r.reader.close()
	defer r.edits.Close()
	trees := fetch.AsBestEffort(ctx, nil) // the root before the target may be collected
	if err := r.undoAll(trees); err != nil {
		return Result{}, err
	}
	if r.result.OutOfReach > 0 && (r.result.Records == 0 || t.spans != nil) {
		return Result{}, errAtSea
	}
	if err := atlas.Unconfirmed(r.deleted, 0); err != nil {
		return Result{}, err
	}
	return r.commit(fetch.AsBestEffort(r.reader.context(ctx), nil)) // commits are never collected
}

// undoAll goes through the target's records, as many at a time as one lookup takes.
func (r *reverter) undoAll(ctx context.Context) error {
	var done int64
	r.writer, r.credits, r.result.Regained = r.edits.NewWriter(), credit.Tally{}, splits.Census{}
	r.steps = map[step]bool{{}: true}
	err := view.EachKeys(r.target.edits, func(keys prolly.Keys) error {
		verdicts, err := r.decideBatch(ctx, keys)
		for i := 0; i < len(verdicts) && err == nil; i++ {
			err = r.record(index.ID(keys[i]), verdicts[i])
		}
		if err != nil {
			return err
		}
		done += int64(len(keys))
		op.Report(ctx, op.Progress{Stage: "checking", Unit: "records", Done: done, Total: r.target.edits.Rows()})
		return context.Cause(ctx)
	})
	return cmp.Or(err, r.writer.Close())
}

// record adds the verdicts on one record to the commit and to the result.
func (r *reverter) record(id []byte, verdicts []verdict) error {
	var left []string
	for _, v := range verdicts {
		if v.waits() {
			if record.IsTaxon(id) { // the entries of two editions make no classification
				return errAtSea
			}
			r.result.OutOfReach++
		}
		if v.left != nil {
			fresh := slices.DeleteFunc(slices.Clone(v.left), func(field string) bool { return slices.Contains(left, field) })
			left = append(append([]string{}, left...), fresh...)
		}
		if v.mayTouchBase && v.changesRecord() {
			r.result.OldRows.Add(1, string(id))
		}
		r.result.Regained.Ask(v.regained)
		for _, d := range v.credits {
			r.credits.AddDot(d)
		}
		if v.edit.Op != 0 {
			r.steps[v.step] = true
			if err := r.writer.Add(append(v.step.prefix(), id...), v.edit.Append(nil)); err != nil {
				return err
			}
		}
	}
	if left != nil {
		r.result.Left, r.result.LeftCount = append(r.result.Left, Left{string(id), left}), r.result.LeftCount+1
	}
	if slices.ContainsFunc(verdicts, func(v verdict) bool { return v.deletesOthers }) {
		r.deleted++
	}
	if slices.ContainsFunc(verdicts, verdict.changesRecord) {
		r.result.Records++
	}
	return nil
}

func (s step) prefix() []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(s.stage)<<32|uint64(s.turn))
}

// commit writes the edits on the head that was read, so that whatever is written meanwhile conflicts, and isn't replaced.
func (r *reverter) commit(ctx context.Context) (Result, error) {
	last := r.target.last()
	text, err := message(last.Hash, r.options.Message)
	if err != nil {
		return Result{}, err
	}
	// Restored values keep their own credits. The message has them too, for people, and for a copy of this commit.
	finder := credit.Finder{Reader: r.db.Reader(), FindRuns: r.db.Commits.FindRuns, Past: history.NewPast(ctx, r.db.Reader(), r.head)}
	credits, err := finder.PassOn(ctx, r.credits, text)
	if err != nil {
		return Result{}, err
	}
	c := head.Command{
		Parent: r.head, Header: history.Header{Kind: history.Revert, Target: last.Origin()}, Messages: credits.Messages,
		Edits: head.EditsIn(r.edits, nil, nil), DraftOptions: head.DraftOptions{InParts: true, Count: r.edits.Rows()},
	}
	if core.IsOffline(ctx) {
		c.Also = r.checkStillReadable
	}
	if r.target.spans != nil {
		for _, s := range r.sortedSteps() {
			c.Steps = append(c.Steps, head.Step{Target: r.target.stages[s.stage].target, Edits: r.editsOf(s)})
		}
	}
	if r.target.stageOf(0).inLedger || slices.ContainsFunc(r.target.stages, func(s stage) bool { return s.inLedger }) {
		c.Writer = head.ImportWriter
	}
	commits, err := r.db.Write(ctx, c)
	if err != nil {
		return Result{}, err
	}
	r.result.Root = commits[len(commits)-1].Hash
	return r.result, nil
}

func (r *reverter) sortedSteps() []step {
	return slices.SortedFunc(maps.Keys(r.steps), func(a, b step) int { return cmp.Or(a.stage-b.stage, a.turn-b.turn) })
}

// editsOf returns a step's edits, in order of id.
func (r *reverter) editsOf(s step) head.Edits {
	return head.EditsIn(r.edits, s.prefix(), step{s.stage, s.turn + 1}.prefix())
}
