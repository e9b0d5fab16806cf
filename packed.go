package tidewater

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"tidewater/internal/chunk"
	"tidewater/internal/record"
)

// In a packed answer, each record follows its length in 32 bits.
const packedHeader = 4

func appendPacked(dst []byte, p *record.Packer, id []byte, state record.State) []byte {
	start := len(dst)
	dst = p.Append(binary.BigEndian.AppendUint32(dst, 0), id, state)
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-packedHeader))
	return dst
}

func splitPacked(data []byte, atEOF bool) (advance int, packed []byte, err error) {
	if len(data) >= packedHeader {
		if end := packedHeader + int64(binary.BigEndian.Uint32(data)); end <= int64(len(data)) {
			return int(end), data[packedHeader:end], nil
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
	var unpacker record.Unpacker
	var out []byte
	for in.Scan() {
		if out, err = unpacker.AppendJSON(out, in.Bytes()); err != nil {
			return fmt.Errorf("read a packed answer: %w", err)
		}
		if out = append(out, '\n'); len(out) >= outputBytes {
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
