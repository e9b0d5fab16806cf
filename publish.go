package tidewater

import (
	"context"
	"time"

	"tidewater/internal/db/publish"
)

// A Publication is the last one that a peer has made to a public atlas.
type Publication struct {
	Atlas  string    `json:"atlas"`  // the public one's id
	Source string    `json:"source"` // the root that was published
	Root   string    `json:"root"`   // of the public atlas, after that
	Time   time.Time `json:"time"`
}

// Publications implements FullDB.
func (p *Peer) Publications(context.Context) ([]Publication, error) {
	notes, err := publish.Notes(p.core.Store)
	all := make([]Publication, len(notes))
	for i, n := range notes {
		all[i] = Publication{n.Atlas, n.Source, n.Root, time.UnixMilli(n.Time).UTC()}
	}
	return all, err
}
