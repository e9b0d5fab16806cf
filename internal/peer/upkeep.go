package peer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/roots"
)

const (
	upkeepInterval   = time.Second
	fullDiskInterval = 30 * time.Second
	// repairInterval is how often a boat tries again to fetch what it has lost, or to claim its tags.
	repairInterval = 10 * time.Second

	ScrubKey = "upkeep/scrub"
	// A scrub reads the whole store once in scrubPeriod, or sooner if it is small, a part every scrubInterval.
	scrubPeriod   = 24 * time.Hour
	scrubInterval = 10 * time.Second

	indexInterval = time.Hour
)

// Upkeep is the state of a peer's collection, scrubbing and repairing.
type Upkeep struct {
	idle     sync.Mutex // held while a station that isn't working is open, and to start one
	Claiming sync.Mutex

	Collections, Collecting, Freed, Scrubs atomic.Int64

	mu       sync.Mutex
	troubles map[string]string // by activity
}

// keepUp does a serving peer's upkeep, until it closes.
func (p *Peer) keepUp() {
	var wg sync.WaitGroup
	for _, loop := range []func(){p.collectLoop, p.scrubLoop, p.repairLoop, p.indexLoop} {
		wg.Go(loop)
	}
	wg.Wait()
}

// indexLoop keeps a station's part of the index of ids up, so that a history reads only the commits of the last hour or two.
func (p *Peer) indexLoop() {
	for p.IsStation() && op.Sleep(p.Ctx, indexInterval+rand.N(indexInterval/2)) == nil {
		if s := p.WorkingStation(); s != nil {
			if err := p.lookups.Update(p.Ctx, p.DB, s.Head().Hash); err != nil && p.Ctx.Err() == nil {
				p.Log.Debug("the index of ids was not brought up to date", "error", err) // a history does the rest
			}
		}
	}
}

// trouble notes how an activity last went, for status. It logs only when that changes.
func (p *Peer) trouble(activity string, err error) {
	u := &p.Upkeep
	u.mu.Lock()
	defer u.mu.Unlock()
	_, troubled := u.troubles[activity]
	switch {
	case p.Ctx.Err() != nil:
	case err == nil && troubled:
		delete(u.troubles, activity)
		p.Log.Info("no longer held up", "activity", activity)
	case err != nil:
		if u.troubles == nil {
			u.troubles = map[string]string{}
		}
		if u.troubles[activity] = fmt.Sprintf("%s: %v", activity, err); !troubled {
			p.Log.Warn("held up", "activity", activity, "error", err)
		}
	}
}

// TagsUnclaimed is among the Troubles while a tag keeps its root only on this peer.
const TagsUnclaimed = "the stations have not heard of the latest tags; the next sync tells them"

// Troubles says what upkeep is waiting for.
func (p *Peer) Troubles() []string {
	p.trouble("writing", p.Store.Room())
	p.Upkeep.mu.Lock()
	lines := slices.Sorted(maps.Values(p.Upkeep.troubles))
	p.Upkeep.mu.Unlock()
	if _, differ, _ := p.Unclaimed(); differ && !p.IsOnlyStation() {
		lines = append(lines, TagsUnclaimed)
	}
	for _, name := range p.lateTags() {
		lines = append(lines, lateTagError(name).Error())
	}
	moved, _ := p.Directory.Moved() // a use of any tag says if they can't be read
	for _, name := range slices.Sorted(maps.Keys(moved)) {
		lines = append(lines, roots.MovedTagError(name, moved[name]).Error())
	}
	if lost, _ := p.DB.Commits.IsHeadLost(); lost {
		lines = append(lines, headLost)
	}
	return append(lines, p.Lost()...)
}

// Lost says what the disk has lost for good, until someone has dealt with that.
func (p *Peer) Lost() []string {
	lines := p.Store.Lost()
	if len(lines) > 0 {
		lines = append(lines, fmt.Sprintf("check the disk, write again what was lost, and then delete %s to end this warning", p.Store.LossFile()))
	}
	return lines
}
