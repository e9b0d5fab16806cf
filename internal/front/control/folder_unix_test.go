//go:build unix

package control

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater"
)

func TestServer_TakesOnlyCommandsForItsOwnFolder(t *testing.T) {
	linkSocket := func(link func(from, to string) error) func(dir, other string) error {
		return func(dir, other string) error {
			return errors.Join(os.Mkdir(other, 0o700), link(filepath.Join(dir, socketName), filepath.Join(other, socketName)))
		}
	}
	for name, c := range map[string]struct {
		make  func(dir, other string) error
		taken bool
	}{
		"a_link_to_the_folder":     {os.Symlink, true},
		"its_new_name":             {os.Rename, true},
		"a_copy_of_hard_links":     {linkSocket(os.Link), false},
		"a_copy_of_symbolic_links": {linkSocket(os.Symlink), false},
	} {
		t.Run(name, func(t *testing.T) {
			dir, other, taken := t.TempDir(), filepath.Join(t.TempDir(), "other"), make(chan bool, 1)
			start(t, dir, scriptedDB{commit: func(context.Context, io.Reader) error { taken <- true; return nil }})
			if err := c.make(dir, other); err != nil {
				t.Fatal(err)
			}
			client, err := Dial(t.Context(), other)
			if err == nil {
				_, err = client.Commit(t.Context(), strings.NewReader("an edit"), tidewater.CommitOptions{})
			}
			if c.taken != (len(taken) > 0) || c.taken != (err == nil) || !c.taken && !errors.Is(err, tidewater.ErrBusy) {
				t.Errorf("the commit gives %v, and was taken %d times", err, len(taken))
			}
		})
	}
}
