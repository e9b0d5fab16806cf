package exchange

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/net/member"
)

// A root is published before its new segments have reached their custodians. For a while each is only
// on the station that built it, which need not be a custodian at all. So the builders' names are spread with
// the root, and readers ask them first. They are only hints: without one, a search finds the segment.

const (
	// A hint is kept for between one and three of these, and fewer if there are more than maxHints.
	hintGeneration = 3 * time.Minute
	maxHints       = 1 << 20
	hintsAtOnce    = 4096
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
	b := Built{Station: station, Anchors: slices.Grow([]byte(nil), 4*len(anchors))}
	for _, anchor := range anchors {
		b.Anchors = binary.LittleEndian.AppendUint32(b.Anchors, crc32.ChecksumIEEE(anchor))
	}
	return b
}

// Builders is the hints that a station has heard lately. The zero value has none.
type Builders struct {
	mu         sync.Mutex
	young, old hints
}

// hints is one generation of them. An epoch may bring one for every segment of the atlas, so each takes 12 bytes.
type hints struct {
	began    time.Time
	byAnchor map[uint32]hint
	stations member.Numbering
}

type hint struct {
	last, before uint16 // the numbers of the last two builders; zero for none
	second       uint16 // of its generation
}

// Note takes in hints, oldest first.
func (bs *Builders) Note(built []Built) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for _, b := range built {
		for sums := range slices.Chunk(b.Anchors[:len(b.Anchors)&^3], 4*hintsAtOnce) {
			bs.age()
			h := hint{last: uint16(bs.young.stations.Number(b.Station)), second: uint16(time.Since(bs.young.began) / time.Second)}
			for sum := range slices.Chunk(sums, 4) {
				bs.note(binary.LittleEndian.Uint32(sum), h)
			}
		}
	}
}

// note replaces an anchor's hint, and keeps the latest other builder that the old one names.
func (bs *Builders) note(key uint32, h hint) {
	in, was := bs.find(key)
	for _, number := range [...]uint16{was.last, was.before} {
		if number != 0 && in == &bs.old {
			number = uint16(bs.young.stations.Number(in.stations.ID(int(number))))
		}
		if h.before == 0 && number != h.last {
			h.before = number
		}
	}
	bs.young.byAnchor[key] = h
}

// age begins another generation if it is time for that, or if there may be no room for hintsAtOnce more.
func (bs *Builders) age() {
	age := time.Since(bs.young.began)
	if age > hintGeneration || len(bs.young.byAnchor) >= maxHints || bs.young.stations.Len() >= math.MaxUint16-2*hintsAtOnce {
		bs.young, bs.old = hints{began: time.Now(), byAnchor: map[uint32]hint{}}, bs.young
	}
	if time.Since(bs.old.began) > 3*hintGeneration {
		bs.old = hints{}
	}
}

func (bs *Builders) find(key uint32) (in *hints, _ hint) {
	if h, ok := bs.young.byAnchor[key]; ok {
		return &bs.young, h
	}
	return &bs.old, bs.old.byAnchor[key]
}

// hintFor returns an anchor's builders, and when the last was heard of.
func (bs *Builders) hintFor(anchor []byte) (stations []member.ID, at time.Time) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.age()
	in, h := bs.find(crc32.ChecksumIEEE(anchor))
	for _, number := range [...]uint16{h.last, h.before} {
		if number != 0 {
			stations, at = append(stations, in.stations.ID(int(number))), in.began.Add(time.Duration(h.second)*time.Second)
		}
	}
	return stations, at
}

// Of returns the stations that have lately built segments under an anchor, latest first.
func (bs *Builders) Of(anchor []byte) []member.ID {
	stations, _ := bs.hintFor(anchor)
	return stations
}

// uncopied reports whether the custodians of an anchor may well lack its latest segment.
func (bs *Builders) uncopied(anchor []byte) bool {
	_, at := bs.hintFor(anchor)
	return time.Since(at) < usualCopyTime
}

// Before puts an anchor's builders at the head of a list of stations, and lists each once.
func (bs *Builders) Before(anchor []byte, ids []member.ID) []member.ID {
	builders := bs.Of(anchor)
	return append(builders, slices.DeleteFunc(slices.Clone(ids), func(id member.ID) bool { return slices.Contains(builders, id) })...)
}
