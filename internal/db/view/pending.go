package view

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A PendingRecord is a record that the head's unsettled commits touch.
type PendingRecord struct {
	ID    []byte
	State record.State
	// Unchecked is set for a row that was deleted by itself, if the record under it is out of reach. That may live on.
	// IfAlive is then the row, if it would show.
	Unchecked bool
	IfAlive   record.State
	Edits     []PendingEdit // in order; nil if they are too many to hold
	// Serial says that each edit had seen the head's base and the edit before it, and that the first found its record,
	// or needed none. They then do the same as the lines of one commit on that base.
	Serial bool
}

// A PendingEdit is one edit of an unsettled commit.
type PendingEdit struct {
	record.Edit
	Dot    record.Dot
	Credit credit.Credit // of its commit
}

// EachPending passes f the head's pending records, in order of id. Each is valid during the call.
func (db *Reader) EachPending(ctx context.Context, f func(PendingRecord) error) error {
	head, release := db.HoldHead()
	defer release()
	return db.EachPendingAt(ctx, head, f)
}

// EachPendingAt is EachPending for any version.
func (db *Reader) EachPendingAt(ctx context.Context, version history.Version, f func(PendingRecord) error) error {
	v, err := db.Open(ctx, version)
	if err != nil {
		return err
	}
	defer v.Close()
	pasts := history.Pasts(ctx, db.reader, v.parts)
	credits, err := v.credits(ctx)
	if err != nil {
		return err
	}
	var steps []settle.Step
	return v.eachState(ctx, nil, func(e Edited, state record.State) (err error) {
		r := PendingRecord{ID: index.ID(e.key), State: state}
		if steps, err = v.batch.Steps(steps[:0], r.ID, e.rows); err != nil {
			return err
		}
		if r.Unchecked = e.mayUncoverBase() && !e.needsBase; r.Unchecked && e.deleted == rowDeleted {
			r.IfAlive = v.revived(steps)
		}
		for _, s := range steps {
			r.Edits = append(r.Edits, PendingEdit{s.Edit, s.Dot, credits[s.Part]})
		}
		if r.Serial, err = v.isSerial(ctx, e.key, steps, pasts); err != nil {
			return err
		}
		return f(r)
	})
}

// credits returns the credit of each part. Only a sealed run of one commit can have one.
func (v *View) credits(ctx context.Context) ([]credit.Credit, error) {
	credits := make([]credit.Credit, len(v.parts))
	for i, p := range v.parts {
		if p.First != p.Last || p.Hash.IsZero() {
			continue
		}
		run, err := v.db.LoadRun(ctx, p.Info)
		if err != nil {
			return nil, err
		}
		credits[i], _ = credit.Parse(run.Commits[0].Message)
	}
	return credits, nil
}

func (v *View) isSerial(ctx context.Context, key []byte, steps []settle.Step, pasts []*history.Past) (bool, error) {
	if len(steps) == 0 || slices.ContainsFunc(steps, func(s settle.Step) bool { return !v.holding[s.Part] }) {
		return false, nil
	}
	for i, s := range steps[1:] {
		if before := steps[i].Dot; before.Writer != s.Dot.Writer && !pasts[s.Part].Has(before) {
			return false, pasts[s.Part].Err()
		}
	}
	if steps[0].Edit.Op.Whole() {
		return true, nil
	}
	// A repair may have given up the commit that put the record.
	prior, err := v.db.baseStates(core.Offline(ctx), v.Base, prolly.Keys{key})
	if errors.Is(err, op.ErrUnreachable) {
		return false, nil
	}
	return err == nil && prior[0].Live(), err
}

// Unsettled is the commits aboard at one moment. Reading them writes nothing, not even to seal the journal.
type Unsettled struct {
	head.Holdings
	Pending []history.Part
	Aside   []history.Part

	db   *Reader
	open *core.OpenRun
}

// Unsettled returns the commits aboard. They can be read until the caller's [core.Core.Work] ends.
func (db *Reader) Unsettled(ctx context.Context) (u Unsettled, err error) {
	s, open := db.commits.State()
	u = Unsettled{Holdings: head.Holdings{Head: s.Head, Carried: s.Carried}, db: db, open: open}
	if lost, _ := db.commits.IsHeadLost(); lost { // the spares have brought its pending commits back as carried
		_, u.Pending, err = db.commits.Aboard(ctx, u.Holdings, open)
		u.Carried = nil
		return u, err
	}
	u.Pending, _, err = db.commits.Aboard(ctx, head.Holdings{Head: s.Head}, open)
	if err == nil {
		u.Aside, err = db.commits.AsideParts(ctx, s)
	}
	return u, err
}

// CarriedParts returns the commits that lead to the carried ones, as far as they are listed. Some may be pending too.
func (u Unsettled) CarriedParts(ctx context.Context) (all []history.Part) {
	for _, tip := range u.Carried {
		_, parts, _ := u.db.commits.Aboard(ctx, head.Holdings{Head: history.Version{Bases: u.Head.Bases}, Carried: []history.Tip{tip}}, u.open)
		all = append(all, parts...)
	}
	return head.DistinctParts(all)
}

// ReadRun is [core.Core.ReadRun], for the journal's run too.
func (u Unsettled) ReadRun(ctx context.Context, info history.Info, f func(record.Dot, record.Edit) error) ([]core.Logged, error) {
	if !info.Hash.IsZero() {
		return u.db.ReadRun(ctx, info, f)
	}
	for i, e := range u.open.Edits {
		if err := f(u.open.Dots[i], e); err != nil {
			return nil, err
		}
	}
	return core.LoggedOf(info.Hash, &u.open.Run, u.open.Hashes), nil
}
