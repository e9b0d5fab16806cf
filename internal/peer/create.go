package peer

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/atomicfile"
	"tidewater/internal/base/folderlock"
	"tidewater/internal/base/op"
	"tidewater/internal/base/version"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// foundingFile is in a folder from before Init makes its key until the atlas is complete. Nothing has used it till then.
const foundingFile = "identity.founding"

func isFounding(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, foundingFile))
	return err == nil
}

// Init creates an atlas in dir, with this peer as its first station and the
// holder of its key. One key in 2^segmentBits starts a segment, for the life of
// the atlas. If it is cut short, it can be repeated.
func Init(dir string, segmentBits int, o Options) (*Peer, error) {
	if _, err := checkInit(dir, segmentBits); err != nil {
		return nil, err
	}
	unlock, err := lockForInit(dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	self, err := checkInit(dir, segmentBits)
	if err == nil && self == nil {
		self, err = create(dir, segmentBits)
	}
	if err != nil {
		return nil, err
	}
	return openFounding(dir, self, o)
}

// checkInit refuses a folder that is in use. It returns the identity that an unfinished Init has left there, if any.
func checkInit(dir string, segmentBits int) (*member.Identity, error) {
	used := []string{"roster", "roster.copy", "store", "scratch"}
	if !isFounding(dir) {
		return nil, checkUnused(dir, append([]string{"atlas.key"}, used...)...)
	} else if self, err := member.Load(dir); err == nil && self.SegmentBits() == segmentBits {
		return self, nil
	}
	return nil, checkUnused(dir, used...)
}

// lockForInit keeps two commands from replacing each other's keys.
func lockForInit(dir string) (unlock func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "identity.lock")
	for info, err := os.Lstat(path); err == nil && (info.Size() > 0 || !info.Mode().IsRegular()); info, err = os.Lstat(path) {
		path += "~" // that file is someone else's, and to lock it would empty it
	}
	lock, err := folderlock.Take(vfs.Default, dir, filepath.Base(path))
	if errors.Is(err, folderlock.ErrHeld) {
		return nil, op.BadInput("another command is setting up %s, and nothing was changed: use another folder", dir)
	} else if err != nil {
		return nil, err
	}
	return func() {
		_ = lock.Close()
		_ = os.Remove(path) // one that is left over stops nobody
	}, nil
}

// create saves a new atlas's key and first identity.
func create(dir string, segmentBits int) (*member.Identity, error) {
	path := filepath.Join(dir, foundingFile)
	if err := cmp.Or(os.WriteFile(path, nil, 0o600), atomicfile.SyncFolderOf(vfs.Default, path)); err != nil {
		return nil, err
	}
	if err := os.Remove(filepath.Join(dir, "atlas.key")); err != nil && !errors.Is(err, fs.ErrNotExist) { // an unfinished Init's
		return nil, err
	}
	return member.Create(dir, segmentBits)
}

