package chunk

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/test/crashdisk"
)

// A sample is a small closed store: three chunks, the second a delta of the first, and a head after each.
type sample struct {
	disk    *crashdisk.Disk
	chunks  []Chunk
	records []location
	pack    string
}

func newSample(t *testing.T, l limits) sample {
	r := seeded(1)
	base := New(noise(r, 160))
	sm := sample{disk: crashdisk.New(), chunks: []Chunk{base, edited(r, base), New(bytes.Repeat([]byte("cod "), 30))}}
	s := mustOpen(t, sm.disk, l)
	for i, c := range sm.chunks {
		check(t, s.Put(c, base))
		e, _ := s.index.get(keyOf(c.Hash))
		sm.records = append(sm.records, e.location)
		check(t, setMeta(s, fmt.Sprint(i), "set"))
	}
	sm.pack = s.packs.get(1).path
	check(t, s.Close())
	return sm
}

// lostTo returns the chunks that damage at offset must cost.
func (sm sample) lostTo(offset int) []Chunk {
	for i, at := range sm.records {
		if offset >= int(at.offset) && offset < int(at.offset+at.size) {
			return [][]Chunk{sm.chunks[:2], sm.chunks[1:2], sm.chunks[2:]}[i]
		}
	}
	return nil
}

// expect checks that exactly the lost chunks are missing, that all metadata is there, and that Put repairs.
func (sm sample) expect(t *testing.T, s *Store, lost []Chunk) {
	t.Helper()
	for _, c := range sm.chunks {
		if !slices.ContainsFunc(lost, func(l Chunk) bool { return l.Hash == c.Hash }) {
			mustGet(t, s, c)
		} else if _, err := GetOne(t.Context(), s, c.Hash); !errors.As(err, new(*MissingError)) || s.Has(c.Hash) {
			t.Fatalf("a damaged chunk gives %v, and Has is %v", err, s.Has(c.Hash))
		}
	}
	if got := allMeta(t, s); len(got) != 3 || s.Stats().MetaLost > 0 {
		t.Fatalf("the metadata is %v, with %+v", got, s.Stats())
	}
	for _, c := range lost {
		check(t, s.Put(c, Chunk{}))
		mustGet(t, s, c)
	}
}

func TestRebuildSurvivesDamageToAnyByte(t *testing.T) {
	sm := newSample(t, crashLimits)
	data := readAll(t, sm.disk, sm.pack)
	var lastMark int
	for sc := newScanner(bytes.NewReader(data), mustOpen(t, snapshot(sm.disk), roomy).packs.get(1).salt, 0, int64(len(data))); sc.next(); {
		lastMark = int(sc.offset)
	}
	for offset := range data {
		for _, markLost := range []bool{false, true} {
			if markLost && offset >= lastMark {
				continue
			}
			disk := snapshot(sm.disk)
			alter(t, disk, sm.pack, func(data []byte) {
				if markLost { // a power cut took it, so only single flips can be told from torn writes
					clear(data[lastMark:])
				} else if offset < lastMark {
					data[offset] ^= 0xff
				}
				data[offset] ^= 1 << (offset % 8)
			})
			s, err := tryOpen(disk, limits{packSize: 1 << 20, backlog: 1 << 20})
			check(t, err)
			if s.Stats().Damaged == 0 {
				t.Fatalf("damage at offset %d was not reported", offset)
			}
			if markLost { // one bit is repaired
				sm.expect(t, s, nil)
			} else {
				sm.expect(t, s, sm.lostTo(offset))
			}
			check(t, s.Sync())
			check(t, s.release())
		}
	}
}

func TestScrubNamesDamagedChunks(t *testing.T) {
	sm := newSample(t, roomy)
	for _, at := range sm.records {
		for _, within := range []uint32{0, headerSize, headerSize + 20, at.size - 1} {
			disk, offset := snapshot(sm.disk), int(at.offset+within)
			s := mustOpen(t, disk, roomy)
			alter(t, disk, sm.pack, func(data []byte) { data[offset] ^= 6 })
			got, want := map[Hash]bool{}, map[Hash]bool{}
			check(t, s.Scrub(t.Context(), func(h Hash) { got[h] = true }))
			for _, c := range sm.lostTo(offset) {
				want[c.Hash] = true
			}
			if !maps.Equal(got, want) {
				t.Fatalf("with damage at offset %d, Scrub names %v, want %v", offset, got, want)
			}
			_, err := GetOne(t.Context(), s, sm.lostTo(offset)[0].Hash)
			if missing, ok := errors.AsType[*MissingError](err); !ok || !missing.Damaged {
				t.Fatalf("Get gives %v, want damage", err)
			}
			sm.expect(t, s, sm.lostTo(offset))
			check(t, s.Scrub(t.Context(), func(h Hash) { t.Errorf("chunk %s is still damaged", h.Short()) }))
			check(t, s.Close())
		}
	}
}

