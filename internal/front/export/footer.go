package export

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// The Parquet library puts each column's least and greatest value in the footer whole, and readers refuse a large one.
// Its option to leave them out writes empty bounds in the column index, by which a reader would skip pages that match.

// longestBound is ample for any value by which a reader chooses row groups.
const longestBound = 256

// A footerTrimmer is where a Parquet file is written.
type footerTrimmer struct{ io.Writer }

// close ends the file, with no long bounds in its footer.
func (t *footerTrimmer) close(out rowGroupWriter) error {
	w, end := t.Writer, new(bytes.Buffer)
	err := out.Flush()
	t.Writer = end
	if err = cmp.Or(err, out.Close()); err != nil {
		return err
	}
	const magic = "PAR1"
	sizeAt := end.Len() - len(magic) - 4
	start := sizeAt - int(binary.LittleEndian.Uint32(end.Bytes()[sizeAt:]))
	var footer format.FileMetaData
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), end.Bytes()[start:sizeAt], &footer); err != nil {
		return err
	}
	if dropLongBounds(&footer) {
		trimmed, err := thrift.Marshal(new(thrift.CompactProtocol), &footer)
		if err != nil {
			return err
		}
		end.Truncate(start)
		end.Write(append(binary.LittleEndian.AppendUint32(trimmed, uint32(len(trimmed))), magic...))
	}
	_, err = end.WriteTo(w)
	return err
}

func dropLongBounds(footer *format.FileMetaData) (dropped bool) {
	for _, group := range footer.RowGroups {
		for i := range group.Columns {
			if s := &group.Columns[i].MetaData.Statistics; max(len(s.MinValue), len(s.MaxValue)) > longestBound {
				s.MinValue, s.MaxValue, dropped = nil, nil, true
			}
		}
	}
	return dropped
}