// openFounding opens a folder whose Init has yet to end, and ends it. Each step may be repeated.
func openFounding(dir string, self *member.Identity, o Options) (*Peer, error) {
	p, err := open(dir, self, o, true)
	if err != nil || !isFounding(dir) { // another command may have been quicker
		return p, err
	}
	p.marker.Level(p.Store)
	p.marker.Found(self.ID())
	bySize := func(r *member.Roster) (*member.Roster, error) {
		return r.WithCopies(p.Self, member.CopiesBySize, time.Time{})
	}
	startChain := func(r *member.Roster) (*member.Roster, error) {
		return r.WithWarrant(p.Self, time.Now(), self.Member())
	}
	found := func(r *member.Roster) (*member.Roster, error) { return r.WithFounding(p.Self, version.Folder) }
	err = errors.Join(p.Store.Sync(), p.Rosters.Amend(bySize), p.Rosters.Amend(found), p.Rosters.Amend(startChain))
	if path := filepath.Join(dir, foundingFile); err == nil {
		err = cmp.Or(os.Remove(path), atomicfile.SyncFolderOf(vfs.Default, path))
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// ClearUnfinishedInit removes what an Init has left that was killed before it had an identity, if dir has nothing else.
func ClearUnfinishedInit(dir string) (cleared bool) {
	files, _ := os.ReadDir(dir)
	named := func(name string) bool {
		return slices.ContainsFunc(files, func(f fs.DirEntry) bool { return f.Name() == name })
	}
	isOther := func(f fs.DirEntry) bool {
		return !strings.HasPrefix(f.Name(), "identity.") && !strings.HasPrefix(f.Name(), "atlas.key")
	}
	if !named("identity.lock") || slices.ContainsFunc(files, isOther) {
		return false
	}
	lock, err := folderlock.Take(vfs.Default, dir, "identity.lock")
	if err != nil {
		return false
	}
	defer lock.Close()
	if _, err := member.Load(dir); !errors.Is(err, fs.ErrNotExist) { // that Init was only slow
		return false
	}
	err = os.Remove(filepath.Join(dir, "atlas.key"))
	return err == nil || errors.Is(err, fs.ErrNotExist)
}

// Join sets up dir as a new member, through the station at addr. It copies no records.
// If it fails or is cut short, repeat it in the same folder, as the token may already be that folder's.
func Join(ctx context.Context, dir, token, addr string, o Options) (*Peer, error) {
	self, err := member.Redeem(token)
	if err != nil {
		return nil, err
	}
	self, resumed := self.Resume(dir)
	if saved, err := member.Load(dir); err == nil && saved.ID() == self.ID() { // it was cut short at its very end
		member.EndJoining(dir)
		return Open(dir, o)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, op.BadInput("%s already belongs to an atlas: use another folder", dir)
	} else if isFounding(dir) {
		return nil, op.BadInput("%s has an init that has not finished, and nothing was changed: repeat that, or use another folder", dir)
	}
	// A join that was cut short has left a store, with which this one goes on.
	if _, err := os.Stat(filepath.Join(dir, "store", "LOCK")); err != nil && !isEmptyFolder(filepath.Join(dir, "store")) {
		if err := checkUnused(dir, "store", "scratch"); err != nil {
			return nil, err
		}
	}
	undo := Undoer(dir)
	p, err := open(dir, self, o, true)
	if err != nil {
		return nil, err
	}
	if err = self.BeginJoining(dir); err == nil {
		err = p.Boat.Join(ctx, addr)
	}
	if err == nil {
		p.marker.Level(p.Store)
		p.noteVersions()
		p.refreshDirectory(ctx)
		p.noteRules(ctx)
		p.noteSynced(time.Now())
		err = p.Store.Sync()
	}
	if err == nil {
		err = self.Save(dir) // last: a folder with an identity is complete
	}
	// Once a station has been reached, the token may be this key's.
	if err == nil || !resumed && (len(p.Node.Versions()) == 0 || errors.Is(err, op.ErrBadInput) || errors.Is(err, link.ErrDenied)) {
		member.EndJoining(dir)
	}
	if err != nil {
		return nil, errors.Join(err, p.Close(), undo())
	}
	return p, nil
}

func isEmptyFolder(dir string) bool {
	files, err := os.ReadDir(dir)
	return err == nil && len(files) == 0
}

// checkUnused refuses a folder in which a new peer would take over someone else's files.
func checkUnused(dir string, names ...string) error {
	if _, err := os.Lstat(filepath.Join(dir, "identity")); err == nil {
		return op.BadInput("%s already belongs to an atlas: use another folder", dir)
	}
	for _, name := range names {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return op.BadInput("%s already has %q, and nothing was changed: use another folder or, if this one was a peer's, restore its identity file from a backup", dir, name)
		}
	}
	return nil
}

// Undoer returns a function that removes from dir those of a peer's files that aren't there now.
func Undoer(dir string) func() error {
	absent := func(path string) bool { _, err := os.Lstat(path); return errors.Is(err, fs.ErrNotExist) }
	isNew := absent(dir)
	made := slices.DeleteFunc([]string{"identity", "roster", "roster.copy", "store", "scratch", linkCache}, func(name string) bool { return !absent(filepath.Join(dir, name)) })
	return func() (err error) {
		for _, name := range made {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
		if isNew {
			_ = os.Remove(dir) // unless someone has put a file there meanwhile
		}
		return err
	}
}
