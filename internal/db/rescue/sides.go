package rescue

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/head"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// A file without headers lists edits by record, as a list of pending records does, and as pending --edits did up to
// folder version 5. One commit has one parent and one value for a field, so an edit that needs another commit names a
// side. Each side becomes a commit without a header, as the lines were worked out for the rule of such commits.

// A side says how an edit must be made again. It is the first key of the edit's line.
type side struct {
	Side int    `json:"side"`           // edits of different sides are concurrent
	Root string `json:"root,omitempty"` // that it was made on, if that is not the head's base
	// After is set for a delete that had seen the plain lines and the lower sides. It is committed on top of them,
	// as a tombstone keeps their values.
	After bool `json:"after,omitempty"`
	// Import is set for a put that is an import's. It has the writers whose values that replaces, in hex.
	Import *string `json:"import,omitempty"`
	// Credit is that of the edit's commit.
	Credit credit.Credit `json:"credit,omitzero"`
}

// maxSides bounds the commits of one such file.
const maxSides = 1024

func importSide(e view.PendingEdit) side {
	digits := ""
	_, writers := record.CutReplaced(e.Fields)
	for _, w := range writers {
		digits += w.String()
	}
	return side{Import: &digits, Credit: e.Credit}
}

func (s side) line(e record.Edit) []byte {
	how, _ := json.Marshal(s)
	return withKey(how, e.AppendJSON(nil))
}

