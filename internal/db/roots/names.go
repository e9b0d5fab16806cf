package roots

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// minPrefix is the fewest hex digits that may stand for a root.
const minPrefix = 4

func isHashPrefix(s string) bool {
	return len(s) >= minPrefix && len(s) <= 2*len(chunk.Hash{}) && strings.Trim(s, "0123456789abcdef") == ""
}

// Name returns the root hash of v, and makes sure that this peer can resolve it from now on.
// A read goes on if the disk is too full for that: the name then waits in memory.
func (db *Registry) Name(ctx context.Context, v history.Version) (history.Named, error) {
	db.listUnlisted()
	named := history.Named{Version: v, Time: time.Now().Unix()}
	var err error
	if named.Hash, err = db.HashOf(ctx, v); err != nil {
		return named, err
	}
	if slices.ContainsFunc(v.Tips, func(t history.Tip) bool { return t.Hash == named.Hash }) {
		return named, nil
	}
	// A union keeps its name when the base moves under it. It is then listed
	// anew, as the earlier base is the first to be collected.
	if known, ok, err := db.Names.Get(named.Hash); err != nil || ok && known.Version.Equal(v) {
		named.MadeOf = known.MadeOf
		return named, err
	}
	if err = db.list(named); fetch.MayCarryOn(ctx, err) {
		db.unlisted.Store(named.Hash, named)
		return named, nil
	}
	return named, err
}

// list makes a name durable.
func (db *Registry) list(named history.Named) error {
	var b chunk.Batch
	db.Names.Set(&b, named)
	noteIfUnion(&b, named)
	err := db.PersistFacts(&b)
	if err == nil {
		db.unlisted.Delete(named.Hash)
	}
	return err
}

// listUnlisted lists the names that a full disk refused, if there is room by now.
func (db *Registry) listUnlisted() {
	db.unlisted.Range(func(_, named any) bool { return db.store.Room() == nil && db.list(named.(history.Named)) == nil })
}

func (db *Registry) HashOf(ctx context.Context, v history.Version) (chunk.Hash, error) {
	if v.IsSettled() {
		return v.Bases[0], nil
	}
	_, open := db.commits.State()
	parts, _, err := db.commits.UnsettledParts(ctx, head.Holdings{Head: v}, open)
	if err != nil {
		return chunk.Hash{}, err
	}
	return history.Name(ctx, db.reader, v, parts)
}

// nameMerge lists a root that this peer merged from v and any more tips, once its chunks are durable.
func (db *Registry) nameMerge(ctx context.Context, root history.Root, v history.Version, tips ...history.Tip) error {
	named, known, err := db.Names.Get(root.Hash)
	if err != nil {
		return err
	}
	var b chunk.Batch
	if !known {
		madeOf, err := db.shared(ctx, v)
		if err != nil {
			return err
		}
		log, err := history.LogOf(ctx, db.reader, madeOf)
		if err != nil {
			return err
		}
		// No other version stands for a root that joins two branches of a writer.
		if named = (history.Named{Hash: root.Hash, Version: history.Settled(root.Hash)}); log == root.Log {
			named.MadeOf = &madeOf
		} else {
			named.Hearsay = true
			var under []chunk.Hash
			for _, h := range madeOf.Bases {
				under = append(append(under, h), db.underFork(h)...)
			}
			b.Set(underForkPrefix+root.Hash.String(), history.Marshal(under))
			if err := db.noteForkAlias(ctx, &b, root, v.Bases, history.DistinctTips(v.Tips, tips)); err != nil {
				return err
			}
		}
	}
	named.Time, named.Collected = time.Now().Unix(), false
	db.Names.Set(&b, named)
	return db.PersistFacts(&b)
}

func (db *Registry) underFork(root chunk.Hash) []chunk.Hash {
	under, _, _ := history.ReadMeta[[]chunk.Hash](db.store, underForkPrefix+root.String())
	return under
}

// RootsUnderTag is RootsUnder, with the roots under a merge of both branches of a fork.
func (db *Registry) RootsUnderTag(named history.Named) []chunk.Hash {
	roots := slices.Clone(RootsUnder(named))
	for _, h := range RootsUnder(named) {
		roots = append(roots, db.underFork(h)...)
	}
	return roots
}

