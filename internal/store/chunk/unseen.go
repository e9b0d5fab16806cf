package chunk

// A marking that can't read a node misses all that lies under it, and the node may yet be read. All that was
// in the store when this began therefore stays, for as long as it lasts. What arrives later is collected as usual,
// until another place fails.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

const sparedName = "spared"

// spareUnseen marks those chunks, if the marking has met a read error or a bad sector hides a part of a pack.
func (c *collection) spareUnseen(ctx context.Context, misread bool) error {
	s := c.store
	path := s.disk.PathJoin(s.dir, sparedName)
	noted, _, err := readWhatIsThere(s.disk, path)
	places := s.badPlaces(misread)
	if len(places) == 0 {
		if len(noted) > 0 {
			_ = s.disk.Remove(path) // the next collection tries again
		}
		return nil
	} else if err != nil {
		return err
	}
	// A replay renews a chunk's time, but its pack stays; see forgetSpared. One that is repaired gets another.
	var lastPack uint32
	var lastPut int64
	_, listed, _ := strings.Cut(string(noted), "\n")
	known := strings.Fields(listed)
	places = slices.Compact(slices.Sorted(slices.Values(append(places, known...))))
	if _, err := fmt.Sscan(string(noted), &lastPack, &lastPut); err != nil || len(places) > len(known) {
		lastPack, lastPut = s.packs.newest.Load(), s.now()
		if replaceFile(s.disk, path, fmt.Appendf(nil, "%d %d\n%s\n", lastPack, lastPut, strings.Join(places, " "))) == nil { // without it, the next one spares more
			_ = syncDir(s.disk, s.dir)
		}
	}
	c.lastSpared = lastPack
	s.log.Warn("keeping older chunks, as one that can't be read may refer to them; check the disk, and run repair in reach of a station", "dir", s.dir)
	return c.eachPage(ctx, func(rows []row) error {
		for _, r := range rows {
			if r.pack <= lastPack || r.putAt <= lastPut {
				c.marks.need(r.key)
			}
		}
		return nil
	})
}

func placeName(pack uint32, offset int64) string { return fmt.Sprintf("%d:%d", pack, offset) }

// badPlaces returns the hidden parts of packs and, if the marking has met any, the places of its read errors.
func (s *Store) badPlaces(misread bool) (places []string) {
	if misread {
		s.misread.Range(func(place, _ any) bool { places = append(places, place.(string)); return true })
	}
	for _, p := range s.packs.all() {
		for _, hidden := range p.hidden() {
			places = append(places, placeName(p.id, hidden.from))
		}
	}
	return places
}

// spareByContent reads each chunk that would be dropped after such a marking. It spares those that may have been
// missed, and those that can't be read themselves.
func (c *collection) spareByContent(ctx context.Context, misread bool, mayBeUnseen func(Chunk) bool) error {
	s := c.store
	if len(s.badPlaces(misread)) == 0 {
		return nil
	}
	buf := borrow()
	defer buf.release()
	return c.eachPage(ctx, func(rows []row) error {
		return s.shared(func() error {
			for _, r := range rows {
				if c.marks.needs(r.key) {
					continue
				}
				var content Chunk
				chain, err := s.chain(nil, r.key)
				if err == nil {
					_, content, err = s.readChain(buf, chain, nil)
				}
				if err != nil || mayBeUnseen(content) {
					c.marks.need(r.key)
				}
			}
			return nil
		})
	})
}

// forgetSpared must precede the move of a chunk out of p. If the chunk may be spared for its pack,
// it would be no longer, so this removes the note. The next collection then spares all that it finds.
func (s *Store) forgetSpared(p *pack) error {
	path := s.disk.PathJoin(s.dir, sparedName)
	noted, _, err := readWhatIsThere(s.disk, path)
	var lastPack uint32
	if _, scanErr := fmt.Sscan(string(noted), &lastPack); err == nil && (scanErr != nil || p.id > lastPack) {
		return nil
	}
	if err := s.disk.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return writeError(s.dir, err)
	}
	return writeError(s.dir, syncDir(s.disk, s.dir))
}
