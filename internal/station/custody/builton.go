package custody

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A commit's root is read over the settled root that it builds on, which may be a voyage older. So that root's retention
// starts again when the commit settles. The stations that hold the commit note that, and tell each one that collects.
//
// Most commits build on a root that was the head a moment ago. Those are not told of, and every root stays a little longer.

// builtOnPrefix and a root hold a builtOn.
const builtOnPrefix = "station/built-on/"

// A builtOn is when a commit on a root last settled, and how long that was after the root's time, in seconds.
type builtOn struct{ Time, Lag int64 }

// retentionSlack is that little.
func retentionSlack(retention time.Duration) time.Duration {
	return (retention / 100).Truncate(time.Second)
}

// ReadOver tells the station of the bases over which a caller has read the commits that it brings. After a swap, those
// may be newer than any that the runs were made on. The runs' holders then don't note them, so the record keepers are told.
func (rg *registry) ReadOver(bases []chunk.Hash, runs []history.Info) {
	var b chunk.Batch
	if !rg.noteBuiltOn(&b, bases) {
		return
	}
	if err := rg.store.Apply(&b); err != nil { // the commits are safe, so the call goes on
		rg.log.Debug("a caller's base was not noted", "error", err)
	}
	parents := history.BasesOf(runs)
	for _, h := range bases {
		if !slices.Contains(parents, h) {
			rg.summary.readOver.Store(h, true)
		}
	}
}

// tellReadOver gives those notes to the record keepers that are up, until one has them.
func (st *stocktaker) tellReadOver(ctx context.Context) {
	var notes []handedBuiltOn
	for key := range st.registry.summary.readOver.Range {
		st.registry.summary.readOver.Delete(key)
		if n, ok, _ := history.ReadMeta[builtOn](st.store, builtOnPrefix+key.(chunk.Hash).String()); ok {
			notes = append(notes, handedBuiltOn{key.(chunk.Hash), time.Now().Unix() - n.Time, n.Lag})
		}
	}
	if len(notes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	if keepers := st.remainingKeepers(); len(keepers) > 0 && len(st.askKeeps(ctx, keepers, keepsRequest{BuiltOn: notes})) == 0 {
		for _, n := range notes {
			st.registry.summary.readOver.Store(n.Root, true)
		}
	}
}

func (rg *registry) noteBuiltOn(b *chunk.Batch, bases []chunk.Hash) (noted bool) {
	now := time.Now().Unix()
	for _, h := range bases {
		named, known, _ := history.Names{Store: rg.store}.Get(h)
		if known && !named.Collected && named.Time < now {
			was, _, _ := history.ReadMeta[builtOn](rg.store, builtOnPrefix+h.String())
			b.Set(builtOnPrefix+h.String(), history.Marshal(builtOn{now, max(was.Lag, now-named.Time)}))
			noted = true
		}
	}
	return noted
}

// maxBuiltOn keeps a report within a message, and a batch small. It is many times the voyages of all boats in a month.
const maxBuiltOn = 1 << 16

// builtOnWithin returns the ages in seconds of the notes that matter under a retention, and the keys of the others.
func (rg *registry) builtOnWithin(retention time.Duration) (ages map[chunk.Hash]int64, stale []string, err error) {
	ages, now := map[chunk.Hash]int64{}, time.Now().Unix()
	err = history.ScanMetaInPages(rg.store, builtOnPrefix, func(key string, n builtOn) error {
		h, err := chunk.ParseHash(strings.TrimPrefix(key, builtOnPrefix))
		if err != nil || now-n.Time > int64(retention.Seconds())+1 || n.Lag <= int64(retentionSlack(retention).Seconds()) {
			stale = append(stale, key)
		} else if len(ages) < maxBuiltOn {
			ages[h] = now - n.Time
		}
		return nil
	})
	return ages, stale, history.SkipUnreadable(err)
}

// renewOwnBuiltOn applies this station's own notes, and forgets those that no longer matter.
func (rg *registry) renewOwnBuiltOn(retention time.Duration) error {
	ages, stale, err := rg.builtOnWithin(retention)
	rg.forgetNotes(stale)
	return cmp.Or(err, rg.renewBuiltOn(ages))
}

// renewBuiltOn gives retained roots the times at which they were last built on.
func (rg *registry) renewBuiltOn(ages map[chunk.Hash]int64) error {
	if len(ages) == 0 {
		return nil
	}
	rg.host.NamesLock().Lock()
	defer rg.host.NamesLock().Unlock()
	var b chunk.Batch
	names, now := history.Names{Store: rg.store}, time.Now().Unix()
	for h, age := range ages {
		if named, known, _ := names.Get(h); known && !named.Collected && named.Time < now-max(age, 0) {
			named.Time = now - max(age, 0)
			names.Set(&b, named)
		}
	}
	if err := rg.store.Apply(&b); !errors.Is(err, chunk.ErrDiskFull) { // which must not stop the collection
		return err
	}
	return nil
}

// A handedBuiltOn is a builtOn with an age for its time, as clocks differ.
type handedBuiltOn struct {
	Root     chunk.Hash
	Age, Lag int64
}

// keepBuiltOn makes such notes this station's own.
func (rg *registry) keepBuiltOn(notes []handedBuiltOn) error {
	if len(notes) == 0 {
		return nil
	}
	var b chunk.Batch
	now := time.Now().Unix()
	for _, n := range notes {
		if _, known, _ := (history.Names{Store: rg.store}).Get(n.Root); known {
			key := builtOnPrefix + n.Root.String()
			was, _, _ := history.ReadMeta[builtOn](rg.store, key)
			b.Set(key, history.Marshal(builtOn{max(was.Time, now-max(n.Age, 0)), max(was.Lag, n.Lag)}))
		}
	}
	return rg.store.Apply(&b)
}