// shared rewrites v in terms of roots that stations know.
func (db *Registry) shared(ctx context.Context, v history.Version) (history.Version, error) {
	pieces := []history.Version{{Tips: v.Tips}}
	for _, h := range v.Bases {
		named, _, err := db.Names.Get(h)
		if err != nil {
			return v, err
		}
		if named.MadeOf == nil {
			named.MadeOf = new(history.Settled(h))
		}
		pieces = append(pieces, *named.MadeOf)
	}
	return history.Join(ctx, db.reader, pieces...)
}

// Parent returns the version that a commit on the named root has as its parent.
func (db *Registry) Parent(ctx context.Context, named history.Named) (history.Version, error) {
	if named.MadeOf != nil {
		named.Version = *named.MadeOf
	}
	return db.shared(ctx, named.Version)
}

// ResolveParent is Resolve and then Parent. A commit replaces what its parent's log covers, and logs
// are never collected. So a settled root will do even if its records are gone, which collected reports.
func (db *Registry) ResolveParent(ctx context.Context, ref string) (named history.Named, parent history.Version, collected bool, err error) {
	noted, isNoted := db.notedParent(ctx, ref)
	asking := ctx
	if isNoted {
		asking = op.WithTimeout(ctx, op.Share(ctx, core.AskTimeout))
	}
	if named, err = db.Resolve(asking, ref); isNoted && errors.Is(err, op.ErrUnreachable) {
		parent, err = db.Parent(ctx, noted)
		return noted, parent, noted.Collected, err
	}
	if collected = errors.Is(err, core.ErrCollected) && named.Collected && named.Version.IsSettled(); err != nil && !collected {
		return named, parent, false, err
	}
	parent, err = db.Parent(ctx, named)
	return named, parent, collected, err
}

// NoteParent lists a root that a commit has been made on, so that a boat can find it again at sea. A listed root's records are
// believed. So one that only another boat has vouched for, or that is collected, is noted apart, and will do only as a parent.
func (db *Registry) NoteParent(named history.Named) {
	isCommit := slices.ContainsFunc(named.Version.Tips, func(t history.Tip) bool { return t.Hash == named.Hash }) // and so on the shelf
	known, listed, err := db.Names.Get(named.Hash)
	if db.cfg.Ashore || isCommit || err != nil || listed && !known.Collected {
		return
	}
	// If this fails, the commit is saved all the same.
	if key := parentPrefix + named.Hash.String(); !listed && named.IsVouchedFor() && !named.Collected {
		named.Time = min(named.Time, time.Now().Unix())
		_ = db.list(named)
	} else if _, noted, _ := history.ReadMeta[history.Named](db.store, key); !noted {
		var b chunk.Batch
		b.Set(key, history.Marshal(named))
		_ = db.PersistFacts(&b)
	}
}

// digitsOf returns the start of the hash that ref stands for, as far as this peer can tell without asking.
func (db *Registry) digitsOf(ctx context.Context, ref string) string {
	if tagged, own, shared, _ := db.tagOf(core.Offline(ctx), ref); own || shared {
		return tagged.Hash.String()
	}
	return strings.ToLower(ref)
}

// notedParent returns the one root that NoteParent has noted apart which ref may stand for.
func (db *Registry) notedParent(ctx context.Context, ref string) (named history.Named, ok bool) {
	if ref = db.digitsOf(ctx, ref); !isHashPrefix(ref) {
		return named, false
	}
	found := 0
	err := history.ScanMeta(db.store, parentPrefix+ref, func(_ string, n history.Named) error { named, found = n, found+1; return nil })
	return named, err == nil && found == 1
}

// ResolveToRead is Resolve for a root that is about to be read. If that is the head,
// it is retained until release is called, however soon the head moves on.
func (db *Registry) ResolveToRead(ctx context.Context, ref string) (_ history.Named, release func(), err error) {
	return db.resolveToRead(ctx, ref, true)
}

// ResolveToVerify is ResolveToRead, but names the root whose trees are read, and lets no others stand in for those that
// were collected.
func (db *Registry) ResolveToVerify(ctx context.Context, ref string) (_ history.Named, release func(), err error) {
	return db.resolveToRead(ctx, ref, false)
}

