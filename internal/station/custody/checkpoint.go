package custody

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

const checkpointKey = "station/checkpoint"

func hashesOfRoots(roots []history.Root) []chunk.Hash {
	hashes := make([]chunk.Hash, len(roots))
	for i, root := range roots {
		hashes[i] = root.Hash
	}
	return hashes
}

// holds reports whether the checkpoint is at these heads. The caller holds mu.
func (c *copier) holds(heads []history.Root) bool { return slices.Equal(c.held, hashesOfRoots(heads)) }

// noteHeld moves this station's checkpoint to some heads, which it had learned by the given time.
func (cu *Custodian) noteHeld(heads []history.Root, by time.Time) {
	c, hashes := &cu.copier, hashesOfRoots(heads)
	c.mu.Lock()
	moved := !slices.Equal(c.held, hashes)
	c.held, c.behindSince = hashes, by
	c.mu.Unlock()
	if moved {
		var b chunk.Batch
		b.Set(checkpointKey, history.Marshal(hashes))
		_ = cu.store.Apply(&b) // an older note only retains an older root
	}
	cu.host.Holds(hashes)
}

// ForgetCheckpoint deletes, as part of b, the notes of the roots of which a station holds its share.
func ForgetCheckpoint(b *chunk.Batch) {
	b.Delete(checkpointKey)
	b.Delete(runsMarkKey)
	b.Delete(logsMarkKey)
}

// Checkpoint returns the last heads of which this station was found to hold its share.
func (cu *Custodian) Checkpoint() []chunk.Hash {
	cu.copier.mu.Lock()
	defer cu.copier.mu.Unlock()
	return slices.Clone(cu.copier.held)
}

// SetShoreLag takes the sequencer's word for how far the whole shore's checkpoint lags.
func (cu *Custodian) SetShoreLag(lag time.Duration) {
	cu.copier.mu.Lock()
	defer cu.copier.mu.Unlock()
	cu.copier.shoreLag, cu.copier.toldLag = lag, time.Now()
}

// shoreLagLife is how long that word counts. A sequencer repeats it while the lag lasts.
const shoreLagLife = 15 * time.Second

// Lag returns the age of the oldest root that this station, or the shore as far as it knows, has yet to copy.
// It goes by the work that is left, so nobody has to end it.
func (cu *Custodian) Lag() (lag time.Duration) {
	c := &cu.copier
	c.mu.Lock()
	defer c.mu.Unlock()
	if since := time.Since(c.toldLag); c.shoreLag > 0 && since < shoreLagLife {
		lag = c.shoreLag + since
	}
	if len(c.queue) > 0 {
		lag = max(lag, time.Since(c.queue[0].learned))
	}
	if !c.behindSince.IsZero() && !c.holds(cu.host.Heads()) {
		lag = max(lag, time.Since(c.behindSince))
	}
	return lag
}
