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

func TestACommandFindsTheSpareRosterOfTheService(t *testing.T) {
	defer func(service, user string) { serviceCache, userCache = service, user }(serviceCache, userCache)
	original, _, isAlone := foundersFolders(t)
	serviceCache, userCache = os.Getenv("CACHE_DIRECTORY"), filepath.Join(t.TempDir(), "user")
	t.Setenv("CACHE_DIRECTORY", "")
	chmod := func(mode os.FileMode) {
		if err := os.Chmod(serviceCache, mode); err != nil {
			t.Fatal(err)
		}
	}
	if chmod(0o755); isAlone(original, true) {
		t.Error("the founder, restored to before the other joined, takes itself for alone")
	}
	if chmod(0o777); !isAlone(original, true) {
		t.Error("a directory that is open to all is used")
	}
	isAlone(original, false)
	serviceCache = t.TempDir()
	if chmod(0o755); isAlone(original, true) {
		t.Error("a service that has no spare yet hides the one from before it")
	}
}
