package dwc

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
)

// A credit belongs to a commit. So an export as NDJSON says in a file beside it which records have which, and it is
// restored by one import for each. See journal/a-backup-of-the-records.md.

// OriginsSuffix makes the name of that file. export.Answer.WriteOrigins has its form.
const OriginsSuffix = ".origins"

// A backup is such an export's lines, by origin. It must be closed.
type backup struct {
	origins  []tidewater.Origin
	originOf *scratch.Map // by id
	listsIDs bool
	lines    scratch.Spool
	extents  [][][2]int64 // by origin, the offsets and sizes of its lines
}

func importBackup(ctx context.Context, db tidewater.DB, path string, how tidewater.ImportOptions, o Options) (Result, error) {
	b := &backup{originOf: scratch.NewMap(scratch.DefaultMemory)}
	defer b.originOf.Close()
	defer b.lines.Close()
	if err := b.readOrigins(path + OriginsSuffix); err != nil {
		return Result{}, err
	}
	if o.origin = new(tidewater.Origin); len(b.origins) == 1 {
		o.origin = &b.origins[0]
		if b.listsIDs { // the file may have been written over since, and its records have another licence
			if err := b.eachLine(ctx, path, func(int, []byte) error { return nil }); err != nil {
				return Result{}, err
			}
		}
	}
	trial := how
	trial.DryRun = how.DryRun || len(b.origins) > 1 // so that a refusal comes before the first commit
	whole, err := importFile(ctx, db, path, trial, o)
	if err != nil {
		return whole, err
	} else if slices.ContainsFunc(b.origins, func(o tidewater.Origin) bool { return o.Partial }) {
		whole.Summary.note(partialOrigins, path+OriginsSuffix)
	}
	if len(b.origins) == 1 {
		return whole, nil
	} else if err := b.sortLines(ctx, path); err != nil {
		return Result{}, err
	} else if _, err := b.restore(ctx, db, Result{}, trial, o); err != nil { // a part may be refused where the whole is not
		return Result{}, err
	} else if how.DryRun {
		return whole, nil
	}
	whole.Summary.Sample = nil
	return b.restore(ctx, db, whole, how, o)
}

func (b *backup) readOrigins(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return op.BadInput("%w", err)
	}
	defer f.Close()
	return b.parseOrigins(f, path)
}

func (b *backup) parseOrigins(r io.Reader, name string) error {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, rawtable.MaxRow)
	for n := 1; lines.Scan(); n++ {
		var origin tidewater.Origin
		var place uint
		var id string
		if line := lines.Bytes(); bytes.HasPrefix(line, []byte("{")) && json.Unmarshal(line, &origin) == nil {
			b.origins = append(b.origins, origin)
		} else if json.Unmarshal(line, &[]any{&place, &id}) == nil && place < uint(len(b.origins)) {
			b.originOf.Set(id, strconv.Itoa(int(place)))
			b.listsIDs = true
		} else {
			return op.BadInput("%s, line %d is damaged; get a sound copy, or remove that file to give every record all the credits", name, n)
		}
	}
	if lines.Err() != nil || b.origins == nil {
		return op.BadInput("%s is empty or damaged; get a sound copy, or remove that file to give every record all the credits", name)
	}
	return b.originOf.Err
}

// eachLine visits the records with their origins' places. It refuses one that has no origin, as it would lose its licence.
func (b *backup) eachLine(ctx context.Context, path string, visit func(place int, line []byte) error) error {
	src, err := openSource(ctx, path, "", formatNDJSON, nil, nil)
	if err != nil {
		return err
	}
	defer src.Close()
	lines := bufio.NewScanner(rawtable.DecodeBOM(src.in))
	lines.Buffer(nil, rawtable.MaxRow)
	for n := 1; lines.Scan(); n++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		id := gjson.GetBytes(lines.Bytes(), terms.IDField).String()
		place, err := strconv.Atoi(b.originOf.Get(id))
		if err != nil {
			return cmp.Or(b.originOf.Err, op.BadInput("%s, line %d: %[1]s%[3]s doesn't say which data set record %q is of, so nothing was "+
				"imported; import that record by itself, or remove that file to give every record all the credits", path, n, OriginsSuffix, id))
		}
		if err := visit(place, lines.Bytes()); err != nil {
			return err
		}
	}
	return lines.Err()
}

func (b *backup) sortLines(ctx context.Context, path string) error {
	b.extents = make([][][2]int64, len(b.origins))
	var offset int64
	return b.eachLine(ctx, path, func(place int, line []byte) error {
		size, err := fmt.Fprintf(&b.lines, "%s\n", line)
		if err != nil {
			return err
		}
		if own := b.extents[place]; len(own) > 0 && own[len(own)-1][0]+own[len(own)-1][1] == offset {
			own[len(own)-1][1] += int64(size)
		} else {
			b.extents[place] = append(own, [2]int64{offset, int64(size)})
		}
		offset += int64(size)
		return nil
	})
}

// restore imports each origin's lines. Its result has the counts of the whole file's trial, and the last root.
func (b *backup) restore(ctx context.Context, db tidewater.DB, whole Result, how tidewater.ImportOptions, o Options) (Result, error) {
	all, err := b.lines.Reader()
	if err != nil {
		return Result{}, err
	}
	began := false
	for i, extents := range b.extents {
		if extents == nil {
			continue
		}
		o.origin, o.Format, o.Stdin = &b.origins[i], formatNDJSON, &extentReader{all, slices.Clone(extents)}
		part, err := importFile(ctx, db, "-", how, o)
		if err != nil && began {
			return Result{}, fmt.Errorf("some of the data sets are imported; import the file again for the rest: %w", err)
		} else if err != nil {
			return Result{}, err
		}
		whole.Root, whole.Breaches = part.Root, cmp.Or(whole.Breaches, part.Breaches)
		whole.Summary.note(restoredApart, part.Root)
		began = !how.DryRun
	}
	return whole, nil
}

// An extentReader reads some parts of a file in turn.
type extentReader struct {
	file    io.ReaderAt
	extents [][2]int64
}

func (r *extentReader) Read(p []byte) (int, error) {
	if len(r.extents) == 0 {
		return 0, io.EOF
	}
	at := &r.extents[0]
	n, err := r.file.ReadAt(p[:min(int64(len(p)), at[1])], at[0])
	if at[0], at[1] = at[0]+int64(n), at[1]-int64(n); at[1] == 0 {
		r.extents, err = r.extents[1:], nil
	}
	return n, err
}
