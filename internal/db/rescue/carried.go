package rescue

import (
	"context"
	"encoding/hex"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A folder may have the only copy of the commits that it carries for other members, so its file has those too.

// carriedBeside returns the carried commits that are not among the given parts. No damage to them may keep the pending
// ones aboard, so it leaves out those that can't be read.
func carriedBeside(ctx context.Context, aboard view.Unsettled, given []history.Part) (parts []history.Part) {
	ends := map[record.Writer][]history.Tip{}
	for _, p := range given {
		ends[p.Writer] = append(ends[p.Writer], p.EndTip())
	}
	for _, p := range aboard.CarriedParts(ctx) {
		for _, end := range ends[p.Writer] {
			if end.Seq >= p.From && p.Agrees(end) {
				p.From = end.Seq + 1
			}
		}
		if p.From > p.To {
			continue
		}
		if _, err := aboard.ReadRun(core.Offline(ctx), p.Info, func(record.Dot, record.Edit) error { return nil }); err == nil {
			parts, ends[p.Writer] = append(parts, p), append(ends[p.Writer], p.EndTip())
		}
	}
	return parts
}

// currentAuthors returns the members who, for all that this peer knows, can still hand over their commits among the
// parts. This folder's member is one only if it is sound, and the file is for the sake of what it has set aside.
func currentAuthors(ctx context.Context, db *atlas.DB, script *recovery.Script, parts, aside []history.Part, sound bool) (keys []string) {
	revoked := map[record.Writer]bool{}
	for _, p := range aside {
		revoked[p.Writer] = true
	}
	for _, p := range parts {
		if _, asked := revoked[p.Writer]; !asked {
			revoked[p.Writer] = !p.Hash.IsZero() && db.IsRevoked(ctx, p.Info)
		}
	}
	forOthers := sound && slices.ContainsFunc(parts, func(p history.Part) bool { return revoked[p.Writer] })
	rescued, signer := map[[32]byte]bool{}, db.Config().Signer
	for i := range script.Len() {
		o := script.At(i)
		isOwn := signer != nil && o.Author == signer.PublicKey() || signer == nil && db.Commits.HasWrittenAs(o.Tip.Writer)
		rescued[o.Author] = rescued[o.Author] || revoked[o.Tip.Writer] || isOwn && !forOthers
	}
	if len(rescued) > 1 {
		keys = []string{}
	}
	for author, is := range rescued {
		if !is {
			keys = append(keys, hex.EncodeToString(author[:]))
		}
	}
	slices.Sort(keys)
	return keys
}

// stillCurrent returns a file's current authors, as its folder would have listed them if it had known of all revocations.
// A file that doesn't say who is current, or counts a revoked author among them, is for its revoked authors.
func (c *committer) stillCurrent(ctx context.Context, f *file) map[[32]byte]bool {
	current := map[[32]byte]bool{}
	for i := range f.script.Len() {
		author := f.script.At(i).Author
		current[author] = f.current == nil || f.current[author]
	}
	if len(current) < 2 || c.options.Revoked == nil {
		return f.current
	}
	revoked, outdated := c.options.Revoked(ctx), false
	for author, listed := range current {
		outdated = outdated || listed && revoked[author]
		current[author] = !revoked[author] && (listed || !f.baseLost)
	}
	if !outdated {
		return f.current
	}
	return current
}

func (f *file) hasSeveralAuthors() bool {
	for i := range f.script.Len() {
		if f.script.At(i).Author != f.script.At(0).Author {
			return true
		}
	}
	return false
}

// carriedWriters returns the origins' writers of those members' commits that a replay copies.
func (c *committer) carriedWriters(replay *recovery.Replay) (writers []record.Writer) {
	for o := range replay.Copied {
		if w := o.Origin().Writer; c.current[o.Author] && (len(writers) == 0 || writers[len(writers)-1] != w) {
			writers = append(writers, w)
		}
	}
	return writers
}
