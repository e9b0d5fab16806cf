package custody

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/store/chunk"
)

const checkpointKey = "station/checkpoint"

// A checkpoint is the last heads of which the station's share was found complete. They are retained, as a replay may start from them.
type checkpoint struct {
	mu       sync.Mutex
	held     []chunk.Hash
	shoreLag time.Duration
	toldLag  time.Time
}

func (ba *base) noteHeld(heads []chunk.Hash) {
	c := &ba.checkpoint
	c.mu.Lock()
	moved := !slices.Equal(c.held, heads)
	c.held = heads
	c.mu.Unlock()
	if moved {
		var b chunk.Batch
		b.Set(checkpointKey, history.Marshal(heads))
		_ = ba.store.Apply(&b) // an older note only retains an older root
	}
	ba.host.Holds(heads)
}

// ForgetCheckpoint deletes, as part of b, the notes of the roots of which a station holds its share.
func ForgetCheckpoint(b *chunk.Batch) {
	b.Delete(checkpointKey)
	b.Delete(runsMarkKey)
	b.Delete(logsMarkKey)
}

// Checkpoint returns the last heads of which this station was found to hold its share.
func (ba *base) Checkpoint() []chunk.Hash {
	ba.checkpoint.mu.Lock()
	defer ba.checkpoint.mu.Unlock()
	return slices.Clone(ba.checkpoint.held)
}

// SetShoreLag takes the sequencer's word for how far the whole shore's checkpoint lags.
func (ba *base) SetShoreLag(lag time.Duration) {
	ba.checkpoint.mu.Lock()
	defer ba.checkpoint.mu.Unlock()
	ba.checkpoint.shoreLag, ba.checkpoint.toldLag = lag, time.Now()
}

// shoreLagLife is how long that word counts. A sequencer repeats it while the lag lasts.
const shoreLagLife = 15 * time.Second

// Lag returns the age of the oldest root that this station, or the shore as far as it knows, has yet to copy.
// It goes by the work that is left, so nobody has to end it.
func (cu *Custodian) Lag() time.Duration {
	lag := ask(cu.driver, func(m *share.Machine) time.Duration { return m.Lag(time.Since(cu.driver.began)) })
	c := &cu.checkpoint
	c.mu.Lock()
	defer c.mu.Unlock()
	if since := time.Since(c.toldLag); c.shoreLag > 0 && since < shoreLagLife {
		lag = max(lag, c.shoreLag+since)
	}
	return lag
}
