package importer

import (
	"bytes"
	"context"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// A row that is too large for one edit is the last of its commit, and goes on in a patch at the start of each of the next.

// The seams of a commit are its first and last edit, as far as they may be parts of such a row.
type seams struct {
	patched   []byte // the id of its first patch
	id, entry []byte // of its last other edit, which waits to be added
}

// addSeams adds the entries that wait. That of a large row is of all its parts.
func (im *Importer) addSeams(ctx context.Context, commits []core.Logged, ends []seams, fields []fieldSet, w *extsort.Writer) error {
	next := map[chunk.Hash]int{}
	for i, c := range commits {
		if c.Kind == history.Import && ends[i].patched != nil {
			next[c.Parent.Tip(c.Dot.Writer).Hash] = i
		}
	}
	for i, end := range ends {
		if end.entry == nil {
			continue
		}
		parts := []history.Tip{commits[i].Tip()}
		for j, ok := next[commits[i].Hash]; ok && bytes.Equal(ends[j].patched, end.id); j, ok = next[commits[j].Hash] {
			parts = append(parts, commits[j].Tip())
		}
		if len(parts) > 1 {
			row, err := im.readWholeRow(ctx, end.id, parts)
			if err != nil {
				return err
			}
			fields[i].addAll(row.Fields)
			end.entry = appendEntry(nil, i, row.Op, appendFingerprintOf(nil, row))
		}
		if err := w.Add(end.id, end.entry); err != nil {
			return err
		}
	}
	return nil
}

// readWholeRow undoes record.Edit.Split.
func (im *Importer) readWholeRow(ctx context.Context, id []byte, parts []history.Tip) (row record.Edit, err error) {
	row.ID = id
	for i := 0; i < len(parts) && err == nil; i++ {
		before := row.Fields
		_, err = im.db.Commits.ReadCommit(ctx, parts[i], func(e record.Edit) error {
			if !bytes.Equal(e.ID, id) {
				return nil
			}
			if row.Fields = slices.Concat(before, e.Plain()); i == 0 {
				row.Op = e.Op
			}
			return nil
		})
	}
	return row, err
}
