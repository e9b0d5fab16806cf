package chunk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"tidewater/internal/base/wire"
)

// A synced drive that finds a file changed in two copies of a folder keeps one, and gives the other a name of its own
// making. Such a stray is known by its first intact record, whatever it is called. Any other file is left alone.

// takenInDir is where strays go once their commits are the store's own.
const takenInDir = "taken-in"

// displacedInfix and a time follow the name of a file that the store has itself made a stray.
const displacedInfix = ".displaced-"

// displace makes a stray of a file that another program has put under one of the store's names.
func (s *Store) displace(path string) error {
	if err := s.disk.Rename(path, fmt.Sprint(path, displacedInfix, s.now())); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return writeError(path, err)
	}
	s.displaced.Add(1)
	s.log.Warn("another program, such as a synced drive, has changed a file that was in use; its commits will be taken in", "file", path)
	return writeError(path, syncDir(s.disk, s.dir))
}

// Displaced counts the strays that the store has made since it was opened.
func (s *Store) Displaced() int64 { return s.displaced.Load() }

// A Stray is a file of a store's, under a name that this store doesn't read.
type Stray struct {
	Name string
	kind kind   // of its first intact record
	salt uint32 // which only a pack has
	own  bool   // it has its name after all: see overtaken
}

// Strays lists those in the store's folder. journals are the names that its user opens.
func (s *Store) Strays(journals ...string) (strays []Stray, err error) {
	names, err := s.disk.List(s.dir)
	slices.Sort(names)
	for _, name := range names {
		if isOwnName(name, journals) || isDeleted(name) {
			continue
		}
		stray, found, readErr := s.recognize(name)
		if err = cmp.Or(err, readErr); found {
			strays = append(strays, stray)
		}
	}
	return append(strays, s.overtaken(strays)...), err
}

// overtaken returns the packs but the newest on which another copy's receipt disagrees with this one's. One copy may have
// gone on writing to a pack that the other had left, and its last notes are then hidden by those of the later pack.
func (s *Store) overtaken(strays []Stray) (packs []Stray) {
	var others []*receipt
	for _, stray := range strays {
		if stray.kind == kindSynced && stray.salt == 0 {
			others = append(others, readReceipt(s.disk, s.disk.PathJoin(s.dir, stray.Name)))
		}
	}
	if others == nil {
		return nil
	}
	own := loadReceipt(s.disk, s.dir)
	for _, p := range s.packs.all() {
		differs := func(other *receipt) bool { return other.ordinals[p.id] != own.ordinals[p.id] }
		if p.id < s.packs.newest.Load() && slices.ContainsFunc(others, differs) {
			packs = append(packs, Stray{Name: s.disk.PathBase(p.path), salt: p.salt, own: true})
		}
	}
	return packs
}

// isDeleted knows the names that FUSE and NFS give to a file that is deleted, until they have seen it closed.
func isDeleted(name string) bool {
	return strings.HasPrefix(name, ".fuse_hidden") || strings.HasPrefix(name, ".nfs")
}

func isOwnName(name string, journals []string) bool {
	name = strings.TrimSuffix(strings.TrimSuffix(name, ".tmp"), hiddenSuffix)
	for _, j := range journals {
		if name == j+".journal" || name == j+".mirror" {
			return true
		}
	}
	_, _, isPack := parsePackName(name)
	return isPack || strings.HasSuffix(name, spareSuffix) ||
		slices.Contains([]string{"LOCK", "pack", "spare", "head.copy", receiptFile, lossFile, ballastFile, foundName, sparedName, auditedName}, name)
}

// recognize reports whether a file is a stray. If its first record is damaged, it looks for another near the start:
// a journal's, or that of a pack whose salt is in the name.
func (s *Store) recognize(name string) (_ Stray, found bool, err error) {
	path := s.disk.PathJoin(s.dir, name)
	info, err := s.disk.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (!info.Mode().IsRegular() || info.Size() <= headerSize) {
		return Stray{}, false, nil
	} else if err != nil {
		return Stray{}, false, err
	}
	f, err := s.disk.Open(path)
	if err != nil {
		return Stray{}, false, err
	}
	defer f.Close()
	if first, err := firstRecord(zeroingReader{f}, info.Size()); err != nil {
		return Stray{}, false, err
	} else if first != nil {
		return Stray{Name: name, kind: kind(first[0]), salt: saltOf(first)}, true, nil
	}
	const near = 256 << 10
	for _, salt := range append(saltsIn(name), 0) {
		sc := newScanner(zeroingReader{f}, salt, 0, min(info.Size(), near))
		for sc.next() {
			if sc.rec != nil && (salt != 0 || sc.kind() == kindEntry) {
				return Stray{Name: name, kind: sc.kind(), salt: salt}, true, nil
			}
		}
		err = cmp.Or(err, sc.err)
	}
	return Stray{}, false, err
}

// saltsIn returns the words of a name that may be a pack's salt.
func saltsIn(name string) (salts []uint32) {
	for word := range strings.FieldsFuncSeq(name, func(r rune) bool { return !unicode.Is(unicode.ASCII_Hex_Digit, r) }) {
		if salt, err := strconv.ParseUint(word, 16, 32); err == nil && len(word) == 8 {
			salts = append(salts, uint32(salt))
		}
	}
	return salts
}

