package main

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// These are the model's counterparts of history.Ancestry.Plan, prolly.Plan and
// settle.Merger. Each goes only by what it is given, so a wrong input makes a wrong output.

// plan takes the offered commits whose past is in the base or among them.
func (m *model) plan(a epoch.Plan) epoch.Planned {
	base, planned := m.commitsOf(a.Base), epoch.Planned{Flight: a.Flight}
	var offered, putOff, again, used set
	for _, o := range a.Offers {
		offered = offered.union(m.setOf(o.Runs))
	}
	log, known := base, base.union(offered)
	if a.Holding != nil {
		known = known.union(m.commitsOf(*a.Holding))
	}
	for n := range known.minus(base).all() { // a commit's past has lower numbers
		if c := m.commits[n]; !a.Thorough && (c.recomputes || c.twin != nil && known.has(c.twin.number)) {
			putOff = putOff.with(n)
		} else if log.holds(c.past) {
			if log = log.with(n); c.recomputes {
				planned.From = &m.empty
			}
		}
	}
	if planned.Log = m.newLog(log); planned.From != nil {
		base = nil
	}
	for n := range log.minus(base).all() {
		c := m.commits[n]
		if planned.Plan.Parts = append(planned.Plan.Parts, c.info.Whole()); c.twin != nil && base.has(c.twin.number) {
			again = again.with(c.twin.number)
		}
	}
	if planned.Unsorted = m.runsOf(log.minus(base).minus(offered).union(again)); len(again) > 0 {
		planned.Plan.Repair, planned.Forked = new(history.Repair), true
		for _, run := range m.runsOf(again) {
			planned.Plan.Repair.Again = append(planned.Plan.Repair.Again, run.Whole())
		}
	}
	for _, o := range a.Offers {
		v := epoch.Verdict{Why: "it builds on commits that are not settled yet"}
		for _, run := range o.Runs {
			n := m.commitOf(run.Hash[:]).number
			if v.PutOff = v.PutOff || putOff.has(n); log.has(n) {
				v.Held = append(v.Held, run)
			}
			if log.has(n) && !base.has(n) && !used.has(n) { // of two offers with one run, only the first is needed
				v.Used, used = true, used.with(n)
			}
		}
		planned.Verdicts = append(planned.Verdicts, v)
	}
	planned.SetLots(a.Offers, func(i int) *epoch.Result {
		rows, anchors := m.sort(a.Offers[i].Runs)
		return &epoch.Result{Rows: epoch.Rows{Inline: [][]byte{encodeRows(rows)}}, Anchors: anchors}
	})
	return planned
}

// divide lists the segments that a stage's inputs touch, and returns their inline rows too.
func (m *model) divide(a epoch.Divide) (d epoch.Divided, inline []row) {
	planned := m.setOf(history.RunsOf(a.Plan.All()))
	wanted := func(r row) bool { return a.Stage == epoch.Indexes || planned.has(r.commit) }
	var all []row
	var added, removed [][]byte
	for _, in := range a.Inputs {
		inline = append(inline, decodeRows(in.Rows.Inline...)...)
		all = append(all, decodeRows(in.Rows.Cover.Cells)...)
		added, removed = append(added, in.Added...), append(removed, in.Removed...)
		for _, anchor := range in.Anchors {
			if planned.has(m.commitOf(anchor.Run[:]).number) {
				added = append(added, anchor.Key)
			}
		}
	}
	all = slices.DeleteFunc(append(all, inline...), func(r row) bool { return !wanted(r) })
	tasks := m.tasks(a.Base, all, added, removed)
	d = epoch.Divided{Flight: a.Flight, Stage: a.Stage, Tasks: prolly.ListTasks(tasks...)}
	d.Weights = make([]int, len(tasks))
	for _, r := range all {
		d.Weights[taskAt(tasks, r.key)] += int(r.weight)
	}
	for _, in := range a.Inputs {
		var touches epoch.Bits
		if in.Rows.Held() {
			touches = epoch.NewBits(len(tasks))
		}
		for _, r := range decodeRows(in.Rows.Cover.Cells) {
			if t := taskAt(tasks, r.key); t >= 0 {
				touches.Set(t)
			}
		}
		d.Touches = append(d.Touches, touches)
	}
	for _, sorted := range a.Sorted {
		d.Needs = append(d.Needs, traceRows(tasks, inline, decodeRows(sorted.Inline...)))
	}
	return d, inline
}

