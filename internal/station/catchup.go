package station

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/heartbeat"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

// behindKey notes the heads that a station had when it last caught up from a disk that may have been old.
// It may have confirmed any of them, so its head is of no use until that holds them all.
const behindKey = "station/behind"

// othersKey notes that the atlas has had other stations than this one.
const othersKey = "station/others"

// caughtUp reports whether the station may vote, and count towards a majority.
func (s *Station) caughtUp() bool {
	if !s.witness.started.Load() { // it hears from nobody
		text, held := s.recallMarker(s.ctx)
		return s.isAlone() || held && text.Standing.Current(s.self, s.quorumRoster(s.roster()))
	}
	return readWitness(s, (*quorum.Witness).CaughtUp)
}

func (s *Station) isAlone() bool { return s.x.Rosters.IsOnly(s.self) }

// ExpectOthers keeps a station that has lost its roster from taking one that lists only itself for the fleet. It goes by the store or, if that
// says nothing, by whether the folder has the atlas key. It notes what it finds, as the roster won't be empty again.
func ExpectOthers(store *chunk.Store, rosters *member.RosterStore, self *member.Identity) error {
	_, others, err := store.Meta(othersKey)
	if err != nil {
		return err
	}
	if !others && rosters.Roster().Listed() == 0 {
		past, _, err := history.ReadMeta[quorum.Past](store, pastKey)
		witnesses := slices.Concat(past.InForce, slices.Concat(past.Since...))
		others = err != nil || slices.ContainsFunc(witnesses, func(id member.ID) bool { return id != self.ID() }) ||
			len(witnesses) == 0 && !self.HoldsAtlasKey()
		var b chunk.Batch
		if b.Set(othersKey, nil); others {
			if err := cmp.Or(store.Apply(&b), store.Sync()); err != nil {
				return err
			}
		}
	}
	if others {
		rosters.ExpectOthers(self.ID())
	}
	return nil
}

// AwaitHead returns once this peer's head may be used: the station is intact, and the head holds all that it got back.
// It fails at the operation's timeout. A station that is only open catches up for the purpose, and must then be closed.
func (s *Station) AwaitHead(ctx context.Context) error {
	if !s.witness.started.Load() {
		if text, held := s.recallMarker(ctx); held && text.Standing.Trusts(s.quorumRoster(s.roster())) && s.ownHeadIsLevel(ctx) {
			return nil
		}
		s.witness.atRest = true
		s.resumeLife(ctx)
		s.spawn(s.witnessLoop)
	}
	err := s.awaitIntactAnd(ctx, s.ownHeadIsLevel)
	if err == nil {
		s.awaitFollowed(ctx)
	}
	return err
}

// AwaitIntact returns once the station knows that its disk is neither old nor empty, or has caught up. A change of the
// witnesses alone doesn't put that in doubt. A call waits for no more, as it may be what the head needs in order to move.
func (s *Station) AwaitIntact(ctx context.Context) error {
	return s.awaitIntactAnd(ctx, func(context.Context) bool { return true })
}

// mayAnswer reports whether the station may use its head, and take calls. Whether it may vote is another matter.
func (s *Station) mayAnswer(m *quorum.Witness) bool { return m.MayAnswer() || s.hasAlibi(m) }

func (s *Station) awaitIntactAnd(ctx context.Context, level func(context.Context) bool) error {
	waitCtx, watchdog := op.Wait(ctx)
	defer watchdog.End()
	for {
		heard, heads := s.witness.heard.Listen(), s.heads.changed.Listen()
		intact := readWitness(s, s.mayAnswer)
		if intact && level(waitCtx) {
			return nil
		}
		op.Report(ctx, op.Progress{Stage: "catching up with the other stations"})
		switch {
		case task.Await(waitCtx, time.Second, heard, heads):
		case ctx.Err() != nil && context.Cause(ctx) != context.DeadlineExceeded:
			return context.Cause(ctx)
		case intact:
			return op.Unreachable("this station's head lacks roots that it got back from the others; run sync to merge them")
		default:
			return op.Unreachable("%s", s.whyNotCaughtUp())
		}
	}
}

// Witnessing runs f, in which the directory counts this station towards a majority once it has caught up.
// A station that is only open catches up for the purpose, and must then be closed.
func (s *Station) Witnessing(ctx context.Context, f func() error) error {
	if !s.witness.started.Load() {
		s.resumeLife(ctx)
		s.spawn(s.witnessLoop)
		s.directory.SetCaughtUp(s.caughtUp)
		defer s.directory.SetCaughtUp(nil)
	}
	return f()
}

// admitOnceIntact holds up a member that calls, briefly, as it can turn to another station.
func (s *Station) admitOnceIntact(ctx context.Context, caller member.Member) error {
	if err := s.AwaitIntact(op.WithTimeout(ctx, quorum.VoteWait)); err != nil {
		return err
	}
	if err := s.roster().Admit(caller); err != nil { // it was let in under the roster that the disk had
		return op.Unreachable("%w", err)
	}
	return nil
}

// headIsLevel reports whether the station's head holds all that it got back when it caught up.
func (s *Station) headIsLevel(ctx context.Context) bool {
	if !s.witness.behind.Load() || len(s.heads.list()) == 1 {
		return true
	}
	behind, _, err := history.ReadMeta[[]history.Root](s.store, behindKey)
	return err == nil && !slices.ContainsFunc(behind, func(root history.Root) bool {
		held, err := s.supersedes(ctx, s.Head(), root)
		return !held || err != nil
	})
}

// ownHeadIsLevel is headIsLevel for this peer's own head, which it moves if need be.
func (s *Station) ownHeadIsLevel(ctx context.Context) bool {
	w := &s.witness
	if !w.behind.Load() {
		return true
	}
	w.mu.Lock()
	recoveries := w.recoveries
	w.mu.Unlock()
	if !s.headIsLevel(ctx) || s.db.Keeper.Advance(op.WithTimeout(ctx, peers.FetchTimeout(s.x)), s.Head()) != nil {
		return s.isAlone() // which has got nothing back, and waits for nobody
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.recoveries != recoveries {
		return false
	}
	var b chunk.Batch
	b.Delete(behindKey)
	_ = s.store.Apply(&b) // if the note stays, this is only done again
	w.behind.Store(false)
	return true
}

// A pulled is the state of another station when this one last took in all its records.
type pulled struct {
	life, changes uint64
}

// pullRecords takes in, durably, a station's claims, used tokens, list of roots, names and shared tags.
func (s *Station) pullRecords(ctx context.Context, from member.ID, ping heartbeat.Ping, changes uint64) error {
	now := pulled{ping.Life, changes}
	if last, ok := s.witness.pulled.Load(from); ok && last == now {
		return nil
	}
	if err := s.custody.Pull(ctx, from); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := s.directory.Pull(ctx, from); err != nil {
		return err
	}
	s.witness.pulled.Store(from, now)
	return nil
}