// firstRecord returns the record that a file starts with, under any salt, or nil if there is none.
func firstRecord(f io.ReaderAt, fileSize int64) ([]byte, error) {
	header := make([]byte, headerSize)
	if err := readFull(f, header, 0); err != nil {
		return nil, err
	}
	size := int64(recordSize(header, saltOf(header), 0))
	if kind(header[0]) > kindEntry || size <= headerSize || size > fileSize {
		return nil, nil
	}
	rec := make([]byte, size)
	if err := readFull(f, rec, 0); err != nil || syndrome(rec) != 0 {
		return nil, err
	}
	return rec, nil
}

// saltOf returns the salt under which a file's first header is sealed, by running its checksum backwards.
func saltOf(header []byte) uint32 {
	crc := ^binary.LittleEndian.Uint32(header[9:])
	for _, b := range slices.Backward(header[:9]) {
		for range 8 {
			low := crc >> 31
			crc = (crc^-low&crc32.Castagnoli)<<1 | low
		}
		crc ^= uint32(b)
	}
	return ^crc
}

// StrayContents is what a stray has that its store may lack.
type StrayContents struct {
	Entries [][]byte          // of a journal; one that is lost is nil
	Notes   map[string][]byte // the metadata of a pack, as its last batch left it
	Shared  map[string][]byte // the same, as it was where the pack parts from the store's own
	Copy    []byte            // the note that a file of KeepCopy has
	Damaged bool              // some metadata of a pack may be lost
}

// ReadStray returns a stray's contents. It puts a pack's chunks in the store.
func (s *Store) ReadStray(stray Stray) (c StrayContents, err error) {
	data, whole, err := readWhatIsThere(s.disk, s.disk.PathJoin(s.dir, stray.Name))
	switch {
	case err != nil:
	case stray.salt != 0:
		c, err = s.readStrayPack(data, stray.salt)
	case stray.kind == kindEntry || stray.kind == kindOldEntry:
		c.Entries, _ = generationOf(data, nil).decode(data)
	case stray.kind == kindMeta && intact(data, 0, 0):
		c.Copy = data[headerSize:]
	}
	c.Damaged = c.Damaged || !whole
	return c, err
}

func (s *Store) readStrayPack(data []byte, salt uint32) (c StrayContents, err error) {
	c.Notes, c.Shared = map[string][]byte{}, map[string][]byte{}
	shared := s.sharedLength(data, salt)
	var last uint64
	sv := &survey{scanner: newScanner(bytes.NewReader(data), salt, 0, int64(len(data)))}
	for err == nil && sv.next() && !sv.torn {
		if sv.rec == nil && !sv.takeRepaired() {
			continue
		}
		in := wire.NewReader(sv.payload())
		if f, isChunk := frameOf(sv.rec); isChunk && !s.Has(f.Hash) {
			_, err = s.PutFrames([]Frame{f}) // a delta whose base is not held can be fetched
		} else if sv.kind() == kindSynced {
			_, ordinal := decodeMark(sv.payload())
			c.Damaged = c.Damaged || ordinal > last
		} else if sv.kind() == kindMeta {
			ordinal := in.Uvarint()
			c.Damaged, last = c.Damaged || ordinal > last+1, ordinal
			batch := in.Rest()
			if err = applyBatch(c.Notes, batch); err == nil && sv.offset+sv.size <= shared {
				err = applyBatch(c.Shared, batch)
			}
		}
	}
	return c, cmp.Or(err, sv.err)
}

// sharedLength returns how many bytes a stray pack starts with that the store's own pack of that salt does too.
func (s *Store) sharedLength(data []byte, salt uint32) (n int64) {
	_ = s.shared(func() error { // what can't be read is not known to be shared
		s.out.mu.Lock()
		floor := s.out.receipt.floor
		s.out.mu.Unlock()
		for _, p := range s.packs.all() {
			if p.salt == salt && p.id >= floor { // no note of one below that counts
				own := make([]byte, min(int64(len(data)), p.size.Load()))
				for ok := readFull(p, own, 0) == nil; ok && n < int64(len(own)) && own[n] == data[n]; {
					n++
				}
			}
		}
		return nil
	})
	return n
}

func applyBatch(notes map[string][]byte, body []byte) error {
	changes, err := decodeBatch(body)
	for _, c := range changes {
		if notes[c.name] = c.value; c.value == nil {
			delete(notes, c.name)
		}
	}
	return err
}

// Dir returns the store's folder.
func (s *Store) Dir() string { return s.dir }

// PutAway moves strays to a new folder inside the store's, which nothing reads. Of those that were displaced from one
// name it keeps only the last, as two machines that both serve a synced folder displace each other's files for ever.
func (s *Store) PutAway(strays []Stray) error {
	batch := fmt.Sprint(s.now())
	for _, stray := range strays {
		if stray.own {
			continue
		}
		dir := s.disk.PathJoin(s.dir, takenInDir, batch)
		name, _, displaced := strings.Cut(stray.Name, displacedInfix)
		if displaced {
			dir = s.disk.PathJoin(s.dir, takenInDir, "displaced")
		}
		err := s.disk.MkdirAll(dir, 0o700)
		if err == nil { // if a power cut brings it back, it is read again
			err = s.disk.Rename(s.disk.PathJoin(s.dir, stray.Name), s.disk.PathJoin(dir, name))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // another call may have been quicker
			return writeError(dir, err)
		}
	}
	return nil
}
