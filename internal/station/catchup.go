package station

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/station/heartbeat"
	"tidewater/internal/station/quorum"
	"tidewater/internal/station/task"
)

// behindKey notes the heads that a station had when it last caught up from a disk that may have been old.
// It may have confirmed any of them, so its head is of no use until that holds them all.
const behindKey = "station/behind"

// caughtUp reports whether the station may vote, and count towards a majority.
func (s *Station) caughtUp() bool {
	if !s.witness.started.Load() { // it hears from nobody
		text, held := s.recallMemo(s.ctx)
		return s.isAlone() || held && text.Standing.Current(s.self, s.quorumRoster(s.roster()))
	}
	return readWitness(s, (*quorum.Witness).CaughtUp)
}

func (s *Station) isAlone() bool {
	stations := s.roster().Stations()
	return len(stations) == 1 && stations[0].ID == s.self
}

// AwaitHead returns once this peer's head may be used: the station knows that its disk is neither old nor empty, or has
// caught up. A change of the witnesses alone doesn't put that in doubt. It fails at the operation's timeout.
// A station that is only open catches up for the purpose, and must then be closed.
func (s *Station) AwaitHead(ctx context.Context) error {
	if !s.witness.started.Load() {
		if text, held := s.recallMemo(ctx); held && text.Standing.Trusts(s.quorumRoster(s.roster())) && s.headIsLevel(ctx) {
			return nil
		}
		s.witness.atRest = true
		s.resumeLife(ctx)
		s.spawn(s.witnessLoop)
	}
	ready := func(ctx context.Context) bool { return readWitness(s, (*quorum.Witness).Intact) && s.headIsLevel(ctx) }
	waitCtx, patience := op.Wait(ctx)
	defer patience.End()
	for {
		heard, heads := s.witness.heard.Listen(), s.heads.changed.Listen()
		if ready(waitCtx) {
			return nil
		}
		op.Report(ctx, op.Progress{Stage: "catching up with the other stations"})
		if task.Await(waitCtx, time.Second, heard, heads) {
			continue
		}
		if ctx.Err() != nil && context.Cause(ctx) != context.DeadlineExceeded {
			return context.Cause(ctx)
		}
		return op.Unreachable("%s", s.whyNotCaughtUp())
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

// awaitHeadBriefly is AwaitHead for a member that calls, and can turn to another station.
func (s *Station) awaitHeadBriefly(ctx context.Context, caller member.Member) error {
	if err := s.AwaitHead(op.WithTimeout(ctx, quorum.VoteWait)); err != nil {
		return err
	}
	if err := s.roster().Admit(caller); err != nil { // it was let in under the roster that the disk had
		return op.Unreachable("%w", err)
	}
	return nil
}

// headIsLevel reports whether this peer's head holds all that the station got back when it caught up, and moves it if need be.
func (s *Station) headIsLevel(ctx context.Context) bool {
	if !s.witness.behind.Load() {
		return true
	}
	behind, _, _ := history.ReadNote[[]history.Root](s.store, behindKey)
	s.followHead(ctx)
	for _, root := range behind {
		if !slices.ContainsFunc(s.db.Head().Bases, func(h chunk.Hash) bool {
			base, err := history.LoadRoot(ctx, s.store, h)
			if err != nil {
				return false
			}
			held, err := s.supersedes(ctx, base, root)
			return held && err == nil
		}) {
			return false
		}
	}
	s.witness.mu.Lock()
	defer s.witness.mu.Unlock()
	if now, _, _ := history.ReadNote[[]history.Root](s.store, behindKey); !slices.Equal(now, behind) {
		return false // it has caught up again meanwhile
	}
	var b chunk.Batch
	b.Delete(behindKey)
	_ = s.store.Apply(&b) // if the note stays, this is only done again
	s.witness.behind.Store(false)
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
