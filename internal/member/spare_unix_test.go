//go:build unix

package member

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestASpareRosterIsKeptOnlyWhereNobodyElseCanWrite(t *testing.T) {
	dir := t.TempDir()
	own, open, link := filepath.Join(dir, "own"), filepath.Join(dir, "open"), filepath.Join(dir, "link")
	if err := errors.Join(os.Mkdir(open, 0o700), os.Chmod(open, 0o777), os.Symlink(own, link)); err != nil {
		t.Fatal(err)
	}
	for range 2 { // the second time it is there
		if !makePrivate(own) {
			t.Error("a directory of its own making is refused")
		}
	}
	if makePrivate(open) || makePrivate(link) {
		t.Error("a link, or a directory that is open to all, is used")
	}
}
