package chunk

// A replay passes over a sector that keeps failing, so the index never hears of the chunks there. The sector
// may be read later, and no other peer has a pending commit. So the place is noted, and its pack stays.

import (
	"fmt"
	"slices"
	"strings"
)

// hiddenSuffix and a pack's name give the file that lists those places, one to a line.
const hiddenSuffix = ".unread"

// A span is a part of a pack that starts and ends between records.
type span struct{ from, to int64 }

// hidden returns the parts of the pack that no replay could read.
func (p *pack) hidden() []span {
	if spans := p.unread.Load(); spans != nil {
		return *spans
	}
	return nil
}

func (p *pack) loadHidden() {
	data, _, _ := readWhatIsThere(p.disk, p.path+hiddenSuffix) // without it, they count as lost
	var spans []span
	for line := range strings.Lines(string(data)) {
		var s span
		if _, err := fmt.Sscan(line, &s.from, &s.to); err == nil && s.from >= 0 {
			spans = append(spans, s)
		}
	}
	p.unread.Store(&spans)
}

// setHidden does what it can to save the list. A full disk must still open.
func (s *Store) setHidden(p *pack, spans []span) {
	p.unread.Store(&spans)
	var lines []byte
	for _, part := range spans {
		lines = fmt.Appendln(lines, part.from, part.to)
	}
	if len(lines) == 0 {
		_ = s.disk.Remove(p.path + hiddenSuffix)
	} else if replaceFile(s.disk, p.path+hiddenSuffix, lines) == nil {
		_ = syncDir(s.disk, s.dir)
	}
}

// hide adds a part to those that no replay could read.
func (s *Store) hide(p *pack, part span) {
	if !slices.Contains(p.hidden(), part) {
		s.setHidden(p, append(slices.Clip(p.hidden()), part))
	}
}

// findHidden indexes the hidden chunks that can be read by now. The caller holds maintenance.
func (s *Store) findHidden() error {
	for _, p := range s.packs.all() {
		for _, part := range p.hidden() {
			whole, err := s.indexSpan(p, part)
			if whole && err == nil {
				if _, err = s.saveIndex(); err == nil {
					err = s.shared(func() error { // a rebuild may add to the list
						s.setHidden(p, slices.DeleteFunc(slices.Clone(p.hidden()), func(o span) bool { return o == part }))
						return nil
					})
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// indexSpan adds the chunks of a span that the index lacks, and reports whether no bad sector hides any more.
func (s *Store) indexSpan(p *pack, part span) (whole bool, err error) {
	if p.size.Load() < part.to { // it has passed for a torn write
		if err := s.shared(func() error { return s.out.roll(p) }); err != nil {
			return false, err
		}
		info, err := s.disk.Stat(p.path)
		if err != nil {
			return false, err
		}
		p.size.Store(info.Size())
	}
	sv, holes := p.survey(part.from), false
	for err == nil && sv.next() && sv.offset < part.to {
		if sv.rec == nil {
			holes = true
		} else if f, ok := frameOf(sv.rec); ok {
			err = s.shared(func() error {
				s.out.mu.Lock()
				defer s.out.mu.Unlock()
				e, err := s.index.get(keyOf(f.Hash))
				// It may be listed where it was before a collection moved it.
				if old := s.packs.get(e.pack); err == nil && (old == nil || old.id < p.id && int64(e.offset)+int64(e.size) > old.size.Load()) {
					s.index.set(keyOf(f.Hash), entry{location: location{p.id, uint32(sv.offset), uint32(sv.size)}, putAt: s.now(), base: keyOf(f.Base)})
					s.mustSave.Store(true)
				}
				return err
			})
		}
	}
	if err == nil {
		err = sv.err
	}
	return !holes || !sv.unread, err
}
