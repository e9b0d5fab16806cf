//go:build unix

package member

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAnIdentityThatABackupSharesIsNotOverwritten(t *testing.T) {
	for _, link := range []func(string, string) error{os.Link, os.Symlink} {
		dir, backup := t.TempDir(), t.TempDir()
		self, err := Create(backup, 8)
		if err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(backup, identityFile)
		if err := errors.Join(writeFile(path, append([]byte(folderMark+"1\n"), self.encode()...)), link(path, filepath.Join(dir, identityFile))); err != nil {
			t.Fatal(err)
		}
		markErr := self.markFolder(dir, func(string, []byte) error { return syscall.ENOSPC })
		if saved, err := Load(backup); markErr == nil || err != nil || saved.FolderVersion() != 1 {
			t.Errorf("the backup has changed: the mark gave %v, and loading it %v", markErr, err)
		}
	}
}
