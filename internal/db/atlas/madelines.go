package atlas

import (
	"cmp"
	"encoding/binary"

	"tidewater/internal/db/head"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// LinesOf is ReadLines for valid edits that a command works out itself. It calls edits once.
// Its patches replace only the values that are shown.
func (db *DB) LinesOf(edits head.Edits, message string) (*Lines, error) {
	l, err := db.newLines(message)
	if err != nil {
		return nil, err
	}
	l.reads.Store(true)
	l.folder.inBulk = true
	pieces, byID := l.folder.in.pieces.NewWriter(), l.folder.in.byID.NewWriter()
	var line uint64
	var piece, key, row []byte
	err = edits(func(e record.Edit) error {
		if len(piece) >= pieceBytes {
			if err := pieces.Add(lineKey(line), piece); err != nil {
				return err
			}
			piece = piece[:0]
		}
		line++
		piece = e.Append(binary.AppendUvarint(piece, line))
		key, row = index.DocKey(key[:0], e.ID), lineEdit{line, e.Size(), e}.appendRow(row[:0])
		return byID.Add(key, row)
	})
	if err = cmp.Or(err, pieces.Add(lineKey(line), piece), pieces.Close(), byID.Close()); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}
