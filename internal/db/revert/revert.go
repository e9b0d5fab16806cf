// Package revert commits the undoing of a command: a commit, an import or another revert.
//
// Each record that the command edits is read before it, after it and at the head, and those three states decide
// what is written (undo.go). No later commit's edits are read, so the cost doesn't grow with what has happened since.
// Where the command's values stand beside another's, that one's parent is looked up too (beside.go).
// At sea a record may be out of reach; reach.go says what can be done for it even so.
//
// Many commands are undone each in its turn (turn.go), and each gets a revert of its own, inside one bracket (bracket.go).
package revert

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/splits"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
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
	// DryRun writes nothing, and gives the Result a Preview in place of a Root.
	DryRun bool
	// Previewed, unless it is nil, refuses a revert that would now do otherwise.
	Previewed *Preview
}

// A Result describes a revert's commits.
type Result struct {
	Root    chunk.Hash
	Parent  history.Version // the head that it was made on
	Records int64           // that it changed
	Preview Preview         // of a dry run
	// Left has the records in which some of the command stays, in order of id.
	Left       []Left
	LeftCount  int64
	OutOfReach int64 // of those; see OutOfReachField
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

// OutOfReachField is listed at sea for a row that was added there, before the fields that have been written since. If the
// shore has a record with its id, some of the others can be undone in port.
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
// undo, so that every revert has a root of its own. At sea it makes none unless it can reach all that is to be undone.
func Run(ctx context.Context, db *atlas.DB, root history.Named, o Options) (Result, error) {
	return run(ctx, db, o, func() (*plan, error) { return readPlan(ctx, db, root, o) })
}

// RunAll is Run for some commits, the newest first, which the head holds.
func RunAll(ctx context.Context, db *atlas.DB, commits []core.Logged, o Options) (Result, error) {
	return run(ctx, db, o, func() (*plan, error) { return planTurns(ctx, db, commandsOf(commits), nil) })
}

func run(ctx context.Context, db *atlas.DB, o Options, read func() (*plan, error)) (Result, error) {
	_, tooLong := message(chunk.Hash{}, o.Message)
	if err := cmp.Or(db.MayWrite(""), tooLong); err != nil {
		return Result{}, err
	}
	defer db.Work()()
	p, err := read()
	if err != nil {
		return Result{}, err
	}
	defer p.close()
	for {
		if result, err := attempt(ctx, db, p, o); !errors.Is(err, errOvertaken) {
			return result, err
		}
	}
}

// A reverter works out one revert's edits, on one head.
type reverter struct {
	db      *atlas.DB
	plan    *plan
	options Options
	head    history.Version
	authors *atlas.Authors
	rivals  *rivals
	prober

	// These are empty for one command.
	atHead  *view.Snapshot
	ahead   *extsort.Set // see aheadReader
	overlay overlay

	out         *output
	done        int64               // edits of the plan
	deleted     int                 // other members' records, if Ask is set
	left        map[string][]string // by id
	alsoRescued map[string]bool     // those of the plan's carried ids that a turn has met
	taxa        Preview             // of the classification's entries, which are no records
	result      Result
}

func attempt(ctx context.Context, db *atlas.DB, p *plan, o Options) (Result, error) {
	head, release := db.HoldHead()
	defer release()
	if err := p.checkHeldBy(ctx, db, head); err != nil {
		return Result{}, err
	}
	r := &reverter{db: db, plan: p, options: o, head: head, authors: atlas.NewAuthors(db), prober: prober{probe: o.Probe}}
	r.out, r.left, r.result.Regained = newOutput(db), map[string][]string{}, splits.Census{}
	r.alsoRescued = map[string]bool{}
	r.rivals = &rivals{db: db, head: head, authors: r.authors, out: r.out}
	defer r.out.close()
	trees := fetch.AsBestEffort(ctx, nil) // the root before a target may be collected
	if err := r.undoAll(trees); err != nil {
		return Result{}, err
	}
	if r.result.OutOfReach > 0 && r.result.Records == 0 {
		return Result{}, errAtSea
	}
	if err := atlas.Unconfirmed(r.deleted, 0); err != nil {
		return Result{}, err
	}
	r.listAll()
	if err := r.finishPreview(); err != nil || o.DryRun {
		return r.result, err
	}
	return r.commit(fetch.AsBestEffort(r.context(ctx), nil)) // commits are never collected
}

// undoAll gives each target its turn.
func (r *reverter) undoAll(ctx context.Context) (err error) {
	space := r.db.Config().Space
	r.ahead, r.overlay = space.NewSet(), overlay{space: space, recent: map[string][]byte{}}
	defer r.ahead.Close()
	defer r.overlay.close()
	if !r.plan.isOneCommand() && r.plan.edits.Rows() > 0 {
		ctx = r.afterProbe(ctx)
		if r.atHead, err = r.db.Views.Snapshot(ctx, r.head, wholeStates); err != nil {
			return err
		}
		defer r.atHead.Close()
		err = r.readAhead(ctx, r.ahead)
	}
	for i := 0; i < len(r.plan.targets) && err == nil; i++ {
		err = r.undo(ctx, r.plan.targets[i])
	}
	return cmp.Or(err, r.out.w.Close())
}

// listAll puts in the result the records that are left.
func (r *reverter) listAll() {
	for id := range r.plan.carried {
		if !r.alsoRescued[id] {
			r.left[id] = []string{CarriedField}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.left)) {
		r.result.Left = append(r.result.Left, Left{id, r.left[id]})
	}
	r.result.LeftCount = int64(len(r.result.Left))
}
