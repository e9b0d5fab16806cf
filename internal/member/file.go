package member

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"tidewater/internal/chunk"
)

// writeFile replaces a private file atomically and durably, with data and its hash.
func writeFile(path string, data []byte) error {
	dir, sum := filepath.Dir(path), chunk.Sum(data)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, filepath.Base(path)+".new*")
	if err != nil {
		return err
	}
	_, err = f.Write(slices.Concat(data, sum[:]))
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		os.Remove(f.Name())
		return fmt.Errorf("saving %s: %w", path, err)
	}
	return syncDir(dir)
}

func syncDir(dir string) error {
	if runtime.GOOS == "windows" {
		return nil // folders can't be synced there
	}
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer d.Close()
	return d.Sync()
}

// readFile returns the data that writeFile was given.
func readFile(path string) ([]byte, error) {
	b, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	n := len(b) - len(chunk.Hash{})
	if n < 0 || chunk.Sum(b[:n]) != chunk.Hash(b[n:]) {
		return nil, fmt.Errorf("%s is damaged: restore it from a backup, or join again in a new folder", path)
	}
	return b[:n:n], nil
}
