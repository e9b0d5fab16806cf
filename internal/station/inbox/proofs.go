package inbox

import (
	"bytes"
	"context"
	"maps"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/store/chunk"
)

// A station goes by its shelf, and vouches for it to others. So it shelves no description on the word of the station that
// relays a run. That one sends the digests of the edits, with which the description is checked by hashes, unread.

// knownDigests are those of a run that is not settled yet. If they are lost, the next station reads the edits.
type knownDigests struct {
	digests []chunk.Hash
	noted   time.Time
}

func (ib *Inbox) noteDigests(run chunk.Hash, digests []chunk.Hash) {
	ib.mu.Lock()
	defer ib.mu.Unlock()
	if ib.digests == nil {
		ib.digests = map[chunk.Hash]knownDigests{}
	}
	ib.digests[run] = knownDigests{digests, time.Now()}
}

func (ib *Inbox) digestsOf(run history.Info) []chunk.Hash {
	ib.mu.Lock()
	defer ib.mu.Unlock()
	return ib.digests[run.Hash].digests
}

// forgetDigests leaves a run time to enter the inbox. The caller holds mu.
func (ib *Inbox) forgetDigests(now time.Time) {
	maps.DeleteFunc(ib.digests, func(run chunk.Hash, known knownDigests) bool {
		return ib.seen[run].first.IsZero() && now.Sub(known.noted) > StuckTimeout
	})
}

// postRun ends the relay of a run.
func (ib *Inbox) postRun(c *replicaStream, m relayed) {
	m.Digests = ib.digestsOf(*m.Run)
	c.post(m, len(m.Run.Marks)+history.RunProof{Digests: m.Digests}.Bytes())
}

// Proofs returns those that are at hand for some runs, up to so many bytes.
func (ib *Inbox) Proofs(ctx context.Context, runs []history.Info, room int) (proofs []history.RunProof) {
	for _, run := range runs {
		c, err := chunk.GetOne(ctx, ib.store, run.Hash)
		if p := (history.RunProof{Run: c.Data, Digests: ib.digestsOf(run)}); err == nil && p.Digests != nil && p.Bytes() <= room {
			proofs, room = append(proofs, p), room-p.Bytes()
		}
	}
	return proofs
}

// checkRelayed fails unless the store has all of a run, which is signed and is as it was described. It leaves the
// true description in m.
func (ib *Inbox) checkRelayed(ctx context.Context, m relayed, moved func()) error {
	if !ib.custody.HoldsRun(ctx, *m.Run) {
		return op.BadInput("run %s came without all its chunks", m.Run.Hash.Short())
	}
	run, hashes, err := ib.readRelayed(ctx, m, moved)
	if err != nil {
		return op.BadInput("relayed run %s: %w", m.Run.Hash.Short(), err)
	}
	claimed := m.Run.Essence()
	if *m.Run = history.NewInfo(m.Run.Hash, run, hashes); !bytes.Equal(m.Run.Essence(), claimed) {
		return op.BadInput("run %s is not as it was described", m.Run.Hash.Short())
	}
	if _, err = exchange.Author(ib.x.Self.Atlas(), run); err == nil && m.Digests != nil {
		ib.noteDigests(m.Run.Hash, m.Digests)
	}
	return err
}

func (ib *Inbox) readRelayed(ctx context.Context, m relayed, moved func()) (*history.Run, []chunk.Hash, error) {
	if m.Digests == nil {
		return ib.merger.ReadRun(ctx, *m.Run, func(record.Dot, record.Edit) error { moved(); return nil })
	}
	c, err := chunk.GetOne(ctx, ib.store, m.Run.Hash)
	if err != nil {
		return nil, nil, err
	}
	run, err := history.DecodeRun(c)
	if err != nil {
		return nil, nil, err
	}
	hashes, err := run.Hashes(m.Digests)
	return run, hashes, err
}
