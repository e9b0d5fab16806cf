package publish

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"tidewater/internal/model/history"
)

// A shortcut spares a publication all but the difference, if no rule has to do with that. It never decides that anything
// is hidden: wherever a record touches one of its keys, or it is missing or out of date, every record is read.
type shortcut struct {
	Keys  []byte       // in order: of all marks, of withheld ids, of known identifications, and of what was once generalized
	Names []placedName // that are protected, but for the rules' own
	Cells []int32      // as in traces
	// ChecksTaxa says that a new identification could change what is protected, or refused.
	ChecksTaxa bool

	keys []key
}

// A shortcut of more keys or names is not kept. It would take some 20 MB.
const mostKeys, mostNames = 2 << 20, 1 << 17

func (s *shortcut) has(at key) bool {
	_, found := slices.BinarySearch(s.keys, at)
	return found
}

// newShortcut returns that of a run which has read every record, or nil.
func (r *run) newShortcut(ctx context.Context) *shortcut {
	if len(r.occasions.marks)+len(r.policy.datasets.records) > mostKeys || len(r.taxa.learnt) > mostNames {
		return nil
	}
	checked, err := r.taxa.keysToCheck(ctx)
	s := &shortcut{Names: r.taxa.learnt, Cells: r.traces.cells, ChecksTaxa: len(checked) > 0}
	s.keys = slices.AppendSeq(slices.Collect(maps.Keys(r.occasions.marks)), maps.Keys(r.policy.datasets.records))
	s.keys = slices.AppendSeq(s.keys, maps.Keys(r.policy.telling))
	for at, tr := range r.traces.byKey {
		if tr.next == 0 {
			s.keys = append(s.keys, at)
		}
	}
	for _, example := range r.taxa.identifications {
		if s.ChecksTaxa && r.taxa.cellOf(example) == 0 {
			s.keys = append(s.keys, identificationKey(example))
		}
	}
	slices.Sort(s.keys)
	if err != nil || len(s.keys) > mostKeys || r.checkApart(s, spilled(r.later)) != nil { // those may never be seen again
		return nil
	}
	for _, at := range s.keys {
		s.Keys = binary.BigEndian.AppendUint64(s.Keys, at)
	}
	return s
}

// checkApart fails with errWhole unless no rule hides some records, and none hides others for their sake.
func (r *run) checkApart(s *shortcut, each changes) error {
	if len(r.Rules.Generalize)+len(r.Rules.Withhold)+len(s.keys) == 0 {
		return nil
	}
	return each(func(c change) error {
		own, _ := r.ownMark(c)
		apart := own == mark{} && !s.has(memberKey(c.id)) && !r.policy.noteTellingEvents(c.after, 0)
		_, fields := c.after.Cut()
		r.policy.datasets.eachName(fields, func(name string) { apart = apart && !s.has(companionKey(name)) })
		if c.before.Live() {
			apart = apart && !c.before.HasConflict() && r.taxa.cellOf(c.before) == 0 && whereaboutsOf(c.before).isApart(s.has) &&
				!(s.ChecksTaxa && identificationKey(c.before) != identificationKey(c.after))
		}
		for _, side := range c.sides {
			apart = apart && whereaboutsOf(side).isApart(s.has) && (!s.ChecksTaxa || s.has(identificationKey(side)))
		}
		if len(s.Cells) > 0 && c.after.Live() {
			r.traces.each(c.id, fields, func(_ byte, at key) { apart = apart && !s.has(at) })
		}
		if !apart {
			return errWhole
		}
		return nil
	})
}

func (r *run) loadShortcut() (*shortcut, error) {
	n := r.last
	if n.Root != r.To.Root || n.Reading != reading || !bytes.Equal(n.Signature, r.Edition.Signature) || r.stamp.Ended != r.To.Last.Ended {
		return nil, errWhole
	}
	s, found, err := history.ReadMeta[shortcut](r.db.Reader().Store, shortcutPrefix+r.To.Atlas)
	if err != nil || !found {
		return nil, errWhole
	}
	for i := 0; i+8 <= len(s.Keys); i += 8 {
		s.keys = append(s.keys, binary.BigEndian.Uint64(s.Keys[i:]))
	}
	for _, n := range s.Names {
		r.taxa.add(n.Key, r.taxa.rules[n.Rule])
	}
	r.traces.cells = s.Cells
	return &s, nil
}

// readDifference reads only what has changed since this peer's last publication. Any doubt or failure ends it with errWhole.
func (r *run) readDifference(ctx context.Context) error {
	s, err := r.loadShortcut()
	if err != nil {
		return err
	}
	last, release, err := r.db.Roots.ResolveToRead(ctx, r.last.Source)
	defer release()
	if err != nil || !r.db.Views.SameTaxa(ctx, last.Version, r.Source.Version) {
		return errWhole
	} else if follows, _ := history.NewPast(ctx, r.db.Reader(), r.Source.Version).HasVersion(last.Version); !follows {
		return errWhole
	}
	changed := r.db.Config().Space.NewSet()
	defer changed.Close()
	if r.readHistory(ctx, last.Version, nil, func([]byte) error { return errWhole }) != nil || r.readLater(ctx) != nil ||
		spill(changed, r.between(ctx, last.Version, r.Source.Version)) != nil ||
		r.checkApart(s, concat(spilled(changed), spilled(r.later))) != nil {
		return errWhole
	}
	r.result.Totals = r.last.Totals
	return r.judge(ctx, spilled(changed))
}
