package head

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewater/internal/model/history"
)

// Continuity decides whether a writer may be continued. A folder can't tell by
// itself that it is a copy or a restored backup, and reusing a commit number
// would lose edits. So the writer's last commit is also noted outside the
// folder, in storage that no backup holds. Only one folder can claim the note;
// any other, and every folder after a reboot, starts a new writer.
//
// A note is an empty file, named by the writer and the commit. To claim it is
// to remove it, which succeeds for one process only and waits for none.
//
// Any failure here just costs a new writer, so none is reported.
type Continuity struct {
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

func (c *Continuity) path(t history.Tip) string {
	return filepath.Join(c.dir, t.Writer.String()+"-"+t.Hash.String())
}

// NotePath returns where a peer notes t, for as long as that is its writer's last commit.
func NotePath(t history.Tip) string { return (&Continuity{dir: VolatileDir()}).path(t) }

// claim reports whether t is its writer's last commit anywhere. Until note is
// called, no later claim succeeds.
func (c *Continuity) claim(t history.Tip) bool {
	if c.dir == "" {
		last := c.last
		c.last = history.Tip{}
		return last == t
	}
	return os.Remove(c.path(t)) == nil
}

// Note records t, which is on disk, as its writer's last commit.
func (c *Continuity) Note(t history.Tip) {
	c.last = t
	c.Create(c.path(t))
}

func (c *Continuity) Create(path string) {
	if c.dir != "" && os.WriteFile(path, nil, 0o600) != nil && os.MkdirAll(c.dir, 0o700) == nil {
		_ = os.WriteFile(path, nil, 0o600)
	}
}

func (c *Continuity) TagPath(id string) string { return filepath.Join(c.dir, "tag-"+id) }

// TagNotePath returns where a peer notes that it has drawn a tag's id since the last boot.
func TagNotePath(id string) string { return (&Continuity{dir: VolatileDir()}).TagPath(id) }

func (c *Continuity) Has(path string) bool {
	_, err := os.Stat(path)
	return c.dir != "" && err == nil
}

// LaterImport names the last commit of this folder's writer of imports, if that is not the one that the folder knows.
// The folder has then been put back or copied since the machine started. Otherwise it returns "".
func (db *Commits) LaterImport() string {
	before, _ := db.State()
	last := before.Imports.Tip
	if _, err := os.Stat(db.Continuity.path(last)); err == nil || last.Seq == 0 {
		return ""
	}
	notes, _ := os.ReadDir(db.Continuity.dir)
	if now, _ := db.State(); now.Imports.Tip != last {
		return ""
	}
	for _, note := range notes {
		hash, ok := strings.CutPrefix(note.Name(), last.Writer.String()+"-")
		if ok && hash != last.Hash.String() && !strings.HasSuffix(hash, failedSuffix) {
			return hash
		}
	}
	return ""
}

const failedSuffix = ".failed"

// noteFailed records that t was not saved, where a disk that takes no more writes may have it all the same.
func (c *Continuity) noteFailed(t history.Tip) { c.Create(c.path(t) + failedSuffix) }

func (c *Continuity) hasFailed(t history.Tip) bool { return c.Has(c.path(t) + failedSuffix) }

const (
	noteLife     = 21 * 24 * time.Hour
	tidyInterval = 24 * time.Hour
)

// tidy removes the notes of folders that were deleted, or haven't written for
// weeks. Every command calls it, so it mostly just sees when that was last done.
func (c *Continuity) tidy(now time.Time) {
	if c.dir == "" {
		return
	}
	stamp := filepath.Join(c.dir, "tidied")
	if info, err := os.Stat(stamp); err == nil && now.Sub(info.ModTime()).Abs() < tidyInterval {
		return
	}
	notes, _ := os.ReadDir(c.dir)
	for _, note := range notes {
		if info, err := note.Info(); err == nil && now.Sub(info.ModTime()) > noteLife {
			_ = os.Remove(filepath.Join(c.dir, note.Name()))
		}
	}
	_ = os.WriteFile(stamp, nil, 0o600)
}
