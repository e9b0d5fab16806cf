package directory

import (
	"strings"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Stations that were all restored may have forgotten a tag, and give its name to another root. A peer that had the first
// follows them, as all must agree. But it notes that, and doesn't use the name until its user has accepted the change.

// movedPrefix and a tag's name hold the root that it last named on this peer.
const movedPrefix = "moved-tag/"

// wasBelieved reports whether a tag may have been relied on. One that a hostile station made up was not.
func (d *Directory) wasBelieved(tag Entry) bool {
	return d.endorsed(tag) || d.x.Self.Role() != member.Station && !d.unproved(tag)
}

// noteMove adds to b that a tag no longer names its root.
func noteMove(b *chunk.Batch, tag Entry) {
	if root, err := chunk.ParseHash(tag.root()); err == nil {
		b.Set(movedPrefix+strings.TrimPrefix(tag.Key, tagPrefix), history.Marshal(root))
	}
}

// Moved returns the shared tags that have changed their roots, each with its earlier one.
func (d *Directory) Moved() (map[string]chunk.Hash, error) {
	moved := map[string]chunk.Hash{}
	return moved, history.ScanMeta(d.x.Store, movedPrefix, func(key string, root chunk.Hash) error {
		moved[strings.TrimPrefix(key, movedPrefix)] = root
		return nil
	})
}

// AcceptMove takes a tag out of Moved, and reports whether it was there.
func (d *Directory) AcceptMove(name string) (moved bool, err error) {
	if _, moved, err = d.x.Store.Meta(movedPrefix + name); !moved {
		return false, err
	}
	var b chunk.Batch
	b.Delete(movedPrefix + name)
	return true, d.x.Store.Save(&b)
}
