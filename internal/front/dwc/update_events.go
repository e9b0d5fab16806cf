package dwc

import (
	"io/fs"
	"path"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/resave"
)

func eventsDiffer(m terms.Meta, files fs.FS, dir string) bool {
	f, err := files.Open(path.Join(dir, terms.EventType.File+".txt"))
	if err != nil {
		return true
	}
	defer f.Close()
	return terms.EventsChecksum(f) != m.Comment
}

// checkEventValues looks where an exported archive's events say something else than one of their occurrences. Only those
// are written, as an event's row may also be a record of its own. So an update is refused if the events may be the edited side.
func (j *join) checkEventValues(r *row) error {
	var said object.Object
	for generation, e := range j.lineage {
		if generation == 0 || j.eventsTouched {
			said = terms.Inherit(said, e.fields, generation > 0)
		}
	}
	own := r.fields.Values()
	for _, f := range said {
		is, says := object.Plain(own(f.Name)), object.Plain(f.Value)
		if is == says {
			continue
		} else if j.eventsTouched && !resave.Same(own(f.Name), f.Value) {
			return op.BadInput("%v: %s is %q, and its event has %q in %s.txt, which has been edited; only occurrences are written, so "+
				"nothing was changed; make the corrections in %s.txt, and give that file of the unpacked archive to --update",
				r.at, f.Name, object.Clip(is, 80), object.Clip(says, 80), terms.EventType.File, terms.OccurrenceType.File)
		}
		j.sum.noteAt(eventDiffers, r.at, f.Name, says)
	}
	return nil
}
