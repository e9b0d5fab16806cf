package tidewater

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A packed record is the lengths of its id and of its fields, in 32 bits each, and then those as they are stored.
const packedHeader = 8

func appendPacked(dst, id []byte, state record.State) []byte {
	_, fields := state.Cut()
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(id)))
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(fields)))
	return append(append(dst, id...), fields...)
}

// splitPacked is a bufio.SplitFunc for packed records.
func splitPacked(data []byte, atEOF bool) (advance int, packed []byte, err error) {
	if len(data) >= packedHeader {
		end := packedHeader + int64(binary.BigEndian.Uint32(data)) + int64(binary.BigEndian.Uint32(data[4:]))
		if end <= int64(len(data)) {
			return int(end), data[:end], nil
		}
	}
	if atEOF && len(data) > 0 {
		err = io.ErrUnexpectedEOF
	}
	return 0, nil, err
}

// Unpack reads the answer to a query with Packed set, and writes the NDJSON that the query would have written without.
func Unpack(w io.Writer, packed io.Reader) (err error) {
	in := bufio.NewScanner(packed)
	in.Buffer(make([]byte, 64<<10), chunk.MaxSize)
	in.Split(splitPacked)
	var out []byte
	for in.Scan() {
		packed := in.Bytes()
		fieldsAt := packedHeader + binary.BigEndian.Uint32(packed)
		if out = append(record.AppendJSON(out, packed[packedHeader:fieldsAt], packed[fieldsAt:]), '\n'); len(out) >= outputBytes {
			if _, err := w.Write(out); err != nil {
				return err
			}
			out = out[:0]
		}
	}
	if err := in.Err(); err != nil {
		return fmt.Errorf("read a packed answer: %w", err)
	}
	if len(out) > 0 {
		_, err = w.Write(out)
	}
	return err
}
