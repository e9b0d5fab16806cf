package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/rescue"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// loadIdentity tells a folder that has lost its identity from one that never had any.
func loadIdentity(dir string) (*member.Identity, error) {
	self, err := member.Load(dir)
	if errors.Is(err, fs.ErrNotExist) && hasStore(dir) && !member.IsJoining(dir) {
		err = fmt.Errorf("%s %w: it has a store, but no identity file", dir, member.ErrDamaged)
	}
	if errors.Is(err, member.ErrDamaged) {
		return nil, fmt.Errorf("%w; restore that file alone from a backup or, if there is none, keep this folder until "+
			"pending --edits has saved its work, join in a new one, and commit that work there", err)
	}
	return self, err
}

func hasStore(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, "store", "receipt"))
	return err == nil
}

// SalvageEdits writes the file of a folder's pending commits from its store alone.
func SalvageEdits(ctx context.Context, dir string, o Options, w io.Writer) (err error) {
	if _, err := os.Stat(filepath.Join(dir, "store")); err != nil {
		return err
	}
	log := cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	store, err := chunk.Open(filepath.Join(dir, "store"), chunk.Options{FS: o.Disk, Small: true, Log: log, Volatile: head.VolatileDir()})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	db, err := atlas.Open(ctx, core.Config{
		Store: store, Space: extsort.NewSpace(filepath.Join(dir, "scratch"), sortBytes), NoteDir: head.VolatileDir(), Salvage: true,
		Authorize: func(*history.Run) error { return nil }, // each was checked as it came aboard
	}, atlas.Hooks{})
	if err != nil {
		return err
	}
	defer db.Close()
	if lost := db.Commits.Stranded.Lost; lost > 0 {
		log.Warn("the file lacks some small commits, of which the journal has no intact copy", "at_least", lost)
	}
	if err := db.TakeInStrays(ctx); err != nil {
		log.Warn("the file may lack some of this folder's saved commits", "error", err)
	}
	if err := db.UseSpares(ctx, false); err != nil {
		log.Warn("the spares of pending commits could not be used", "error", err)
	}
	return rescue.WriteOn(ctx, db, rescue.ShutOut, rescue.Filter{}, w)
}
