package atlas

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/op"
)

// A settled root is retained until it is marked as collected. That mark is on
// disk before any of its nodes is dropped, so a read never takes what is left of
// a tree for one that is merely out of reach.

// ErrCollected matches a read at a root whose trees are no longer kept.
var ErrCollected = errors.New("was collected")

func collectedError(root chunk.Hash) error {
	return fmt.Errorf("root %s %w: it was older than the retention period and had no tag; use a newer root", root.Short(), ErrCollected)
}

func (db *DB) isCollected(root chunk.Hash) bool {
	named, _, _ := db.names.Get(root)
	return named.Collected
}

// uncollected returns ErrCollected unless all of v's bases are retained. What a
// boat has given up may still be kept ashore, for longer or for another's tag.
func (db *DB) uncollected(ctx context.Context, v history.Version) error {
	for _, h := range v.Bases {
		named, _, err := db.names.Get(h)
		if err != nil {
			return err
		} else if !named.Collected {
			continue
		}
		if db.cfg.Ashore || !slices.Contains(db.askCollected(ctx, h), false) {
			return collectedError(h)
		}
		var b chunk.Batch
		named.Collected, named.Time = false, time.Now().Unix()
		db.names.Set(&b, named)
		if err := db.store.Apply(&b); err != nil {
			return err
		}
	}
	return nil
}

// askPatience bounds asking other peers whether a root was collected.
const askPatience = 2 * time.Second

// askCollected returns the answer of each peer that was asked and knows the root.
func (db *DB) askCollected(ctx context.Context, root chunk.Hash) (answers []bool) {
	if db.reader.Alone() {
		return nil
	}
	claims, _ := db.cfg.Network.Locate(op.WithTimeout(ctx, op.AtMost(ctx, askPatience)), root.String())
	for _, claim := range claims {
		if !claim.Collected || !claim.Hearsay { // a boat's word can't make anyone give a root up
			answers = append(answers, claim.Collected)
		}
	}
	return answers
}

// Explain turns the failure of a read at the versions into ErrCollected, if
// the reason that nobody has their data is that the stations collected it.
func (db *DB) Explain(ctx context.Context, failure error, versions ...history.Version) error {
	if !errors.Is(failure, op.ErrUnreachable) {
		return failure
	}
	for _, v := range versions {
		for _, h := range v.Bases {
			if answers := db.askCollected(ctx, h); len(answers) > 0 && !slices.Contains(answers, false) {
				return collectedError(h)
			}
		}
	}
	return failure
}

// RootsUnder returns the settled roots that a read of the named root depends on.
func RootsUnder(named history.Named) []chunk.Hash {
	if named.MadeOf == nil {
		return named.Version.Bases
	}
	return slices.Concat(named.Version.Bases, named.MadeOf.Bases)
}

// tagged returns the settled roots under this peer's tags and, on a station, the shared ones.
func (db *DB) tagged() (roots []chunk.Hash, err error) {
	tags, err := db.Tags()
	for _, named := range tags {
		roots = append(roots, RootsUnder(named)...)
	}
	if db.cfg.Ashore && db.cfg.Shared != nil {
		for _, h := range db.cfg.Shared.Tags() {
			// A member may share any hash at all.
			named, known, nameErr := db.names.Get(h)
			if err = errors.Join(err, nameErr); known && named.Version.IsSettled() && !named.Collected {
				roots = append(roots, h)
			}
		}
	}
	return roots, err
}

// InUse returns the settled roots that this peer retains whatever their age: those
// under its head, its pending and carried commits, its tags and reads under way.
func (db *DB) InUse(ctx context.Context) ([]chunk.Hash, error) {
	roots, err := db.tagged()
	if err != nil {
		return nil, err
	}
	s, open := db.snapshot()
	_, parts, err := db.aboard(ctx, Holdings{Head: s.Head, Carried: s.Carried}, open)
	for _, p := range parts {
		roots = append(roots, p.Parent.Bases...)
	}
	return slices.Concat(roots, s.Head.Bases, db.holds.held()), err
}

// Retained lists the settled roots that are not collected.
func (db *DB) Retained() (retained []history.Named, err error) {
	err = db.names.Each("", func(named history.Named) error {
		if named.Version.IsSettled() && !named.Collected {
			retained = append(retained, named)
		}
		return nil
	})
	return retained, err
}

// Expire marks as collected the roots that are older than retention, unless
// they are in use or wanted by others. It returns how many.
func (db *DB) Expire(ctx context.Context, retention time.Duration, wanted []chunk.Hash) (int, error) {
	retained, err := db.Retained()
	if err != nil {
		return 0, err
	}
	inUse, err := db.InUse(ctx)
	if err != nil {
		return 0, err
	}
	spared := map[chunk.Hash]bool{db.Empty().Hash: true}
	for _, h := range slices.Concat(inUse, wanted) {
		spared[h] = true
	}
	// Times are in whole seconds.
	cutoff := time.Now().Add(-retention - time.Second)
	return db.GiveUp(slices.DeleteFunc(retained, func(n history.Named) bool {
		return spared[n.Hash] || time.Unix(n.Time, 0).After(cutoff)
	})...)
}

// GiveUp marks roots as collected, durably, and returns how many. It leaves out
// those that have been taken into use since they were listed.
func (db *DB) GiveUp(roots ...history.Named) (given int, err error) {
	for batch := range slices.Chunk(roots, 1024) {
		n, err := db.giveUp(batch)
		if given += n; err != nil {
			return given, err
		}
	}
	return given, db.store.Sync()
}

func (db *DB) giveUp(roots []history.Named) (given int, err error) {
	db.holds.mu.Lock()
	defer db.holds.mu.Unlock()
	var b chunk.Batch
	for _, listed := range roots {
		named, _, err := db.names.Get(listed.Hash)
		if err != nil {
			return 0, err
		}
		if named.Time == listed.Time && db.holds.roots[named.Hash] == 0 && !slices.Contains(db.Head().Bases, named.Hash) {
			named.Collected, given = true, given+1
			db.names.Set(&b, named)
		}
	}
	if given > 0 && len(db.holds.roots) == 0 {
		db.merged.Clear()
	}
	return given, db.store.Apply(&b)
}
