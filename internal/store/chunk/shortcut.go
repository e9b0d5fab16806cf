package chunk

// To keep its chains short, a store now and then writes a whole chunk for a small change. Another store that holds the
// version before needs only that change. A shortcut is such a delta, marked so that PutFrame stores the whole chunk in
// its place. Both stores then hold the same frame. journal/shortcuts.md has what that saves and costs.

// A ShortcutSink is a FrameSink whose chunks will be copied to other stores.
type ShortcutSink interface {
	FrameSink
	// PutShortcut follows the PutFrame of a whole chunk. The body is valid only during the call.
	PutShortcut(f Frame)
}

// leastSaving is how many bytes a shortcut must save to be worth decoding and packing at the other end.
const leastSaving = 512

// shortcut returns one for a whole frame of some data, with its body left in the buffer, if that is much smaller.
func (buf *buffer) shortcut(whole Frame, data []byte, like Chunk) (_ Frame, ok bool) {
	limit := min(len(whole.Body)*2/3, len(whole.Body)-leastSaving)
	if !whole.Base.IsZero() || like.Hash.IsZero() || limit <= 0 {
		return Frame{}, false
	}
	if base, tried := chooseBase(Chunk{Data: data}, like); base.Hash == like.Hash && tried >= limit {
		return Frame{}, false // or else the frame would be that delta
	}
	buf.b, ok = appendDelta(buf.b[:0], like.Data, data, limit)
	return Frame{Base: like.Hash, Body: buf.b, shortcut: true}, ok
}

// StoredSize is about the size of the body that PutFrame stores for f.
func (f Frame) StoredSize() int {
	if _, size := deltaSteps(f.Body); f.shortcut {
		return max(size/3, len(f.Body))
	}
	return len(f.Body)
}

// Shortcut puts together again one that a ShortcutSink was given.
func Shortcut(hash, base Hash, body []byte) Frame {
	return Frame{Hash: hash, Base: base, Body: body, shortcut: true}
}
