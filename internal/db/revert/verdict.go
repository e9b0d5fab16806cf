package revert

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/splits"
)

// A verdict is what is to be written and reported of one record.
type verdict struct {
	edit          record.Edit // it has no op if there is none
	left          []string    // nil unless the record is listed
	credits       []record.Dot
	deletesOthers bool
	mayTouchBase  bool           // see Result.OldRows
	regained      []splits.Place // where the record was, and now is not
	revives       bool
	onlyOthers    bool // it is listed, but nothing of the target stays. Only a preview finds that out
}

var waitsForPort = verdict{left: []string{OutOfReachField}}

func (v verdict) waits() bool {
	return slices.Contains(v.left, OutOfReachField) && !slices.Contains(v.left, UndoneField)
}

// isReason tells the reasons that are listed from a record's own fields.
func isReason(listed string) bool { return strings.HasPrefix(listed, "_") }

func (v verdict) changesRecord() bool { return v.edit.Op != 0 && v.edit.Op != record.Seen }

// Deciding takes longer than reading, so a batch is shared among a few goroutines, so many records at a time.
const (
	maxDeciders   = 8
	decidedAtOnce = 256
)

// decideAll returns the verdict on each of some consecutive records.
func (t *turn) decideAll(ctx context.Context, batch []item) ([]verdict, error) {
	if err := t.findOccupants(ctx, batch); err != nil {
		return nil, err
	}
	verdicts := make([]verdict, len(batch))
	var g errgroup.Group
	g.SetLimit(min(op.Workers(), maxDeciders))
	for first := 0; first < len(batch); first += decidedAtOnce {
		g.Go(func() (err error) {
			var room cellRoom
			for i := first; i < min(first+decidedAtOnce, len(batch)) && err == nil; i++ {
				it := &batch[i]
				if verdicts[i], err = t.decide(ctx, it.key, it.edit, it.read, &room); t.freesRow(it.edit, verdicts[i]) {
					verdicts[i].edit = record.NewSeen(index.ID(it.key), nil)
				}
				verdicts[i].mayTouchBase = !it.read.whole && it.edit.op == record.Import && !t.target.commits[it.edit.part].Hides
			}
			return err
		})
	}
	err := g.Wait()
	if err == nil && core.IsOffline(ctx) && t.plan.isOneCommand() {
		err = t.reader.keepReadable(ctx, verdicts)
	}
	return verdicts, err
}

// freesRow reports whether a record that has nothing to undo is to get an edit even so. From that the member's ledger
// learns that the command is undone, so that the row counts when it comes again.
func (t *turn) freesRow(e edit, v verdict) bool {
	return t.target.inLedger() && v.edit.Op == 0 && v.left == nil && (e.op == record.Seen || t.target.last().Kind != history.Old)
}

func (t *turn) decide(ctx context.Context, key []byte, e edit, read reading, room *cellRoom) (verdict, error) {
	id := index.ID(key)
	switch {
	case e.op == record.Seen:
		return verdict{}, nil
	case read.overlaid && slices.ContainsFunc(read.stored[:], record.State.Crowded): // only a root has a crowd's shares
		return verdict{left: []string{CrowdedField}}, nil
	case read.withdrawn && read.stored[now].Live(): // a later commit has brought the record back
		return verdict{left: []string{record.DeletedField}}, nil
	case read.withdrawn: // nothing is left to undo, but the shore may have a record under that id
		return verdict{left: []string{OutOfReachField, UndoneField}}, nil
	case read.whole:
		return t.decideByStates(ctx, key, e, read, room)
	case t.target.mayWithdraw(e, read.stored[now]):
		return verdict{edit: record.NewWithdraw(id, t.target.origin(e))}, nil
	case read.isRow(e, t.target.own):
		read.stored = read.rows
		v, err := t.decideByStates(ctx, key, e, read, room)
		if err != nil || v.changesRecord() && v.left == nil {
			return v, err
		}
		// It still waits: if the shore has a record under that id, some of the row's other fields can be undone there.
		if v.edit.Op == 0 {
			return verdict{left: slices.Concat(waitsForPort.left, slices.DeleteFunc(slices.Clone(v.left), isReason))}, nil
		}
	}
	return waitsForPort, nil
}

func (t *turn) decideByStates(ctx context.Context, key []byte, e edit, read reading, room *cellRoom) (verdict, error) {
	u, err := t.reader.states(ctx, key, read, room)
	if err != nil {
		return verdict{}, err
	}
	if t.plan.carried[string(index.ID(key))] && u.leavesOnlyPatches() {
		return verdict{left: []string{CarriedField, RescuedField}}, nil
	}
	switch recopied, err := t.recopies.isIn(ctx, key, u); {
	case core.NotAboard(ctx, err):
		return waitsForPort, nil
	case recopied || err != nil:
		return verdict{left: []string{record.DeletedField}}, err
	}
	u, known := t.amongEvents(u, read)
	if !known {
		return waitsForPort, nil
	}
	sight := &recordSight{rivals: t.rivals, ctx: ctx}
	u.origin, u.pin, u.sight = t.target.origin(e), t.target.mayBeAnothers(), sight
	if v := t.restore(ctx, index.ID(key), u, read.whole); !core.NotAboard(ctx, sight.err) {
		return v, sight.err
	}
	return waitsForPort, nil
}

// restore decides on a record that is in reach. Unless that is whole, the edit acts only on the sources that were read.
func (t *turn) restore(ctx context.Context, id []byte, u undoing, whole bool) (v verdict) {
	o := u.undo()
	if o.listed {
		v.left, v.onlyOthers = o.left.strings(), t.options.previews() && !u.keepsSome(o.restore)
	}
	if o.restore == nil {
		return v
	}
	if !whole && len(o.restore.Scope.Origins) == 0 {
		var origins []record.Dot
		u.now.stored.Sources(func(s record.Source) { origins = append(origins, s.Origin) })
		if len(origins) > record.MaxScope {
			return waitsForPort
		}
		o.restore.Scope.Origins = record.ScopeOf(origins...).Origins
	}
	var err error
	if v.edit, err = o.restore.WithCredits().Edit(id); err != nil { // a crowded record may have more marks than an edit can hold
		return verdict{left: []string{record.DeletedField}}
	}
	v.credits, v.regained = u.restoredDots(o.restore), u.lostPlaces()
	v.revives = u.before.live() && !u.now.live()
	v.deletesOthers = t.options.Ask && whole && o.deletes && t.isOthers(ctx, u.now.stored)
	return v
}

func (t *turn) isOthers(ctx context.Context, s record.State) (is bool) {
	s.Dots(func(d record.Dot) {
		if d.Writer == t.target.last().Dot.Writer {
			is = is || !t.target.own
		} else if !t.out.isOwn(d.Writer) {
			is = is || !t.authors.IsOwn(ctx, d)
		}
	})
	return is
}

// restoredDots returns the commits whose values come back, and whose credits the record would otherwise lose.
func (u undoing) restoredDots(r *record.Restoration) (dots []record.Dot) {
	has := map[record.Dot]bool{}
	for _, s := range u.now.shares {
		keeps := s.Stamp != 0 && !r.Stamps
		for it := record.Iterate(s.Fields); !keeps && it.Next(); {
			keeps = !names(r.Names).has(it.Name)
		}
		if keeps {
			has[s.Credit()] = true
		}
	}
	for _, s := range slices.Concat(r.Shares, r.Besides) {
		if d := s.Credit(); hasValues(s) && !has[d] && d != (record.Dot{}) {
			dots, has[d] = append(dots, d), true
		}
	}
	return dots
}
