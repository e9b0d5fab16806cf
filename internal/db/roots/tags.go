package roots

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

type tag struct {
	history.Named
	// ID stands for one act of tagging. Copies of a folder are one member, so the
	// shore lets go of a root by this, which only those that had the tag know.
	ID string
	// Place is that of the folder that drew the id, and alone may withdraw it. It is empty in the tags of folder version 2.
	Place string `cbor:",omitempty"`
}

// RootOfTag returns the root that a tag's note names, or zero if that can't be read.
func RootOfTag(note []byte) chunk.Hash {
	var t tag
	_ = history.Unmarshal(note, &t)
	return t.Hash
}

func (db *Registry) newTag(root history.Named) []byte {
	return history.Marshal(tag{root, db.newTagID(), db.cfg.Place})
}

func (db *Registry) newTagID() string {
	id := rand.Text()
	db.commits.Continuity.Create(db.commits.Continuity.TagPath(id))
	return id
}

// RedrawTags gives a new id to each tag from before the last boot, and withdraws the old. An image of this disk has the
// same place and ids, and could otherwise withdraw them.
func (db *Registry) RedrawTags() error {
	db.tagMu.Lock()
	defer db.tagMu.Unlock()
	var b chunk.Batch
	some, notes := false, db.commits.Continuity
	err := history.ScanMeta(db.store, TagPrefix, func(key string, t tag) error {
		if db.isInherited(t) || notes.Has(notes.TagPath(t.ID)) {
			return nil
		}
		if id := db.newTagID(); notes.Has(notes.TagPath(id)) { // or boots can't be told apart here
			b.Set(withdrawnPrefix+t.ID, history.Marshal(t.ID))
			b.Set(key, history.Marshal(tag{t.Named, id, db.cfg.Place}))
			some = true
		}
		return nil
	})
	if err != nil || !some {
		return err
	}
	return db.Persist(&b)
}

// isInherited reports whether a tag came with a copy of another folder, which may still have it.
func (db *Registry) isInherited(t tag) bool { return t.Place != "" && t.Place != db.cfg.Place }

// HasInheritedTags reports whether another folder could withdraw the claim of one of this one's tags.
func (db *Registry) HasInheritedTags() (some bool) {
	_ = history.ScanMeta(db.store, TagPrefix, func(_ string, t tag) error { some = some || db.isInherited(t); return nil })
	return some
}

// AdoptTags gives each inherited tag an id of its own, so that it outlives the other folder's.
func (db *Registry) AdoptTags() error {
	db.tagMu.Lock()
	defer db.tagMu.Unlock()
	var b chunk.Batch
	some := false
	err := history.ScanMeta(db.store, TagPrefix, func(key string, t tag) error {
		if some = some || t.Place != db.cfg.Place; db.isInherited(t) {
			b.Set(key, db.newTag(t.Named))
		} else if t.Place != db.cfg.Place {
			b.Set(key, history.Marshal(tag{t.Named, t.ID, db.cfg.Place}))
		}
		return nil
	})
	if err != nil || !some {
		return err
	}
	return db.Persist(&b)
}

// MovedTagError says that a shared tag has changed its root.
func MovedTagError(name string, was chunk.Hash) error {
	return op.BadInput("the shared tag %q named root %s, but the stations have lost it, as in a restore, and it was shared for another; "+
		"give a root's hash, or accept the change with `tag --delete %s`", name, was, name)
}

// tagOf returns the root that a name stands for: that of this peer's own tag or, with only the hash filled in, of a shared one.
// It asks ashore for a name that it doesn't know.
func (db *Registry) tagOf(ctx context.Context, ref string) (root history.Named, own, shared bool, err error) {
	tagged, own, err := history.ReadMeta[tag](db.store, TagPrefix+ref)
	// What could be a root itself is never a shared tag, or any member could change what a hash means to the others.
	if err != nil || db.cfg.Shared == nil || CheckTagName(ref, true) != nil {
		return tagged.Named, own, false, err
	}
	hash, shared := db.cfg.Shared.Tags()[ref]
	moved, err := db.cfg.Shared.Moved()
	switch was, hasMoved := moved[ref]; {
	case err != nil:
	case own && shared && hash != tagged.Hash:
		err = op.BadInput("%q is this peer's own tag for root %s, and a shared tag for root %s; give one of those, or delete the own tag", ref, tagged.Hash, hash)
	case own:
		return tagged.Named, own, shared, nil
	case hasMoved:
		err = MovedTagError(ref, was)
	case !shared && core.IsOffline(ctx):
		err = op.Unreachable("no station is in reach, so it is not known whether there is a shared tag %q", ref)
	case !shared:
		err = db.cfg.Shared.Seek(ctx, ref)
		hash, shared = db.cfg.Shared.Tags()[ref]
	}
	return history.Named{Hash: hash}, own, shared, err
}

