package station

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/db/stamp"
)

func TestPlace_OnFATNeedsNoInode(t *testing.T) {
	dir, other := t.TempDir(), filepath.Join(t.TempDir(), "absent")
	here := got(placeOf(dir, false))
	if inode := stamp.Inode(got(os.Stat(dir))); here == (place{}) || here.Inode == inode && inode != 0 {
		t.Errorf("the place is %+v, and the number that this mount has made up is %d", here, inode)
	}
	if again := got(placeOf(dir, false)); again != here {
		t.Errorf("the place has changed from %+v to %+v", here, again)
	}
	if _, err := placeOf(other, false); err == nil {
		t.Error("a directory that is absent has a place")
	}
}
