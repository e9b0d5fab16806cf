package record

import "bytes"

// An amendment takes the place of a state, for a receiver that has the one before. It is laid out
// as a state with the new history and only the fields that differ, and has both flags, as no state does.
const amending = flagDeleted | flagConflict

// AppendAmendment appends what turns old into s. It reports false if s has a flag, or lacks a field of old.
func (s State) AppendAmendment(dst []byte, old State) (_ []byte, ok bool) {
	flags, history, fields := s.split()
	if flags != 0 || len(old) == 0 {
		return dst, false
	}
	_, _, before := old.split()
	dst = appendHead(dst, amending, history)
	for name, _, rest := CutField(fields); name != nil; name, _, rest = CutField(fields) {
		field := fields[:len(fields)-len(rest)]
		if fields = rest; bytes.HasPrefix(before, field) {
			before = before[len(field):]
			continue
		}
		if was, _, after := CutField(before); bytes.Equal(was, name) {
			before = after
		}
		dst = append(dst, field...)
	}
	return dst, len(fields) == 0 && len(before) == 0
}

// IsAmendment tells an amendment from a state, or from a share of one.
func IsAmendment(value []byte) bool { return len(value) > 0 && value[0]&amending == amending }

// AppendAmended appends the state that an amendment makes of s.
func (s State) AppendAmended(dst, amendment []byte) []byte {
	_, history, changes := State(amendment).split()
	_, _, fields := s.split()
	dst = appendHead(dst, 0, history)
	for name, _, rest := CutField(changes); name != nil; name, _, rest = CutField(changes) {
		kept := fields
		was, _, after := CutField(fields)
		for ; was != nil && was.Compare(name) < 0; was, _, after = CutField(fields) {
			fields = after
		}
		dst = append(append(dst, kept[:len(kept)-len(fields)]...), changes[:len(changes)-len(rest)]...)
		if changes = rest; bytes.Equal(was, name) {
			fields = after
		}
	}
	return append(dst, fields...)
}
