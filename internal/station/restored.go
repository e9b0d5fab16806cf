package station

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"tidewater/internal/db/stamp"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A station without a restart marker has mostly just lost power. But often it can see that its store is not the one that it last
// worked with: that is empty, or behind the restart marker, or a copy, which has another directory or stamp.
// Until it has caught up it then takes less on trust: see quorum.Config.Restored, and admitCaller.
//
// placeKey notes the directory that the store was in when it was last known to lack nothing. The zero place says that it has since been found out.
const placeKey = "station/place"

type place struct {
	Inode uint64
	Born  int64
}

// placeOf goes by the directory's path where there are neither lasting inodes nor times of birth, as stamp.PlaceOf does.
func placeOf(dir string, keepsInodes bool) (place, error) {
	info, err := os.Stat(dir)
	if err != nil {
		return place{}, err
	}
	p := place{Born: stamp.BirthTime(dir)}
	if keepsInodes {
		p.Inode = stamp.Inode(info)
	} else if p.Born == 0 {
		p.Inode = xxh3.HashString(dir)
	}
	return p, nil
}

// checkPlace finds out whether the store has been restored. behind says that the restart marker has shown it.
// It reports whether the store was last open in another directory.
func (m *RestartMarker) checkPlace(store *chunk.Store, folder string, behind bool) (copied bool, err error) {
	dir := filepath.Join(folder, "store")
	if m.place, err = placeOf(dir, stamp.KeepsInodes(dir)); err != nil {
		return false, err
	}
	noted, found, err := history.ReadMeta[place](store, placeKey)
	now, found := m.place, found || err != nil // one that can't be read is the zero place
	if behind || found && (noted != m.place || m.Overwritten) && !m.saved || !found && isBlank(store) {
		now = place{}
		m.restored.Store(true)
	}
	if !found || noted != now {
		_ = notePlace(store, now) // a full disk must open
	}
	return noted != place{} && noted != m.place, nil
}

// isBlank tells an emptied store from one of an earlier version, which has no note of its place either.
func isBlank(store *chunk.Store) bool {
	return store.ScanMeta("station/", func(string, []byte) error { return errors.New("a note") }) == nil
}

// Level notes that the store lacks nothing that the station has ever had, as that is new or has caught up.
func (m *RestartMarker) Level(store *chunk.Store) {
	if m.restored.Swap(false) {
		_ = notePlace(store, m.place) // or it is only more careful after the next reboot
	}
}

func notePlace(store *chunk.Store, p place) error {
	var b chunk.Batch
	b.Set(placeKey, history.Marshal(p))
	return cmp.Or(store.Apply(&b), store.Sync())
}
