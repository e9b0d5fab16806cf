package extsort

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
)

// fanIn sheets of one tier are merged into one of the next. A set of n sheets
// thus shrinks to fewer than fanIn·log(n), and each row is rewritten log(n)
// times, logarithms to the base fanIn.
const fanIn = 64

// upperFanIn takes its place for files that have been merged once. Merging
// those needs gigabytes of room, so it waits until a reader's blocks would.
const upperFanIn = 256

// ErrClosed reports the use of a set or a writer after its Close.
var ErrClosed = errors.New("sheet: already closed")

// A sheet is an immutable, sorted, non-empty run of rows, in a buffer or a file.
type sheet struct {
	buffer      *buffer
	file        *file
	first, last []byte
	newUnpacker func() Unpacker // if set, the rows are packed in blocks, and the sheet is never merged
	tier        int
	merging     bool         // guarded by the set's lock
	users       atomic.Int32 // readers and merges; the set itself is not counted
}

// release undoes a users.Add(1), or gives up the set's own hold.
func (sh *sheet) release(sp *Space) {
	if sh.users.Add(-1) >= 0 {
		return
	}
	if sh.file != nil {
		sh.file.remove()
	} else {
		sp.resident.Add(-sh.buffer.reserved.Swap(0))
	}
}

// A Set is a growing collection of rows. It is safe for concurrent use.
type Set struct {
	space       *Space
	rows, bytes atomic.Int64
	bloom       bloom

	mu                sync.Mutex
	sheets            []*sheet
	closed, closing   bool
	borrowers         int
	buffered, writers int64 // this set's part of the space's counts
}

// NewSet returns an empty set. The caller must Close it.
func (sp *Space) NewSet() *Set { return &Set{space: sp} }

// Rows is the number of rows in the set.
func (s *Set) Rows() int64 { return s.rows.Load() }

// Bytes is the total length of the set's keys and values.
func (s *Set) Bytes() int64 { return s.bytes.Load() }

// Borrow puts off any Close until giveBack is called, which may be done more than once. It fails once the set is freed.
func (s *Set) Borrow() (giveBack func(), ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, false
	}
	s.borrowers++
	return sync.OnceFunc(func() {
		s.mu.Lock()
		s.borrowers--
		closing := s.closing
		s.mu.Unlock()
		if closing {
			s.Close()
		}
	}), true
}

// Close frees the set's memory and files, as soon as it is given back and its open readers are
// closed too. Writers that were left open stop counting against the budget.
func (s *Set) Close() {
	s.mu.Lock()
	if s.closing = true; s.borrowers > 0 {
		s.mu.Unlock()
		return
	}
	sheets := s.sheets
	s.space.buffered.Add(-s.buffered)
	s.space.writers.Add(-s.writers)
	s.sheets, s.closed, s.buffered, s.writers = nil, true, 0, 0
	s.mu.Unlock()
	s.space.forget(s)
	releaseAll(s.space, sheets)
}

func releaseAll(sp *Space, sheets []*sheet) {
	for _, sh := range sheets {
		sh.release(sp)
	}
}

// charge changes the space's counts on behalf of one of the set's writers.
func (s *Set) charge(buffered, writers int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.buffered += buffered
		s.writers += writers
		s.space.buffered.Add(buffered)
		s.space.writers.Add(writers)
	}
}

// hold returns the current sheets, which the caller must release.
func (s *Set) hold() ([]*sheet, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, ErrClosed
	}
	for _, sh := range s.sheets {
		sh.users.Add(1)
	}
	return slices.Clone(s.sheets), nil
}

// put puts sh in the place of some old sheets, and merges each tier that this fills. The merges run
// on the writer that caused them, which keeps writers from outrunning them.
func (s *Set) put(old []*sheet, sh *sheet) error {
	full, err := s.replace(old, sh)
	for err == nil && full != nil {
		parts := full
		if sh, err = s.space.merge(parts); err == nil {
			full, err = s.replace(parts, sh)
		}
		releaseAll(s.space, parts)
	}
	return err
}

// replace swaps old for sh in one step, so that a reader sees each row once.
// If sh fills its tier, replace returns that tier, held, for the caller to merge.
func (s *Set) replace(old []*sheet, sh *sheet) ([]*sheet, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		sh.release(s.space)
		return nil, ErrClosed
	}
	s.sheets = slices.DeleteFunc(s.sheets, func(o *sheet) bool { return slices.Contains(old, o) })
	s.sheets = append(s.sheets, sh)
	if releaseAll(s.space, old); s.space.Generous && sh.isWorthSpilling() {
		s.space.noteLarge(s)
	}

	var tier []*sheet
	for _, o := range s.sheets {
		if !o.merging && o.newUnpacker == nil && o.tier == sh.tier && (o.file == nil) == (sh.file == nil) {
			tier = append(tier, o)
		}
	}
	if len(tier) < fanIn || sh.file != nil && sh.tier > 0 && len(tier) < upperFanIn {
		return nil, nil
	}
	for _, o := range tier {
		o.merging = true
		o.users.Add(1)
	}
	return tier, nil
}

// merge makes one sheet of parts, which are all in memory or all in files.
func (sp *Space) merge(parts []*sheet) (*sheet, error) {
	var sh *sheet
	var err error
	if parts[0].file != nil {
		sh, err = sp.writeFile(parts)
	} else {
		joined := new(buffer)
		for _, p := range parts {
			joined.share(p.buffer)
			sp.resident.Add(-p.buffer.reserved.Swap(0))
		}
		if sh, err = sp.keep(joined); err == nil && sh.file != nil {
			return sh, nil // the first tier of files
		}
	}
	if err != nil {
		return nil, err
	}
	sh.tier = parts[0].tier + 1
	return sh, nil
}

// keep makes a sheet of b, in memory if the budget allows.
func (sp *Space) keep(b *buffer) (*sheet, error) {
	sh := b.sheet()
	if !sp.admit(b.size()) {
		return sp.writeFile([]*sheet{sh})
	}
	b.reserved.Store(b.size())
	return sh, nil
}
