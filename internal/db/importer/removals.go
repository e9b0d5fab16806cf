package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// An old state doesn't tell a put from a patch, and may have no trace of a put at all. So only commits prove that a
// field was removed and has come back: a row had it, a put that had seen that row lacks it, and its only value is that of
// a correction of the row.

// A suspect is a record in which that may have happened.
type suspect struct {
	sources []record.Dot
	lone    map[string]record.Dot // by its stored name, each field that has one value, and the commit of that
	writes  []wholeWrite          // those that have been read so far
}

// A wholeWrite is a put or an import of a suspect.
type wholeWrite struct {
	dot, origin record.Dot
	past        *history.Past   // of its run
	unsets      []byte          // its fields, with null for each value
	replaces    []record.Writer // nil for a put
	old         bool            // it has no stamp
}

func (w wholeWrite) saw(o wholeWrite) bool {
	if w.dot.Writer == o.dot.Writer {
		return w.dot.Seq > o.dot.Seq
	}
	return w.past.Has(o.dot)
}

func (w wholeWrite) has(name record.Name) bool {
	for field := record.Iterate(w.unsets); field.Next(); {
		if order := field.Name.Compare(name); order >= 0 {
			return order == 0
		}
	}
	return false
}

func readSuspect(ctx context.Context, at *atlas.Snapshot, key []byte, state record.State) (*suspect, error) {
	s, values := &suspect{lone: map[string]record.Dot{}}, map[string]int{}
	add := func(share record.Share) error {
		s.sources = append(s.sources, share.Dot)
		for field := record.Iterate(share.Fields); field.Next(); {
			s.lone[string(field.Name)] = share.Dot
			values[string(field.Name)]++
		}
		return nil
	}
	shares, err := state.Shares()
	if err != nil { // it is crowded
		err = at.EachShare(ctx, key, add)
	}
	for _, share := range shares {
		_ = add(share)
	}
	maps.DeleteFunc(s.lone, func(name string, _ record.Dot) bool { return values[name] > 1 })
	return s, err
}

// importers returns the writers that an import replaces, and those that their imports do in turn.
func (s *suspect) importers(row wholeWrite) []record.Writer {
	writers := slices.Clone(row.replaces)
	for i := 0; i < len(writers); i++ {
		for _, w := range s.writes {
			for _, more := range w.replaces {
				if w.origin.Writer == writers[i] && !slices.Contains(writers, more) {
					writers = append(writers, more)
				}
			}
		}
	}
	return writers
}

// eachRepeated passes f each field whose only value is a correction's, with each earlier row that had it too, and
// whether a put is known to have removed it from one of those.
func (s *suspect) eachRepeated(f func(name record.Name, correction wholeWrite, earlier []wholeWrite, removed bool)) {
	for _, row := range s.writes {
		own := s.importers(row)
		for field := record.Iterate(row.unsets); field.Next(); {
			if s.lone[string(field.Name)] != row.dot {
				continue
			}
			earlier := slices.DeleteFunc(slices.Clone(s.writes), func(w wholeWrite) bool {
				return !slices.Contains(own, w.origin.Writer) || !w.has(field.Name) || !row.saw(w)
			})
			if len(earlier) > 0 {
				f(field.Name, row, earlier, slices.ContainsFunc(s.writes, func(w wholeWrite) bool {
					return (w.old || row.old) && s.isLastPut(w) && !slices.Contains(own, w.origin.Writer) &&
						!w.has(field.Name) && slices.ContainsFunc(earlier, w.saw)
				}))
			}
		}
	}
}

func (s *suspect) isLastPut(w wholeWrite) bool {
	return w.replaces == nil && !slices.ContainsFunc(s.writes, func(o wholeWrite) bool { return o.replaces == nil && o.saw(w) })
}

// A trial reads the commits of some suspects, which it has by id.
type trial struct {
	*contest
	suspects map[string]*suspect
	pasts    map[chunk.Hash]*history.Past // by run
}

