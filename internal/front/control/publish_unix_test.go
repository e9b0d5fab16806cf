//go:build unix

package control

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater"
)

func TestPublishRefusesAFolderThatTheServerSeesOtherwise(t *testing.T) {
	dir, outer := t.TempDir(), filepath.Join(t.TempDir(), "tmp")
	start(t, dir, scriptedDB{})
	client, err := Dial(t.Context(), dir)
	if err = errors.Join(err, os.Mkdir(outer, 0o700)); err != nil {
		t.Fatal(err)
	}
	args := newPublishArgs(dir, filepath.Join(outer, "a", "public"), tidewater.PublishOptions{})
	if err := errors.Join(os.Rename(outer, outer+"-own"), os.Mkdir(outer, 0o700)); err != nil { // as a private /tmp is mounted over it
		t.Fatal(err)
	}
	_, err = call[tidewater.PublishResult](t.Context(), client, "publish", args)
	if !errors.Is(err, tidewater.ErrBadInput) || !strings.Contains(err.Error(), outer+" is another folder") {
		t.Errorf("got %v", err)
	}
}
