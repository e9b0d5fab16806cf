package station

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
)

// Stations whose whole machines have gone back can't tell that from a power cut, or a pause. But a member may call
// with a root that one of them has signed, and that they no longer know. That is proof.

var forgottenMethod = link.Method{Name: "forgotten", MaxBytes: 1 << 20}

// lossEndedKey notes, in Unix seconds, when a witness was last rid of a loss. Older roots may have gone with that.
const lossEndedKey = "station/loss-ended"

// A forgottenRoot is one that a caller has, and its station doesn't.
type forgottenRoot struct {
	Root history.Named // with its seal
	// ByAll says that all stations have denied knowing it, or all but one that is away.
	ByAll bool
}

func (s *Station) lossEnded() int64 {
	at, _, _ := history.ReadMeta[int64](s.store, lossEndedKey)
	return at
}

// noteLossEnded keeps the latest such time, of this station or another. If that fails, a loss may have to be accepted once more.
func (s *Station) noteLossEnded(at int64) {
	if at > s.lossEnded() {
		_ = s.saveNote(lossEndedKey, at)
	}
}

// reportIfForgotten tells the witnesses of a caller's base that is unknown here, if it has a seal.
func (s *Station) reportIfForgotten(ctx context.Context, root chunk.Hash) {
	ctx, cancel := context.WithTimeout(op.WithTimeout(ctx, peers.FetchTimeout(s.x)), 4*peers.FetchTimeout(s.x))
	defer cancel()
	if !s.isUnknownRoot(root) {
		return
	}
	// This comes first, as the call may make the same root again. A caller gets a root only once two stations have it.
	byAll := s.custody.NoOtherKnows(ctx, root, 1)
	claims, _ := s.x.Locate(ctx, root.String())
	if i := slices.IndexFunc(claims, func(c history.Named) bool { return c.Hash == root && c.Hearsay && len(c.Seal) > 0 }); i >= 0 {
		peers.AskEach[forgottenRoot, bool](ctx, s.x, s.roster().Witnesses(), forgottenMethod, forgottenRoot{claims[i], byAll})
	}
}

// serveForgotten has a witness withhold fresh roots if the stations have forgotten a root. That a signer doesn't know it
// proves no loss, as it signs before the vote. It then catches up again.
func (s *Station) serveForgotten(_ context.Context, from member.Member, f forgottenRoot) (bool, error) {
	sealed, ended := seal.Decode(f.Root.Seal), s.lossEnded()
	signers := sealed.Terms.Leads[:]
	if sealed.Terms.Root != f.Root.Hash || !sealed.IsSigned() || ended != 0 && (f.Root.Time <= ended || f.Root.Time > time.Now().Unix()) {
		return false, nil
	}
	// The call may have made the same root again by now. One whose signers have retired may have gone with those stations.
	own := slices.Contains(signers, s.self) && (from.ID == s.self || s.isUnknownRoot(f.Root.Hash))
	denied := f.ByAll && slices.ContainsFunc(s.roster().Succession(), func(id member.ID) bool { return slices.Contains(signers, id) })
	s.stepWitness(func(m *quorum.Witness, now time.Duration) (actions []quorum.Action) {
		if denied {
			actions = m.AllForgot()
		}
		// A life that has caught up has done all that can be done for that root.
		if w := &s.witness; len(actions) == 0 && own && m.CaughtUp() && !m.Loss().Any() && !w.shownOwn {
			w.shownOwn = true
			actions = m.Forget(now)
		}
		if len(actions) > 0 {
			s.log.Warn("a member has a settled root that the stations have forgotten, as when machines go back to an image or a snapshot", "root", f.Root.Hash.Short())
		}
		return actions
	})
	return true, nil
}
