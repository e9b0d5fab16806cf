package atlas

import (
	"context"
	"errors"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Sealing puts many small commits into one block, so one lost sector would take them all.
// Until they have settled, a boat keeps a spare: a chunk with a copy of the run and its block.

// sparePrefix and a run's hash name the note that holds the hash of its spare.
const sparePrefix = "spare/"

// putSpare stores a spare, and notes it as part of b.
func (db *DB) putSpare(b *chunk.Batch, run, block chunk.Chunk) error {
	spare := chunk.New(append(wire.AppendBytes(nil, run.Data), block.Data...))
	b.Set(sparePrefix+run.Hash.String(), history.Marshal(spare.Hash))
	return errors.Join(db.store.PutInReserve(spare), db.store.EndSector())
}

// useSpare stores a run's chunks again, if it has a spare that can be read.
func (db *DB) useSpare(ctx context.Context, run chunk.Hash) error {
	h, ok, err := history.ReadMeta[chunk.Hash](db.store, sparePrefix+run.String())
	if !ok {
		return history.SkipUnreadable(err)
	}
	spare, err := chunk.GetOne(ctx, db.store, h)
	if _, missing := errors.AsType[*chunk.MissingError](err); missing {
		return nil
	} else if err != nil {
		return err
	}
	r := wire.NewReader(spare.Data)
	return errors.Join(db.store.PutInReserve(chunk.New(r.Bytes())), db.store.PutInReserve(chunk.New(r.Rest())))
}

func (db *DB) markSpares(m Marker) error {
	return history.SkipUnreadable(history.ScanMeta(db.store, sparePrefix, func(_ string, h chunk.Hash) error { m.keep(h); return nil }))
}

// dropSpares lets go of them all, and of the notes of what was sent, as part of b. Nothing may be unsettled.
func (db *DB) dropSpares(b *chunk.Batch) error {
	drop := func(key string, _ []byte) error { b.Delete(key); return nil }
	return errors.Join(db.store.ScanMeta(sparePrefix, drop), db.store.ScanMeta(sentPrefix, drop))
}
