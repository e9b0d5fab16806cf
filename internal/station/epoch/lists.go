package epoch

import (
	"bytes"
	"encoding/binary"

	"tidewater/internal/base/wire"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// The long lists of orders and reports travel as byte strings of their own making. All of them pass
// through the sequencer's station while the fleet waits, and field by field they would have each key several times.
type (
	// Tasks is the segments that a job is to build.
	Tasks []prolly.Task
	// Segments is those that it has built. Their spans are not sent, as they are those of the tasks.
	Segments []prolly.Subtree
	// Inputs is the rows that it must pull.
	Inputs []Input
)

// recentKeys is the last two different keys of a list, latest first. A key is written as one of
// the tags below. A new one goes on with how much of the latest it starts with, and the rest.
type recentKeys [2][]byte

const (
	noKey = iota
	latestKey
	previousKey
	newKey
)

// maxShared bounds the memory that a few bytes of a message can ask for.
const maxShared = 64

func (k *recentKeys) append(b, key []byte) []byte {
	switch {
	case len(key) == 0:
		return append(b, noKey)
	case bytes.Equal(key, k[0]):
		return append(b, latestKey)
	case bytes.Equal(key, k[1]):
		return append(b, previousKey)
	}
	shared := 0
	for shared < min(len(key), len(k[0]), maxShared) && key[shared] == k[0][shared] {
		shared++
	}
	k[0], k[1] = key, k[0]
	return wire.AppendBytes(append(b, newKey, byte(shared)), key[shared:])
}

func (k *recentKeys) read(r *wire.Reader) []byte {
	switch tag := r.Byte(); tag {
	case noKey:
		return nil
	case latestKey, previousKey:
		return k[tag-latestKey]
	case newKey:
		if shared, rest := int(r.Byte()), r.Bytes(); shared <= min(len(k[0]), maxShared) {
			key := make([]byte, shared+len(rest))
			copy(key[copy(key, k[0][:shared]):], rest)
			k[0], k[1] = key, k[0]
			return key
		}
	}
	r.Fail()
	return nil
}

func (k *recentKeys) appendSegment(b []byte, s prolly.Subtree) []byte {
	b = binary.AppendUvarint(append(append(b, s.Hash[:]...), byte(s.Kind), s.Level), s.Count)
	return k.append(k.append(k.append(b, s.Anchor), s.Span.Lo), s.Span.Hi)
}

func (k *recentKeys) readSegment(r *wire.Reader) (s prolly.Subtree) {
	r.Fill(s.Hash[:])
	s.Kind, s.Level, s.Count = prolly.Kind(r.Byte()), r.Byte(), r.Uvarint()
	s.Anchor, s.Span.Lo, s.Span.Hi = k.read(r), k.read(r), k.read(r)
	return s
}

func appendList[T any](b []byte, list []T, appendOne func([]byte, T) []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, item := range list {
		b = appendOne(b, item)
	}
	return b
}

// readList reads items that each take at least so many bytes.
func readList[T any](r *wire.Reader, least int, readOne func(*wire.Reader) T) (list []T) {
	if n := r.Count(least); n > 0 {
		list = make([]T, n)
	}
	for i := range list {
		list[i] = readOne(r)
	}
	return list
}

// usualBytes is room for a task or a segment with keys of a usual length.
const usualBytes = 128

// MarshalBinary implements encoding.BinaryMarshaler.
func (ts Tasks) MarshalBinary() ([]byte, error) {
	var k recentKeys
	return appendList(make([]byte, 0, usualBytes*len(ts)), ts, func(b []byte, t prolly.Task) []byte {
		b = k.append(k.append(b, t.Span.Lo), t.Span.Hi)
		return appendList(appendList(b, t.Old, k.appendSegment), t.Drops, k.append)
	}), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (ts *Tasks) UnmarshalBinary(b []byte) error {
	var k recentKeys
	r := wire.NewReader(b)
	*ts = readList(&r, 4, func(r *wire.Reader) (t prolly.Task) {
		t.Span.Lo, t.Span.Hi = k.read(r), k.read(r)
		t.Old, t.Drops = readList(r, len(chunk.Hash{}), k.readSegment), readList(r, 1, k.read)
		return t
	})
	return r.Close()
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (ss Segments) MarshalBinary() ([]byte, error) {
	var k recentKeys
	return appendList(make([]byte, 0, usualBytes*len(ss)), ss, func(b []byte, s prolly.Subtree) []byte {
		s.Span = prolly.Span{}
		return k.appendSegment(b, s)
	}), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (ss *Segments) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*ss = readList(&r, len(chunk.Hash{}), new(recentKeys).readSegment)
	return r.Close()
}

// MarshalBinary implements encoding.BinaryMarshaler. A source's name is left empty if it is the input's own.
func (ins Inputs) MarshalBinary() ([]byte, error) {
	return appendList(make([]byte, 0, 64*len(ins)), ins, func(b []byte, in Input) []byte {
		return appendList(append(b, in.Name[:]...), in.Sources, func(b []byte, from Source) []byte {
			if b = append(b, from.Holder[:]...); from.Name == in.Name {
				return wire.AppendBytes(b, "")
			}
			return wire.AppendBytes(b, from.Name[:])
		})
	}), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (ins *Inputs) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*ins = readList(&r, len(Name{}), func(r *wire.Reader) (in Input) {
		r.Fill(in.Name[:])
		in.Sources = readList(r, len(member.ID{}), func(r *wire.Reader) Source {
			from := Source{Name: in.Name}
			r.Fill(from.Holder[:])
			if name := r.Bytes(); len(name) == len(from.Name) {
				from.Name = Name(name)
			} else if len(name) > 0 {
				r.Fail()
			}
			return from
		})
		return in
	})
	return r.Close()
}
