package history

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Name returns the root hash of a pending version, given the parts that lead from
// its first base to its tips: the commit that descends from all the others, or
// else a hash of the log that the version will have once it is settled. Either
// depends on the set of commits alone, and not on which of them v has in a base.
func Name(ctx context.Context, src chunk.Source, v Version, parts []Part) (chunk.Hash, error) {
	if tip, ok, err := soleMaximal(ctx, src, v, parts); ok || err != nil {
		return tip.Hash, err
	}
	log, err := LogOf(ctx, src, v)
	if err != nil {
		return chunk.Hash{}, err
	}
	return unionName(log), nil
}

func unionName(log chunk.Hash) chunk.Hash { return chunk.Sum(append([]byte{kindUnion}, log[:]...)) }

// soleMaximal returns the commit whose past is all the rest of v, if there is one.
// Only a tip can be that commit: a base that held it would hold all of v.
func soleMaximal(ctx context.Context, src chunk.Source, v Version, parts []Part) (Tip, bool, error) {
	// Ruling out the tips that a parent lists reads nothing, and mostly leaves one.
	listed := map[record.Writer]uint64{}
	parents := map[record.Writer]Version{}
	for _, p := range parts {
		if p.To != v.Seq(p.Writer) {
			continue
		}
		parents[p.Writer] = p.Parent
		for _, t := range p.Parent.Tips {
			listed[t.Writer] = max(listed[t.Writer], t.Seq)
		}
	}
	for _, t := range v.Tips {
		parent, ok := parents[t.Writer]
		if !ok || listed[t.Writer] >= t.Seq {
			continue
		}
		if all, err := NewPast(ctx, src, parent.With(t)).HasVersion(v); all || err != nil {
			return t, all, err
		}
	}
	return Tip{}, false, nil
}

// LogOf returns the hash of the log of all v's commits. It stores nothing, and
// reads only where that log differs from the first base's. If the bases show a
// fork, their logs don't say what that will be, and v's digest stands in for it.
func LogOf(ctx context.Context, src chunk.Source, v Version) (chunk.Hash, error) {
	first, err := LoadRoot(ctx, src, v.Bases[0])
	if err != nil {
		return chunk.Hash{}, err
	}
	held := NewPast(ctx, src, Settled(first.Hash))
	tips := slices.DeleteFunc(slices.Clone(v.Tips), func(t Tip) bool { return held.Seq(t.Writer) >= t.Seq })
	if err := held.Err(); err != nil {
		return chunk.Hash{}, err
	}
	for _, h := range v.Bases[1:] {
		other, err := LoadRoot(ctx, src, h)
		if err != nil {
			return chunk.Hash{}, err
		}
		if forks, err := showsFork(ctx, src, first, other); forks || err != nil {
			return v.Digest(), err
		}
		beyond, err := Beyond(ctx, src, first, other)
		if err != nil {
			return chunk.Hash{}, err
		}
		tips = append(tips, beyond...)
	}
	return first.AdvanceLog(ctx, src, new(chunk.Memory), tips)
}

// Named is what a root hash stands for.
type Named struct {
	Hash    chunk.Hash
	Version Version
	// MadeOf is set for a settled root that this peer merged by itself. Stations
	// don't know such a root, so a commit on it names what it was made of.
	MadeOf    *Version `cbor:",omitempty"`
	Time      int64    // Unix seconds when this peer first knew it or, if later, when it stopped being a head
	Collected bool     `cbor:",omitempty"` // a settled root whose trees were given up
	// Hearsay marks an answer that came from a peer other than a station. It also marks
	// a root that this peer merged by itself from both branches of a fork, which has no MadeOf.
	Hearsay bool `cbor:",omitempty"`
	// Branches are those of an alias, for a root that is yet to be merged.
	Branches []Tip `cbor:",omitempty"`
	// OnCollected marks the root of a commit that reached a station after its base had been collected.
	OnCollected bool `cbor:",omitempty"`
	// Unsealed marks a settled root that this peer has no proof of, in an answer or among the names that a station has
	// from another's list. It is kept like any other, but its records are not believed.
	Unsealed bool `cbor:",omitempty"`
	// Seal is, in an answer, what the peer can show of the root: see package seal. Only the network may go by it.
	// Signers has the credentials, for an asker that sailed before those stations joined. Saved tags have these keys.
	Seal    []byte `cbor:"Attestation,omitempty"`
	Signers []byte `cbor:"Attester,omitempty"`
}

