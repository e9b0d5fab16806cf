package history

import (
	"context"
	"slices"
	"strings"

	"tidewater/internal/store/chunk"
)

// An Alias says what the name of a union or of a merge stands for. Only the peer that gave out such a name lists it,
// so it leaves aliases with the stations when it next calls, tags the root, or retires. None is believed until it has been checked.
type Alias struct {
	Hash    chunk.Hash
	Version Version
	Merged  *Root `cbor:",omitempty"` // what Version settles to, if Hash is that
	Expired bool  `cbor:",omitempty"` // the station that keeps it has found that merge older than its retention
	// Branches are more commits of a merge. Unlike a version's tips, they may be on another branch of a writer than the rest.
	Branches []Tip `cbor:",omitempty"`
}

// SetForkAlias notes, as part of b, what this peer's merge of both branches of a fork is made of.
func SetForkAlias(b *chunk.Batch, a Alias) { b.Set(forkAliasPrefix+a.Hash.String(), Marshal(a)) }

// AliasOf returns the alias of a root, if it needs one and can have one. The stations know commits and their own roots.
func AliasOf(ctx context.Context, store *chunk.Store, named Named) (_ Alias, ok bool) {
	if named.MadeOf != nil {
		root, err := LoadRoot(ctx, store, named.Hash)
		return Alias{Hash: named.Hash, Version: *named.MadeOf, Merged: &root}, err == nil
	}
	if named.Hearsay {
		if a, noted, _ := ReadMeta[Alias](store, forkAliasPrefix+named.Hash.String()); noted {
			return a, true
		}
	}
	isCommit := slices.ContainsFunc(named.Version.Tips, func(t Tip) bool { return t.Hash == named.Hash })
	return Alias{Hash: named.Hash, Version: named.Version}, !isCommit && !named.Version.IsSettled()
}

// TakeAliases returns as many of the readable aliases under a prefix as fit in so many bytes, and deletes them as part of b.
func TakeAliases(store *chunk.Store, prefix string, b *chunk.Batch, room int) (aliases []Alias) {
	_ = ScanMeta(store, prefix, func(key string, alias Alias) error {
		if size := len(Marshal(alias)); size <= room {
			aliases, room = append(aliases, alias), room-size
			b.Delete(key)
		}
		return nil
	})
	return aliases
}

// ToMerge reports whether n came from the alias of a merge. No peer need have that root's trees, but any can make them from MadeOf.
func (n Named) ToMerge() bool {
	return n.MadeOf != nil && n.Version.Equal(*n.MadeOf) && !slices.Contains(n.Version.Bases, n.Hash)
}

// Aliases are those that a station has been given. Each is kept under its source, so that none can replace another's.
type Aliases struct{ Store *chunk.Store }

func (a Alias) key(source string) string { return aliasPrefix + a.Hash.String() + "/" + source }

// Set keeps an alias, unchecked, as part of b.
func (Aliases) Set(b *chunk.Batch, source string, a Alias) { b.Set(a.key(source), Marshal(a)) }

// Has reports whether an alias is kept from that source, and can be read.
func (s Aliases) Has(source string, a Alias) bool {
	_, ok, err := ReadMeta[Alias](s.Store, a.key(source))
	return ok && err == nil
}

// Expire marks an alias as that of a collected root, as part of b.
func (s Aliases) Expire(b *chunk.Batch, source string, a Alias) {
	if kept, _, _ := ReadMeta[Alias](s.Store, a.key(source)); !kept.Expired { // one that can't be read is written again
		a.Expired = true
		s.Set(b, source, a)
	}
}

// Delete drops an alias as part of b.
func (Aliases) Delete(b *chunk.Batch, source string, a Alias) { b.Delete(a.key(source)) }

// EachFrom calls f for the readable aliases whose sources start with the given one.
func (s Aliases) EachFrom(source string, f func(Alias) error) error {
	return SkipUnreadable(ScanMeta(s.Store, aliasPrefix, func(key string, a Alias) error {
		if !strings.HasPrefix(key, a.key(source)) {
			return nil
		}
		return f(a)
	}))
}

// Of returns, unchecked, the readable aliases of a root whose sources start with the given one.
func (s Aliases) Of(root chunk.Hash, source string) (aliases []Alias) {
	_ = ScanMeta(s.Store, Alias{Hash: root}.key(source), func(_ string, a Alias) error { aliases = append(aliases, a); return nil })
	return aliases
}

// CanMake reports whether an alias is proved true, and stands on retained roots, however old it is itself.
func (s Aliases) CanMake(ctx context.Context, a Alias) bool {
	a.Expired = false
	named, ok := s.check(ctx, a)
	return ok && !named.Collected && len(a.Branches) == 0
}

// Find returns, as hearsay, what the true aliases say of the roots whose hex digits start with prefix. It asks no other peer.
func (s Aliases) Find(ctx context.Context, prefix string) (found []Named, err error) {
	var aliases []Alias
	err = ScanMeta(s.Store, aliasPrefix+prefix, func(_ string, a Alias) error { aliases = append(aliases, a); return nil })
	for _, a := range aliases {
		named, ok := s.check(ctx, a)
		if last := len(found) - 1; ok && (last < 0 || found[last].Hash != a.Hash) {
			found = append(found, named)
		} else if ok && readsBetter(named, found[last]) {
			found[last] = named
		}
	}
	return found, SkipUnreadable(err)
}

func readsBetter(a, b Named) bool {
	if (len(a.Branches) == 0) != (len(b.Branches) == 0) { // only the one has been checked
		return len(a.Branches) == 0
	}
	if a.Collected != b.Collected {
		return b.Collected
	}
	return len(a.Version.Tips) < len(b.Version.Tips)
}

// check reports whether an alias stands on roots that the shore has settled, and has the log that its hash covers.
func (s Aliases) check(ctx context.Context, a Alias) (named Named, ok bool) {
	if !a.Version.WellFormed() || a.Version.IsSettled() && len(a.Branches) == 0 || ctx.Err() != nil {
		return named, false
	}
	named = Named{Hash: a.Hash, Version: a.Version, Hearsay: true, Collected: a.Expired}
	for _, h := range a.Version.Bases {
		base, known, _ := Names(s).Get(h)
		if !known || !base.Version.IsSettled() || base.MergedHere() {
			return named, false
		}
		named.Time, named.Collected = max(named.Time, base.Time), named.Collected || base.Collected
	}
	// The log doesn't cover a tip that a base has passed, which could be any commit.
	settled := NewPast(ctx, s.Store, Version{Bases: a.Version.Bases})
	if slices.ContainsFunc(a.Version.Tips, func(t Tip) bool { return settled.Seq(t.Writer) >= t.Seq }) || settled.Err() != nil {
		return named, false
	}
	log, err := LogOf(ctx, s.Store, a.Version)
	if a.Merged == nil {
		return named, err == nil && len(a.Branches) == 0 && unionName(log) == a.Hash
	}
	// The log of a fork takes its runs to work out. That is left to whoever merges it, and compares the hash.
	named.MadeOf, named.Branches = &a.Version, a.Branches
	return named, err == nil && a.Merged.Valid() && a.Merged.Hash == a.Hash && (a.Merged.Log == log || len(a.Branches) > 0) && named.ToMerge()
}