// traceRows returns the tasks that have rows of the same records as some edits.
func traceRows(tasks []prolly.Task, rows, edits []row) epoch.Bits {
	needs, edited := epoch.NewBits(len(tasks)), map[string]bool{}
	for _, r := range edits {
		edited[r.key[1:]] = true
	}
	for _, r := range rows {
		id := r.key[1:]
		if strings.HasPrefix(r.key, index) {
			id = id[1:]
		}
		if t := taskAt(tasks, r.key); t >= 0 && edited[id] {
			needs.Set(t)
		}
	}
	return needs
}

// tasks cuts the touched segments of a root at the anchors that come, and joins them at those that go.
func (m *model) tasks(base history.Root, rows []row, added, removed [][]byte) (tasks []prolly.Task) {
	segments := m.tops[base.Top]
	at := func(key string) int { return segmentAt(segments, key) }
	touched, gone, cuts := make([]bool, len(segments)), make([]bool, len(segments)), map[int][][]byte{}
	for _, r := range rows {
		touched[at(r.key)] = true
	}
	for _, key := range removed {
		if i := at(string(key)); bytes.Equal(segments[i].Anchor, key) {
			touched[i-1], touched[i], gone[i] = true, true, true
		}
	}
	for _, key := range settle.SortKeys(added) {
		if i := at(string(key)); !bytes.Equal(segments[i].Anchor, key) {
			touched[i], cuts[i] = true, append(cuts[i], key)
		}
	}
	for i, seg := range segments {
		if !touched[i] {
			continue
		} else if !gone[i] {
			tasks = append(tasks, prolly.Task{Span: prolly.Span{Lo: seg.Anchor}})
		}
		for k, hi := range append(cuts[i], seg.Span.Hi) {
			last := &tasks[len(tasks)-1]
			if last.Span.Hi = hi; !seg.Hash.IsZero() {
				last.Old = append(last.Old, seg)
			}
			if k < len(cuts[i]) {
				tasks = append(tasks, prolly.Task{Span: prolly.Span{Lo: hi}})
			}
		}
	}
	return tasks
}

var errEarly = errors.New("a crowded record needs the indexes of its base")

// build applies rows to the segments of an order. For documents, it returns the rows that follow for the other ranges.
func (m *model) build(order *epoch.Order, rows []row) (result *epoch.Result, derived []row, err error) {
	result = new(epoch.Result)
	byTask := make([][]row, len(order.Tasks))
	for _, r := range distinct(rows) {
		t := taskAt(order.Tasks, r.key)
		byTask[t] = append(byTask[t], r)
	}
	for i, t := range order.Tasks {
		values := map[string]uint64{}
		for _, old := range t.Old {
			for _, e := range m.byHash[old.Hash].entries {
				if t.Span.Contains([]byte(e.key)) {
					values[e.key] = e.value
				}
			}
		}
		if order.Stage == epoch.Indexes {
			for _, r := range byTask[i] {
				result.Sums.Indexed[0] += r.sum() - entry{r.key, values[r.key]}.sum()
				values[r.key] = r.value
			}
		} else if derived, err = m.edit(order.Commits, values, byTask[i], result, derived); err != nil {
			return nil, nil, err
		}
		seg := m.newSegment(t.Span, sortedEntries(values))
		result.Segments = append(result.Segments, seg)
		result.Sums.Segments[0] += sumOfTask(t.Old, seg)
	}
	return result, distinct(derived), nil
}