func TestAFlippedBitInAChunkIsMended(t *testing.T) {
	sm := newSample(t, roomy)
	for name, meet := range map[string]func(*Store){
		"a read": func(*Store) {},
		"a rewrite of its pack": func(s *Store) {
			_, err := s.rewritePack(t.Context(), s.packs.get(1), nil, func() {})
			check(t, err)
		},
	} {
		for _, at := range sm.records {
			for offset := at.offset; offset < at.offset+at.size; offset += 5 {
				disk := snapshot(sm.disk)
				s := mustOpen(t, disk, crashLimits)
				alter(t, disk, sm.pack, func(data []byte) { data[offset] ^= 1 << (offset % 8) })
				meet(s)
				sm.expect(t, s, nil)
				if check(t, s.Sync()); s.packs.get(1) != nil { // the repaired copy must not rely on the decayed one
					alter(t, disk, sm.pack, func(data []byte) { clear(data[at.offset : at.offset+at.size]) })
				}
				if sm.expect(t, s, nil); s.Stats().Damaged == 0 {
					t.Fatalf("%s did not report the flip at offset %d", name, offset)
				}
				check(t, s.Close())
			}
		}
	}
}

func TestAReadErrorCondemnsNoChunk(t *testing.T) {
	for _, errorsInARow := range []int64{1, 1000} {
		sm := newSample(t, roomy)
		var failing atomic.Int64
		disk := errorfs.Wrap(sm.disk, errorfs.InjectorFunc(func(o errorfs.Op) error {
			if o.Kind == errorfs.OpFileReadAt && o.Path == sm.pack && failing.Add(-1) >= 0 {
				return syscall.EIO
			}
			return nil
		}))
		s := mustOpen(t, disk, roomy)
		failing.Store(errorsInARow)
		for range 2 {
			if _, err := GetOne(t.Context(), s, sm.chunks[1].Hash); (err == nil) != (errorsInARow == 1) {
				t.Fatalf("a read that meets %d errors gives %v", errorsInARow, err)
			}
		}
		failing.Store(0)
		_, err := s.rewritePack(t.Context(), s.packs.get(1), nil, func() {})
		check(t, errors.Join(err, s.Close()))
		sm.expect(t, mustOpen(t, disk, roomy), nil)
	}
}

// wipeFirstBatch destroys copies of the sample's first batch.
func (sm sample) wipeFirstBatch(t *testing.T, copies uint32) {
	from, to := sm.records[0].size, sm.records[1].offset
	alter(t, sm.disk, sm.pack, func(data []byte) { clear(data[from : from+(to-from)/2*copies]) })
}

func TestScrubRestoresMetadata(t *testing.T) {
	for copies := uint32(1); copies <= 2; copies++ {
		sm := newSample(t, roomy)
		s := mustOpen(t, sm.disk, roomy)
		sm.wipeFirstBatch(t, copies)
		check(t, s.Scrub(t.Context(), func(h Hash) { t.Errorf("chunk %s is not damaged", h.Short()) }))
		check(t, s.Close())
		dropIndex(t, sm.disk)
		s = mustOpen(t, sm.disk, roomy)
		if sm.expect(t, s, nil); s.Stats().Damaged > 0 {
			t.Error("Scrub left the damage on disk")
		}
	}
}

