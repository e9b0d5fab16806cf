package atlas

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"tidewater/internal/history"
)

// continuity decides whether a writer may be continued. A folder can't tell by
// itself that it is a copy or a restored backup, and reusing a commit number
// would lose edits. So the writer's last commit is also noted outside the
// folder, in storage that no backup holds. Only one folder can claim the note;
// any other, and every folder after a reboot, starts a new writer.
//
// Any failure here just costs a new writer, so none is reported.
type continuity struct {
	dir  string
	last history.Tip // stands in for the note where there is no dir
}

// VolatileDir returns this user's folder for notes, or "" if the system has no volatile storage.
func VolatileDir() string {
	const memory = "/dev/shm"
	if info, err := os.Stat(memory); err != nil || !info.IsDir() {
		return ""
	}
	return filepath.Join(memory, fmt.Sprint("tidewater-", os.Getuid()))
}

func (c *continuity) path(t history.Tip) string { return filepath.Join(c.dir, t.Writer.String()) }

// claim reports whether t is its writer's last commit anywhere. Until note is
// called, no later claim succeeds.
func (c *continuity) claim(t history.Tip) bool {
	if c.dir == "" {
		last := c.last
		c.last = history.Tip{}
		return last == t
	}
	// The lock is on the note itself, and is never waited for: its holder may be a process that is paused.
	lock := flock.New(c.path(t), flock.SetFlag(os.O_RDONLY))
	if locked, _ := lock.TryLock(); !locked {
		return false
	}
	defer lock.Close()
	noted, err := os.ReadFile(c.path(t))
	return err == nil && bytes.Equal(noted, t.Hash[:]) && os.Remove(c.path(t)) == nil
}

// note records t, which is on disk, as its writer's last commit.
func (c *continuity) note(t history.Tip) {
	c.last = t
	if c.dir != "" && os.WriteFile(c.path(t), t.Hash[:], 0o600) != nil && os.MkdirAll(c.dir, 0o700) == nil {
		_ = os.WriteFile(c.path(t), t.Hash[:], 0o600)
	}
}
