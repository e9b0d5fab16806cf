package atlas

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// ErrPending matches a GoBack that would give up pending commits, and was not allowed to.
var ErrPending = errors.New("this station has pending commits that would be given up")

// ShoreRoot returns the retained root of the shore that a hash, or the start of one, stands for. It asks no other peer.
func (db *DB) ShoreRoot(ctx context.Context, prefix string) (history.Root, error) {
	found, err := db.Known(Offline(ctx), prefix)
	switch {
	case err != nil:
		return history.Root{}, err
	case len(found) > 1:
		return history.Root{}, op.BadInput("%q could be root %s or %s; give more digits", prefix, found[0].Hash, found[1].Hash)
	case len(found) == 0 || !found[0].Version.IsSettled() || found[0].MergedHere() || found[0].Collected:
		return history.Root{}, op.BadInput("this folder retains no settled root %s; give one that every station retains", prefix)
	}
	return history.LoadRoot(ctx, db.store, found[0].Hash)
}

// GoBack forgets the settled roots that root doesn't hold, together with saving b, and returns how many. If the head is
// on one of them it becomes root, without its pending commits. No commit leaves the shelf, so any can still settle again.
// Nothing else may be using the DB.
func (db *DB) GoBack(ctx context.Context, b *chunk.Batch, root history.Root, dropPending bool) (forgotten int64, err error) {
	ctx = Offline(ctx)
	if ctx, err = db.writeMu.Take(ctx); err != nil {
		return 0, err
	}
	defer db.writeMu.Unlock()
	if err := db.seal(); err != nil {
		return 0, err
	}
	isLater := func(v history.Version) (bool, error) {
		for _, h := range v.Bases {
			base, err := history.LoadRoot(ctx, db.store, h)
			if err != nil {
				return false, err
			}
			if held, err := root.Contains(ctx, db.store, base); !held || err != nil {
				return true, err
			}
		}
		return false, nil
	}
	next := db.state
	if later, err := isLater(next.Head); err != nil {
		return 0, err
	} else if later {
		if len(next.Head.Tips)+len(next.Carried) > 0 && !dropPending {
			return 0, ErrPending
		}
		next = state{Head: history.Settled(root.Hash)}
		if err := cmp.Or(db.forgetOwnPast(b), db.takeImportLogBack(ctx, b, root, isLater)); err != nil {
			return 0, err
		}
	}
	err = db.names.Each("", func(named history.Named) error {
		later, err := isLater(named.Version)
		if _, missing := errors.AsType[*chunk.MissingError](err); missing {
			later, err = !named.Collected, nil // any station that has its log, and keeps it, lists it again
		}
		if later && err == nil {
			if db.names.Delete(b, named.Hash); named.Version.IsSettled() {
				forgotten++
			}
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	db.headListed = true // or the old head would get its name back
	return forgotten, db.save(b, next)
}

// forgetOwnPast deletes the notes that rely on the head never losing a commit. An empty disk has none of them either.
func (db *DB) forgetOwnPast(b *chunk.Batch) error {
	for _, key := range []string{caughtUpKey, shoreRootKey, pinsKey} {
		b.Delete(key)
	}
	for _, prefix := range []string{outgrownPrefix, copiedPrefix} {
		if err := db.store.ScanMeta(prefix, func(key string, _ []byte) error { b.Delete(key); return nil }); err != nil {
			return err
		}
	}
	return nil
}

// takeImportLogBack keeps the import log if root holds all that it rests on. Otherwise
// the log lets go of its rows, and catches up with root's imports as a backup's does.
func (db *DB) takeImportLogBack(ctx context.Context, b *chunk.Batch, root history.Root, isLater func(history.Version) (bool, error)) error {
	var made []history.Tip
	if last := db.state.Imports.Tip; last.Seq > 0 {
		made = append(made, last)
		noteMade(b, last.Writer, last.Seq) // an older build did not
	}
	err := history.ScanMeta(db.store, madePrefix, func(key string, seq uint64) error {
		w, _ := hex.DecodeString(strings.TrimPrefix(key, madePrefix))
		if len(w) == len(record.Writer{}) && db.cfg.Signer != nil && HasMark(record.Writer(w), db.cfg.Signer.PublicKey()) {
			made = append(made, history.Tip{Writer: record.Writer(w), Seq: seq})
		}
		return nil
	})
	decidedOn, _, noteErr := history.ReadMeta[history.Version](db.store, decidedOnKey)
	later, laterErr := isLater(decidedOn)
	if laterErr != nil && !slices.ContainsFunc(decidedOn.Bases, func(h chunk.Hash) bool { return !db.IsCollected(h) }) {
		later, laterErr = false, nil // it is older than any root that one can go back to
	}
	inRoot := history.NewPast(ctx, db.store, history.Settled(root.Hash))
	later = later || slices.ContainsFunc(slices.Concat(made, decidedOn.Tips), func(t history.Tip) bool { return inRoot.Seq(t.Writer) < t.Seq })
	if !later && cmp.Or(err, noteErr, laterErr, inRoot.Err()) == nil {
		return nil
	}

	for _, t := range made {
		b.Delete(madePrefix + t.Writer.String())
	}
	for _, key := range []string{importLogKey, decidedOnKey, logStartKey, spareCopiesKey, uncheckedRowsKey} {
		b.Delete(key)
	}
	m := db.newImporter(ImportOptions{})
	defer m.close()
	log, err := db.importLog()
	if err != nil || log.root.IsZero() {
		return nil // to lose it is safe
	}
	// A writer of which root has nothing may be a revert's, after which another table may have taken the same ids.
	doubted := slices.ContainsFunc(made, func(t history.Tip) bool { return inRoot.Seq(t.Writer) == 0 })
	entries := m.entries.NewWriter()
	err = log.each(ctx, anyEntry, func(id []byte, e importEntry) error {
		left := importEntry{flags: e.flags & entryRepeat, earlier: unknownRow, variant: e.variant, earlierVariant: e.standingVariant()}
		if doubted {
			left.variant, left.earlierVariant = noFilesVariant, noFilesVariant
		}
		if e.writer == (record.Writer{}) || db.cfg.Signer != nil && HasMark(e.writer, db.cfg.Signer.PublicKey()) {
			left.digest = unknownRow // see takenBack; an older build's import would not be found again
		}
		return entries.Add(id, left.append(nil))
	})
	if err = cmp.Or(err, entries.Close()); err != nil || m.entries.Rows() == 0 {
		return err
	}
	return m.updateLog(ctx, b, record.Dot{})
}
