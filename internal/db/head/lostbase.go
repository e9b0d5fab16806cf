package head

import (
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Once the shore has lost a commit, those that had settled on top of it are orphans: they are in
// this peer's base, and can never settle again. So a rescue takes them with the pending ones.

// A lostBase is what the shore last said that it lacks of the head's bases. It lapses when those change.
type lostBase struct {
	Bases []chunk.Hash
	Lacks []history.Stretch
}

// NoteLostBase saves which commits of the head's bases the shore lacks, when it has said that nobody has some of them.
func (db *Commits) NoteLostBase(lacks []history.Stretch) error {
	var b chunk.Batch
	b.Set(lostBaseKey, history.Marshal(lostBase{db.Head().Bases, lacks}))
	return db.Persist(&b)
}

// LostBase returns what NoteLostBase was given for a version's bases.
func (db *Commits) LostBase(v history.Version) (lacks []history.Stretch, err error) {
	lost, _, err := history.ReadMeta[lostBase](db.store, lostBaseKey)
	if err != nil || !slices.Equal(lost.Bases, v.Bases) {
		return nil, err
	}
	return lost.Lacks, nil
}