func (db *Registry) resolveToRead(ctx context.Context, ref string, orFromCommits bool) (_ history.Named, release func(), err error) {
	if ref != "" {
		if tagged, _, _ := history.ReadMeta[tag](db.store, TagPrefix+ref); tagged.MadeOf != nil {
			_, _ = db.MergeAgain(ctx, tagged.Named) // older builds didn't as they tagged; if this fails, the other peer may still have it
		}
		// Verify reports a root that is made up.
		resolve := db.orSettled(db.ResolveUnproved)
		if orFromCommits { // the answer names the root that was asked for
			resolve = db.Resolve
		}
		named, err := resolve(ctx, ref)
		if orFromCommits && (err == nil || errors.Is(err, core.ErrCollected)) {
			if settled, ok := db.settledImport(ctx, named); ok {
				named.Version, named.Collected = settled.Version, false
				return named, func() {}, nil
			}
			if v, ok := db.fromCommits(ctx, named); ok {
				named.Version = v
				return named, func() {}, nil
			}
		}
		if err == nil && !named.Version.IsSettled() {
			named.Version, err = db.Trusted(ctx, named.Version)
		}
		return named, func() {}, err
	}
	if err := db.cfg.AwaitHead(ctx); err != nil {
		return history.Named{}, func() {}, err
	}
	head, release := db.HoldHead()
	named, err := db.Name(ctx, head)
	return named, release, err
}

// ResolveSettled is Resolve for a use that needs a settled root: that of an only station's import stands for the one
// that it was settled to.
func (db *Registry) ResolveSettled(ctx context.Context, ref string) (history.Named, error) {
	return db.orSettled(db.Resolve)(ctx, ref)
}

type resolver func(ctx context.Context, ref string) (history.Named, error)

func (db *Registry) orSettled(resolve resolver) resolver {
	return func(ctx context.Context, ref string) (history.Named, error) {
		named, err := resolve(ctx, ref)
		if err == nil || errors.Is(err, core.ErrCollected) {
			if settled, ok := db.settledImport(ctx, named); ok {
				return settled, nil
			}
		}
		return named, err
	}
}

// settledImport returns the retained settled root of the same commits as the root of one of this station's imports,
// if there is one. The only station of an atlas makes it at once, and its trees spare a reader all the import's edits.
func (db *Registry) settledImport(ctx context.Context, named history.Named) (history.Named, bool) {
	tip, isCommit := named.Tip()
	isOwn := isCommit && db.cfg.Ashore && db.cfg.Signer != nil && core.HasMark(tip.Writer, db.cfg.Signer.PublicKey())
	if !isOwn || slices.Equal(db.Head().Bases, named.Version.Bases) { // it is pending
		return named, false
	}
	log, err := history.LogOf(core.Offline(ctx), db.reader, named.Version)
	if err != nil {
		return named, false
	}
	found := false
	_ = db.Names.Each("", func(other history.Named) error { // without the list, the root is read from its commits
		if other.Version.IsSettled() && !other.Collected && other.IsVouchedFor() && !found {
			if root, err := history.LoadRoot(core.Offline(ctx), db.reader, other.Hash); err == nil && root.Log == log {
				named, found = other, true
			}
		}
		return nil
	})
	return named, found
}

// unmistakablePrefix is how many digits a tag doesn't share with a root by chance, as "2025" may.
const unmistakablePrefix = 6

// Resolve returns the root that ref stands for: a tag, a hash or a unique
// prefix of one, or the head if ref is empty. It asks other peers if it must.
// A settled root without a seal must be what its commits make, or the error is ErrMadeUp.
func (db *Registry) Resolve(ctx context.Context, ref string) (history.Named, error) {
	named, err := db.ResolveUnproved(ctx, ref)
	if err == nil {
		err = db.Prove(ctx, named)
	}
	return named, err
}

