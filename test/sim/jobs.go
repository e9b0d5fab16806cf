package main

import (
	"slices"
	"time"

	"tidewater/internal/merge/settle"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A job is what the I/O layer keeps for an attempt, from Fetch to Drop.
type job struct {
	p        *process
	attempt  epoch.Attempt
	order    *epoch.Order
	rows     []row
	inPart   set // the tasks of whose new segments it will have only the new nodes
	pulls    []*end
	building bool
	built    bool
	late     bool // it has not found an old segment
	dropped  bool
	holds    epoch.Name
	movedAt  time.Duration
}

// heldRows may be pulled for as long as some call or job holds them.
type heldRows struct {
	rows    []row
	holders int
}

// offerRows describes a job's rows, and holds them unless they are few and may travel inline. The cover lists them exactly.
func (j *job) offerRows(order *epoch.Order, rows []row) epoch.Rows {
	if !order.Hold && weightOf(rows) <= j.p.w.costs.inlineEdits {
		return epoch.Rows{Inline: [][]byte{encodeRows(rows)}}
	}
	if j.holds = order.Name; order.Stage == epoch.Documents {
		j.holds = order.Sides.Within(order.Name)
	}
	j.p.hold(j.holds, rows)
	return epoch.Rows{Name: order.Name, Cover: settle.Cover{Cells: encodeRows(rows)}, Sample: make([][]byte, weightOf(rows)/settle.SampleEvery)}
}

func (p *process) hold(name epoch.Name, rows []row) {
	if p.held[name] == nil {
		p.held[name] = new(heldRows)
	}
	p.held[name].rows = rows
	p.held[name].holders++
}

func (p *process) releaseRows(name epoch.Name) {
	if h := p.held[name]; h != nil {
		if h.holders--; h.holders == 0 {
			delete(p.held, name)
		}
	}
}

func (p *process) doForOwner(action epoch.Action) bool {
	switch a := action.(type) {
	case epoch.Fetch:
		if p.jobs[a.Attempt] == nil {
			p.jobs[a.Attempt] = &job{p: p, attempt: a.Attempt, order: a.Order}
		}
		p.jobs[a.Attempt].fetch(a.Order)
	case epoch.Pull:
		p.job(a.Attempt).pull(a)
	case epoch.Build:
		p.job(a.Attempt).build(a.Order)
	case epoch.Drop:
		j := p.job(a.Attempt)
		j.dropped = true
		j.stopPulls()
		p.releaseRows(j.holds)
		delete(p.jobs, a.Attempt)
	default:
		return false
	}
	return true
}

func (p *process) job(attempt epoch.Attempt) *job {
	if p.jobs[attempt] == nil {
		p.w.violate("station %d asked for something in attempt %d, which was dropped or never began", p.number, attempt)
	}
	return p.jobs[attempt]
}

func (j *job) moved() {
	if now := j.p.w.now; now-j.movedAt >= epoch.MovedInterval {
		j.movedAt = now
		j.p.step(epoch.Moved{Attempt: j.attempt})
	}
}

func (j *job) fetch(order *epoch.Order) {
	p, m := j.p, j.p.w.model
	j.order = order
	p.hear(order.Locations)
	items := m.itemsOf(j.order.Runs)
	for i, t := range j.order.Tasks {
		for _, old := range t.Old {
			it := m.byHash[old.Hash]
			if order.Partly.Has(i) && !p.has(it) {
				j.inPart = j.inPart.with(i)
			}
			if !order.Partly.Has(i) || !p.parts[it] {
				items = append(items, it)
			}
		}
	}
	end := func(missing *item, waitsFor []member.ID) {
		e := epoch.Fetched{Attempt: j.attempt}
		if missing != nil {
			e.Failure = &epoch.Failure{Kind: epoch.Missing, Why: "no station in reach has some data", WaitsFor: waitsFor}
		}
		p.step(e)
	}
	// A job doesn't wait for a segment whose custodians are all down. The station looks for it in the background.
	for _, it := range items[len(j.order.Runs):] {
		custodians := p.roster.custodians(it.key)
		if p.has(it) || slices.ContainsFunc(custodians, func(id member.ID) bool { return !slices.Contains(j.order.Down, id) }) {
			continue
		} else if !p.notFound[it] {
			custodians = nil
		}
		p.fetch([]*item{it}, func() {}, func(missing *item) { p.notFound[it] = missing != nil })
		p.onDisk(func() { end(it, custodians) })
		return
	}
	if order.Stage == epoch.Sort {
		p.fetch(items, j.moved, func(missing *item) { end(missing, nil) })
		return
	}
	noteMissed := func() {
		for _, it := range items {
			it.missed = it.missed || !p.has(it) && p.holderOf(it) == nil
		}
	}
	noteMissed()
	p.fetchFrom(p.among(likelyHolders), items, j.moved, func(missing *item) {
		if j.late = missing != nil; !j.late {
			end(nil, nil)
			return
		}
		p.w.counts["old segment late"]++
		noteMissed()
		p.hurried = true
		p.search(items)
		failure := &epoch.Failure{Kind: epoch.Late, Why: notFound(missing)}
		for _, it := range items {
			if !p.has(it) && len(failure.Lacked) < epoch.MaxLacked {
				failure.Lacked = append(failure.Lacked, it.hash)
			}
		}
		p.step(epoch.Fetched{Attempt: j.attempt, Failure: failure})
	})
}

func notFound(it *item) string { return "it has not found segment " + it.hash.Short() }

// search looks at all stations for those items that the disk lacks, in the background.
func (p *process) search(items []*item) {
	for _, it := range items {
		if !p.has(it) && !p.searching[it] {
			p.searching[it] = true
			p.fetch([]*item{it}, func() {}, func(*item) { delete(p.searching, it) })
		}
	}
}

// pull gets rows in pieces, so that a stream may break between them.
func (j *job) pull(a epoch.Pull) {
	p, result := j.p, epoch.Pulled{Attempt: a.Attempt, Pull: a.Pull}
	e := p.dial(p.w.station(a.Holder), func(*end) {}, func() {
		p.w.counts["pull broken"]++
		p.step(result)
	})
	if j.pulls = append(j.pulls, e); a.From != nil {
		p.w.counts["pull resumed from a key"]++
	}
	finish := func(gone epoch.Name) {
		e.close()
		result.Done, result.Gone = gone.IsZero(), gone
		p.onDisk(func() { p.step(result) })
	}
	moved := func() {
		if !p.hung {
			j.moved()
		}
	}
	send := func(rows []row) {
		for piece := range slices.Chunk(distinct(rows), 1+len(rows)/4) {
			bytes := int(weightOf(piece)) * p.w.costs.rowBytes
			for range bytes / p.w.costs.bytesPerSecond { // a long piece is seen to move
				e.far.send(p.w.costs.bytesPerSecond, func() {
					p.w.pulling, p.w.pulled = p.w.pulling+min(time.Second, p.w.now-p.w.pulled), p.w.now
					moved()
				})
			}
			e.far.send(bytes%p.w.costs.bytesPerSecond, func() {
				// The last key may have more rows in the next piece.
				j.rows, result.Reached = append(j.rows, piece...), []byte(piece[len(piece)-1].key)
				moved()
			})
		}
		e.far.send(0, func() { finish(epoch.Name{}) })
	}
	serve := func(holder *process) {
		var rows []row
		for _, name := range a.Names {
			if holder.held[j.order.RowsOf(name)] == nil {
				e.far.send(0, func() { finish(name) })
				return
			}
			for _, r := range holder.held[j.order.RowsOf(name)].rows {
				if r.key >= string(a.From) && taskAt(j.order.Tasks, r.key) >= 0 {
					rows = append(rows, r)
				}
			}
		}
		if holder.flaw == losesRows && holder != p {
			rows = nil
		} else if holder.flaw == lyingSource {
			rows = altered(rows)
		}
		e.far.convey(int(weightOf(rows))*p.w.costs.rowBytes, &work{large: j.order.Large && !j.order.Urgent, rank: p.w.rankOf(j.order)}, moved, func() { send(rows) })
	}
	e.send(0, func() { e.far.p.onDisk(func() { serve(e.far.p) }) })
}

func (j *job) stopPulls() {
	for _, e := range j.pulls {
		e.close()
	}
}

func (j *job) build(order *epoch.Order) {
	p, m, costs := j.p, j.p.w.model, j.p.w.costs
	if j.building {
		p.w.violate("station %d built attempt %d twice", p.number, j.attempt)
	}
	j.building = true
	j.stopPulls()
	rows := append(j.rows, decodeRows(order.Inline...)...)
	if p.flaw == lyingBuilder {
		rows = altered(rows)
	}
	result, made, cost := new(epoch.Result), []row(nil), times(len(order.Tasks), costs.buildSegment)
	var err error
	switch order.Stage {
	case epoch.Sort:
		if made, result.Anchors = m.sort(order.Runs); p.held[order.Name] == nil {
			cost += times(weightOf(made), costs.sortEdit)
		}
	case epoch.Documents:
		result, made, err = m.build(order, rows)
		if cost += times(weightOf(rows), costs.skipEdit); err == nil {
			cost += times(result.Sums.Edits, costs.documentEdit)
		}
	case epoch.Indexes:
		result, _, err = m.build(order, rows)
		cost += times(weightOf(rows), costs.indexEdit)
	}
	var failure *epoch.Failure
	if err != nil {
		p.w.counts["job too early"]++
		failure = &epoch.Failure{Kind: epoch.Early, Why: err.Error()}
	} else if p.flaw == fullDisk || p.w.chance(p.w.noise.failed) {
		p.w.counts["action failed"]++
		failure = &epoch.Failure{Why: "the disk is full"}
	}
	p.compute(&work{left: cost, large: order.Large && !order.Urgent, rank: p.w.rankOf(order), dropped: &j.dropped, moved: j.moved, done: func() {
		p.flush(int(weightOf(rows))*costs.runBytes, func() {
			if failure != nil {
				p.step(epoch.Built{Attempt: j.attempt, Failure: failure})
			} else if !j.dropped {
				j.deliver(order, result, made)
			}
		})
	}})
}

// deliver reports what a job has built, once that is on its disk.
func (j *job) deliver(order *epoch.Order, result *epoch.Result, rows []row) {
	p := j.p
	var items []*item
	for i, seg := range result.Segments {
		if it := p.w.model.byHash[seg.Hash]; j.inPart.has(i) {
			p.parts[it] = true
		} else if !seg.Hash.IsZero() {
			items = append(items, it)
		}
	}
	if p.store(items...); order.Stage != epoch.Indexes {
		result.Rows = j.offerRows(order, rows)
	}
	j.built = true
	p.step(epoch.Built{Attempt: j.attempt, Result: result})
}
