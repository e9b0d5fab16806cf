//go:build linux

package busy

import (
	"context"
	"slices"

	"tidewater/tools/internal/fleet"
)

func (b *bench) stationsNow() fleet.Fleet {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.shore
}

func (b *bench) setStations(stations fleet.Fleet) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.shore = stations
}

// grow adds half as many stations again. It returns once they serve, as under load no station's status says
// that it holds all its share. Later phases show how long their copying is felt.
func (b *bench) grow(ctx context.Context) error {
	added := b.newStations((len(b.shore) + 1) / 2)
	if err := added.Enrol(ctx, b.shore[0]); err != nil {
		return err
	}
	b.setStations(slices.Concat(b.shore, added))
	return nil
}

// retire has the youngest station retire, and then stops it.
func (b *bench) retire(ctx context.Context) error {
	last := len(b.shore) - 1
	youngest := b.shore[last]
	if _, err := youngest.Output(ctx, "retire"); err != nil {
		return err
	}
	b.setStations(b.shore[:last])
	return youngest.Stop()
}