// ResolveUnproved is Resolve for a use that doesn't believe the root's records.
func (db *Registry) ResolveUnproved(ctx context.Context, ref string) (history.Named, error) {
	if ref == "" {
		if err := db.cfg.AwaitHead(ctx); err != nil {
			return history.Named{}, err
		}
	}
	head, err := db.Name(ctx, db.Head())
	if ref == "" || err != nil {
		return head, err
	}
	tagged, isTag, isShared, err := db.tagOf(ctx, ref)
	if err != nil {
		return head, err
	}
	prefix := strings.ToLower(ref)
	if isTag && len(prefix) >= unmistakablePrefix && isHashPrefix(prefix) {
		alike, _ := db.Known(ctx, prefix) // the tag needs none of what may be unreadable
		if i := slices.IndexFunc(alike, func(n history.Named) bool { return n.Hash != tagged.Hash }); i >= 0 {
			return head, op.BadInput("%q is a tag for root %s, and the start of root %s; give one of those, or delete the tag", ref, tagged.Hash, alike[i].Hash)
		}
	}
	if isTag || isShared {
		prefix = tagged.Hash.String()
	} else if !isHashPrefix(prefix) {
		return head, op.BadInput("%q is neither a tag nor %d or more digits of a root", ref, minPrefix)
	}
	if prefix == head.Hash.String() {
		return head, nil
	}
	if isTag && !tagged.Version.IsSettled() {
		return tagged, nil // of the bases that this name may have stood on, the tag keeps its own
	}
	found, err := db.knownUntagged(ctx, prefix)
	known := len(found) > 0
	if err == nil && !known {
		found, err = db.locateOrTagged(ctx, prefix)
	}
	switch {
	case err != nil:
		return head, err
	case len(found) > 1:
		return head, op.BadInput("%q could be root %s or %s; give more digits", ref, found[0].Hash, found[1].Hash)
	case len(found) == 0 && db.reader.Alone() && (db.cfg.OthersWrite == nil || !db.cfg.OthersWrite()):
		return head, op.BadInput("there is no root %s", ref)
	case len(found) == 0:
		return head, op.Unreachable("no peer in reach knows a root %s", ref)
	case found[0].Hash == head.Hash:
		return head, nil // the head's way of writing it is the one that is kept readable
	case found[0].Collected && known && found[0].MergedHere():
		return db.collectedMerge(ctx, found[0])
	case found[0].Collected && known:
		return found[0], db.Uncollected(ctx, found[0].Version)
	case found[0].Collected && db.restsOnCollected(ctx, found[0]):
		return found[0], core.CollectedError(found[0].Hash)
	case found[0].Collected:
		for _, h := range found[0].Version.Bases {
			said := db.AskVerdict(ctx, h)
			if err := said.Refusal(h); err != nil {
				return found[0], err
			}
			said.NoteForRead(ctx, h)
		}
	}
	if !known && !db.cfg.Ashore && slices.ContainsFunc(found[0].Version.Bases, db.IsCollected) {
		// This takes the bases back, as for a known root, or no root over them would resolve at sea.
		_ = db.Uncollected(op.Within(ctx, core.AskTimeout), found[0].Version) // the other peer's word does for this use
	}
	return found[0], nil
}

// collectedMerge resolves a root that this peer has merged and collected. It is merged again if the stations have an alias for it.
func (db *Registry) collectedMerge(ctx context.Context, named history.Named) (history.Named, error) {
	said := db.AskVerdict(op.Within(ctx, core.AskTimeout), named.Hash)
	if said.ToMerge != nil && !said.Retained {
		return db.MergeAgain(ctx, *said.ToMerge)
	}
	said.Collected = true // no station need know it
	return named, said.Refusal(named.Hash)
}

// EachAlias calls f with the aliases of the unions and merges that this peer has named.
func (db *Registry) EachAlias(ctx context.Context, f func(history.Alias) error) (err error) {
	each := func(named history.Named) error {
		if alias, ok := history.AliasOf(ctx, db.store, named); ok && !(named.Collected && named.MergedHere()) {
			return f(alias)
		}
		return nil
	}
	db.unlisted.Range(func(_, named any) bool { err = each(named.(history.Named)); return err == nil })
	return cmp.Or(err, db.Names.Each("", each), context.Cause(ctx))
}

