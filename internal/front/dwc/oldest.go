package dwc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/base/op"
)

// The oldest builds gave a row its event's date even if it had a year, month and day of its own. An id that
// --id-columns makes of a date was then another, so a file that they imported would now double its records.

// maxRenamed bounds the bytes of the rows that are kept at a time to find that out.
const maxRenamed = 8 << 20

// renamed holds some rows whose ids have changed in that way, as NDJSON.
type renamed struct {
	was, is []byte
	rows    int64
	example string // the first id that was

	checkRows func() error // calls check
	later     bool         // other rows have been checked before these
	blind     bool         // and some of them were out of reach
	err       error
}

// flush checks the rows, and makes room for more. It returns the first failure so far.
func (k *renamed) flush() error {
	if k.err == nil {
		k.err = k.checkRows()
	}
	k.was, k.is, k.rows, k.example, k.later = nil, nil, 0, "", true
	return k.err
}

// namesADate reports whether ids are made of a field that goes with an event's date.
func (o Options) namesADate() bool {
	return slices.ContainsFunc(o.IDColumns, func(name string) bool { return groupOf(standardName(name)) == dateGroup })
}

// readsNoPart has inherit pass over a row's own year, month and day.
func readsNoPart(string) (int, error) { return 0, strconv.ErrSyntax }

// noteRenamed keeps the row that has just been written, if it had another id.
func (rw *recordWriter) noteRenamed(r row, id string) {
	k := rw.ids.options.renamed
	if r.oldest == nil || r.fields.text(idField) != "" || k.err != nil || len(k.was) > maxRenamed && k.flush() != nil {
		return
	}
	if date := rw.ids.options.madeDate(r.oldest, rw.sum.Format, strconv.Atoi); date != "" {
		r.oldest = r.oldest.set("eventDate", quoted(date))
	}
	ids := rw.ids
	ids.sum, ids.found = new(Summary), map[string]bool{}
	was, err := ids.make(row{fields: r.oldest, misread: r.misread}, "")
	if err != nil {
		return // they refused the file
	}
	is, _ := ids.make(r, "")
	differs := was != is
	// A zero keeps these apart from the ids of this import while they are numbered.
	if was = ids.options.IDPrefix + ids.unique("\x00" + was)[1:]; differs {
		k.was = append(r.oldest.set(idField, quoted(toUTF8(was))).appendJSON(k.was), '\n')
		k.is = append(r.fields.set(idField, quoted(toUTF8(id))).appendJSON(k.is), '\n')
		k.rows, k.example = k.rows+1, cmp.Or(k.example, was)
	}
}

// check refuses a file whose rows have been imported under the ids that they had, and under no others. It asks by dry
// runs, which also go by what this folder has imported, and so tell at sea too.
func (k *renamed) check(ctx context.Context, db tidewater.DB) (err error) {
	if k.rows == 0 {
		return nil
	}
	if k.blind { // peers have been waited for already
		ctx = op.Within(ctx, 100*time.Millisecond)
	}
	try := func(rows []byte, replace bool) tidewater.ImportResult {
		res, failed := db.Import(ctx, bytes.NewReader(rows), tidewater.ImportOptions{DryRun: true, Replace: replace})
		if !errors.Is(failed, op.ErrBadInput) { // as of an id that is another member's
			err = errors.Join(err, failed)
		}
		return res
	}
	unchanged := func(res tidewater.ImportResult) bool { return res.ImportCounts != nil && res.Unchanged > 0 }
	imported := func(rows []byte, res tidewater.ImportResult) bool {
		if res.ImportCounts != nil || res.Unchecked == res.Records {
			return unchanged(res)
		}
		// There are no counts if some records are out of reach. Replace takes no row on the word of the folder's log.
		return unchanged(try(rows[:bytes.IndexByte(rows, '\n')], false)) || try(rows, true).Unchecked > res.Unchecked
	}
	// Rows that have all changed since show in the dates of their records. There are no counts if those are another member's, or out of reach.
	changed := func(res tidewater.ImportResult) bool {
		if res.Unchecked > 0 || res.ImportCounts != nil && res.Changed == 0 {
			return false
		}
		now := try(k.is, true)
		return now.ImportCounts != nil && now.New == k.rows && k.hasRecord(ctx, db)
	}
	was := try(k.was, false)
	k.blind = k.blind || was.Unchecked > 0
	if was.Unchecked == 0 && (was.ImportCounts == nil || was.New < k.rows) { // each row is judged by itself, as others may have been imported since
		if rows := k.stranded(ctx, db); len(rows) > 0 { // the folder's log may leave them out all the same
			if now := try(rows, false); now.Unchecked == 0 && (now.ImportCounts == nil || now.New > 0) {
				return cmp.Or(err, k.refusal())
			}
		}
	}
	if k.later { // the file as a whole goes by its first rows
		return err
	}
	found := imported(k.was, was) || changed(was)
	if !found && was.Unchecked == 0 || imported(k.is, try(k.is, false)) {
		return err
	} else if !found {
		return cmp.Or(err, k.checkAtSea(ctx, db))
	}
	// That log goes on holding a row whose record has been deleted.
	if now := try(k.was, true); err != nil || now.ImportCounts != nil && now.New == k.rows {
		return err
	}
	return k.refusal()
}

func (k *renamed) refusal() error {
	return op.BadInput("an older build has imported these rows with their event's date in their ids, as in %q, in place of their own. "+
		"They would be there twice, so nothing was imported; revert that import, or delete the records of the rows that have a date of their own, and import again", k.example)
}

// checkAtSea refuses rows whose old ids are out of reach, unless the first has a record under its new one.
// The dry runs have waited for peers already, so this leaves them next to no time.
func (k *renamed) checkAtSea(ctx context.Context, db tidewater.DB) error {
	if _, err := db.Get(op.Within(ctx, 100*time.Millisecond), gjson.GetBytes(k.is, idField).Str, ""); err == nil {
		return nil
	}
	return op.Unreachable("an older build would have put these rows' event's date into their ids, as in %q, in place of their own. "+
		"Whether it has imported them can't be checked, so nothing was imported; import them with a station in reach or, "+
		"if they are new to the atlas, make their ids of other columns, such as year, month and day", k.example)
}

// hasRecord reports whether one of the rows has a record under the id that it had, with both its own date and its event's.
func (k *renamed) hasRecord(ctx context.Context, db tidewater.DB) bool {
	for row := range bytes.Lines(k.was) {
		if r, err := db.Get(ctx, gjson.GetBytes(row, idField).Str, ""); err == nil && dates(r.Doc) == dates(row) {
			return true
		} else if err != nil && !errors.Is(err, tidewater.ErrNotFound) {
			break
		}
	}
	return false
}

func dates(doc []byte) string { return gjson.GetBytes(doc, "[eventDate,year,month,day]").Raw }

// stranded returns, under their new ids, the rows that have such a record and none under the new id. It stops at the first that is out of reach.
func (k *renamed) stranded(ctx context.Context, db tidewater.DB) (rows []byte) {
	is := slices.Collect(bytes.Lines(k.is))
	for i, was := range slices.Collect(bytes.Lines(k.was)) {
		r, err := db.Get(ctx, gjson.GetBytes(was, idField).Str, "")
		if err == nil && dates(r.Doc) == dates(was) {
			if _, err = db.Get(ctx, gjson.GetBytes(is[i], idField).Str, ""); errors.Is(err, tidewater.ErrNotFound) {
				rows = append(rows, is[i]...)
			}
		}
		if err != nil && !errors.Is(err, tidewater.ErrNotFound) {
			break
		}
	}
	return rows
}
