package settle

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// ApplyToCrowd implements Rule. A value stands unless a commit that had it in
// its past replaced it, in whatever order the commits came. So it adds every
// edit's share first, and then takes away what they replace, some edits at a time.
func (b *Batch) ApplyToCrowd(ctx context.Context, id []byte, old *Crowd, rows *extsort.Iter) (*Crowd, error) {
	edits, parts, err := b.editsOf(id, old.space, rows)
	if err != nil {
		return nil, err
	}
	defer edits.Close()
	var left *Crowd
	sets := []*extsort.Set{old.rows, edits.rows}
	if b.repair {
		all, err := b.renumbered(old, edits, parts)
		if err != nil {
			return nil, err
		}
		defer all.Close()
		sets = []*extsort.Set{all.rows}
	}
	r := b.newReplacers()
	trim := func() error {
		trimmed, err := r.trim(ctx, old.space, sets)
		if left != nil {
			left.Close()
		}
		if left, r = trimmed, b.newReplacers(); err == nil {
			sets = []*extsort.Set{left.rows}
		}
		return err
	}
	err = eachRanked(func(op byte, s record.Share) error {
		if r.add(replacer{b.partAmong(parts[s.Dot.Writer], s.Dot), s.Dot}, record.Op(op), s.Fields); r.size > maxEditBytes {
			return trim()
		}
		return nil
	}, edits.rows)
	if err == nil {
		err = trim()
	}
	if err != nil && left != nil {
		left.Close()
		left = nil
	}
	return left, err
}

// renumbered returns the old shares as a repair numbers them, and those of the
// edits that are new. The others are only there to take away.
func (b *Batch) renumbered(old, edits *Crowd, parts map[record.Writer][]int) (*Crowd, error) {
	return newCrowd(old.space, func(add func(byte, record.Share) error) error {
		return cmp.Or(old.Each(func(s record.Share) error {
			s.Dot.Twin = b.sight.Renumber(s.Dot)
			return add(settledRank, s)
		}), edits.Each(func(s record.Share) error {
			if b.partAmong(parts[s.Dot.Writer], s.Dot) >= b.fresh {
				return nil
			}
			return add(settledRank, s)
		}))
	})
}

// editsOf returns the shares that the batch's edits among rows write, and the parts that they are in, by writer.
func (b *Batch) editsOf(id []byte, space *extsort.Space, rows *extsort.Iter) (*Crowd, map[record.Writer][]int, error) {
	parts, seen := map[record.Writer][]int{}, make([]bool, len(b.parts))
	edits, err := newCrowd(space, func(add func(byte, record.Share) error) (err error) {
		var steps []Step
		for err == nil && rows.Next() {
			if steps, err = b.Steps(steps[:0], id, [][]byte{rows.Value()}); len(steps) == 0 {
				continue
			}
			s := steps[0]
			if !seen[s.Part] {
				seen[s.Part], parts[s.Dot.Writer] = true, append(parts[s.Dot.Writer], s.Part)
			}
			err = add(byte(s.Edit.Op), record.NewShare(s.Dot, s.Edit))
		}
		return err
	})
	return edits, parts, err
}

// partAmong returns the last of a writer's parts that holds the commit of a dot.
func (b *Batch) partAmong(parts []int, d record.Dot) (part int) {
	for _, i := range parts {
		if b.parts[i].From <= d.Seq && d.Seq <= b.parts[i].To && b.sight.Twin(i, d.Seq) == d.Twin {
			part = max(part, i)
		}
	}
	return part
}

// A replacer is a commit of the batch that edits the record.
type replacer struct {
	part int
	dot  record.Dot
}

// replacers is some edits of one record, without their values.
type replacers struct {
	*Batch
	all, puts []replacer // but for the imports
	imports   []replacer
	byName    map[string][]replacer        // the patches
	byWriter  map[record.Writer][]replacer // the imports, under each writer whose values they replace
	size      int
}

func (b *Batch) newReplacers() replacers {
	return replacers{Batch: b, byName: map[string][]replacer{}, byWriter: map[record.Writer][]replacer{}}
}

func (r *replacers) add(by replacer, op record.Op, fields []byte) {
	if op == record.Import {
		_, own := record.CutReplaced(fields)
		for _, w := range append(own, by.dot.Writer) {
			r.byWriter[w] = r.join(r.byWriter[w], by)
		}
		r.imports = r.join(r.imports, by)
		return
	}
	if r.all = r.join(r.all, by); op == record.Put {
		r.puts = r.join(r.puts, by)
		return
	}
	for it := record.Iterate(fields); it.Next(); {
		list, ok := r.byName[string(it.Name)]
		if !ok {
			r.size += len(it.Name) + rowOverhead
		}
		r.byName[string(it.Name)] = r.join(list, by)
	}
}

// join adds a commit to a list. Of one part's commits the last is enough, as its past holds the others'.
func (r *replacers) join(list []replacer, by replacer) []replacer {
	i := slices.IndexFunc(list, func(o replacer) bool { return o.part == by.part })
	if i < 0 {
		r.size += rowOverhead
		return append(list, by)
	}
	if by.dot.Seq > list[i].dot.Seq {
		list[i] = by
	}
	return list
}

// trim returns what the edits leave of the shares in the sets.
func (r *replacers) trim(ctx context.Context, space *extsort.Space, sets []*extsort.Set) (*Crowd, error) {
	var buf []byte
	return newCrowd(space, func(add func(byte, record.Share) error) error {
		return eachRanked(func(_ byte, s record.Share) error {
			follows := func(by replacer) bool { return r.sight.Saw(by.part, by.dot.Seq, s.Dot) }
			if slices.ContainsFunc(r.puts, follows) || slices.ContainsFunc(r.byWriter[s.Dot.Writer], follows) {
				return nil
			}
			s.Fields, _ = record.CutReplaced(s.Fields) // the share may be a whole import
			if slices.ContainsFunc(r.imports, follows) {
				s = s.Displace()
			}
			if slices.ContainsFunc(r.all, follows) {
				s = s.Trim(buf, func(name record.Name) bool { return slices.ContainsFunc(r.byName[string(name)], follows) })
				buf = s.Fields
			}
			return cmp.Or(context.Cause(ctx), add(settledRank, s))
		}, sets...)
	})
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

func (mergeRule) Name([]byte) (EditName, bool) { return EditName{}, true }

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
	return newCrowd(old.space, func(add func(byte, record.Share) error) error {
		return pair(old, other, func(key, ours, theirs []byte) error {
			a, aErr := record.ReadShare(key, ours)
			b, bErr := record.ReadShare(key, theirs)
			switch {
			case aErr == nil && bErr == nil:
				return add(settledRank, a.Common(b))
			case aErr == nil && !m.theirs.Has(a.Dot):
				return add(settledRank, a)
			case bErr == nil && !m.ours.Has(b.Dot):
				return add(settledRank, b)
			}
			return nil
		})
	})
}
