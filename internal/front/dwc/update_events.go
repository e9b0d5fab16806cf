package dwc

import (
	"io/fs"
	"path"

	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

func eventsDiffer(m terms.Meta, files fs.FS, dir string) bool {
	f, err := files.Open(path.Join(dir, terms.EventType.File+".txt"))
	if err != nil {
		return true
	}
	defer f.Close()
	return terms.EventsChecksum(f) != m.Comment
}

// noteEventValues notes where an exported archive's events say something else than one of their occurrences. A parent
// may do so untouched.
func (j *join) noteEventValues(r *row) {
	var said object.Object
	for generation, e := range j.lineage {
		if generation == 0 || j.eventsTouched {
			said = terms.Inherit(said, e.fields, generation > 0)
		}
	}
	own := r.fields.Values()
	for _, f := range said {
		if object.Plain(own(f.Name)) != object.Plain(f.Value) {
			j.sum.noteAt(eventDiffers, r.at, f.Name, object.Plain(f.Value))
		}
	}
}
