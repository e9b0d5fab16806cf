package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// importsPrefix starts the package's one key in the store's metadata. It holds the commits that this folder has made of one
// file of one export, oldest first. Without it they count as anybody's later edits, which stay, as another copy's do.
const importsPrefix = "sheet-imports/"

// copyOf names one file of an export.
func copyOf(export, file string) string {
	return export + fmt.Sprintf("/%x", xxh3.HashString128(file).Bytes())
}

// maxNoted is how many of those commits are remembered for each file.
const maxNoted = 200

// noteImport remembers a sheet's commit. That is saved already, so a failure here is not the command's.
func noteImport(ctx context.Context, db *atlas.DB, exports []string, file string, parent history.Version, root chunk.Hash) {
	named, err := db.Roots.Resolve(core.Offline(context.WithoutCancel(ctx)), root.String())
	at := slices.IndexFunc(named.Version.Tips, func(t history.Tip) bool { return t.Seq > parent.Seq(t.Writer) })
	if err != nil || at < 0 {
		return
	}
	tip := named.Version.Tips[at]
	var b chunk.Batch
	for _, export := range exports {
		noted, _, _ := history.ReadMeta[[]history.Stretch](db.Store(), importsPrefix+copyOf(export, file))
		noted = append(noted[max(len(noted)+1-maxNoted, 0):], history.Stretch{Writer: tip.Writer, From: tip.Seq, To: tip.Seq})
		b.Set(importsPrefix+copyOf(export, file), history.Marshal(noted))
	}
	if db.Store().Apply(&b) == nil {
		_ = db.Store().Sync()
	}
}

// earlierImports has the edits of those commits. It must be closed.
type earlierImports struct {
	edits   *extsort.Set // a document's key → its commit's place in origins, in two bytes, and the fields
	origins []record.Dot
}

// An ownEdit is what one of them wrote to one record.
type ownEdit struct {
	origin record.Dot
	fields []byte
}

func (x *earlierImports) load(ctx context.Context, db *atlas.DB, exports []chunk.Hash, file string) error {
	var commits []history.Stretch
	for _, export := range exports {
		noted, _, err := history.ReadMeta[[]history.Stretch](db.Store(), importsPrefix+copyOf(export.String(), file))
		if err != nil {
			return err
		}
		commits = append(commits, noted...)
	}
	if len(commits) == 0 {
		return nil
	}
	x.edits, x.origins = db.Config().Space.NewSet(), make([]record.Dot, len(commits))
	w := x.edits.NewWriter()
	reach := op.Within(fetch.AsBestEffort(ctx, nil), atlas.LookupTimeout)
	for i := range commits {
		err := blame.EachEdit(reach, db, commits[i:i+1], func(run history.Info, d record.Dot, e record.Edit) error {
			x.origins[i] = run.Origin(d)
			return w.Add(index.DocKey(nil, e.ID), append([]byte{byte(i >> 8), byte(i)}, e.Plain()...))
		})
		if errors.Is(err, op.ErrUnreachable) { // or a repair has given it up
			reach = core.Offline(reach)
		} else if err != nil {
			return cmp.Or(err, w.Close())
		}
	}
	return w.Close()
}

// of returns the edits of one record, oldest first.
func (x *earlierImports) of(key []byte) (edits []ownEdit, err error) {
	if x.edits == nil || !x.edits.MayHave(key) {
		return nil, nil
	}
	it := x.edits.Read(key, append(slices.Clip(key), 0))
	defer it.Close()
	var rows [][]byte
	for it.Next() {
		rows = append(rows, bytes.Clone(it.Value()))
	}
	slices.SortFunc(rows, bytes.Compare)
	for _, row := range rows {
		edits = append(edits, ownEdit{x.origins[int(row[0])<<8|int(row[1])], row[2:]})
	}
	return edits, it.Err()
}

func (x *earlierImports) close() {
	if x.edits != nil {
		x.edits.Close()
	}
}
