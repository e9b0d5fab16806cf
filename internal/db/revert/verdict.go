package revert

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/splits"
	"tidewater/internal/store/prolly"
)

// A verdict is what is to be written and reported of one record.
type verdict struct {
	edit          record.Edit // it has no op if there is none
	left          []string    // nil unless the record is listed
	credits       []record.Dot
	deletesOthers bool
	mayTouchBase  bool           // see Result.OldRows
	regained      []splits.Place // where the record was, and now is not
	step          step
}

// A step is edits that are committed together, after those of the steps before. One command takes one.
type step struct{ stage, turn int }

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

// decideBatch returns the verdicts on each of some consecutive records.
func (r *reverter) decideBatch(ctx context.Context, keys prolly.Keys) ([][]verdict, error) {
	if r.target.spans != nil {
		return r.decideSpans(ctx, keys)
	}
	edits, err := r.target.editsOf(keys)
	if err != nil {
		return nil, err
	}
	readings, err := r.reader.read(ctx, keys, edits)
	if err != nil {
		return nil, err
	}
	verdicts, err := r.decideAll(r.reader.context(ctx), keys, edits, readings)
	return slices.Collect(slices.Chunk(verdicts, 1)), err
}

func (r *reverter) decideAll(ctx context.Context, keys prolly.Keys, edits []edit, readings []reading) ([]verdict, error) {
	if err := r.findOccupants(ctx, readings); err != nil {
		return nil, err
	}
	verdicts := make([]verdict, len(keys))
	var g errgroup.Group
	g.SetLimit(min(op.Workers(), maxDeciders))
	for first := 0; first < len(keys); first += decidedAtOnce {
		g.Go(func() (err error) {
			var room cellRoom
			for i := first; i < min(first+decidedAtOnce, len(keys)) && err == nil; i++ {
				verdicts[i], err = r.decide(ctx, keys[i], edits[i], readings[i], &room)
				verdicts[i].mayTouchBase = !readings[i].whole && edits[i].op == record.Import && !r.target.commits[edits[i].part].Hides
			}
			return err
		})
	}
	err := g.Wait()
	if err == nil && core.IsOffline(ctx) {
		err = r.reader.keepReadable(ctx, verdicts)
	}
	return verdicts, err
}

func (r *reverter) decide(ctx context.Context, key []byte, e edit, read reading, room *cellRoom) (verdict, error) {
	id := index.ID(key)
	switch {
	case e.op == record.Seen && r.target.rescue:
		return verdict{left: []string{CarriedField}}, nil
	case e.op == record.Seen && r.target.stageOf(e.part).inLedger:
		return verdict{edit: record.NewSeen(id, nil)}, nil // so that the row counts when it comes again
	case read.withdrawn && read.stored[now].Live(): // a later commit has brought the record back
		return verdict{left: []string{record.DeletedField}}, nil
	case read.withdrawn: // nothing is left to undo, but the shore may have a record under that id
		return verdict{left: []string{OutOfReachField, UndoneField}}, nil
	case e.op == record.Seen:
		return verdict{}, nil
	case read.whole:
		return r.decideByStates(ctx, key, e, read, room)
	case r.target.mayWithdraw(e, read.stored[now]):
		return verdict{edit: record.NewWithdraw(id, r.target.origin(e))}, nil
	case read.isRow(e, r.target.own):
		read.stored = read.rows
		v, err := r.decideByStates(ctx, key, e, read, room)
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

func (r *reverter) decideByStates(ctx context.Context, key []byte, e edit, read reading, room *cellRoom) (verdict, error) {
	u, err := r.reader.states(ctx, key, read, room)
	if err != nil {
		return verdict{}, err
	}
	if e.besideCarried && u.leavesOnlyPatches() {
		return verdict{left: []string{CarriedField, RescuedField}}, nil
	}
	switch recopied, err := r.recopies.isIn(ctx, key, u); {
	case core.NotAboard(ctx, err):
		return waitsForPort, nil
	case recopied || err != nil:
		return verdict{left: []string{record.DeletedField}}, err
	}
	u, known := r.amongEvents(u, read)
	if !known {
		return waitsForPort, nil
	}
	sight := &recordSight{rivals: r.rivals, ctx: ctx}
	u.origin, u.pin, u.sight = r.target.origin(e), r.target.mayBeAnothers(), sight
	if v := r.restore(ctx, index.ID(key), u, read.whole); !core.NotAboard(ctx, sight.err) {
		return v, sight.err
	}
	return waitsForPort, nil
}

// restore decides on a record that is in reach. Unless that is whole, the edit acts only on the sources that were read.
func (r *reverter) restore(ctx context.Context, id []byte, u undoing, whole bool) (v verdict) {
	o := u.undo()
	if o.listed {
		v.left = o.left.strings()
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
	v.deletesOthers = r.options.Ask && whole && o.deletes && r.isOthers(ctx, u.now.stored)
	return v
}

func (r *reverter) isOthers(ctx context.Context, s record.State) (is bool) {
	s.Dots(func(d record.Dot) {
		if d.Writer == r.target.last().Dot.Writer {
			is = is || !r.target.own
		} else if d.Writer != unwritten {
			is = is || !r.authors.IsOwn(ctx, d)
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
