package exchange

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"tidewater/internal/net/member"
)

// A root is published before its new segments have reached their custodians. For a while each is only
// on the station that built it, which need not be a custodian at all. So the builders' names are spread with
// the root, and readers ask them first. They are only hints: without one, a search finds the segment.

const (
	// A hint is kept for between one and two of these, and fewer if there are more than maxHints.
	hintGeneration = 3 * time.Minute
	maxHints       = 1 << 18
	// usualCopyTime is how long after a hint the custodians are presumed to lack the segment.
	usualCopyTime = time.Minute
)

// Built says that a station has built the latest segments under some anchors.
type Built struct {
	_       struct{} `cbor:",toarray"`
	Station member.ID
	Anchors []byte // four bytes of each one's checksum
}

// NewBuilt returns a hint in the form that is sent.
func NewBuilt(station member.ID, anchors [][]byte) Built {
	b := Built{Station: station}
	for _, anchor := range anchors {
		b.Anchors = binary.LittleEndian.AppendUint32(b.Anchors, crc32.ChecksumIEEE(anchor))
	}
	return b
}

// Builders is the hints that a station has heard lately. The zero value has none.
type Builders struct {
	mu         sync.Mutex
	young, old map[uint32]hint
	turned     time.Time
}

type hint struct {
	stations []member.ID // the last two, latest first
	at       time.Time
}

// Note takes in hints, oldest first.
func (bs *Builders) Note(built []Built) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for _, b := range built {
		alone, now := []member.ID{b.Station}, time.Now()
		for sum := range slices.Chunk(b.Anchors[:len(b.Anchors)&^3], 4) {
			key := binary.LittleEndian.Uint32(sum)
			h := bs.find(key, now)
			if len(h.stations) == 0 {
				h.stations = alone
			} else if h.stations[0] != b.Station {
				h.stations = []member.ID{b.Station, h.stations[0]}
			}
			bs.young[key] = hint{h.stations, now}
		}
	}
}

func (bs *Builders) find(key uint32, now time.Time) hint {
	if now.Sub(bs.turned) > hintGeneration || len(bs.young) >= maxHints {
		bs.young, bs.old, bs.turned = map[uint32]hint{}, bs.young, now
	}
	if h, ok := bs.young[key]; ok {
		return h
	} else if h := bs.old[key]; now.Sub(h.at) < 2*hintGeneration {
		return h
	}
	return hint{}
}

func (bs *Builders) hintFor(anchor []byte) hint {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	return bs.find(crc32.ChecksumIEEE(anchor), time.Now())
}

// Of returns the stations that have lately built segments under an anchor, latest first.
func (bs *Builders) Of(anchor []byte) []member.ID { return slices.Clip(bs.hintFor(anchor).stations) }

// uncopied reports whether the custodians of an anchor may well lack its latest segment.
func (bs *Builders) uncopied(anchor []byte) bool {
	return time.Since(bs.hintFor(anchor).at) < usualCopyTime
}

// Before puts an anchor's builders at the head of a list of stations, and lists each once.
func (bs *Builders) Before(anchor []byte, ids []member.ID) []member.ID {
	builders := bs.Of(anchor)
	return append(builders, slices.DeleteFunc(slices.Clone(ids), func(id member.ID) bool { return slices.Contains(builders, id) })...)
}
