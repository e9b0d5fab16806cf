package publish

import (
	"cmp"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Each of these is followed by the id of a public atlas.
const (
	notePrefix      = "published/"         // its Note
	membersPrefix   = "published-members/" // see datasets
	spellingsPrefix = "published-events/"  // see occasions, for these three
	guardsPrefix    = "published-guards/"
	formerPrefix    = "published-former/"
)

// reading is raised by a build that publishes some record otherwise, so that its first run reads them all.
const reading = 1

// A Note is what a peer knows of its last publication to one public atlas.
type Note struct {
	Atlas  string `cbor:"-"`
	Source string `cbor:",omitempty"` // the root that was published
	Root   string `cbor:",omitempty"` // of the public atlas, after that
	Serial uint64 `cbor:",omitempty"` // of the rules
	Time   int64  `cbor:",omitempty"` // Unix milliseconds

	// While these stay the same, a record is published as it was then, unless it or its occasion has changed.
	Reading   int    `cbor:",omitempty"`
	Signature []byte `cbor:",omitempty"` // of the rules
	Holding   []bool `cbor:",omitempty"` // which of their withholdings had yet to end
	Newest    string `cbor:",omitempty"` // as in Request; only its classification must stay the same

	Totals Totals  `cbor:",omitzero"`
	Placed placing `cbor:",omitzero"`
	Untold int64   `cbor:",omitempty"` // the Exposed of a run that has not ended
}

// Notes lists a peer's publications, the latest first.
func Notes(store *chunk.Store) (notes []Note, err error) {
	err = history.ScanMeta(store, notePrefix, func(key string, n Note) error {
		if n.Atlas = key[len(notePrefix):]; n.Source != "" {
			notes = append(notes, n)
		}
		return nil
	})
	slices.SortFunc(notes, func(a, b Note) int { return cmp.Compare(b.Time, a.Time) })
	return notes, history.SkipUnreadable(err)
}

// noteBefore saves what the next run could not find out again once the public atlas has changed.
func (r *run) noteBefore() error {
	var b chunk.Batch
	n := r.last
	n.Untold, n.Placed = r.result.Exposed, r.taxa.placed
	b.Set(notePrefix+r.To.Atlas, history.Marshal(n))
	r.occasions.saveFormer(&b)
	return r.db.Persist(&b)
}

func (r *run) noteAfter() error {
	var b chunk.Batch
	b.Set(notePrefix+r.To.Atlas, history.Marshal(Note{
		Source: r.result.Source, Root: r.result.Root, Serial: r.Edition.Serial, Time: r.db.Config().Now().UnixMilli(),
		Reading: reading, Signature: r.Edition.Signature, Holding: r.policy.holding, Newest: r.Newest.Hash.String(),
		Totals: r.result.Totals, Placed: r.taxa.placed,
	}))
	r.occasions.save(&b)
	r.members.save(&b)
	return r.db.Persist(&b)
}
