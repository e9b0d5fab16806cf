package extsort

import "slices"

// Rows that stay in memory cost no compression and no disk. So a generous space may be lent memory
// that the rest of its process doesn't need for now, and gives that back by spilling.

func (sp *Space) budget() int64 { return sp.memory + sp.lent.Load() }

// Held is the memory that rows take now.
func (sp *Space) Held() int64 { return sp.resident.Load() + sp.buffered.Load() }

// Allow lets rows take so much memory in all, or a quarter of the space's own if that is more. If they take more than they
// then may, it moves sheets to disk. It begins with the oldest set, which is the least likely to be read again.
func (sp *Space) Allow(memory int64) error {
	sp.lent.Store(max(memory, sp.memory/4) - sp.memory)
	sp.mu.Lock()
	sets := slices.Clone(sp.large)
	sp.mu.Unlock()
	// A sheet that is being read stays resident for a while, and must not take all the others with it.
	for excess := sp.resident.Load() - sp.budget(); excess > 0 && len(sets) > 0; {
		freed, err := sets[0].spillOne()
		if excess -= freed; err != nil && err != ErrClosed {
			return err
		} else if freed == 0 {
			sets = sets[1:]
		}
	}
	return nil
}

// isWorthSpilling reports whether sh would free more than a page, and take less room in a file.
func (sh *sheet) isWorthSpilling() bool {
	return sh.file == nil && sh.newUnpacker == nil && !sh.merging && sh.buffer.size() > pageSize
}

// spillOne moves one sheet to disk, and returns how much memory that frees: none, if there is no such sheet.
func (s *Set) spillOne() (freed int64, err error) {
	s.mu.Lock()
	i := slices.IndexFunc(s.sheets, (*sheet).isWorthSpilling)
	if i < 0 {
		s.mu.Unlock()
		return 0, nil
	}
	old := []*sheet{s.sheets[i]}
	old[0].merging = true
	old[0].users.Add(1)
	s.mu.Unlock()
	defer releaseAll(s.space, old)

	sh, err := s.space.writeFile(old)
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		old[0].merging = false
		return 0, err
	}
	return old[0].buffer.size(), s.put(old, sh)
}

// noteLarge lists a set that has a sheet worth spilling, until forget is called.
func (sp *Space) noteLarge(s *Set) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if !slices.Contains(sp.large, s) {
		sp.large = append(sp.large, s)
	}
}

func (sp *Space) forget(s *Set) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.large = slices.DeleteFunc(sp.large, func(o *Set) bool { return o == s })
}
