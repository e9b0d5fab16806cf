package main

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
)

const (
	// stallTimeout is how long a fetch or a copy waits for a station that does nothing.
	stallTimeout = 4 * time.Second
	// searchTime is how long it takes to find that no station in reach has something.
	searchTime = time.Second
)

func (st *station) has(it *item) bool {
	_, ok := st.items[it]
	return ok
}

func (st *station) store(items ...*item) {
	for _, it := range items {
		if it.storedAt = st.w.now; !st.has(it) {
			if len(it.hadBy) == 0 {
				it.builder = st.number
			}
			st.items[it], it.hadBy = st.w.now, it.hadBy.with(st.number)
			it.copies++
			it.twice = it.twice || it.copies >= 2
		}
	}
}

func (st *station) saveHeads(heads []history.Root) {
	st.heads, st.saved = heads, append(st.saved, savedHeads{st.w.now, heads})
}

// goBack puts in the disk as it was just before some time. At 0 it was empty.
func (st *station) goBack(to time.Duration) {
	for it, since := range st.items {
		if since >= to {
			delete(st.items, it)
			it.copies--
		}
	}
	st.forgetRoots(to)
}

// forgetRoots is goBack for all but the runs and trees.
func (st *station) forgetRoots(to time.Duration) {
	st.pasts = slices.DeleteFunc(st.pasts, func(p savedPast) bool { return p.at >= to })
	later := func(s savedHeads) bool { return s.at >= to }
	st.saved, st.checkpoints = slices.DeleteFunc(st.saved, later), slices.DeleteFunc(st.checkpoints, later)
	if len(st.saved) > 0 {
		st.heads = st.saved[len(st.saved)-1].heads
		return
	}
	empty := st.w.model.empty
	st.heads = []history.Root{empty}
	st.store(st.w.model.byHash[empty.Hash])
}

func (w *world) bytesOf(items []*item) (bytes int) {
	for _, it := range items {
		if bytes += int(it.edits) * w.costs.runBytes; it.entries != nil {
			bytes += w.costs.segmentBytes
		}
	}
	return bytes
}

func (m *model) itemsOf(runs []history.Info) (items []*item) {
	for _, run := range runs {
		items = append(items, m.byHash[run.Hash])
	}
	return items
}

// holderOf returns a station from which an item can be had now, or nil.
func (p *process) holderOf(it *item) *station {
	return p.firstHolder(it, len(p.w.fleet), func(k int) *station { return p.w.fleet[(p.number+k)%len(p.w.fleet)] })
}

func (p *process) canGet(it *item, from *station) bool {
	return from.has(it) && !from.hung && p.inReach(from)
}

// A finder is like holderOf, but may look at fewer stations.
type finder func(*item) *station

// fetch gets items onto the disk, from whoever has them. It ends with one that no station in reach has, or nil.
func (p *process) fetch(items []*item, moved func(), done func(missing *item)) {
	p.fetchFrom(p.holderOf, items, moved, done)
}

func (p *process) fetchFrom(find finder, items []*item, moved func(), done func(missing *item)) {
	p.onDisk(func() {
		var from batches
		for _, it := range items {
			if p.has(it) {
				continue
			} else if holder := find(it); holder != nil {
				from.add(holder, it)
				continue
			}
			p.after(searchTime, func() { done(it) })
			return
		}
		left := len(from)
		if left == 0 {
			done(nil)
		}
		ended := func() {
			if left--; left == 0 {
				p.fetchFrom(find, items, moved, done)
			}
		}
		for _, b := range from {
			ended := p.hedge(b, find, ended)
			p.request(b.station, 0, stallTimeout, func(q *process, reply reply) {
				q.onDisk(func() {
					items := slices.DeleteFunc(slices.Clone(b.items), func(it *item) bool { return !q.has(it) })
					for i := range p.w.bytesOf(items) / p.w.costs.bytesPerSecond {
						p.after(times(i+1, time.Second), moved)
					}
					reply(p.w.bytesOf(items), func() {
						p.onDisk(func() {
							p.store(items...)
							moved()
							ended()
						})
					})
				})
			}, ended)
		}
	})
}

// batches is items by station, in the order in which the stations first came up.
type batches []batch

type batch struct {
	station *station
	items   []*item
}

func (bs *batches) add(st *station, it *item) {
	i := slices.IndexFunc(*bs, func(b batch) bool { return b.station == st })
	if i < 0 {
		i, *bs = len(*bs), append(*bs, batch{station: st})
	}
	(*bs)[i].items = append((*bs)[i].items, it)
}

// copyOut sends runs from the disk to their custodians, or to stand-ins for those
// that are down or fail. It ends once each is on a second disk, or one can't be.
func (p *process) copyOut(items []*item, down []member.ID, done func(ok bool)) {
	var to batches
	lacking := map[*item]bool{}
	for _, it := range items {
		others := slices.DeleteFunc(p.roster.firstOf(it.key, p.roster.Copies(), down), func(id member.ID) bool { return id == p.id })
		if lacking[it] = true; len(others) == 0 {
			p.after(0, func() { done(false) })
			return
		}
		for _, id := range others {
			to.add(p.w.station(id), it)
		}
	}
	if len(to) == 0 {
		p.after(0, func() { done(true) })
	}
	left, down := len(to), slices.Clone(down)
	ended := func() {
		if left--; left == 0 && len(lacking) > 0 {
			p.copyOut(slices.DeleteFunc(slices.Clone(items), func(it *item) bool { return !lacking[it] }), down, done)
		}
	}
	for _, b := range to {
		p.request(b.station, p.w.bytesOf(b.items), stallTimeout, func(q *process, reply reply) {
			q.onDisk(func() {
				q.store(b.items...)
				reply(0, func() {
					before := len(lacking)
					for _, it := range b.items {
						delete(lacking, it)
					}
					if before > 0 && len(lacking) == 0 {
						done(true)
					}
					ended()
				})
			})
		}, func() {
			down = append(down, b.station.id)
			ended()
		})
	}
}
