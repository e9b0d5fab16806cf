package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// addTimeout is how long Add waits to learn whether the id is taken. A person is waiting, and it is safe not to know.
const addTimeout = time.Second

// Add commits one line, the put of a record that is new. It refuses an id whose record it can see.
//
// It writes an import that lists no writer, but for one that has just deleted that id. That removes nothing else: if the id
// is taken after all, the other record's values become conflicts, and a revert can withdraw the edit at sea.
// The commit is an ordinary one, and not in the ledger.
func Add(ctx context.Context, db *atlas.DB, line io.Reader, message string) (root chunk.Hash, err error) {
	e, err := readOnePut(line)
	if err != nil {
		return root, err
	}
	if err := cmp.Or(db.MayWrite(message), db.Config().AwaitHead(ctx)); err != nil {
		return root, err
	}
	defer db.Work()()
	current, release := db.HoldHead()
	defer release()
	state, err := db.Views.Get(op.Within(ctx, addTimeout), current, string(e.ID))
	switch {
	case err != nil && !errors.Is(err, op.ErrUnreachable):
		return root, err
	case state.Live():
		return root, op.BadInput("there is already a record %q, so nothing was added; edit that one, or give this one another id", e.ID)
	case err != nil: // the id may be that of a row which was deleted at sea
		deleters, err := db.Views.Deleters(core.Offline(ctx), current, e.ID)
		if err != nil && !errors.Is(err, op.ErrUnreachable) {
			return root, err
		}
		e.Op = record.Import
		e = e.Replacing(deleters...)
	case state == nil: // a deleted record gets a put, as an import would conflict with the delete
		e.Op = record.Import
	}
	commits, err := db.Write(ctx, head.Command{
		Parent: current, Header: history.Header{Kind: history.Edit}, Message: message,
		Edits: func(f func(record.Edit) error) error { return f(e) },
	})
	if err != nil {
		return root, err
	}
	return commits[0].Hash, nil
}

func readOnePut(r io.Reader) (record.Edit, error) {
	const most = 2 * record.MaxSize // with room for whitespace
	line, err := io.ReadAll(io.LimitReader(r, most))
	if err != nil {
		return record.Edit{}, err
	}
	if line = bytes.TrimSpace(line); bytes.IndexByte(line, '\n') < 0 {
		if e, err := new(record.Parser).Edit(line); err != nil || e.Op == record.Put {
			return e, err
		}
	}
	return record.Edit{}, op.BadInput(`adding a record takes one edit, such as {"op":"put","doc":{"occurrenceID":"a"}}`)
}