// Known returns the roots that this peer knows whose hashes start with the given hex digits.
// A tag counts only at sea: it may have come too late, which the stations know.
func (db *Registry) Known(ctx context.Context, prefix string) ([]history.Named, error) {
	found, err := db.knownUntagged(ctx, prefix)
	if err != nil || len(found) == 1 && found[0].Hash.String() == prefix || db.cfg.Online != nil && db.cfg.Online() {
		return found, err
	}
	return db.withTagged(found, prefix), nil
}

// knownUntagged is Known without the roots of which this peer has only a tag.
func (db *Registry) knownUntagged(ctx context.Context, prefix string) (found []history.Named, err error) {
	if !isHashPrefix(prefix) {
		return nil, op.BadInput("%q is not the start of a root", prefix)
	}
	add := func(named history.Named) error {
		named.Collected = named.Collected || strings.HasPrefix(named.Hash.String(), prefix) && slices.ContainsFunc(named.Version.Bases, db.IsCollected)
		if strings.HasPrefix(named.Hash.String(), prefix) && !slices.ContainsFunc(found, func(n history.Named) bool { return n.Hash == named.Hash }) {
			found = append(found, named)
		}
		return nil
	}
	db.unlisted.Range(func(_, named any) bool { return add(named.(history.Named)) == nil })
	if err := db.Names.Each(prefix, add); err != nil || len(found) == 1 && found[0].Hash.String() == prefix {
		return found, err
	}
	addCommits := func(info history.Info, hashes []chunk.Hash) {
		_, late, _ := db.store.Meta(core.OnCollectedPrefix + info.Hash.String())
		for i, h := range hashes {
			tip := history.Tip{Writer: info.Writer, Seq: info.First + uint64(i), Hash: h}
			if strings.HasPrefix(h.String(), prefix) {
				_, noted, _ := db.store.Meta(parentPrefix + h.String())
				_ = add(history.Named{Hash: h, Version: info.Parent.With(tip), OnCollected: late || noted})
			}
		}
	}
	start, _ := hex.DecodeString(prefix[:len(prefix)&^1])
	if _, open := db.commits.State(); open != nil && open.Info.MayHold(start) {
		addCommits(open.Info, open.Hashes)
	}
	err = db.RunIndex.EachInPages(func(info history.Info) (err error) {
		if !info.MayHold(start) {
			return nil
		}
		hashes := []chunk.Hash{info.Tip}
		if info.First < info.Last {
			_, hashes, err = db.Merger().Commits(ctx, info)
		}
		addCommits(info, hashes)
		return err
	})
	return found, err
}

// locateOrTagged is locate, but a root that this boat has tagged will do unless a station soon answers.
func (db *Registry) locateOrTagged(ctx context.Context, prefix string) ([]history.Named, error) {
	tagged := db.withTagged(nil, prefix)
	if len(tagged) == 0 {
		return db.locate(ctx, prefix)
	}
	found, err := db.locate(op.WithTimeout(ctx, op.Share(ctx, core.AskTimeout)), prefix)
	if len(found) > 1 || len(found) == 1 && !found[0].Hearsay && (found[0].Collected || !found[0].Unsealed) {
		return found, err
	}
	return tagged, context.Cause(ctx)
}

