package dwc

import (
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
)

// eventsChecksum tells whether an export's table of events is as it was written.
func eventsChecksum(table io.Reader) string {
	sum := crc32.NewIEEE()
	_, _ = io.Copy(sum, table) // the reading of its rows reports that
	return fmt.Sprintf(" CRC-32 of the events: %08x ", sum.Sum32())
}

func eventsDiffer(m meta, files fs.FS, dir string) bool {
	f, err := files.Open(path.Join(dir, eventType.file+".txt"))
	if err != nil {
		return true
	}
	defer f.Close()
	return eventsChecksum(f) != m.Comment
}

// noteEventValues notes where an exported archive's events say something else than one of their occurrences. A parent
// may do so untouched.
func (j *join) noteEventValues(r *row) {
	var said object
	for generation, e := range j.lineage {
		if generation == 0 || j.eventsTouched {
			said = inherit(said, e.fields, generation > 0)
		}
	}
	own := r.fields.values()
	for _, f := range said {
		if plain(own(f.name)) != plain(f.value) {
			j.sum.noteAt(eventDiffers, r.at, f.name, plain(f.value))
		}
	}
}
