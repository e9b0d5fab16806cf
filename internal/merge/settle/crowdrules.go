package settle

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// ApplyToCrowd implements Rule. A value stands unless a commit that had it in
// its past removed it, in whatever order the commits came. So it adds every
// edit's shares first, and then takes away what they remove, some edits at a time.
func (b *Batch) ApplyToCrowd(ctx context.Context, id []byte, old *Crowd, rows *extsort.Iter) (*Crowd, error) {
	edits := crowdEdits{batch: b, id: id, rows: old.space.NewSet(), parts: map[record.Writer][]int{}}
	defer edits.rows.Close()
	if err := edits.fill(rows); err != nil {
		return nil, err
	}
	left, err := edits.beside(old)
	if err != nil {
		return nil, err
	}
	r := b.newReplacers()
	trim := func() error {
		trimmed, err := r.trim(ctx, left)
		if err == nil {
			left.Close()
			left, r = trimmed, b.newReplacers()
		}
		return err
	}
	err = edits.each(func(s Step) error {
		if r.add(s); r.size > maxEditBytes {
			return trim()
		}
		return nil
	})
	if err == nil {
		err = trim()
	}
	if err != nil {
		left.Close()
		return nil, err
	}
	return left.alike()
}

// crowdEdits is the batch's edits of one record, on scratch disk if need be.
type crowdEdits struct {
	batch *Batch
	id    []byte
	rows  *extsort.Set            // from a dot's key to an op and fields, so that the least is the one that counts
	parts map[record.Writer][]int // those that the edits are in
}

func (e crowdEdits) fill(rows *extsort.Iter) (err error) {
	w, seen := e.rows.NewWriter(), make([]bool, len(e.batch.parts))
	var steps []Step
	var key, value []byte
	for err == nil && rows.Next() {
		if steps, err = e.batch.Steps(steps[:0], e.id, [][]byte{rows.Value()}); len(steps) == 0 {
			continue
		}
		s := steps[0]
		if !seen[s.Part] {
			seen[s.Part], e.parts[s.Writer] = true, append(e.parts[s.Writer], s.Part)
		}
		key, value = s.Dot.AppendKey(key[:0]), append(append(value[:0], byte(s.Edit.Op)), s.Edit.Fields...)
		err = w.Add(key, value)
	}
	return cmp.Or(err, w.Close())
}

// each passes f one edit of each commit. It is valid during the call.
func (e crowdEdits) each(f func(Step) error) error {
	return eachLeast(e.rows, func(key, value []byte) error {
		d := record.DotOfKey(key)
		part := e.partOf(d)
		return f(Step{part, e.batch.commit(part, d.Seq, d.Time), record.Edit{Op: record.Op(value[0]), ID: e.id, Fields: value[1:]}})
	})
}

// partOf returns the last of the parts that hold the commit of a dot.
func (e crowdEdits) partOf(d record.Dot) (part int) {
	for _, i := range e.parts[d.Writer] {
		if p := &e.batch.parts[i]; p.From <= d.Seq && d.Seq <= p.To && e.batch.sight.Twin(i, d.Seq) == d.Twin {
			part = max(part, i)
		}
	}
	return part
}

// beside returns the old shares, as a repair numbers them, and all that the
// edits write. The edits that a repair goes over again are only there to take away.
func (e crowdEdits) beside(old *Crowd) (*Crowd, error) {
	return newCrowd(old.space, func(add func(record.Share) error) error {
		return cmp.Or(old.Each(func(s record.Share) error {
			s.Dot.Twin = e.batch.sight.Renumber(s.Dot)
			return add(s)
		}), e.each(func(s Step) (err error) {
			if s.Part < e.batch.fresh {
				for _, share := range record.Written(s.Commit, s.Edit) {
					err = cmp.Or(err, add(share))
				}
			}
			return err
		}))
	})
}

// A replacer is a commit of the batch that edits the record.
type replacer struct {
	part int
	seq  uint64
}

