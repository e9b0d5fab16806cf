package scratch

import (
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"
	"strings"
)

// A hashLog maps keys to values with only eight bytes of memory for each key. All else is in a Spool, whose entries
// are never changed. A table of hashes points to each key's last one:
//
//	entry = place of the entry that it continues or 0 (64 bits), length of key and of value (32 bits each), key, value
//
// It is several times faster than Pebble, which keeps keys in order. See journal/speed-of-files.md.
type hashLog struct {
	slots    []uint64 // each is 0, or a hash and then a place
	keys     int
	maxSlots int
	seed     maphash.Seed
	log      Spool
	pages    []page // that were read from the spool's file, each where its number says
	buf      []byte
	err      error // the first failure
}

type page struct {
	number int64
	bytes  []byte
}

const (
	placeBits   = 38 // a place is an offset plus one
	placeMask   = 1<<placeBits - 1
	headerBytes = 16
	pageBytes   = checkedBytes
	maxPages    = 8 << 10
)

// newHashLog returns one whose table takes at most so many bytes. Its file is made once it has half as many.
func newHashLog(budget int) *hashLog {
	return &hashLog{slots: make([]uint64, 1), maxSlots: min(budget/8, 1<<(64-placeBits)), seed: maphash.MakeSeed(),
		log: Spool{firstFlush: budget / 2}}
}

// find returns a key's slot, or the free one where it belongs, and the bits of its hash.
func (l *hashLog) find(key string) (slot *uint64, hash uint64) {
	hash = maphash.String(l.seed, key) &^ placeMask
	for i := int(hash >> placeBits); ; i++ {
		if slot = &l.slots[i&(len(l.slots)-1)]; *slot == 0 || *slot&^placeMask == hash && l.isOf(*slot&placeMask, key) {
			return slot, hash
		}
	}
}

func (l *hashLog) isOf(place uint64, key string) bool {
	_, keyLen, _ := l.header(place)
	return keyLen == len(key) && string(l.read(place+headerBytes, keyLen)) == key
}

func (l *hashLog) header(place uint64) (earlier uint64, keyLen, valueLen int) {
	h := l.read(place, headerBytes)
	return binary.LittleEndian.Uint64(h), int(binary.LittleEndian.Uint32(h[8:])), int(binary.LittleEndian.Uint32(h[12:]))
}

func (l *hashLog) get(key string) (value string, found bool) {
	slot, _ := l.find(key)
	pieces := make([]string, 0, 8)
	for place := *slot & placeMask; place != 0; {
		earlier, keyLen, valueLen := l.header(place)
		pieces, place = append(pieces, string(l.read(place+headerBytes+uint64(keyLen), valueLen))), earlier
	}
	slices.Reverse(pieces)
	return strings.Join(pieces, ""), *slot != 0
}

// put sets a key's value, or adds to its end. It reports false if the key is new, and the table has no room.
func (l *hashLog) put(key, value string, appends bool) bool {
	full := 4*(l.keys+1) > 3*len(l.slots) && !l.grow()
	slot, hash := l.find(key)
	var earlier uint64
	switch {
	case *slot == 0 && full:
		return false
	case *slot == 0:
		l.keys++
	case appends:
		earlier = *slot & placeMask
	}
	if l.log.Size >= placeMask {
		l.fail(errors.New("more than 256 GiB would be needed"))
		return true
	}
	*slot = hash | uint64(l.log.Size+1)
	l.buf = binary.LittleEndian.AppendUint64(l.buf[:0], earlier)
	l.buf = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(l.buf, uint32(len(key))), uint32(len(value)))
	l.buf = append(append(l.buf, key...), value...)
	_, err := l.log.Write(l.buf)
	l.fail(err)
	return true
}

func (l *hashLog) grow() bool {
	if 2*len(l.slots) > l.maxSlots {
		return false
	}
	slots := make([]uint64, 2*len(l.slots))
	for _, slot := range l.slots {
		for i := int(slot >> placeBits); slot != 0; i++ {
			if free := &slots[i&(len(slots)-1)]; *free == 0 {
				*free, slot = slot, 0
			}
		}
	}
	l.slots = slots
	return true
}

// read returns n bytes, which are valid until the next call. After a failure they are zeros.
func (l *hashLog) read(place uint64, n int) []byte {
	at, filed := int64(place-1), l.log.Size-int64(len(l.log.tail))
	if at >= filed && l.err == nil { // no entry lies in both parts
		return l.log.tail[at-filed:][:n]
	}
	if within := int(at % pageBytes); within+n <= pageBytes && l.err == nil {
		if l.pages == nil {
			l.pages = make([]page, maxPages)
		}
		p := &l.pages[at/pageBytes%maxPages]
		if p.number != at/pageBytes || len(p.bytes) < within+n {
			p.number = at / pageBytes
			p.bytes = l.readFile(p.bytes, p.number*pageBytes, int(min(pageBytes, filed-p.number*pageBytes)))
		}
		return p.bytes[within:][:n]
	}
	l.buf = l.readFile(l.buf, at, n)
	return l.buf
}

func (l *hashLog) readFile(dst []byte, at int64, n int) []byte {
	if dst = slices.Grow(dst[:0], n)[:n]; l.err == nil {
		_, err := l.log.File.ReadAt(dst, at)
		l.fail(err)
	}
	if l.err != nil {
		clear(dst)
	}
	return dst
}

func (l *hashLog) fail(err error) {
	if l.err == nil {
		l.err = err
	}
}
