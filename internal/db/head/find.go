package head

import (
	"context"
	"sort"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// RunsOf returns this peer's runs of w that hold commit from or a later one. The journal's has a zero hash.
func (db *Commits) RunsOf(w record.Writer, from uint64) ([]history.Info, error) {
	_, open := db.State()
	if open != nil && open.Info.Writer != w {
		open = nil
	}
	return db.RunsWith(w, from, open)
}

// HeldRuns returns this peer's runs that overlap the stretches, each once, for another peer that may then fetch them.
func (db *Commits) HeldRuns(want []history.Stretch) ([]history.Info, error) {
	held, err := db.heldRuns(want)
	db.noteLeaving(context.Background(), held...)
	return held, err
}

func (db *Commits) heldRuns(want []history.Stretch) ([]history.Info, error) {
	var held []history.Info
	for _, stretches := range history.JoinByWriter(want) {
		last := stretches[len(stretches)-1]
		if _, open := db.State(); open != nil && open.Info.Writer == last.Writer && open.Info.First <= last.To {
			if _, err := db.sealToRead(context.Background()); err != nil {
				return nil, err
			}
		}
		runs, err := db.RunIndex.Runs(history.Stretch{Writer: last.Writer, From: stretches[0].From, To: last.To})
		if err != nil {
			return nil, err
		}
		for _, run := range runs {
			if i := sort.Search(len(stretches), func(i int) bool { return stretches[i].To >= run.First }); stretches[i].From <= run.Last {
				held = append(held, run)
			}
		}
	}
	return held, nil
}

// FindRuns describes runs that hold the stretches, from here or from other peers, without
// fetching them. Descriptions from other peers are unchecked. With an error, it returns those that it found.
func (db *Commits) FindRuns(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	held, err := db.heldRuns(want)
	if err != nil {
		return nil, err
	}
	return db.WithRemoteRuns(ctx, want, held)
}
