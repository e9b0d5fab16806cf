package custody

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// handedOnPrefix starts the sources of the aliases that belong to no member: those that stations have left as they
// retired, and those of shared tags.
const handedOnPrefix = "retired/"

// idOf is the same only for aliases that are.
func idOf(a history.Alias) chunk.Hash { return chunk.Sum(history.Marshal(a)) }

// tagSource is the source of the alias of a claimed tag.
func tagSource(by member.ID, id string) string { return fmt.Sprintf("tag/%s/%x", by.Hex(), id) }

// mergeSource is the source of the aliases of a member's merges.
func mergeSource(by member.ID) string { return "merge/" + by.Hex() }

// A merged is a root that a member has merged, and when a station was told of that, in Unix seconds.
type merged struct {
	Alias history.Alias
	Time  int64
}

// compare puts the newest first.
func (m merged) compare(o merged) int {
	if order := cmp.Or(cmp.Compare(o.Time, m.Time), m.Alias.Hash.Compare(o.Alias.Hash)); order != 0 {
		return order
	}
	return idOf(m.Alias).Compare(idOf(o.Alias))
}

// latestMerges sorts a member's merges, and returns as many as the stations keep, with each root once.
func latestMerges(merges []merged) (kept []merged) {
	slices.SortFunc(merges, merged.compare)
	room, met := exchange.MaxAliasBytes, map[chunk.Hash]bool{}
	for _, m := range merges {
		if met[m.Alias.Hash] {
			continue
		} else if room -= len(history.Marshal(m.Alias)); room < 0 {
			break
		}
		kept, met[m.Alias.Hash] = append(kept, m), true
	}
	return kept
}

// expireMerges has this station say of the members' old merges that they are collected. The caller holds records.
func (rg *registry) expireMerges(retention time.Duration) error {
	claims, err := rg.claims()
	for _, c := range claims {
		var b chunk.Batch
		for _, m := range c.Merges {
			if time.Since(time.Unix(m.Time+1, 0)) > retention {
				history.Aliases{Store: rg.store}.Expire(&b, mergeSource(c.Member.ID), m.Alias)
			}
		}
		_ = rg.store.Apply(&b) // a full disk must not stand in the way of the collection
	}
	return err
}

// aliasesAtOnce is how many aliases a station can store in a fraction of a second.
const aliasesAtOnce = 1024

// handedOn is the sum of the aliases that have been handed on. Like claims, they belong on every station.
type handedOn struct {
	mu  sync.Mutex
	sum *chunk.Hash // nil if it must be taken again
}

// handedOnAliases returns the readable ones, by their ids.
func (rg *registry) handedOnAliases() (map[chunk.Hash]history.Alias, error) {
	all := map[chunk.Hash]history.Alias{}
	return all, history.Aliases{Store: rg.store}.EachFrom(handedOnPrefix, func(a history.Alias) error { all[idOf(a)] = a; return nil })
}

// sumHandedOn is zero if there are none.
func (rg *registry) sumHandedOn() (sum chunk.Hash) {
	h := &rg.summary.handedOn
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.sum != nil {
		return *h.sum
	}
	all, err := rg.handedOnAliases()
	if len(all) > 0 {
		sum = chunk.Sum(history.Marshal(slices.SortedFunc(maps.Keys(all), chunk.Hash.Compare)))
	}
	if err == nil {
		h.sum = &sum
	}
	return sum
}

// keepAliases stores those that a station has handed on. Notes may use the reserve that a collection needs, so a full disk takes none.
func (rg *registry) keepAliases(aliases []history.Alias) error {
	var b chunk.Batch
	kept, news := history.Aliases{Store: rg.store}, false
	for _, a := range aliases {
		if source := handedOnPrefix + idOf(a).String(); !kept.Has(source, a) {
			kept.Set(&b, source, a)
			news = true
		}
	}
	if !news {
		return nil
	} else if err := rg.store.Room(); err != nil {
		return err
	}
	h := &rg.summary.handedOn
	defer rg.records.changes.Add(1)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sum = nil
	return rg.store.Apply(&b)
}

// lostShared returns the roots of the shared tags that the shore doesn't have as its own, as after a restore.
func (rg *registry) lostShared() (lost []chunk.Hash) {
	if d := rg.host.Directory(); d != nil {
		for _, h := range d.Tags() {
			if named, _, _ := (history.Names{Store: rg.store}).Get(h); !named.IsShoreRoot() {
				lost = append(lost, h)
			}
		}
	}
	return lost
}

// keepSharedAliases takes over the aliases by which members have brought such roots back, as a shared tag outlives any
// claim. It returns the roots under those that were news.
func (rg *registry) keepSharedAliases(ctx context.Context) (under []chunk.Hash, err error) {
	var news []history.Alias
	kept := history.Aliases{Store: rg.store}
	willDo := func(a history.Alias) bool { return kept.CanMake(ctx, a) }
	for _, h := range rg.lostShared() {
		if slices.ContainsFunc(kept.Of(h, handedOnPrefix), willDo) {
			continue
		}
		all := kept.Of(h, "")
		if i := slices.IndexFunc(all, willDo); i >= 0 {
			all[i].Expired = false
			news, under = append(news, all[i]), append(under, all[i].Version.Bases...)
		}
	}
	return under, rg.keepAliases(news)
}