// edit applies sorted edits to some documents, and appends the rows that follow.
func (m *model) edit(commits *epoch.Commits, values map[string]uint64, rows []row, result *epoch.Result, derived []row) ([]row, error) {
	base, planned := m.commitsOf(commits.Base), m.setOf(history.RunsOf(commits.Plan.All()))
	rows = slices.DeleteFunc(rows, func(r row) bool { return !planned.has(r.commit) })
	for len(rows) > 0 {
		was, weight := entry{rows[0].key, values[rows[0].key]}, uint64(0)
		is := was
		if m.isCrowded(was.key) && commits.Partial {
			return nil, errEarly
		} else if m.isCrowded(was.key) {
			is.value = m.lookUp(commits.Base, shares+was.key[1:])
		}
		for ; len(rows) > 0 && rows[0].key == is.key; rows = rows[1:] {
			r, twin := rows[0], m.commits[rows[0].commit].twin
			result.Sums.Applied[0] += hashOf(r.key, r.value)
			if weight += r.weight; !base.has(r.commit) {
				is.value += r.value
			}
			if twin != nil && (base.has(twin.number) || planned.has(twin.number)) {
				is.value += r.renumbered()
			}
		}
		values[is.key] = is.value
		result.Sums.Edits += weight
		derived = append(derived, m.derive(was, is, weight, result)...)
	}
	return derived, nil
}

// derive returns the rows that a change of one document makes, and notes their sums and anchors.
func (m *model) derive(was, is entry, weight uint64, result *epoch.Result) (rows []row) {
	for _, e := range m.implied(is) {
		result.Sums.Implied[0] += e.sum()
		if rows = append(rows, row{entry: e, weight: weight}); m.isAnchor(e.key) {
			result.Added = append(result.Added, []byte(e.key))
		}
	}
	for _, e := range m.implied(was) {
		if result.Sums.Implied[0] -= e.sum(); slices.ContainsFunc(rows, func(r row) bool { return r.key == e.key }) {
			continue
		}
		if rows = append(rows, row{entry: entry{key: e.key}}); m.isAnchor(e.key) {
			result.Removed = append(result.Removed, []byte(e.key))
		}
	}
	return rows
}

func (e entry) sum() uint64 {
	if e.value == 0 {
		return 0
	}
	return hashOf(e.key, e.value)
}

func sumOfTask(old []prolly.Subtree, built prolly.Subtree) uint64 {
	text := slices.Concat(built.Span.Lo, built.Span.Hi, built.Hash[:])
	for _, seg := range old {
		text = append(text, seg.Hash[:]...)
	}
	return hashOf(string(text))
}

// check returns what is wrong with an epoch's sums, if anything is.
func (m *model) check(c *epoch.Check) string {
	var segments uint64
	for built := range c.Segments {
		var old []prolly.Subtree
		for _, seg := range m.tops[c.Base.Top] {
			if !seg.Hash.IsZero() && seg.Span.Overlaps(built.Span) {
				old = append(old, seg)
			}
		}
		segments += sumOfTask(old, built)
	}
	switch {
	case c.Sums.Segments[0] != segments:
		return "the new segments were not each built once, from those of the base"
	case c.Sums.Edits != m.editsOf(m.setOf(history.RunsOf(c.Plan.All()))):
		return "the documents did not take the edits of the commits"
	case c.Sums.Indexed != c.Sums.Implied:
		return "the indexes did not change as the documents imply"
	}
	return ""
}

// assemble puts new segments in the place of those that they overlap.
func (m *model) assemble(from history.Root, tasks []prolly.Task, built []prolly.Subtree, log chunk.Hash) history.Root {
	segments := slices.DeleteFunc(slices.Clone(m.tops[from.Top]), func(s prolly.Subtree) bool { return taskAt(tasks, string(s.Anchor)) >= 0 })
	segments = append(segments, built...)
	slices.SortStableFunc(segments, func(a, b prolly.Subtree) int { return bytes.Compare(a.Anchor, b.Anchor) })
	return m.newRoot(segments, log)
}
