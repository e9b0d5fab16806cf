package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// sides are the roots that a sheet is compared with.
type sides struct {
	parent   *side // the head, unless the user has named another
	inParent *history.Past
	exports  []*side // none if the rows are compared with the parent alone
}

type side struct {
	root     chunk.Hash
	version  history.Version
	snapshot *view.Snapshot
	// states is nil for the parent. A collected root is known as such only under the context that has resolved it.
	states func(prolly.Keys) ([]record.State, error)
}

// maxRoots bounds the exports that one sheet may be put together from, as all of them are open at once.
const maxRoots = 100

func (s *sheet) addRoot(root string) error {
	if at, known := slices.BinarySearch(s.roots, root); root != "" && !known {
		if len(s.roots) == maxRoots {
			return fmt.Errorf("the rows are from more than %d exports; import them in parts", maxRoots)
		}
		s.roots = slices.Insert(s.roots, at, root)
	}
	return nil
}

// placeOf returns the index of a row's export. A row that names none is of the first.
func (s *sheet) placeOf(root string) int {
	at, _ := slices.BinarySearch(s.roots, root)
	return at
}

// namesItsExport reports whether the parent that the user has given is a root that the rows name, as a dry run's is.
func (s *sheet) namesItsExport(ctx context.Context) bool {
	if s.Parent == "" || len(s.roots) == 0 {
		return false
	} else if slices.Contains(s.roots, s.Parent) {
		return true
	}
	named, err := s.db.Roots.Resolve(ctx, s.Parent) // if that fails, so does the correction
	return err == nil && slices.Contains(s.roots, named.Hash.String())
}

func (s *sheet) openSides(ctx context.Context, c *correction) error {
	// A pending row may hide a correction that it agrees with, which a sheet with no root must spare.
	snapshot, err := s.db.Views.Snapshot(ctx, c.version, view.SnapshotOptions{UnderRows: len(s.roots) == 0})
	if err != nil {
		return err
	}
	s.sides.parent = &side{root: c.result.Root, version: c.version, snapshot: snapshot}
	s.sides.inParent = history.NewPast(ctx, s.db.Reader(), c.version)
	for i := 0; i < len(s.roots) && c.Parent == ""; i++ {
		export := s.sides.parent
		if s.roots[i] != c.result.Root.String() {
			if export, err = s.openSide(fetch.AsBestEffort(ctx, nil), s.roots[i]); err != nil {
				return s.sides.unreadable(s.roots[i], err)
			}
		}
		s.sides.exports = append(s.sides.exports, export)
	}
	return nil
}

// explain says so if a read has failed because its version is collected. The read may have spent the command's time.
func (s *sheet) explain(ctx context.Context, err error, version history.Version) error {
	ctx, cancel := op.Limit(ctx, atlas.LookupTimeout)
	defer cancel()
	return s.db.Roots.Explain(ctx, err, version)
}

func (s *sheet) openSide(ctx context.Context, name string) (*side, error) {
	root, release, err := s.db.Roots.ResolveToRead(ctx, name)
	defer release() // the snapshot holds it
	if err != nil {
		return nil, err
	}
	snapshot, err := s.db.Views.Snapshot(ctx, root.Version, view.SnapshotOptions{})
	if err != nil {
		return nil, s.explain(ctx, err, root.Version)
	}
	hash, err := chunk.ParseHash(name)
	return &side{hash, root.Version, snapshot, func(keys prolly.Keys) ([]record.State, error) {
		states, err := snapshot.States(ctx, keys)
		return states, s.explain(ctx, err, root.Version)
	}}, err
}

// ErrExportUnread matches the failure of a sheet whose export's root is unknown, collected or out of reach.
var ErrExportUnread = errors.New("nothing was changed")

func (s *sides) unreadable(root string, err error) error {
	if !errors.Is(err, op.ErrBadInput) && !errors.Is(err, op.ErrUnreachable) && !errors.Is(err, core.ErrCollected) {
		return err
	}
	return fmt.Errorf("the file was exported at root %.12s, which must be read to tell your changes from later edits, so %w; "+
		"try with a station in reach, or make the changes in a new export, or give --root %.12s to write every value that "+
		"differs from the head's, even over later edits: %w", root, ErrExportUnread, s.parent.root.String(), err)
}

