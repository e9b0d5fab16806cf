package chunk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewater/internal/base/wire"
)

// A Batch is a list of changes to metadata. The zero value is empty.
type Batch struct{ body []byte }

const (
	opDelete = 0
	opSet    = 1
)

// Set gives key a copy of value.
func (b *Batch) Set(key string, value []byte) {
	b.body = wire.AppendBytes(wire.AppendBytes(append(b.body, opSet), key), value)
}

// Delete removes key, if it is set.
func (b *Batch) Delete(key string) { b.body = wire.AppendBytes(append(b.body, opDelete), key) }

// A change sets a name or, if value is nil, deletes it.
type change struct {
	name  string
	value []byte
}

func decodeBatch(body []byte) ([]change, error) {
	var changes []change
	r := wire.NewReader(body)
	for r.Len() > 0 {
		op, c := r.Byte(), change{name: string(r.Bytes())}
		if op == opSet {
			c.value = append([]byte{}, r.Bytes()...)
		} else if op != opDelete {
			r.Fail()
		}
		changes = append(changes, c)
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return changes, nil
}

// Apply makes b's changes, all or none. They are visible at once and durable
// after Sync, and never survive a crash without the chunks put before them.
func (s *Store) Apply(b *Batch) error {
	return s.shared(func() error {
		if err := s.checkpointIfDue(); err != nil {
			return err
		}
		return s.apply(b, false, func(changes []change) error {
			for _, c := range changes {
				delete(s.before, c.name) // a Save that fails must not undo this
			}
			return nil
		})
	})
}

// ApplyToRead is Apply for a few notes that a read can't do without. On a full disk they wait in memory, however much else does.
func (s *Store) ApplyToRead(b *Batch) error {
	if err := s.Apply(b); !errors.Is(err, ErrDiskFull) {
		return err
	}
	return s.InMemory(func() error { return s.Apply(b) })
}

// Save is Apply and Sync, but takes b's changes back if they can't be made durable. It also outlives a lost sector.
// A crash just then may still keep them, all or none. Two Saves of one key must not overlap.
func (s *Store) Save(b *Batch) error {
	var applied []change
	var at position
	err := s.shared(func() error {
		s.makeRoom(0)
		if err := s.checkpointIfDue(); err != nil {
			return err
		}
		return s.apply(b, true, func(changes []change) (err error) {
			before := map[string][]byte{}
			for _, c := range changes {
				if before[c.name], err = s.index.meta(c.name); err != nil {
					return err
				}
			}
			maps.Copy(s.before, before)
			applied, at = changes, s.out.end()
			return nil
		})
	})
	if err != nil {
		return err
	}
	err = s.Sync()
	_ = s.shared(func() error { s.endSave(applied, err != nil); return nil }) // it fails only once the store is closed
	// If it can be helped, what failed must not come back after a restart.
	if err != nil && s.Sync() != nil && len(applied) > 0 && s.out.mayHaveWritten(at) {
		s.noteDoubt(at)
		return InDoubt(err)
	}
	return err
}

// InDoubt adds to the error of a write that it could not be taken back either.
func InDoubt(err error) error {
	return fmt.Errorf("%w; the change could not be taken back either, so look for it after a restart before you repeat it", err)
}

// endSave forgets the values from before a Save, or restores them. It touches no disk, and so can't fail.
func (s *Store) endSave(applied []change, restore bool) {
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	var undo Batch
	var restored []change
	flush := func() {
		s.addBatch(undo.body, restored, false)
		undo, restored = Batch{}, nil
	}
	for _, c := range applied {
		value, ours := s.before[c.name]
		if delete(s.before, c.name); !ours || !restore {
			continue
		}
		if len(restored) > 0 && len(undo.body)+len(c.name)+len(value) > MaxSize {
			flush()
		}
		if restored = append(restored, change{c.name, value}); value == nil {
			undo.Delete(c.name)
		} else {
			undo.Set(c.name, value)
		}
	}
	if len(restored) > 0 {
		flush()
	}
}

// apply first passes the changes to prepare, if that is not nil, with out.mu held.
func (s *Store) apply(b *Batch, apart bool, prepare func([]change) error) error {
	if len(b.body) > MaxSize {
		return fmt.Errorf("a batch of %d bytes is larger than the limit of %d; split it", len(b.body), MaxSize)
	}
	changes, err := decodeBatch(b.body)
	if len(changes) == 0 {
		return err
	}
	// Metadata may use the reserve: on a full disk, it is how one lets go of chunks.
	if err := s.out.lockFor(len(b.body), true); err != nil {
		return err
	}
	defer s.out.mu.Unlock()
	if prepare != nil {
		if err := prepare(changes); err != nil {
			return err
		}
	}
	s.addBatch(b.body, changes, apart)
	return nil
}

// addBatch buffers a batch, and makes it visible. With apart, no sector has a part of both copies.
// The caller holds out.mu.
func (s *Store) addBatch(body []byte, changes []change, apart bool) {
	s.out.ordinal++
	body, changes = s.counter.count(body, changes)
	rec := appendRecord(nil, kindMeta, binary.AppendUvarint(nil, s.out.ordinal), body)
	s.out.add(rec)
	if apart {
		s.out.endSector()
	}
	s.out.add(rec) // no other peer has a copy to repair it from
	s.watch.noting(changes, s.index.apply)
}

// Meta returns the value of key, which the caller may keep.
func (s *Store) Meta(key string) (value []byte, ok bool, err error) {
	err = s.shared(func() (err error) {
		value, err = s.index.meta(key)
		return err
	})
	return value, value != nil, err
}

// ScanMeta calls f, in ascending order, with the keys that had this prefix
// when the scan began. f may keep the values, and may call the store.
func (s *Store) ScanMeta(prefix string, f func(key string, value []byte) error) error {
	_, err := s.scanMetaPage(prefix, "", math.MaxInt, f)
	return err
}

// metaPage is about how many values ScanMetaInPages holds at a time.
const metaPage = 256

// ScanMetaInPages is ScanMeta for a list of any length, without the keys below least. A key that is set or deleted
// during the scan may or may not be passed.
func (s *Store) ScanMetaInPages(prefix, least string, f func(key string, value []byte) error) (err error) {
	for more := true; more && err == nil; more = least != "" {
		least, err = s.scanMetaPage(prefix, least, metaPage, f)
	}
	return err
}

func (s *Store) scanMetaPage(prefix, least string, most int, f func(key string, value []byte) error) (rest string, err error) {
	var found map[string][]byte
	if err := s.shared(func() (err error) {
		found, rest, err = s.index.metaUnder(prefix, least, most)
		return err
	}); err != nil {
		return "", err
	}
	for _, key := range slices.Sorted(maps.Keys(found)) {
		if err := f(key, found[key]); err != nil {
			return "", err
		}
	}
	return rest, nil
}

// restate appends the current state of each name again, so that older records
// of it are no longer needed. A deletion needs restating only while an older
// pack might hold a value for the name.
func (s *Store) restate(names map[string]bool, deletions bool) error {
	const batchBytes = 64 << 10
	for rest := slices.Sorted(maps.Keys(names)); len(rest) > 0; {
		n := 0
		err := s.exclusive(func() error {
			var b Batch
			for n = 0; n < len(rest) && len(b.body) < batchBytes; n++ {
				value, err := s.index.meta(rest[n])
				if err != nil {
					return err
				} else if n > 0 && len(value) > batchBytes {
					break // it may need a whole batch
				} else if value != nil {
					b.Set(rest[n], value)
				} else if deletions {
					b.Delete(rest[n])
				}
			}
			return s.apply(&b, true, nil) // the index is no third copy of a batch that shares a sector with the checkpoint
		})
		if err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

// addLiveNames adds every name that is set to names.
func (s *Store) addLiveNames(names map[string]bool) error {
	return s.ScanMeta("", func(name string, _ []byte) error {
		names[name] = true
		return nil
	})
}

// addNames adds the names that a metadata record changes.
func addNames(names map[string]bool, payload []byte) error {
	r := wire.NewReader(payload)
	r.Uvarint() // the ordinal
	changes, err := decodeBatch(r.Rest())
	for _, c := range changes {
		names[c.name] = true
	}
	return err
}
