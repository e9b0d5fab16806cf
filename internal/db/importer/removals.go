package importer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tidewater/internal/db/blame"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// An old state doesn't tell a put from a patch, and may have no trace of a put at all. So only commits prove that a
// put has replaced a row. As in the merge rule, it then conflicts with each field that it lacks, and that only the
// row's correction has.

// A suspect is a record in which that may have happened.
type suspect struct {
	sources []record.Dot
	lone    map[string]record.Dot // by its stored name, each field that has one value, and the commit of that
	writes  []wholeWrite          // those that have been read so far
	logged  oldEntry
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

func readSuspect(ctx context.Context, at *view.Snapshot, key []byte, state record.State) (*suspect, error) {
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

// A correction is an import that has the only value of some fields.
type correction struct {
	wholeWrite
	earlier []wholeWrite // the rows that it corrects
	puts    []wholeWrite // that have replaced one of those, and that no other put has
	// unwritten is set if only the old log knows of the first row, as its record showed it already.
	unwritten bool
}

// corrections returns those that are known from the writes read so far.
func (s *suspect) corrections() (all []correction) {
	holders := slices.Collect(maps.Values(s.lone))
	for _, row := range s.writes {
		if row.replaces == nil || !slices.Contains(holders, row.dot) {
			continue
		}
		c, own := correction{wholeWrite: row}, s.importers(row)
		for _, w := range s.writes {
			if isOwn := slices.Contains(own, w.origin.Writer); isOwn && row.saw(w) {
				c.earlier = append(c.earlier, w)
			} else if !isOwn && s.isLastPut(w) {
				c.puts = append(c.puts, w)
			}
		}
		c.unwritten = s.logged.hasRowBefore(c.earlier)
		c.puts = slices.DeleteFunc(c.puts, func(put wholeWrite) bool { return !c.unwritten && !slices.ContainsFunc(c.earlier, put.saw) })
		all = append(all, c)
	}
	return all
}

// hasRowBefore reports whether the entry is that of a correction, whose first row came before all the given ones.
func (e oldEntry) hasRowBefore(rows []wholeWrite) bool {
	if e.flags&oldUnchecked == 0 {
		return e.earlier != 0 && len(rows) == 0
	}
	since := record.Dot{Writer: e.since.Writer, Seq: e.since.Seq}
	return !slices.ContainsFunc(rows, func(w wholeWrite) bool {
		return !(w.dot.Writer == since.Writer && w.dot.Seq >= since.Seq) && !w.past.Has(since)
	})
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
	for _, step := range []func(context.Context) error{t.readOldLog, t.readSources, t.readImporters, t.search} {
		if err := step(ctx); err != nil {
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
	for _, row := range s.corrections() {
		for field := record.Iterate(row.unsets); field.Next(); {
			omits := func(put wholeWrite) bool { return (put.old || row.old) && !put.has(field.Name) }
			if s.lone[string(field.Name)] == row.dot && slices.ContainsFunc(row.puts, omits) {
				names, c.earliest = append(names, field.Name), min(c.earliest, row.origin.Time)
			}
		}
	}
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

func (t trial) readOldLog(ctx context.Context) error {
	old, _, err := history.ReadMeta[oldLog](t.db.Store(), oldLogKey)
	log := cursor{store: t.db.Store(), root: old.Tree}
	for _, id := range slices.Sorted(maps.Keys(t.suspects)) {
		value, err := log.get(ctx, []byte(id))
		if err != nil && !errors.Is(err, errDamaged) {
			return err
		}
		t.suspects[id].logged = readOldEntry(value)
	}
	return history.SkipUnreadable(err)
}

// readSources reads the commits of which the suspects still hold something: the corrections, and most puts.
func (t trial) readSources(ctx context.Context) error {
	var stretches []history.Stretch
	for _, s := range t.suspects {
		for _, d := range s.sources {
			stretches = append(stretches, history.Stretch{Writer: d.Writer, From: d.Seq, To: d.Seq})
		}
	}
	return t.read(ctx, stretches)
}

// readImporters reads the commits that may have the rows which were corrected. An old import lists only the last writer.
func (t trial) readImporters(ctx context.Context) error {
	for done := map[record.Writer]bool{}; ; {
		var next []writerSeq
		for _, s := range t.suspects {
			for _, c := range s.corrections() {
				for _, w := range s.importers(c.wholeWrite) {
					if !done[w] {
						next, done[w] = append(next, writerSeq{Writer: w, Seq: 1}), true
					}
				}
			}
		}
		stretches, err := t.upToHead(ctx, next)
		if err != nil || len(stretches) == 0 {
			return err
		}
		if err := t.read(ctx, stretches); err != nil {
			return err
		}
	}
}

// search reads the commits that may have a put which has left no trace: for the corrections that have met no put so
// far, all those that their earlier rows had not seen.
func (t trial) search(ctx context.Context) error {
	pasts, nothing := map[*history.Past]bool{}, history.NewPast(ctx, t.db.Reader(), history.Settled(t.db.Empty().Hash))
	for _, s := range t.suspects {
		for _, c := range s.corrections() {
			if !slices.ContainsFunc(c.puts, func(put wholeWrite) bool { return slices.Contains(s.sources, put.dot) }) {
				if c.unwritten { // nothing says when that row was imported
					pasts[nothing] = true
				}
				for _, row := range c.earlier {
					pasts[row.past] = true
				}
			}
		}
	}
	if len(pasts) == 0 {
		return nil
	}
	tips, err := t.db.Commits.LogTips(ctx, t.head)
	if err != nil {
		return err
	}
	var stretches []history.Stretch
	for _, tip := range tips {
		seen := tip.Seq
		for past := range pasts {
			seen = min(seen, past.Seq(tip.Writer))
		}
		stretches = append(stretches, history.StretchTo(seen, tip))
	}
	return t.read(ctx, stretches)
}
