package head

import (
	"context"
	"errors"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A boat that loses a pack may lose the last note of its head with it, and must not take what is left for the atlas.
// So that note has a copy in a file of its own. With it the boat has the head that it had, and a read finds out what is
// missing under it. Without either the head is lost, and only a station can give the boat another.

// Load reads the head, from its note or else from the copy. If the note can't be decoded, rebuild saves another.
func (db *Commits) Load(ctx context.Context, namer Namer, rebuild func(context.Context) error) (err error) {
	db.namer = namer
	var found bool
	if db.state, found, err = history.ReadMeta[State](db.store, StateKey); errors.Is(err, history.ErrUnreadableMeta) && !db.cfg.Salvage {
		return rebuild(ctx)
	} else if err != nil {
		return err
	}
	var copied State
	hasCopy := !db.cfg.Ashore && history.Unmarshal(db.store.Copy(StateKey), &copied) == nil
	switch {
	case hasCopy && (!found || copied.Saves > db.state.Saves):
		return db.restoreState(copied)
	case !found && db.cfg.Salvage:
		return errors.New("the store has lost its head too, so only its identity can open it")
	case !found:
		return db.start()
	case !hasCopy || copied.Saves < db.state.Saves:
		db.copyState()
	}
	return nil
}

func (db *Commits) copyState() {
	if !db.cfg.Ashore && !db.cfg.Salvage {
		db.store.KeepCopy(StateKey, history.Marshal(db.state))
	}
}

// HasHead is false for a store that has never been opened as a DB.
func HasHead(store *chunk.Store) bool {
	_, found, _ := store.Meta(StateKey) // if that can't be read, the store doesn't open
	return found
}

// DropHeadCopy comes before a folder is upgraded. Earlier builds don't keep the copy, so any is of another time.
func DropHeadCopy(store *chunk.Store) error { return store.DropCopy(StateKey) }

// start gives a store without a head the root of no commits.
func (db *Commits) start() error {
	empty := db.Empty()
	if err := db.store.Put(empty.Chunk(), chunk.Chunk{}); err != nil {
		return err
	}
	var b chunk.Batch
	if db.Names.AddRoot(&b, empty.Hash); db.cfg.HadHead && !db.cfg.Ashore {
		b.Set(headLostKey, nil)
	}
	return db.SaveLocked(&b, State{Head: history.Settled(empty.Hash)})
}

// restoreState takes the copy's state. That stays until the next is saved, so nothing need be durable yet.
func (db *Commits) restoreState(copied State) error {
	var b chunk.Batch
	for _, h := range copied.Head.Bases {
		if _, listed, _ := db.Names.Get(h); !listed {
			db.Names.AddRoot(&b, h)
		}
	}
	db.state = copied
	b.Set(StateKey, history.Marshal(copied))
	return errors.Join(db.store.PutInReserve(db.Empty().Chunk()), db.store.Apply(&b))
}

// IsHeadLost reports whether this boat has lost its head, and has had no root from a station since.
// Its head then only gathers new commits, and says nothing of the atlas.
func (db *Commits) IsHeadLost() (bool, error) {
	_, lost, err := db.store.Meta(headLostKey)
	return lost, err
}

// NoteCaughtUp follows a call that has brought the head a station's root.
func (db *Commits) NoteCaughtUp() error {
	if lost, err := db.IsHeadLost(); !lost {
		return err
	}
	var b chunk.Batch
	b.Delete(headLostKey)
	return db.PersistFacts(&b)
}
