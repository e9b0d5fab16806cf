package extsort

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"
	"sort"
)

// A fingerprint is 128 bits of a key, hashed afresh for each Members so that nobody can aim for a collision.
type fingerprint [16]byte

func (f fingerprint) compare(o fingerprint) int { return bytes.Compare(f[:], o[:]) }

// printsInPage is how many fingerprints one lookup reads from disk.
const printsInPage = 256

// Members is a set of keys that is filled, sealed, and then asked in any order.
// Beyond an eighth of the Space's budget it goes to a scratch file, of which it
// holds one fingerprint for each page. It is for one goroutine, and must be closed.
type Members struct {
	space *Space
	seeds [2]maphash.Seed
	count int64

	prints []fingerprint // all of them; or once they are on disk, each page's first
	set    *Set
	sorter *Writer
	file   *file
	page   []byte
}

// NewMembers returns an empty set.
func (sp *Space) NewMembers() *Members {
	return &Members{space: sp, seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}}
}

func (m *Members) print(key []byte) (f fingerprint) {
	binary.BigEndian.PutUint64(f[:8], maphash.Bytes(m.seeds[0], key))
	binary.BigEndian.PutUint64(f[8:], maphash.Bytes(m.seeds[1], key))
	return f
}

// Len is the number of keys added.
func (m *Members) Len() int64 { return m.count }

// Add adds a key.
func (m *Members) Add(key []byte) error {
	m.count++
	if m.prints = append(m.prints, m.print(key)); int64(len(m.prints)*len(fingerprint{})) < m.space.memory/8 {
		return nil
	}
	return m.spill()
}

func (m *Members) spill() error {
	if m.set == nil {
		m.set = m.space.NewSet()
		m.sorter = m.set.NewWriter()
	}
	for i := range m.prints {
		if err := m.sorter.Add(m.prints[i][:], nil); err != nil {
			return err
		}
	}
	m.prints = m.prints[:0]
	return nil
}

// Seal ends the adding.
func (m *Members) Seal() error {
	if m.set == nil {
		slices.SortFunc(m.prints, fingerprint.compare)
		return nil
	}
	defer m.set.Close()
	if err := cmp.Or(m.spill(), m.sorter.Close()); err != nil {
		return err
	}
	f, err := m.space.createFile()
	if err != nil {
		return err
	}
	m.file, m.prints, m.page = &file{File: f}, nil, make([]byte, printsInPage*len(fingerprint{}))
	it := m.set.Read(nil, nil)
	defer it.Close()
	for more := it.Next(); more; {
		m.prints = append(m.prints, fingerprint(it.Key()))
		// The last page is filled up with its last fingerprint.
		var last fingerprint
		for slot := range slices.Chunk(m.page, len(last)) {
			if more {
				last = fingerprint(it.Key())
				more = it.Next()
			}
			copy(slot, last[:])
		}
		if _, err := f.Write(m.page); err != nil {
			return fmt.Errorf("writing a scratch file: %w", err)
		}
	}
	return it.Err()
}

// Has reports whether key was added.
func (m *Members) Has(key []byte) (bool, error) {
	if m.count == 0 {
		return false, nil
	}
	want := m.print(key)
	after, found := slices.BinarySearchFunc(m.prints, want, fingerprint.compare)
	if found || m.file == nil || after == 0 {
		return found, nil
	}
	if _, err := m.file.ReadAt(m.page, int64(after-1)*int64(len(m.page))); err != nil {
		return false, fmt.Errorf("reading scratch file %s: %w", m.file.Name(), err)
	}
	_, found = sort.Find(printsInPage, func(i int) int { return want.compare(fingerprint(m.page[i*len(want):])) })
	return found, nil
}

// Close frees the set.
func (m *Members) Close() {
	if m.set != nil {
		m.set.Close()
	}
	if m.file != nil {
		m.file.remove()
	}
}