// Tip returns the commit that the root names, if it is that of a commit.
func (n Named) Tip() (Tip, bool) {
	if i := slices.IndexFunc(n.Version.Tips, func(t Tip) bool { return t.Hash == n.Hash }); i >= 0 {
		return n.Version.Tips[i], true
	}
	return Tip{}, false
}

// MergedHere reports whether a listed root is one that this peer merged, and not one that the shore has settled.
func (n Named) MergedHere() bool { return n.MadeOf != nil || n.Hearsay }

// IsVouchedFor reports whether a settled root is the shore's, and this peer has had proof of it.
func (n Named) IsVouchedFor() bool { return !n.MergedHere() && !n.Unsealed }

// IsDoubted reports whether an answer about a root rests on the word of a boat, or of one station.
func (n Named) IsDoubted() bool { return n.Hearsay || n.Unsealed }

// OnlyCached is the answer of a peer that has chunks of a root, but no name for it. Its version is not well formed, so nobody takes it for one.
func OnlyCached(h chunk.Hash) Named { return Named{Hash: h, Time: -1} }

// PerhapsCached stands for that answer from peers that can't be asked at the moment.
func PerhapsCached(h chunk.Hash) Named { return Named{Hash: h, Time: -2, Hearsay: true} }

// Cached reports whether n came from either.
func (n Named) Cached() bool { return n.Time < 0 && len(n.Version.Bases) == 0 }

// Presumed reports whether n came from PerhapsCached.
func (n Named) Presumed() bool { return n.Cached() && n.Time == -2 }

// HasTop reports whether a store has a settled root's chunk and the first node of its trees, as any does that has read some of it.
func HasTop(ctx context.Context, store *chunk.Store, h chunk.Hash) bool {
	if !store.Has(h) {
		return false
	}
	root, err := LoadRoot(ctx, store, h)
	return err == nil && store.Has(root.Top)
}

// Names lists the settled roots and unions that a store knows. Commits are found in the [RunIndex].
type Names struct{ Store *chunk.Store }

// Get returns what h names.
func (n Names) Get(h chunk.Hash) (Named, bool, error) {
	return ReadMeta[Named](n.Store, namePrefix+h.String())
}

// Set lists named as part of b.
func (Names) Set(b *chunk.Batch, named Named) { b.Set(namePrefix+named.Hash.String(), Marshal(named)) }

// Delete takes a name off the list as part of b.
func (Names) Delete(b *chunk.Batch, h chunk.Hash) { b.Delete(namePrefix + h.String()) }

// AddRoot lists, as part of b, a root that a station has settled.
func (n Names) AddRoot(b *chunk.Batch, root chunk.Hash) {
	n.Set(b, Named{Hash: root, Version: Settled(root), Time: time.Now().Unix()})
}

// Renew starts, as part of b, the retention period of roots that are no longer heads.
func (n Names) Renew(b *chunk.Batch, roots ...chunk.Hash) error {
	for _, h := range roots {
		named, ok, err := n.Get(h)
		if err != nil {
			return err
		}
		if named.Time = time.Now().Unix(); ok {
			n.Set(b, named)
		}
	}
	return nil
}

// Each calls f for every name whose hex digits start with prefix.
func (n Names) Each(prefix string, f func(Named) error) error {
	return ScanMeta(n.Store, namePrefix+prefix, func(_ string, named Named) error { return f(named) })
}
