// Package importertest writes commits as older builds did, for the tests of what imports make of them.
package importertest

import (
	"context"
	"testing"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/record"
)

// OldCommit commits edits on the head, without a header. With a marked writer, that is an older build's import.
func OldCommit(t testing.TB, db *atlas.DB, writer head.WriterChoice, edits ...record.Edit) core.Logged {
	t.Helper()
	commits, err := db.Write(context.Background(), head.Command{Parent: db.Head(), Writer: writer, Edits: func(f func(record.Edit) error) error {
		for _, e := range edits {
			if err := f(e); err != nil {
				return err
			}
		}
		return nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	return commits[0]
}