var errBehind = errors.New("the file was exported with edits that this folder doesn't have yet")

// checkHeld refuses an entry whose export is ahead of the parent, so that what differs is no later edit.
func (s *sides) checkHeld(e *entry) error {
	held := true
	if e.was.Live() {
		e.was.Dots(func(d record.Dot) { held = held && s.inParent.Has(d) })
	}
	if err := s.inParent.Err(); held || err != nil {
		return err
	}
	return op.BadInput("%w, as of record %q, so nothing was changed; run sync and import it again, or give --root %.12s to commit on its root",
		errBehind, e.id, cmp.Or(e.root, s.exports[0].root.String()))
}

func (s *sides) roots() (roots []chunk.Hash) {
	for _, export := range s.exports {
		roots = append(roots, export.root)
	}
	return roots
}

func (s *sides) close() {
	for _, export := range s.exports {
		if export != s.parent {
			export.snapshot.Close()
		}
	}
	if s.parent != nil {
		s.parent.snapshot.Close()
	}
}

// eachEntry passes f, in order, the entry of each record that has a key in a set.
func (s *sheet) eachEntry(ctx context.Context, set *extsort.Set, f func(*entry) error) error {
	var done int64
	return view.EachKeys(set, func(keys prolly.Keys) error {
		was, now, err := s.states(ctx, keys) // the only step that can have the batch tried again
		if err != nil {
			return err
		}
		err = s.eachGroup(keys, func(i int, sorted [][]byte) error {
			e, err := s.newEntry(keys[i], sorted, was[i], now[i])
			if err != nil {
				return err
			}
			return f(e)
		})
		done += int64(len(keys))
		op.Report(ctx, op.Progress{Stage: "comparing", Unit: "records", Done: done, Total: set.Rows()})
		return cmp.Or(err, context.Cause(ctx))
	})
}

// eachGroup passes f the lines of each keys[i].
func (s *sheet) eachGroup(keys prolly.Keys, f func(i int, sorted [][]byte) error) error {
	it := s.in.Rows().Read(keys[0], nil)
	defer it.Close()
	groups := settle.NewGroups(it)
	for i := 0; i < len(keys); {
		key, more := groups.Peek()
		if !more {
			return cmp.Or(it.Err(), fmt.Errorf("the sorted rows lack record %q", index.ID(keys[i])))
		}
		wanted := bytes.Equal(key, keys[i])
		if _, sorted := groups.Take(); wanted {
			if err := f(i, sorted); err != nil {
				return err
			}
			i++
		}
	}
	return it.Err()
}

// states returns each record as its row has shown it, and as the parent has it.
func (s *sheet) states(ctx context.Context, keys prolly.Keys) (was, now []record.State, err error) {
	if now, err = s.sides.parent.snapshot.States(ctx, keys); err != nil || len(s.sides.exports) == 0 {
		return now, now, err
	}
	places, added := make([][]int, len(s.roots)), make([]bool, len(keys))
	err = s.eachGroup(keys, func(i int, sorted [][]byte) error {
		root := rootOf(slices.MaxFunc(sorted, func(a, b []byte) int { return bytes.Compare(rootOf(a), rootOf(b)) }))
		if added[i] = len(root) == 0; added[i] && len(s.roots) > 1 {
			return op.BadInput("the row of record %q names no _root, and the others name several, so nothing was changed; "+
				"give it that of its export, or import it by itself", index.ID(keys[i]))
		}
		at := s.placeOf(string(root))
		places[at] = append(places[at], i)
		return nil
	})
	was = slices.Clone(now)
	for at, export := range s.sides.exports {
		if err != nil || export == s.sides.parent {
			continue
		}
		some := make(prolly.Keys, len(places[at]))
		for n, i := range places[at] {
			some[n] = keys[i]
		}
		states, failed := export.states(some)
		if failed != nil {
			return nil, nil, s.sides.unreadable(export.root.String(), failed)
		}
		for n, i := range places[at] {
			if states[n].Live() || !added[i] { // else somebody has added a row for a newer record
				was[i] = states[n]
			}
		}
	}
	return was, now, err
}