// compare puts a side that comes after the lower ones before the others of its number, which it has not seen.
func (s side) compare(o side) int {
	rank := func(s side) int {
		if s.After {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(s.Side, o.Side), cmp.Compare(rank(s), rank(o)), cmp.Compare(s.Root, o.Root),
		cmp.Compare(s.Credit.String(), o.Credit.String()))
}

// sides gathers those lines of a commit's input that name one.
type sides struct {
	in      *lineReader
	edits   *extsort.Set // a side's index, and an id → the edit
	sorter  *extsort.Writer
	indexes map[side]uint32
	parser  record.Parser
}

func (s *sides) close() {
	if s.edits != nil {
		_ = s.sorter.Close() // its rows are not wanted
		s.edits.Close()
	}
}

// take reads a line that starts with keyPrefix.
func (s *sides) take(space *extsort.Space, line []byte) error {
	how, e, err := s.parse(line)
	if err != nil {
		return s.in.bad(err)
	}
	if s.edits == nil {
		s.edits, s.indexes = space.NewSet(), map[side]uint32{}
		s.sorter = s.edits.NewWriter()
	}
	at, known := s.indexes[how]
	if !known {
		if at = uint32(len(s.indexes)); at == maxSides {
			return s.in.bad(fmt.Errorf("a rescue may have at most %d sides; print it again with pending --edits", maxSides))
		}
		s.indexes[how] = at
	}
	return s.sorter.Add(append(binary.BigEndian.AppendUint32(nil, at), e.ID...), e.Append(nil))
}

func (s *sides) parse(line []byte) (how side, e record.Edit, err error) {
	switch kindOf(line) {
	case listedLine:
		return how, e, errors.New("this edit can't be made again without its commit; commit the file that pending --edits prints")
	case beginLine, commitLine, endLine:
		return how, e, errors.New("it belongs to a file of pending --edits whose first line is missing, or is not first; " +
			"commit that file whole, and by itself")
	}
	rest := line[len(keyPrefix):]
	d := json.NewDecoder(bytes.NewReader(rest))
	d.DisallowUnknownFields()
	err = d.Decode(&how)
	if rest = bytes.TrimSpace(rest[d.InputOffset():]); err != nil || !bytes.HasPrefix(rest, []byte(",")) {
		return how, e, errors.New(`"rescue" is not as pending --edits writes it`)
	}
	rest[0] = '{'
	if e, err = s.parser.Edit(rest); err != nil {
		return how, e, err
	}
	if how.After && e.Op != record.Delete {
		return how, e, errors.New(`"after" is not as pending --edits writes it`)
	}
	if how.Import != nil {
		e, err = asImport(e, *how.Import)
	}
	how.Import = nil
	return how, e, err
}

func asImport(put record.Edit, digits string) (record.Edit, error) {
	listed, err := hex.DecodeString(digits)
	size := len(record.Writer{})
	if err != nil || len(listed)%size != 0 || len(listed) > size*record.MaxReplaced || put.Op != record.Put {
		return put, errors.New(`"import" is not as pending --edits writes it`)
	}
	var writers []record.Writer
	for w := range slices.Chunk(listed, size) {
		writers = append(writers, record.Writer(w))
	}
	put.Op = record.Import
	return put.Replacing(writers...), nil
}

// editsOf returns the edits of one side.
func (s *sides) editsOf(how side) head.Edits {
	return func(f func(record.Edit) error) error {
		at := s.indexes[how]
		it := s.edits.Read(binary.BigEndian.AppendUint32(nil, at), binary.BigEndian.AppendUint32(nil, at+1))
		defer it.Close()
		for last := []byte(nil); it.Next(); last = append(last[:0], it.Key()...) {
			e, err := record.DecodeEdit(it.Value())
			if err == nil && bytes.Equal(it.Key(), last) {
				err = op.BadInput("one side of the rescue has two edits of record %q", e.ID)
			}
			if err == nil {
				err = f(e)
			}
			if err != nil {
				return err
			}
		}
		return it.Err()
	}
}

// commitSides makes a commit of the plain lines and one of each side, all or none. Without a parent all go on the head.
func (c *committer) commitSides(ctx context.Context, plain *atlas.Lines, s *sides) (Result, error) {
	if err := s.sorter.Close(); err != nil {
		return Result{}, err
	}
	on, collected, err := c.resolve(ctx, c.options.Parent)
	if err != nil {
		return Result{}, err
	}
	order, parents := slices.SortedFunc(maps.Keys(s.indexes), side.compare), map[string]history.Version{"": on}
	for _, how := range order {
		if _, done := parents[how.Root]; !done && c.options.Parent == "" {
			parents[how.Root] = on
		} else if !done {
			if parents[how.Root], _, err = c.resolve(ctx, how.Root); err != nil {
				return Result{}, err
			}
		}
		if err := s.editsOf(how)(func(record.Edit) error { return nil }); err != nil { // before the head can move
			return Result{}, err
		}
	}
	folded, err := plain.Fold(ctx, on, collected)
	if err == nil && c.options.Ask {
		err = c.db.Confirm(ctx, c.db.Head(), folded, plain.Len())
	}
	w := sideWriter{script: recovery.NewScript(c.db.Config().Space), time: c.db.Config().Now().UnixMilli()}
	defer w.script.Close()
	if err == nil && plain.Len() > 0 {
		err = w.add(on, false, c.options.Message, folded)
	}
	for _, how := range order {
		message := how.Credit.Message(c.options.Message)
		if err = cmp.Or(err, c.db.MayWrite(message)); err == nil {
			err = w.add(parents[how.Root], how.After, message, s.editsOf(how))
		}
	}
	if err = cmp.Or(err, w.script.Seal()); err != nil {
		return Result{}, err
	}
	return c.replay(ctx, w.script, recovery.ReplayOptions{})
}

// A sideWriter turns sides into the commits of a script.
type sideWriter struct {
	script  *recovery.Script
	time    int64
	earlier history.Version // the commits that a delete may come after
}

func (w *sideWriter) add(on history.Version, after bool, message string, edits head.Edits) error {
	n := w.script.Len()
	tip := history.Tip{Seq: 1}
	binary.BigEndian.PutUint32(tip.Writer[:], uint32(n))
	if tip.Hash = chunk.Sum(tip.Writer[:]); after {
		on = history.Union(on, w.earlier)
	} else {
		w.earlier = history.Union(w.earlier, on.With(tip))
	}
	// A later side has a later time, so that the same value is shown as was aboard.
	commit := history.Commit{Time: w.time + int64(n), Message: message}
	w.script.Add(recovery.Original{Commit: commit, Tip: tip, Parent: on, Anonymous: true})
	return edits(w.script.AddEdit)
}
