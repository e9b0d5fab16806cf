package directory

import (
	"context"
	"errors"
	"strings"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A list of members only reads, so a full disk must not stop it. Names that can't be saved are held in memory, only to be shown.

// errUnsaved ends an exchange that has brought all that was new, but could not save it.
var errUnsaved = errors.New("the new names and shared tags can't be saved")

func (d *Directory) holdNames(entries []Entry) {
	for _, e := range entries {
		if strings.HasPrefix(e.Key, namePrefix) && e.replaces(d.shown(e.Key)) && e.genuine(d.x.Self.Atlas()) {
			d.unsaved.Store(e.Key, e)
		}
	}
}

// shown is get, with the names that are only in memory.
func (d *Directory) shown(key string) Entry {
	saved := d.get(key)
	if held, ok := d.unsaved.Load(key); ok && held.(Entry).replaces(saved) {
		return held.(Entry)
	}
	return saved
}

func unlessUnsaved(err error) error {
	if errors.Is(err, errUnsaved) {
		return nil
	}
	return err
}

// readNames is exchangeWithRoster for a list of members: it works even if either station can't save what the other has.
func (d *Directory) readNames(ctx context.Context, with member.ID) (caughtUp bool, err error) {
	caughtUp, err = d.exchange(ctx, with)
	if _, refused := errors.AsType[*link.RemoteError](err); refused {
		caughtUp, err = d.exchangeOrTake(ctx, with, true, nil)
	}
	if err = unlessUnsaved(err); err != nil {
		return false, err
	}
	return caughtUp, d.x.ShareRosterNews(ctx, link.Target{ID: with})
}

// persist makes entries durable. Nobody relies on those of a boat or reader, so on a full disk they wait in memory.
func (d *Directory) persist(b *chunk.Batch) error {
	store := d.x.Store
	if d.x.Self.Role() == member.Station {
		store.MakeRoom()
		if err := store.Apply(b); err != nil {
			return err
		}
		return store.Sync()
	}
	if err := store.ApplyToRead(b); err != nil {
		return err
	}
	if err := store.Sync(); !errors.Is(err, chunk.ErrDiskFull) {
		return err
	}
	return nil
}
