package custody

import (
	"slices"
	"strings"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Members tell the record keepers of the unions that they have named, so that any peer can read those. Every swap at sea
// makes one, so they are too many to be part of the claims, which each inventory repeats. They stay on the stations that
// were told, who are most witnesses, and are handed on when one of those retires.

const (
	// unionsPrefix and a source list a member's latest unions.
	unionsPrefix = "station/unions/"
	// unionSource and a member's id are the source of their aliases.
	unionSource = "union/"
)

// keepUnions adds to a member's, durably.
func (rg *registry) keepUnions(by member.ID, aliases []history.Alias) error {
	if len(aliases) == 0 {
		return nil
	} else if err := rg.store.Room(); err != nil {
		return err
	}
	rg.records.Lock()
	defer rg.records.Unlock()
	source := unionSource + by.Hex()
	old, _, _ := history.ReadMeta[[]merged](rg.store, unionsPrefix+source) // a damaged list starts again
	all := slices.Clone(old)
	for _, a := range aliases {
		all = append(all, merged{history.Alias{Hash: a.Hash, Version: a.Version}, time.Now().Unix()})
	}
	if err := rg.store.Apply(rg.replaceUnions(source, old, latestMerges(all))); err != nil {
		return err
	}
	return rg.store.Sync()
}

func (rg *registry) replaceUnions(source string, old, now []merged) *chunk.Batch {
	var b chunk.Batch
	if rg.indexMerged(&b, source, old, now); len(now) > 0 {
		b.Set(unionsPrefix+source, history.Marshal(now))
	} else {
		b.Delete(unionsPrefix + source)
	}
	return &b
}

// unionsOutlast is how long after its retention a station can still say of a union that it was collected.
const unionsOutlast = 365 * 24 * time.Hour

// expireUnions forgets those that are older, and whose base is gone. The caller holds records.
func (rg *registry) expireUnions(retention time.Duration) error {
	return history.SkipUnreadable(history.ScanMetaInPages(rg.store, unionsPrefix, func(key string, old []merged) error {
		now := slices.DeleteFunc(slices.Clone(old), func(m merged) bool {
			return time.Since(time.Unix(m.Time, 0))-unionsOutlast > retention && slices.ContainsFunc(m.Alias.Version.Bases, rg.db.IsCollected)
		})
		if len(now) < len(old) {
			_ = rg.store.Apply(rg.replaceUnions(strings.TrimPrefix(key, unionsPrefix), old, now)) // as in expireMerges
		}
		return nil
	}))
}

// eachLiveUnion calls f for those whose bases are not collected.
func (rg *registry) eachLiveUnion(f func(history.Alias) error) error {
	return history.Aliases{Store: rg.store}.EachFrom(unionSource, func(a history.Alias) error {
		if slices.ContainsFunc(a.Version.Bases, rg.db.IsCollected) {
			return nil
		}
		return f(a)
	})
}
