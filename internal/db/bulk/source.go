package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A row of an export names its source: the root that it was read from. A cell that is as it was there, and differs from
// the head, would undo an edit that the sheet never showed. That may be meant or not, so the user is asked to name a parent.

const sourceStart, sourceEnd = `{"_root":"`, `",`

// AppendSource opens a row's object with its source. It appends nothing if root is no hash.
func AppendSource(dst []byte, root string) []byte {
	if _, err := chunk.ParseHash(root); err != nil {
		return dst
	}
	return append(dst, sourceStart+root+sourceEnd...)
}

func cutSource(line []byte) (source, row []byte) {
	if rest, ok := bytes.CutPrefix(line, []byte(sourceStart)); ok {
		source, rest, _ = bytes.Cut(rest, []byte(sourceEnd))
		if _, err := chunk.ParseHash(string(source)); err == nil {
			return source, append([]byte("{"), rest...)
		}
	}
	return nil, line
}

// patches are those that the rows of one source make, in order of their keys.
type patches struct {
	keys   prolly.Keys
	fields [][]byte
}

// checkAgainst refuses patches that bring back a value of their source.
func (p patches) checkAgainst(ctx context.Context, db *atlas.DB, source string, head chunk.Hash) error {
	var undoes error
	err := eachStateAt(ctx, db, source, p.keys, func(i int, state record.State) {
		for it := record.Iterate(p.fields[i]); undoes == nil && it.Next(); {
			if sameValue(it.Value, state.Lookup(it.Name), true) {
				undoes = op.BadInput("%q of record %q has been edited since the file was exported, and the file would undo that, so nothing "+
					"was changed; give --root %.12s to write only what was changed in the file, or --root %.12s to write all its values",
					it.Name.String(), index.ID(p.keys[i]), source, head.String())
			}
		}
	})
	if errors.Is(err, op.ErrBadInput) { // it is an export of another atlas
		return nil
	} else if err != nil {
		return fmt.Errorf("the file was exported at root %.12s, which must be read to spare later edits, unless you give --root %.12s "+
			"to write all its values: %w", source, head.String(), err)
	}
	return undoes
}

// eachStateAt passes f the state of each keys[i] at a root. It reads in pieces of its own, as its caller has emitted
// edits by now, and must not be tried again.
func eachStateAt(ctx context.Context, db *atlas.DB, name string, keys prolly.Keys, f func(i int, state record.State)) error {
	ctx = fetch.AsBestEffort(ctx, nil)
	root, release, err := db.ResolveToRead(ctx, name)
	defer release()
	if err != nil {
		return err
	}
	snapshot, err := db.Snapshot(ctx, root.Version, atlas.SnapshotOptions{})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	done := 0
	return atlas.InPieces(keys, func(keys prolly.Keys) error {
		states, err := snapshot.States(ctx, keys)
		for _, state := range states {
			f(done, state)
			done++
		}
		return err
	})
}
