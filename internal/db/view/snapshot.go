package view

import (
	"context"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A Snapshot reads records by id at one version, which it keeps from being collected. It is safe for concurrent use
// until it is closed.
type Snapshot struct{ view *View }

// SnapshotOptions say how much of a state is wanted. The less that is, the more records are in reach at sea.
type SnapshotOptions struct {
	// Conflicts asks for what a pending import has displaced.
	Conflicts bool
	// UnderRows asks for that only where it takes no call from a boat. A commit acts on the same.
	UnderRows bool
	// Tombstones asks for the fields of a record that a pending commit has deleted.
	Tombstones bool
	// AsAboard takes a row that was deleted by itself for no record, unless the store holds what lies under it.
	AsAboard bool
}

// Snapshot opens a version.
func (db *Reader) Snapshot(ctx context.Context, version history.Version, o SnapshotOptions) (*Snapshot, error) {
	v, err := db.Open(ctx, version)
	if err != nil {
		return nil, err
	}
	return o.apply(v), nil
}

// With returns the same version, read in another way. Only the first of them is to be closed.
func (s *Snapshot) With(o SnapshotOptions) *Snapshot {
	v := *s.view
	v.releases = nil
	return o.apply(&v)
}

// Omit has the records read as if some writers' commits above the base had no edits, each from the given number on. Others
// may build on those, so no version need ever have had such records. Call it before any read.
func (s *Snapshot) Omit(from map[record.Writer]uint64) {
	if s.view.batch != nil && len(from) > 0 {
		s.view.batch = s.view.batch.Without(from)
	}
}

func (o SnapshotOptions) apply(v *View) *Snapshot {
	v.asAboard, v.UnderRows = o.AsAboard, o.UnderRows
	if v.conflicts, v.Piecemeal, v.Tombstones = o.Conflicts, true, nil; o.Tombstones {
		v.Tombstones = []prolly.Selector{prolly.Spans{{}}}
	}
	return &Snapshot{v}
}

// Close lets go of the version.
func (s *Snapshot) Close() { s.view.Close() }

// States returns the states of the documents with the given keys, which must ascend: nil for one that was never
// written. It fetches what the store lacks. Call it through [InPieces] or [EachKeys], as it refuses to hold too much.
func (s *Snapshot) States(ctx context.Context, keys prolly.Keys) (states []record.State, err error) {
	err = s.view.db.Doubting(ctx, func(ctx context.Context) (err error) {
		states, err = s.view.States(ctx, keys)
		return err
	})
	return states, err
}

// HeldStates is States for a store that may lack some of the records. It fetches nothing, and says which it could read.
func (s *Snapshot) HeldStates(ctx context.Context, keys prolly.Keys) (states []record.State, held []bool, err error) {
	return s.view.HeldStates(ctx, keys)
}

// Visit is States in bounded memory. It passes f, in no order, the state of each keys[i] that was ever written, which
// is valid during the call.
func (s *Snapshot) Visit(ctx context.Context, keys prolly.Keys, f func(i int, state record.State)) error {
	return s.view.Visit(ctx, keys, f)
}

// EachShare passes f the shares of one record, crowded or not, in bounded memory. Each is valid during its call.
func (s *Snapshot) EachShare(ctx context.Context, key []byte, f func(record.Share) error) error {
	return s.view.WithCrowd(ctx, key, func(c *settle.Crowd) error { return c.Each(f) })
}

// Edited reports which of the documents have pending edits. It reads no state.
func (s *Snapshot) Edited(keys prolly.Keys) ([]bool, error) {
	found, at := make([]bool, len(keys)), 0
	if len(keys) == 0 {
		return found, nil
	}
	return found, s.view.EachEdited(keys, func(batch []Edited) error {
		for _, e := range batch {
			for string(keys[at]) != string(e.key) {
				at++
			}
			found[at] = true
		}
		return nil
	})
}