// locate asks other peers for roots, and keeps the answers that prove true.
func (db *Registry) locate(ctx context.Context, prefix string) (found []history.Named, err error) {
	began := time.Now()
	ask := history.Aliases{Store: db.store}.Find // all that an only station has, while no boat is in port
	if !db.reader.Alone() {
		ask = db.cfg.Network.Locate
	}
	claims, err := ask(ctx, prefix)
	if err != nil {
		return nil, err
	}
	ctx = op.Charge(ctx, op.Share(ctx, time.Since(began)))
	// A peer that still has a root counts for more than one that collected it.
	slices.SortStableFunc(claims, func(a, b history.Named) int { return strings.Compare(fmt.Sprint(a.Collected), fmt.Sprint(b.Collected)) })
	var toMerge []history.Named
	for _, claim := range claims {
		if !claim.Version.WellFormed() || !strings.HasPrefix(claim.Hash.String(), prefix) ||
			slices.ContainsFunc(found, func(n history.Named) bool { return n.Hash == claim.Hash }) {
			continue
		}
		if claim.MadeOf != nil && !claim.MadeOf.WellFormed() {
			continue
		}
		if claim.ToMerge() {
			toMerge = append(toMerge, claim)
			continue
		}
		if claim.Collected && slices.ContainsFunc(toMerge, func(n history.Named) bool { return n.Hash == claim.Hash && !n.Collected }) {
			continue // that peer's copy is gone, but the root can be merged again
		}
		search := ctx
		if claim.Hearsay {
			search = fetch.OnABoatsWord(ctx)
		}
		h, claimErr := db.HashOf(search, claim.Version)
		if claim.Seal, claim.Signers = nil, nil; claimErr == nil && h == claim.Hash && claim.IsDoubted() {
			claim, claimErr = db.confirm(ctx, claim)
		}
		if claimErr != nil {
			err = claimErr
		} else if h == claim.Hash {
			if claim.OnCollected = saysLate(claims, h); claim.OnCollected {
				db.NoteOnCollected(ctx, h)
			}
			found = append(found, claim)
			if claim.Version.IsSettled() { // only of such a root is the stations' word counted
				core.Verdict{}.With(h, claims).NoteForRead(ctx, h)
			}
		}
	}
	if len(found) > 0 {
		if i := slices.IndexFunc(toMerge, func(n history.Named) bool { return n.Hash != found[0].Hash }); i >= 0 && len(found) == 1 {
			found = append(found, toMerge[i]) // the prefix could be either
		}
		return found, nil
	} else if len(toMerge) > 0 {
		return db.mergeAlias(ctx, toMerge)
	}
	return nil, err
}

// mergeAlias makes a root of which the stations have only aliases. If those are of several roots, it just returns two of them.
func (db *Registry) mergeAlias(ctx context.Context, claims []history.Named) (_ []history.Named, err error) {
	if i := slices.IndexFunc(claims, func(n history.Named) bool { return n.Hash != claims[0].Hash }); i >= 0 {
		return []history.Named{claims[0], claims[i]}, nil
	}
	if !slices.ContainsFunc(claims, func(n history.Named) bool { return !n.Collected || n.Hearsay && !db.reader.Alone() }) {
		return nil, core.CollectedError(claims[0].Hash)
	}
	tried := map[chunk.Hash]bool{}
	for _, claim := range claims {
		if id := claim.Version.Digest(); !tried[id] {
			tried[id] = true
			named, mergeErr := db.MergeAgain(ctx, claim)
			if mergeErr == nil && !named.ToMerge() {
				return []history.Named{named}, nil
			}
			err = cmp.Or(err, db.Explain(ctx, mergeErr, claim.Version))
		}
	}
	return nil, err
}

// Merge computes the settled root of all that the versions hold. Settled roots
// are merged by diffing their trees; pending commits are then applied.
func (db *Registry) Merge(ctx context.Context, versions ...history.Version) (history.Root, error) {
	defer db.Work()()
	if err := db.commits.SealInTurn(ctx); err != nil {
		return history.Root{}, err
	}
	var tips []history.Tip
	for _, v := range versions {
		tips = append(tips, v.Tips...)
	}
	v := history.Union(versions...)
	bases, err := db.Ancestry().MaximalRoots(ctx, v.Bases)
	if err != nil {
		return history.Root{}, err
	}
	v.Bases = nil
	for _, b := range bases {
		v.Bases = append(v.Bases, b.Hash)
	}
	defer db.Hold(v.Bases...)()
	base, err := db.Base(ctx, v)
	if err != nil {
		return history.Root{}, err
	}
	plan, err := db.PlanTips(ctx, base, tips)
	if err != nil {
		return history.Root{}, err
	}
	root, err := db.Apply(ctx, base, plan)
	if err != nil {
		return history.Root{}, err
	}
	return root, db.nameMerge(ctx, root, v, tips...)
}

// ListGivenOut lists the names that reads gave out on a full disk.
func (db *Registry) ListGivenOut() (err error) {
	db.unlisted.Range(func(_, named any) bool { err = db.list(named.(history.Named)); return err == nil })
	return err
}
