package exchange

import (
	"context"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// sealsMethod takes some roots, and returns the best that the station can show of each.
var sealsMethod = link.Method{Name: "seals", MaxBytes: 64 * sealsAtOnce}

// sealsAtOnce take a third of a megabyte, and a fifth of a second to sign and check.
const sealsAtOnce = 1024

func (x *server) serveSeals(_ context.Context, _ member.Member, roots []chunk.Hash) (seals []seal.Seal, _ error) {
	for _, root := range roots {
		if s := x.Seals.Of(root); !s.IsZero() {
			seals = append(seals, s)
		}
	}
	return seals, nil
}

func (x *Exchange) takeSeals(seals []seal.Seal, asked []chunk.Hash) {
	for _, s := range seals[:min(len(seals), len(asked))] {
		if slices.Contains(asked, s.Terms.Root) {
			x.Seals.Take(s)
		}
	}
}

// HasCurrentSeal reports whether this peer can prove a root to any other that has its roster.
func (x *Exchange) HasCurrentSeal(root chunk.Hash) bool { return x.Seals.IsCurrent(x.Seals.Of(root)) }

// PullSeals takes in what a station can show of those roots for which this one has no current seal.
func (x *Exchange) PullSeals(ctx context.Context, from member.ID, roots ...chunk.Hash) error {
	for some := range slices.Chunk(slices.DeleteFunc(slices.Clone(roots), x.HasCurrentSeal), sealsAtOnce) {
		limited, cancel := op.Limit(ctx, askAllTimeout+x.Slack())
		seals, err := link.Call[[]chunk.Hash, []seal.Seal](limited, x.Node, link.Target{ID: from}, sealsMethod, some)
		if cancel(); err != nil {
			return err
		}
		x.takeSeals(seals, some)
	}
	return nil
}

// SeekSeal asks the other stations until this one has a current seal for a root, and reports whether it has.
// It asks the witnesses first, as they have every root.
func (x *Exchange) SeekSeal(ctx context.Context, root chunk.Hash) bool {
	witnesses, asked := x.Rosters.Roster().Witnesses(), []chunk.Hash{root}
	for _, first := range []bool{true, false} {
		if x.HasCurrentSeal(root) {
			return true
		}
		ids := slices.DeleteFunc(x.others(), func(id member.ID) bool { return slices.Contains(witnesses, id) != first })
		askAll(ctx, x, targets(ids), sealsMethod, asked, relayTimeout/2+x.Slack(), func(_ link.Target, seals []seal.Seal) bool {
			x.takeSeals(seals, asked)
			return x.HasCurrentSeal(root)
		})
	}
	return x.HasCurrentSeal(root)
}

// mostSealed bounds the roots of one answer to locate that get seals. A prefix that fits more names none of them.
const mostSealed = 2

// settledAmong lists the settled roots of an answer to locate, or none if they are too many.
func settledAmong(answer []history.Named) (roots []chunk.Hash) {
	for _, n := range answer {
		if n.Version.IsSettled() && !slices.Contains(roots, n.Hash) {
			if roots = append(roots, n.Hash); len(roots) > mostSealed {
				return nil
			}
		}
	}
	return roots
}

// showSeals adds to this peer's answer the best that it can show of each settled root.
func (x *Exchange) showSeals(answer []history.Named) []history.Named {
	for _, root := range settledAmong(answer) {
		s := x.Seals.Of(root)
		if s.IsZero() {
			continue
		}
		for i := range answer {
			if answer[i].Hash == root && !answer[i].Hearsay { // this one stands for them all
				answer[i].Seal, answer[i].Signers = nil, nil
			}
		}
		n := &answer[slices.IndexFunc(answer, func(n history.Named) bool { return n.Hash == root })]
		if n.Seal = history.Marshal(s); !x.isStation() {
			n.Signers = x.Seals.Credentials(s)
		}
	}
	return answer
}

// hearAnswer takes in the seals of a peer's answer to locate, and marks what is only a boat's word.
func (x *Exchange) hearAnswer(answer []history.Named, fromStation bool) {
	markHearsay(answer, fromStation)
	roots := settledAmong(answer)
	for _, n := range answer {
		if s := seal.Decode(n.Seal); !slices.Contains(roots, s.Terms.Root) {
			continue
		} else if fromStation {
			x.Seals.Take(s)
		} else {
			x.Seals.TakeAtSea(s, n.Signers)
		}
	}
}

// renewSeals has a station seek the seals that it lacks for the roots that stations retain.
func (x *Exchange) renewSeals(ctx context.Context, answer []history.Named) []history.Named {
	for _, root := range settledAmong(answer) {
		if slices.ContainsFunc(answer, func(n history.Named) bool { return n.Hash == root && !n.MergedHere() && !n.Collected }) {
			x.SeekSeal(ctx, root)
		}
	}
	return x.showSeals(answer)
}

// markUnsealed says which settled roots of an answer this peer has no proof of, whatever the answer says of that.
func (x *Exchange) markUnsealed(answer []history.Named) []history.Named {
	for i, n := range answer {
		answer[i].Unsealed = n.Version.IsSettled() && !x.Seals.Believes(n.Hash)
	}
	return answer
}