// replacers is some edits of one record, without their values, filed by what they
// act on. It does for many edits at once what record.Apply does for one.
type replacers struct {
	*Batch
	puts, oldImports []replacer
	ofLiveMarks      []replacer                      // the patches, deletes and restores that list no origins
	ofMarks          []replacer                      // those of them that remove deletes too
	undoing          []replacer                      // those that leave sources undone
	unnamed          []replacer                      // those that name no row
	ofStamps         []replacer                      // the restores that name them
	byName           map[string][]replacer           // the patches and restores
	byWriter         map[record.Writer][]replacer    // the imports, under each writer whose values they remove
	byOrigin         map[record.Dot][]replacer       // the withdrawals that aren't exact
	undoingByOrigin  map[record.Dot][]replacer       // the others
	scoped           map[record.Dot][]*scopedEdit    // the edits that list origins, under each
	scopedByWriter   map[record.Writer][]*scopedEdit // and under each writer that they list
	sparing          []*scopedEdit                   // the others that spare some values
	names            []string                        // the keys of byName in order, once all edits are added
	hiding           map[int][]uint64                // by part, the numbers of all the imports that aren't old
	size             int
}

type scopedEdit struct {
	replacer
	record.Effect
}

func (b *Batch) newReplacers() *replacers {
	return &replacers{Batch: b, byName: map[string][]replacer{}, byWriter: map[record.Writer][]replacer{},
		byOrigin: map[record.Dot][]replacer{}, undoingByOrigin: map[record.Dot][]replacer{},
		scoped: map[record.Dot][]*scopedEdit{}, scopedByWriter: map[record.Writer][]*scopedEdit{}, hiding: map[int][]uint64{}}
}

func (r *replacers) add(s Step) {
	by, effect := replacer{s.Part, s.Seq}, record.EffectOf(s.Commit, s.Edit)
	switch {
	case len(effect.Origins)+len(effect.Spared) > 0:
		effect.Fields = slices.Clone(effect.Fields)
		edit := &scopedEdit{by, effect}
		for _, origin := range effect.Origins {
			r.scoped[origin] = append(r.scoped[origin], edit)
		}
		for _, w := range effect.Writers {
			r.scopedByWriter[w] = append(r.scopedByWriter[w], edit)
		}
		if len(effect.Origins) == 0 {
			r.sparing = append(r.sparing, edit)
		}
		r.size += len(s.Edit.Fields) + rowOverhead*(1+len(effect.Origins)+len(effect.Writers)+len(effect.Spared))
	case effect.Op == record.Put:
		r.puts = r.join(r.puts, by)
	case effect.Op == record.Withdraw && effect.Exact:
		r.undoingByOrigin[effect.Withdrawn] = r.join(r.undoingByOrigin[effect.Withdrawn], by)
	case effect.Op == record.Withdraw:
		r.byOrigin[effect.Withdrawn] = r.join(r.byOrigin[effect.Withdrawn], by)
	case effect.Op == record.Import:
		if effect.Old {
			r.oldImports, effect.Listed = r.join(r.oldImports, by), append(effect.Listed, effect.Origin.Writer)
		} else {
			r.hiding[by.part], r.size = append(r.hiding[by.part], by.seq), r.size+16
		}
		for _, w := range effect.Listed {
			r.byWriter[w] = r.join(r.byWriter[w], by)
		}
	default:
		if r.ofLiveMarks = r.join(r.ofLiveMarks, by); !effect.LeavesDeletes() {
			r.ofMarks = r.join(r.ofMarks, by)
		}
		if effect.Undoes {
			r.undoing = r.join(r.undoing, by)
		}
		if effect.NamesNoRow() {
			r.unnamed = r.join(r.unnamed, by)
		}
		if effect.Stamps {
			r.ofStamps = r.join(r.ofStamps, by)
		}
		for it := record.Iterate(effect.Fields); it.Next(); {
			list, ok := r.byName[string(it.Name)]
			if !ok {
				r.size += len(it.Name) + rowOverhead
			}
			r.byName[string(it.Name)] = r.join(list, by)
		}
	}
}

// join adds a commit to a list. Of one part's commits the last is enough, as its past holds the others'.
func (r *replacers) join(list []replacer, by replacer) []replacer {
	i := slices.IndexFunc(list, func(o replacer) bool { return o.part == by.part })
	if i < 0 {
		r.size += rowOverhead
		return append(list, by)
	}
	list[i].seq = max(list[i].seq, by.seq)
	return list
}

