// Package classification commits a table of taxa in place of the head's. Package taxa says how that is stored.
package classification

import (
	"bytes"
	"cmp"
	"context"
	"io"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/model/taxa"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// A Result describes an import of taxa.
type Result struct {
	Root chunk.Hash
	Taxa int64 // read
	// Changed counts the names that are new, gone or changed.
	Changed int64
}

// Import reads NDJSON taxa, and commits them as a new edition.
func Import(ctx context.Context, db *atlas.DB, r io.Reader, message string) (result Result, err error) {
	if err := db.MayWrite(message); err != nil {
		return result, err
	}
	entries, edits := db.Config().Space.NewSet(), db.Config().Space.NewSet()
	defer entries.Close()
	defer edits.Close()
	edition := taxa.NewEdition()
	if result.Taxa, err = read(ctx, r, edition, entries); err != nil {
		return result, err
	}
	defer db.Work()()
	current, release := db.HoldHead()
	defer release()
	if result.Changed, err = replace(ctx, db, current, edition, entries, edits); err != nil {
		return result, err
	}
	entries.Close()
	commits, err := db.Write(ctx, head.Command{
		Parent: current, Writer: head.TaxaWriter, Header: history.Header{Kind: history.Edit},
		Message: cmp.Or(message, "Import a classification"), Edits: editsIn(edits),
		DraftOptions: head.DraftOptions{InParts: true, Count: edits.Rows()},
	})
	if err == nil {
		result.Root = commits[len(commits)-1].Hash
	}
	return result, err
}

// read adds the fields of each entry of a table to a set, by id, and returns the number of taxa.
func read(ctx context.Context, r io.Reader, edition taxa.Edition, entries *extsort.Set) (int64, error) {
	table, err := taxa.Read(ctx, r)
	if err != nil {
		return 0, err
	}
	w := entries.NewWriter()
	err = table.Entries(edition, func(e record.Edit) error { return w.Add(e.ID, e.Fields) })
	return int64(table.Len()), cmp.Or(err, w.Close())
}

// replace adds to edits all the entries of an edition, and drops those that only head has. It counts the names that are
// new, gone or changed.
func replace(ctx context.Context, db *atlas.DB, head history.Version, edition taxa.Edition,
	entries, edits *extsort.Set) (changed int64, _ error) {
	it, w := entries.Read(nil, nil), edits.NewWriter()
	defer it.Close()
	var old taxa.Edition
	add := func(id, fields []byte, was record.State) {
		if string(id) == taxa.EditionID {
			old = taxa.EditionIn(was)
		} else if !old.Agrees(was, fields) {
			changed++
		}
		if fields == nil {
			fields = edition.Dropping(was)
		}
		_ = w.Add(id, fields) // a writer's failure sticks
	}
	more := it.Next()
	addBefore := func(id []byte) {
		for ; more && (id == nil || bytes.Compare(it.Key(), id) < 0); more = it.Next() {
			add(it.Key(), it.Value(), nil)
		}
	}
	err := db.Views.EachTaxon(ctx, head, func(id []byte, s record.State) error {
		if addBefore(id); more && bytes.Equal(it.Key(), id) {
			add(id, it.Value(), s)
			more = it.Next()
		} else {
			add(id, nil, s)
		}
		return nil
	})
	if err == nil {
		addBefore(nil)
	}
	return changed, cmp.Or(err, it.Err(), w.Close())
}

func editsIn(set *extsort.Set) head.Edits {
	return func(f func(record.Edit) error) (err error) {
		it := set.Read(nil, nil)
		defer it.Close()
		for err == nil && it.Next() {
			e := record.Edit{Op: record.Put, ID: it.Key(), Fields: it.Value()}
			if e.Fields == nil {
				e.Op = record.Delete
			}
			err = f(e)
		}
		return cmp.Or(err, it.Err())
	}
}
