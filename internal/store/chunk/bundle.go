package chunk

import (
	"encoding/binary"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/rowpack"
)

// A Bundle gathers frames for a link. It compresses across them, which takes a third
// off packed rows and off deltas, and gives back each frame as it was, without
// decoding any. docs/protocol.md has the format. The zero value is empty.
type Bundle struct{ streams rowpack.Streams }

// Add copies f.
func (b *Bundle) Add(f Frame) {
	s := &b.streams
	// Hashes lie with the deltas, among which those of parents repeat them.
	s.Text = append(s.Text, f.Hash[:]...)
	if !f.Base.IsZero() {
		s.Steps = binary.AppendUvarint(append(s.Steps, codecDelta), uint64(len(f.Body)))
		s.Text = append(append(s.Text, f.Base[:]...), f.Body...)
	} else if rows, ok := packedRows(f.Body); ok {
		s.Steps = wire.AppendBytes(append(s.Steps, f.Body[0]), rows.Steps)
		s.Steps = binary.AppendUvarint(binary.AppendUvarint(s.Steps, uint64(len(rows.Text))), uint64(len(rows.Noise)))
		s.Text, s.Noise = append(s.Text, rows.Text...), append(s.Noise, rows.Noise...)
	} else {
		s.Steps, s.Noise = binary.AppendUvarint(append(s.Steps, codecRaw), uint64(len(f.Body))), append(s.Noise, f.Body...)
	}
}

func packedRows(body []byte) (rowpack.Streams, bool) {
	if len(body) == 0 || body[0] != codecRows && body[0] != codecColumns {
		return rowpack.Streams{}, false
	}
	rows, err := rowpack.Parse(body[1:])
	return rows, err == nil
}

// Len is about the size of the frames that were added.
func (b *Bundle) Len() int { return b.streams.Len() }

// Seal returns the frames in their form for the link, or nil if there are none, and empties b.
func (b *Bundle) Seal() []byte {
	if b.Len() == 0 {
		return nil
	}
	defer b.streams.Reset()
	return b.streams.Compress(nil)
}

// An Unbundler opens sealed bundles, in memory that it reuses. The zero value is ready.
type Unbundler struct {
	streams rowpack.Streams
	body    []byte
}

// Each calls f with the frames in the order in which they were added. A body is valid only during its call.
func (u *Unbundler) Each(sealed []byte, f func(Frame) error) error {
	if len(sealed) == 0 {
		return nil
	}
	if err := u.streams.Decompress(sealed); err != nil {
		return err
	}
	steps, text, noise := wire.NewReader(u.streams.Steps), wire.NewReader(u.streams.Text), wire.NewReader(u.streams.Noise)
	for steps.Len() > 0 {
		var frame Frame
		text.Fill(frame.Hash[:])
		switch codec := steps.Byte(); codec {
		case codecDelta:
			text.Fill(frame.Base[:])
			frame.Body = text.Take(int(steps.Uvarint()))
		case codecRows, codecColumns:
			rows := rowpack.Streams{Steps: steps.Bytes(), Text: text.Take(int(steps.Uvarint())), Noise: noise.Take(int(steps.Uvarint()))}
			u.body = rows.Append(append(u.body[:0], codec))
			frame.Body = u.body
		default:
			frame.Body = noise.Take(int(steps.Uvarint()))
		}
		if steps.Err() != nil || text.Err() != nil || noise.Err() != nil {
			return wire.ErrMalformed
		}
		if err := f(frame); err != nil {
			return err
		}
	}
	return nil
}