// trim returns what the edits leave of a crowd.
func (r *replacers) trim(ctx context.Context, c *Crowd) (*Crowd, error) {
	for _, seqs := range r.hiding {
		slices.Sort(seqs)
	}
	r.names = slices.Sorted(maps.Keys(r.byName))
	return newCrowd(c.space, func(add func(record.Share) error) error {
		return c.Each(func(s record.Share) error { return cmp.Or(context.Cause(ctx), add(r.leave(s))) })
	})
}

// leave returns what the edits leave of a share.
func (r *replacers) leave(s record.Share) record.Share {
	dot := s.Dot
	some := func(list []replacer) bool {
		return slices.ContainsFunc(list, func(by replacer) bool { return r.sight.Saw(by.part, by.seq, dot) })
	}
	if some(r.puts) || !s.Pinned && (some(r.byWriter[s.Origin.Writer]) || some(r.byOrigin[s.Origin])) {
		s.Source = s.Unstamp()
		s.Mark = record.Unmarked
		return s.Only(func(record.Name) bool { return false })
	}
	if some(r.oldImports) {
		s.Source = s.Displace()
	}
	if some(r.ofLiveMarks) {
		s = s.Only(func(name record.Name) bool { return !some(r.byName[string(name)]) })
		var written []byte
		for i := 0; s.Omits && i < len(r.names) && len(written) <= record.MaxAnswered; i++ {
			if some(r.byName[r.names[i]]) {
				written = record.AppendField(written, record.Name(r.names[i]), record.Text{})
			}
		}
		if s.Source = s.Answer(written); s.Mark == record.MarkLive || some(r.ofMarks) {
			s.Source = s.Unmark()
		}
	}
	if some(r.undoing) || !s.Pinned && some(r.undoingByOrigin[s.Origin]) {
		s.Source = s.Unmark()
		s.Undone = true
	}
	for _, edit := range slices.Concat(r.scoped[s.Origin], r.scopedByWriter[s.Origin.Writer], r.sparing) {
		if r.sight.Saw(edit.part, edit.seq, dot) {
			s = edit.On(s)
		}
	}
	if s.Named = s.Named && !some(r.unnamed); some(r.ofStamps) {
		s.Source = s.Unstamp()
	}
	for part, seqs := range r.hiding { // a part's origins have one writer, and ascend
		if i := sort.Search(len(seqs), func(i int) bool { return r.sight.Saw(part, seqs[i], dot) }); i < len(seqs) {
			s.Source = s.Hide(r.commit(part, seqs[i], 0).Origin(), r.parts[part].Hides)
		}
	}
	return s
}

// A mergeRule is the Rule that merges another root into the base. Each document
// has one row: its merged state, or unmerged and then its state in the other root.
type mergeRule struct {
	merger       Merger
	other        history.Root
	ours, theirs *history.Past
}

// unmerged starts no state.
const unmerged = 0

func (mergeRule) NewUpdater() Updater {
	return func(_ []byte, _ record.State, rows [][]byte) (record.State, error) {
		if len(rows[0]) > 0 && rows[0][0] == unmerged {
			return nil, record.ErrCrowded
		}
		return rows[0], nil
	}
}

func (mergeRule) Digest(_, _ []byte) (Digest, bool) { return Digest{}, true }

func (m mergeRule) Err() error { return cmp.Or(m.ours.Err(), m.theirs.Err()) }

func (m mergeRule) ApplyToCrowd(ctx context.Context, id []byte, old *Crowd, rows *extsort.Iter) (*Crowd, error) {
	if !rows.Next() {
		return nil, cmp.Or(rows.Err(), extsort.ErrClosed)
	}
	other, err := m.merger.CrowdOf(ctx, m.other, id, rows.Value()[1:])
	if err != nil {
		return nil, err
	}
	defer other.Close()
	merged, err := newCrowd(old.space, func(add func(record.Share) error) error {
		return pair(old, other, func(key, ours, theirs []byte) error {
			a, aErr := record.ReadShare(key, ours)
			b, bErr := record.ReadShare(key, theirs)
			switch {
			case aErr == nil && bErr == nil:
				return add(a.Common(b))
			case aErr == nil && !m.theirs.Has(a.Dot):
				return add(a)
			case bErr == nil && !m.ours.Has(b.Dot):
				return add(b)
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	return merged.alike()
}
