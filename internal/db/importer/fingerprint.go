package importer

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/record"
)

// A fingerprint is what the ledger keeps of a row. It is empty if there is no row.
//
//	fingerprint = digest, [observed | mask, a hash for each bit of mask], [mask, a hash for each bit of mask], [sketched, sketch]
//
// The digest is the 64-bit XXH3 of the row's fields. The second part is its observation: bit i is set if it has aspect i.
// The third says which data set the row names: bit i is set if it has datasetFields[i]. There is no sketch if the id is
// unique in the world, in a [record.Seen], or in the entries of folder version 7 and earlier.
type fingerprint []byte

const (
	digestSize = 8
	hashSize   = 3 // so that a fingerprint with all of them fits in a record.Seen
	aspectSize = 2
	observed   = 0x80
	sketched   = 0
)

// appendFingerprint appends that of a row with the given id and fields.
func appendFingerprint(dst fingerprint, id, fields []byte) fingerprint {
	dst = appendObservation(binary.BigEndian.AppendUint64(dst, xxh3.Hash(fields)), observationOf(id, fields))
	if dst = appendDatasetNames(dst, fields); isUnique(id) {
		return dst
	}
	return fingerprint(appendSketch(append(sketch(dst), sketched), id, fields))
}

func appendDatasetNames(dst fingerprint, fields []byte) fingerprint {
	var names datasetNames
	if names.read(fields); names == (datasetNames{}) {
		return dst
	}
	mask := len(dst)
	dst = append(dst, 0)
	for i, h := range names {
		if h != 0 {
			dst[mask] |= 1 << i
			dst = append(dst, byte(h>>16), byte(h>>8), byte(h))
		}
	}
	return dst
}

func appendObservation(dst fingerprint, o observation) fingerprint {
	if o == (observation{}) {
		return dst
	}
	mask := len(dst)
	dst = append(dst, observed)
	for i, h := range o {
		if h != 0 {
			dst[mask] |= 1 << i
			dst = binary.BigEndian.AppendUint16(dst, h)
		}
	}
	return dst
}

// appendFingerprintOf appends that of the row that an edit has, if any.
func appendFingerprintOf(dst fingerprint, e record.Edit) fingerprint {
	switch e.Op {
	case record.Put, record.Import:
		return appendFingerprint(dst, e.ID, e.Plain())
	case record.Seen:
		return append(dst, e.Digest()...)
	}
	return dst
}

// digest returns 0 if there is no row.
func (f fingerprint) digest() uint64 {
	if len(f) < digestSize {
		return 0
	}
	return binary.BigEndian.Uint64(f)
}

// parts returns what follows the digest: the bytes of the observation, those that name the data set, and the rest.
func (f fingerprint) parts() (observation, dataset, rest []byte) {
	rest = f[min(len(f), digestSize):]
	if len(rest) > 0 && rest[0]&observed != 0 {
		observation, rest = cutMasked(rest, aspectSize)
	}
	if len(rest) > 0 && rest[0] != sketched {
		dataset, rest = cutMasked(rest, hashSize)
	}
	return observation, dataset, rest
}

// cutMasked takes off a mask and its hashes. It returns nothing if some are missing.
func cutMasked(b []byte, sizeOfEach int) (part, rest []byte) {
	size := 1 + sizeOfEach*bits.OnesCount8(b[0]&^observed)
	if size > len(b) {
		return nil, nil
	}
	return b[:size], b[size:]
}

// sketch returns nil if there is none.
func (f fingerprint) sketch() sketch {
	if _, _, rest := f.parts(); len(rest)%cellSize == 1 {
		return rest[1:]
	}
	return nil
}

// brief returns what a [record.Seen] has room for.
func (f fingerprint) brief() fingerprint {
	_, _, rest := f.parts()
	return f[:len(f)-len(rest)]
}

func (f fingerprint) observation() (o observation) {
	b, _, _ := f.parts()
	for i, at := 0, 1; i < aspects && len(b) > 0; i++ {
		if b[0]&(1<<i) != 0 {
			o[i], at = binary.BigEndian.Uint16(b[at:]), at+aspectSize
		}
	}
	return o
}

// dataset returns the bytes that say which data set the row names.
func (f fingerprint) dataset() []byte {
	_, b, _ := f.parts()
	return b
}

func (f fingerprint) names() (names datasetNames) {
	b := f.dataset()
	if len(b) == 0 || len(b) != 1+hashSize*bits.OnesCount8(b[0]) {
		return names
	}
	mask, b := b[0], b[1:]
	for i := range names {
		if mask&(1<<i) != 0 {
			names[i], b = uint32(b[0])<<16|uint32(b[1])<<8|uint32(b[2]), b[hashSize:]
		}
	}
	return names
}

// datasetNames has a hash of a row's value for each of datasetFields, or 0 where it has none.
type datasetNames [len(datasetFields)]uint32

var datasetFieldNames = func() (names [len(datasetFields)]record.Name) {
	for i, field := range datasetFields {
		names[i] = record.NameOf(field)
	}
	return names
}()

// datasetFieldAfter has, for the first byte of each of those names, its index plus one. Only one is spelled out, so they differ in it.
var datasetFieldAfter = func() (after [256]uint8) {
	for i, name := range datasetFieldNames {
		after[name[0]] = uint8(i + 1)
	}
	return after
}()

// read takes the names that a list of fields has. The case of ASCII letters, and space around a value, don't count.
func (n *datasetNames) read(fields []byte) {
	var scratch [128]byte
	for name, value, rest := record.CutField(fields); name != nil; name, value, rest = record.CutField(rest) {
		after := datasetFieldAfter[name[0]]
		if after == 0 || !bytes.Equal(name, datasetFieldNames[after-1]) {
			continue
		}
		if text := bytes.TrimSpace(value.Unescaped(scratch[:0])); len(text) > 0 {
			n[after-1] = max(uint32(xxh3.Hash(appendLower(scratch[:0], text))>>(64-8*hashSize)), 1)
		}
	}
}

// appendLower may write over text, as long as dst does not start after it.
func appendLower(dst, text []byte) []byte {
	for _, c := range text {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		dst = append(dst, c)
	}
	return dst
}
