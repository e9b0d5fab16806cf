package publish

import (
	"bytes"
	"cmp"
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// readWhole goes by the two atlases alone.
func (r *run) readWhole(ctx context.Context) error {
	r.whole, r.taxa.tree = true, newTaxonTree(r.db.Config().Space)
	defer r.taxa.tree.entries.Close()
	source := r.withSides(ctx, r.Source.Version, recordsOf(ctx, r.db, r.Source.Version))
	err := r.readLater(ctx)
	if err == nil {
		err = r.remember(ctx)
	}
	if err == nil {
		err = r.markOccasions(ctx, concat(source, spilled(r.later)))
	}
	if err == nil && len(r.Rules.Generalize) > 0 {
		r.incomplete, err = r.taxa.check(ctx)
	}
	if err == nil {
		err = r.readPublic(ctx)
	}
	if err == nil {
		err = r.judge(ctx, source)
	}
	if err == nil {
		err = spilled(r.later)(func(c change) error {
			r.policy.match(c.after, r.markOf(c).sets)
			return nil
		})
	}
	if err == nil {
		err = r.findPointedOut(ctx)
	}
	r.result.Idle = append(r.policy.idle(), r.taxa.idle()...)
	return err
}

// readLater notes the records that the newest versions have changed, as they are there. They protect, and aren't published.
func (r *run) readLater(ctx context.Context) (err error) {
	for _, newest := range r.Newest {
		past := history.NewPast(ctx, r.db.Reader(), newest)
		later := r.between(ctx, r.Source.Version, newest)
		err = spill(r.later, func(f func(change) error) error {
			return later(func(c change) error {
				isDeleted := c.before.Live() && !c.after.Live() && r.IsStale
				c.before.Dots(func(d record.Dot) { isDeleted = isDeleted && past.Has(d) })
				if isDeleted {
					r.want.addBoth(r.policy.hasher, c.id, row{kind: deletedSince})
				}
				return f(change{id: c.id, after: c.after, sides: c.sides})
			})
		})
		if err = cmp.Or(err, past.Err()); err != nil {
			break
		}
	}
	return err
}

// remember reads all commits. A withheld record must leave the public atlas even if the source no longer has it.
func (r *run) remember(ctx context.Context) error {
	err := r.readHistory(ctx, history.Settled(r.db.Empty().Hash), r.taxa.tree, func(id []byte) error {
		if set := r.policy.datasets.records[memberKey(id)]; r.To.Last != (Stamp{}) {
			r.want.addBoth(r.policy.hasher, id, row{kind: r.kindOfHidden(set), sets: set})
		}
		return nil
	})
	var own []placedName
	for _, rule := range r.taxa.rules {
		own = append(own, placedName{rule.key, rule.index})
	}
	if err = cmp.Or(err, r.taxa.tree.seal()); err != nil {
		return err
	}
	return r.taxa.placeAllUnder(own)
}

func (r *run) kindOfHidden(set ruleSet) kind {
	if r.policy.datasets.hide(set) {
		return withheld
	}
	return gone
}

// ownMark returns what the rules ask of a record for its own sake, and whether it names a data set.
func (r *run) ownMark(c change) (m mark, named bool) {
	m.sets, named = r.policy.datasets.ofRecord(c.id, c.after)
	for _, side := range c.sides {
		m.cell = max(m.cell, r.taxa.cellOf(side))
	}
	return m, named
}

// markOf returns all that the rules ask of a record.
func (r *run) markOf(c change) mark {
	own, named := r.ownMark(c)
	if len(r.occasions.marks) == 0 {
		return own
	}
	for _, side := range c.sides {
		shared := r.occasions.shared(whereaboutsOf(side))
		if named {
			shared.sets = 0
		}
		own = r.occasions.join(own, shared)
	}
	return own
}

// markOccasions finds those of the hidden records, in three passes.
func (r *run) markOccasions(ctx context.Context, each changes) error {
	o := r.occasions
	if len(r.Rules.Generalize)+len(r.Rules.Withhold) == 0 {
		return nil
	}
	hidden, err := r.markEvents(ctx, each)
	if err == nil && len(r.policy.datasets.records) > 0 {
		hidden, err = true, r.markFormerOccasions(ctx)
	}
	if err != nil || !hidden {
		return err
	}
	o.spread()
	err = each(func(c change) error {
		own, named := r.ownMark(c)
		for _, side := range c.sides {
			o.markPlaces(whereaboutsOf(side), own, named && own.sets == 0)
		}
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	defer o.spread()
	return each(func(c change) error {
		for _, side := range c.sides {
			o.markNeighbours(whereaboutsOf(side))
		}
		return nil
	})
}

// markEvents is the first pass. It is made again if a rule's id has brought names, which earlier records may have alone.
func (r *run) markEvents(ctx context.Context, each changes) (hidden bool, err error) {
	names := len(r.taxa.learnt)
	err = each.inBatches(func(batch []change) (err error) {
		if len(r.Rules.Generalize) > 0 {
			err = r.taxa.learn(ctx, batch)
		}
		for _, c := range batch {
			own, _ := r.ownMark(c)
			hidden = hidden || own != mark{}
			r.policy.noteTellingEvents(c.after, own.sets)
			for _, side := range c.sides {
				events := eventsOf(side)
				r.occasions.noteShape(side)
				r.occasions.addLinks(events)
				r.occasions.markEvents(events, own)
			}
		}
		return cmp.Or(err, context.Cause(ctx))
	})
	if err != nil || names == len(r.taxa.learnt) {
		return hidden, err
	} else if err := r.taxa.placeAllUnder(r.taxa.learnt[names:]); err != nil {
		return false, err
	}
	return r.markEvents(ctx, each)
}

// markFormerOccasions marks all that a record of a withheld data set has had, so that no correction lets its haul out.
func (r *run) markFormerOccasions(ctx context.Context) error {
	runs, err := runsSince(ctx, r.db, history.Settled(r.db.Empty().Hash), r.versions(), func(w record.Writer) bool { return !history.WritesTaxa(w) })
	if err != nil {
		return err
	}
	return readRuns(ctx, r.db, runs, func(commitID, history.Commit) func(record.Edit) error {
		return func(e record.Edit) error {
			if m := (mark{sets: r.policy.datasets.records[memberKey(e.ID)]}); m.sets != 0 && e.Op != record.Seen {
				w := whereaboutsOf(stateOf(e.Simplified().Fields))
				r.occasions.markEvents(w.events, m)
				r.occasions.markPlace(w, m, nil)
			}
			return nil
		}
	})
}

func (r *run) readPublic(ctx context.Context) (err error) {
	if r.To.Last.Serial > 0 { // or nothing was ever generalized
		err = r.eachPublic(ctx, true, func(_ uint64, id, fields []byte) error {
			r.traces.noteFormer(id, fields)
			return nil
		})
	}
	if err != nil {
		return err
	}
	return r.eachPublic(ctx, false, func(group uint64, id, fields []byte) error {
		r.traces.noteCurrent(id, fields)
		r.was.add(id, row{kind: shown, group: group, fields: fields})
		return nil
	})
}

// findPointedOut reads the public history once more, if the publication has new generalized records.
func (r *run) findPointedOut(ctx context.Context) error {
	if !r.traces.haveNew() {
		return nil
	}
	return r.eachPublic(ctx, true, func(_ uint64, id, fields []byte) error {
		isOfOccasion := func() bool { return r.occasions.shared(whereaboutsOf(stateOf(fields))).cell > 0 }
		if r.traces.pointAt(id, fields, isOfOccasion) {
			r.pointedOut.add(id)
		}
		return nil
	})
}

// judge adds the public forms of some changes to want. Those that they had before go to was, and must be as the rules leave them.
func (r *run) judge(ctx context.Context, each changes) error {
	return each.inBatches(func(batch []change) error {
		if err := r.origins.learn(ctx, batch); err != nil {
			return err
		}
		for _, c := range batch {
			if c.before.Live() {
				id, fields := r.policy.publicForm(c.id, c.before, mark{}, nil)
				r.result.Records--
				r.was.add(id, row{kind: shown, group: r.origins.of(c.before), fields: fields})
			}
			if c.after.Live() {
				r.judgeRecord(c)
			}
		}
		r.result.Read += int64(len(batch))
		op.Report(ctx, op.Progress{Stage: "applying the rules", Unit: "records", Done: r.result.Read})
		return context.Cause(ctx)
	})
}

func (r *run) judgeRecord(c change) {
	m := r.markOf(c)
	if r.policy.match(c.after, m.sets); r.policy.datasets.hide(m.sets) {
		r.result.Withheld++
		r.want.addBoth(r.policy.hasher, c.id, row{kind: withheld})
		return
	}
	id, fields := r.policy.publicForm(c.id, c.after, m, r.taxa)
	if r.result.Records++; m.cell > 0 {
		r.result.Generalized++
		r.traces.noteNext(id, fields)
	}
	r.want.add(id, row{kind: shown, sets: m.sets, group: r.origins.of(c.after), realID: c.id, breaches: r.breachesOf(c), fields: fields})
	if !bytes.Equal(id, c.id) && m.sets != 0 {
		r.want.add(c.id, row{kind: gone, sets: m.sets})
	}
}