// judge adds the suspects' removed fields to the unsets. Each step reads the commits that the one before has shown to matter.
func (c *contest) judge(ctx context.Context, suspects map[string]*suspect) (err error) {
	t := trial{contest: c, suspects: suspects, pasts: map[chunk.Hash]*history.Past{}}
	for _, step := range []func(context.Context) ([]history.Stretch, error){t.ofSources, t.ofImporters, t.sinceOpenRows} {
		stretches, err := step(ctx)
		if err == nil {
			err = t.read(ctx, stretches)
		}
		if err != nil {
			return err
		}
	}
	for id, s := range suspects {
		err = cmp.Or(err, c.unset(id, s))
	}
	for _, past := range t.pasts {
		err = cmp.Or(err, past.Err())
	}
	return err
}

func (c *contest) unset(id string, s *suspect) error {
	var names []record.Name
	s.eachRepeated(func(name record.Name, correction wholeWrite, _ []wholeWrite, removed bool) {
		if removed {
			names, c.earliest = append(names, name), min(c.earliest, correction.origin.Time)
		}
	})
	if len(names) == 0 {
		return nil
	}
	slices.SortFunc(names, record.Name.Compare)
	var fields []byte
	for _, name := range names {
		fields = record.AppendField(fields, name, record.Text{})
	}
	return c.unsets.Add([]byte(id), fields)
}

// read adds to the suspects their puts and imports in some commits.
func (t trial) read(ctx context.Context, stretches []history.Stretch) error {
	return blame.EachEdit(ctx, t.db, stretches, func(run history.Info, d record.Dot, e record.Edit) error {
		s := t.suspects[string(e.ID)]
		if s == nil || !e.Op.Whole() || slices.ContainsFunc(s.writes, func(w wholeWrite) bool { return w.dot == d }) {
			return nil
		}
		if t.pasts[run.Hash] == nil {
			t.pasts[run.Hash] = history.NewPast(ctx, t.db.Reader(), run.Parent)
		}
		w := wholeWrite{dot: d, origin: run.Origin(d), past: t.pasts[run.Hash], replaces: replacedBy(run, d, e), old: run.IsOld()}
		for field := record.Iterate(e.Plain()); field.Next(); {
			w.unsets = record.AppendField(w.unsets, field.Name, record.Text{})
		}
		s.writes = append(s.writes, w)
		return nil
	})
}

// ofSources returns the commits of which the suspects still hold something: the corrections, and most puts.
func (t trial) ofSources(context.Context) (stretches []history.Stretch, _ error) {
	for _, s := range t.suspects {
		for _, d := range s.sources {
			stretches = append(stretches, history.Stretch{Writer: d.Writer, From: d.Seq, To: d.Seq})
		}
	}
	return stretches, nil
}

// ofImporters returns the commits that may have the rows which were corrected.
func (t trial) ofImporters(ctx context.Context) ([]history.Stretch, error) {
	writers := map[writerSeq]bool{}
	for _, s := range t.suspects {
		for _, w := range s.writes {
			for _, writer := range w.replaces {
				writers[writerSeq{Writer: writer, Seq: 1}] = true
			}
		}
	}
	return t.upToHead(ctx, slices.Collect(maps.Keys(writers)))
}

// sinceOpenRows returns the commits that may have a put which has left no trace: for the suspects that have no put so
// far, all those that their earlier rows had not seen.
func (t trial) sinceOpenRows(ctx context.Context) (stretches []history.Stretch, _ error) {
	pasts := map[*history.Past]bool{}
	for _, s := range t.suspects {
		own, open := map[*history.Past]bool{}, true
		s.eachRepeated(func(_ record.Name, _ wholeWrite, earlier []wholeWrite, _ bool) {
			for _, row := range earlier {
				own[row.past] = true
				open = open && !slices.ContainsFunc(s.writes, func(w wholeWrite) bool {
					return w.replaces == nil && slices.Contains(s.sources, w.dot) && w.saw(row)
				})
			}
		})
		if open {
			maps.Copy(pasts, own)
		}
	}
	if len(pasts) == 0 {
		return nil, nil
	}
	tips, err := t.db.LogTips(ctx, t.head)
	for _, tip := range tips {
		seen := tip.Seq
		for past := range pasts {
			seen = min(seen, past.Seq(tip.Writer))
		}
		stretches = append(stretches, history.StretchTo(seen, tip))
	}
	return stretches, err
}
