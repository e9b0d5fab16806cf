//go:build linux

package corebench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/tools/internal/fleet"
)

type signer struct{ *member.Identity }

func (s signer) PublicKey() [32]byte { return s.ID() }

// A measurer merges versions, and prints what that has cost.
type measurer func(name string, versions ...history.Version) (history.Version, error)

// inProcess opens the folder in this process, as only the store can count nodes.
// Its memory is set as the command sets its own.
func (b *bench) inProcess(ctx context.Context, run func(*atlas.DB, measurer) error) error {
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(550 << 20)
	self, err := member.Load(b.peer.Dir)
	if err != nil {
		return err
	}
	store, err := chunk.Open(filepath.Join(b.peer.Dir, "store"), chunk.Options{})
	if err != nil {
		return err
	}
	defer store.Close()
	space := extsort.NewSpace(filepath.Join(b.peer.Dir, "scratch"), 160<<20)
	space.Generous = true // as on a station
	db, err := atlas.Open(ctx, core.Config{Store: store, Space: space, Bits: self.SegmentBits(), Signer: signer{self}, Ashore: true}, atlas.Hooks{})
	if err != nil {
		return err
	}
	defer db.Close()
	return run(db, func(name string, versions ...history.Version) (history.Version, error) {
		before, cpu, began := store.Stats(), fleet.ProcessUsage(os.Getpid()).CPU, time.Now()
		root, err := db.Roots.Merge(ctx, versions...)
		wall, after := time.Since(began), store.Stats()
		fmt.Printf("%s: %.2f s, %.1f s of CPU, read %d chunks (%d MB), wrote %d (%d MB)\n", name, wall.Seconds(), fleet.ProcessUsage(os.Getpid()).CPU-cpu,
			after.ChunksRead-before.ChunksRead, (after.BytesRead-before.BytesRead)/1e6,
			after.ChunksWritten-before.ChunksWritten, (after.BytesWritten-before.BytesWritten)/1e6)
		return history.Settled(root.Hash), err
	})
}

// series settles one call on top of another, so that the later ones meet chains of deltas.
func (b *bench) series(ctx context.Context) error {
	return b.inProcess(ctx, func(db *atlas.DB, measure measurer) error {
		base, root := db.Head(), db.Head()
		for n := range uint64(b.calls) {
			pending, err := b.commitVoyage(ctx, db, base, n+1)
			if err != nil {
				return err
			}
			if root, err = measure(fmt.Sprint("call ", n+1), root, pending); err != nil {
				return err
			}
		}
		return nil
	})
}

func (b *bench) merge(ctx context.Context) error {
	return b.inProcess(ctx, func(db *atlas.DB, measure measurer) error { return b.mergeTwo(ctx, db, measure) })
}

func (b *bench) mergeTwo(ctx context.Context, db *atlas.DB, measure measurer) (err error) {
	base := db.Head()
	var pending, settled [2]history.Version
	for i := range pending {
		if pending[i], err = b.commitVoyage(ctx, db, base, uint64(i+1)); err != nil {
			return err
		}
		if settled[i], err = measure("settle one version", pending[i]); err != nil {
			return err
		}
	}
	diffed, err := measure("merge by diffing", settled[0], settled[1])
	if err != nil {
		return err
	}
	applied, err := measure("merge by applying (its chunks are stored already)", settled[0], pending[1])
	if err == nil && !applied.Equal(diffed) {
		err = fmt.Errorf("diffing gave root %s, and applying %s", diffed.Bases[0], applied.Bases[0])
	}
	return err
}

func (b *bench) commitVoyage(ctx context.Context, db *atlas.DB, base history.Version, n uint64) (history.Version, error) {
	voyage, err := b.voyage(n)
	if err != nil {
		return base, err
	}
	var edits bytes.Buffer
	if err := b.world.WriteEdits(&edits, voyage.Edits); err != nil {
		return base, err
	}
	written, err := db.Commit(ctx, &edits, &base, "")
	if err != nil {
		return base, err
	}
	named, err := db.Roots.Resolve(ctx, written.Root.String())
	return named.Version, err
}