// tagName is asked of every root that a read names. It leaves the length out, as a count would take milliseconds to compile.
var tagName = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[\pL\pN][\pL\pN._/-]*$`) })

const maxTagRunes = 128

// CheckTagName says why a text can't be a tag, or a shared one, or returns nil.
func CheckTagName(name string, shared bool) error {
	ok := utf8.RuneCountInString(name) <= maxTagRunes && tagName().MatchString(name)
	if !ok || len(name) >= 12 && isHashPrefix(name) || shared && isHashPrefix(strings.ToLower(name)) {
		return op.BadInput("%q can't be a tag: use letters, digits and . _ / -, and nothing that looks like a root", name)
	}
	return nil
}

// CheckHidesNoRoot refuses a new tag for root whose name has so far meant another root. A year is taken to mean none.
func (db *Registry) CheckHidesNoRoot(ctx context.Context, name string, root chunk.Hash) error {
	_, exists, _ := history.ReadMeta[tag](db.store, TagPrefix+name)
	if isYear, _ := regexp.MatchString(`^(19|20)\d\d$`, name); exists || isYear || !isHashPrefix(strings.ToLower(name)) {
		return nil
	}
	alike, _ := db.Known(ctx, strings.ToLower(name)) // the tag needs none of what may be unreadable
	for _, other := range alike {
		if other.Hash != root {
			return op.BadInput("%q is the start of root %s, so it can't name another; to tag that root, give a name and then the root", name, other.Hash)
		}
	}
	return nil
}

// Tag gives a root a name on this peer.
func (db *Registry) Tag(name string, root history.Named) error {
	if err := CheckTagName(name, false); err != nil {
		return err
	}
	if err := db.commits.RoomForNote(); err != nil {
		return err
	}
	db.tagMu.Lock()
	defer db.tagMu.Unlock()
	if err := db.RefuseIfRetired(); err != nil {
		return err
	}
	return db.setTag(name, root)
}

// setTag needs tagMu.
func (db *Registry) setTag(name string, root history.Named) error {
	var b chunk.Batch
	if _, err := db.withdraw(&b, name); err != nil {
		return err
	}
	b.Set(TagPrefix+name, db.newTag(root))
	return db.Persist(&b)
}

// retag gives a tag another way of writing its root, unless it has been moved or removed.
func (db *Registry) retag(name string, root history.Named) error {
	db.tagMu.Lock()
	defer db.tagMu.Unlock()
	if old, _, err := history.ReadMeta[tag](db.store, TagPrefix+name); err != nil || old.Hash != root.Hash {
		return err
	}
	return db.setTag(name, root)
}

// MergeAgain makes a merged root here that only another peer has, and returns this peer's name for it. No station keeps such a
// root, so a tag can hold only one that is made here. It leaves any other root as it is.
func (db *Registry) MergeAgain(ctx context.Context, named history.Named) (history.Named, error) {
	switch known, listed, err := db.Names.Get(named.Hash); {
	case err != nil || listed && (!known.MergedHere() || !known.Collected):
		return named, err
	case named.MadeOf == nil:
		return named, db.refuseMergedFork(ctx, named)
	}
	v, err := db.Trusted(ctx, *named.MadeOf)
	if err != nil {
		return named, err
	}
	versions := []history.Version{v}
	for _, t := range named.Branches {
		versions = append(versions, history.Version{Tips: []history.Tip{t}})
	}
	root, err := db.Merge(ctx, versions...)
	if err != nil {
		return named, err
	} else if root.Hash != named.Hash {
		return named, fmt.Errorf("the commits of root %s settle to %s", named.Hash.Short(), root.Hash.Short())
	}
	named, _, err = db.Names.Get(root.Hash)
	return named, err
}

// refuseMergedFork fails if a root may be another peer's merge of both branches of a fork, which doesn't say what it is made of.
func (db *Registry) refuseMergedFork(ctx context.Context, named history.Named) error {
	if !named.Hearsay || !named.Version.IsSettled() {
		return nil
	}
	root, err := history.LoadRoot(ctx, db.reader, named.Hash)
	if err != nil {
		return err
	}
	if forked, err := root.Forked(ctx, db.reader); err != nil || !forked || db.SettledAshore(ctx, root.Hash) {
		return err
	}
	return op.Unreachable("root %s has both histories of a forked writer, and no station in reach has settled it; tag the root that that peer's sync returns", root.Hash.Short())
}

// Untag removes a tag.
func (db *Registry) Untag(name string) error {
	db.tagMu.Lock()
	defer db.tagMu.Unlock()
	var b chunk.Batch
	if ok, err := db.withdraw(&b, name); err != nil {
		return err
	} else if !ok {
		return op.BadInput("there is no tag %q", name)
	}
	b.Delete(TagPrefix + name)
	return db.Persist(&b)
}

// PassingTagID returns the id for a claim that the next one withdraws.
func (db *Registry) PassingTagID() (string, error) {
	var b chunk.Batch
	id := rand.Text()
	b.Set(withdrawnPrefix+id, history.Marshal(id))
	return id, db.Persist(&b)
}

// withdraw notes, as part of b, that a tag goes, and reports whether there is one.
func (db *Registry) withdraw(b *chunk.Batch, name string) (bool, error) {
	old, ok, err := history.ReadMeta[tag](db.store, TagPrefix+name)
	if ok && !db.isInherited(old) {
		b.Set(withdrawnPrefix+old.ID, history.Marshal(old.ID))
	}
	if ok && db.cfg.Ashore { // an only station may never have claimed it
		err = db.Names.Renew(b, db.RootsUnderTag(old.Named)...)
	}
	return ok, err
}

// Tags returns every tag's root.
func (db *Registry) Tags() (map[string]history.Named, error) {
	tags := map[string]history.Named{}
	err := history.ScanMeta(db.store, TagPrefix, func(key string, t tag) error {
		tags[strings.TrimPrefix(key, TagPrefix)] = t.Named
		return nil
	})
	return tags, err
}

// withTagged adds to roots the settled roots with a prefix that a boat has tagged on proof.
// Only those that have been its head are listed among its names.
func (db *Registry) withTagged(roots []history.Named, prefix string) []history.Named {
	if db.cfg.Ashore {
		return roots
	}
	_ = history.ScanMeta(db.store, TagPrefix, func(_ string, t tag) error { // others are asked for what can't be read
		if t.Version.IsSettled() && t.MadeOf == nil && strings.HasPrefix(t.Hash.String(), prefix) && (!t.IsDoubted() || db.hasSeal(t.Hash)) &&
			!slices.ContainsFunc(roots, func(n history.Named) bool { return n.Hash == t.Hash }) {
			roots = append(roots, history.Named{Hash: t.Hash, Version: t.Version, Time: t.Time, Hearsay: t.Hearsay})
		}
		return nil
	})
	return roots
}

// TagClaims returns, by id, the settled roots under each tag, and the removed tags that the shore has not heard of.
func (db *Registry) TagClaims() (roots map[string][]chunk.Hash, withdrawn []string, err error) {
	db.tagMu.Lock()
	defer db.tagMu.Unlock()
	roots = map[string][]chunk.Hash{}
	err = history.ScanMeta(db.store, TagPrefix, func(_ string, t tag) error {
		roots[t.ID] = db.RootsUnderTag(t.Named)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	err = history.ScanMeta(db.store, withdrawnPrefix, func(_, id string) error {
		withdrawn = append(withdrawn, id)
		return nil
	})
	return roots, withdrawn, err
}

// TagAliases returns, by id, the aliases of the tagged roots that need one. It leaves out what it can't read.
func (db *Registry) TagAliases(ctx context.Context) map[string]history.Alias {
	aliases := map[string]history.Alias{}
	_ = history.ScanMeta(db.store, TagPrefix, func(_ string, t tag) error {
		if alias, ok := history.AliasOf(ctx, db.store, t.Named); ok {
			aliases[t.ID] = alias
		}
		return nil
	})
	return aliases
}

// Withdrawn takes note that the shore has withdrawn some tags' ids. If such a tag
// is still here, another copy of this folder removed it, and it gets a new id.
func (db *Registry) Withdrawn(ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	db.tagMu.Lock()
	defer db.tagMu.Unlock()
	var b chunk.Batch
	gone := map[string]bool{}
	for _, id := range ids {
		gone[id] = true
		b.Delete(withdrawnPrefix + id)
	}
	err := history.ScanMeta(db.store, TagPrefix, func(key string, t tag) error {
		if gone[t.ID] {
			b.Set(key, db.newTag(t.Named))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return db.Persist(&b)
}

// AwaitTags returns once any change of tags that is under way is saved, or has failed.
func (db *Registry) AwaitTags() {
	db.tagMu.Lock()
	defer db.tagMu.Unlock()
}
