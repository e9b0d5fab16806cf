package api

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/atomicfile"
)

// A ticketNote is what outlasts a restart of a ticket. Without a root or a doubt, its import was not saved.
type ticketNote struct {
	Name    string `json:"name"`
	InDoubt bool   `json:"in_doubt,omitempty"` // from when all its records have been read, until the outcome is known
	Root    string `json:"root,omitempty"`
	Records int64  `json:"records,omitempty"`
}

// load takes the tickets of earlier runs, which have all ended. Any that can't be read are forgotten.
func (ts *tickets) load(path string) {
	ts.path = path
	var notes []ticketNote
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &notes) != nil {
		return
	}
	ended := make(chan struct{})
	close(ended)
	for _, note := range notes {
		ts.latest = append(ts.latest, &ticket{ticketNote: note, ended: ended, stop: func() {}})
	}
}

// note changes a ticket, and writes the file. If it can't, it removes the file, and fails only if that stays as it was.
func (ts *tickets) note(t *ticket, note ticketNote) error {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t.InDoubt, t.Root, t.Records = note.InDoubt, note.Root, note.Records; ts.path == "" || ts.write() == nil {
		return nil
	}
	if err := os.Remove(ts.path); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, atomicfile.SyncFolderOf(vfs.Default, ts.path))
	}
	return nil
}

func (ts *tickets) write() error {
	notes := make([]ticketNote, len(ts.latest))
	for i, t := range ts.latest {
		notes[i] = t.ticketNote
	}
	draft, err := os.OpenFile(ts.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return atomicfile.Finish(vfs.Default, draft, draft.Name(), ts.path, json.NewEncoder(draft).Encode(notes))
}