func TestLostMetadataIsReported(t *testing.T) {
	for name, harm := range map[string]func(sample){
		"both copies and the index": func(sm sample) { sm.wipeFirstBatch(t, 2); dropIndex(t, sm.disk) },
		"the end of the pack":       func(sm sample) { alter(t, sm.disk, sm.pack, func(b []byte) { clear(b[sm.records[2].offset:]) }) },
		"the pack":                  func(sm sample) { check(t, sm.disk.Remove(sm.pack)) },
	} {
		sm := newSample(t, roomy)
		harm(sm)
		s := mustOpen(t, sm.disk, roomy)
		if lost, left := s.Stats().MetaLost, len(allMeta(t, s)); lost == 0 || int(lost)+left != 3 {
			t.Errorf("without %s, %d batches are reported lost and %d are left", name, lost, left)
		}
	}
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	sm, r, rebuilds := newSample(t, roomy), seeded(1), 0
	for _, path := range filesIn(t, sm.disk, testDir+"/index", "") {
		size := len(readAll(t, sm.disk, path))
		for try := range 1 + min(size, 40) {
			disk := snapshot(sm.disk)
			if try == 0 {
				check(t, disk.Remove(path))
			} else {
				alter(t, disk, path, func(data []byte) { data[r.IntN(size)] ^= 1 << r.IntN(8) })
			}
			s, err := tryOpen(disk, roomy)
			check(t, err)
			sm.expect(t, s, nil)
			rebuilds += s.rebuilds
			check(t, s.Close())
		}
	}
	if rebuilds == 0 {
		t.Error("no damage was noticed")
	}
}

func TestIndexDamagedWhileOpen(t *testing.T) {
	for _, suffix := range []string{".list", ".sst"} {
		disk, r := vfs.NewMem(), seeded(1)
		s := mustOpen(t, disk, roomy)
		var chunks []Chunk
		for i := range 600 {
			chunks = append(chunks, New(noise(r, 8)))
			check(t, s.Put(chunks[i], Chunk{}))
			check(t, setMeta(s, chunks[i].Hash.String(), "set"))
		}
		check(t, s.Close())
		s = mustOpen(t, disk, roomy)
		check(t, setMeta(s, "unsynced", "yes"))
		alter(t, disk, filesIn(t, disk, testDir+"/index", suffix)[0], func(data []byte) { data[100] ^= 1 })
		for _, c := range chunks {
			mustGet(t, s, c)
		}
		if meta := allMeta(t, s); s.rebuilds != 1 || meta["unsynced"] != "yes" || len(meta) != 1+len(chunks) {
			t.Errorf("damage to a %s file gave %d rebuilds, leaving %d keys", suffix, s.rebuilds, len(meta))
		}
	}
}

func TestIndexFromAnotherTime(t *testing.T) {
	sm := newSample(t, roomy)
	grow := func(value string, collect bool) *crashdisk.Disk {
		disk := snapshot(sm.disk)
		s := mustOpen(t, disk, roomy)
		check(t, setMeta(s, "0", value))
		if collect {
			_, err := s.Collect(t.Context(), 0, keepOnly(sm.chunks[2]))
			check(t, err)
		}
		check(t, s.Close())
		return disk
	}
	for name, c := range map[string]struct {
		packs, index *crashdisk.Disk
		want         string
	}{
		"older":              {grow("a", false), sm.disk, "a"},
		"before a Collect":   {grow("a", true), sm.disk, "a"},
		"newer":              {snapshot(sm.disk), grow("a", false), "set"},
		"of a diverged copy": {grow("a", false), grow("b", false), "a"},
	} {
		dropIndex(t, c.packs)
		_, err := vfs.Clone(c.index, c.packs, testDir+"/index", testDir+"/index")
		check(t, err)
		s := mustOpen(t, c.packs, roomy)
		if mustGet(t, s, sm.chunks[2]); allMeta(t, s)["0"] != c.want {
			t.Errorf("with an index that is %s, the metadata is %v", name, allMeta(t, s))
		}
	}
}

// A chunk may hold the bytes of a pack. Resynchronising inside it must not bring its records to life.
func TestRecordsInsideAChunkStayData(t *testing.T) {
	disk := vfs.NewMem()
	s := mustOpen(t, disk, crashLimits)
	check(t, setMeta(s, "head", "old"))
	check(t, s.Sync())
	var b Batch
	b.Set("head", []byte("forged"))
	forged := appendRecord(nil, kindMeta, []byte{9}, b.body)
	at := s.out.end().offset
	seal(forged, 0, at+headerSize+int64(len(Hash{}))+1)
	check(t, s.PutFrame(Raw(New(forged))))
	check(t, s.Close())
	alter(t, disk, filesIn(t, disk, testDir, ".pack")[0], func(data []byte) { data[at+1] ^= 0xff })
	if got := allMeta(t, mustOpen(t, disk, crashLimits))["head"]; got != "old" {
		t.Errorf("the head is %q", got)
	}
}
