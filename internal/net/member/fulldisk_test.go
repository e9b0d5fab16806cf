package member

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater/internal/base/version"
)

func TestAnOlderFolderIsMarkedOnADiskWithNoFreeBlock(t *testing.T) {
	for mark, fits := range map[string]bool{folderMark + "1\n": true, "": false} {
		dir := t.TempDir()
		self, err := Create(dir, 8)
		if err != nil {
			t.Fatal(err)
		}
		if err := writeFile(filepath.Join(dir, identityFile), append([]byte(mark), self.encode()...)); err != nil {
			t.Fatal(err)
		}
		markErr := self.markFolder(dir, func(path string, _ []byte) error { return &os.PathError{Op: "write", Path: path, Err: syscall.ENOSPC} })
		again, err := Load(dir)
		if err != nil || again.ID() != self.ID() {
			t.Fatalf("the identity is spoilt: %v", err)
		}
		if (markErr == nil) != fits || (again.FolderVersion() == version.Folder) != fits {
			t.Errorf("a folder with the mark %q is of version %d: %v", mark, again.FolderVersion(), markErr)
		}
	}
}
