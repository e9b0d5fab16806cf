package tidewater

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// The station is always too slow for the first limit. It is asked again only because a busy machine may hold up even its signs of life.
func TestWithoutATimeoutASlowLinkDoesNotPassForNone(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	station, boat := f.stations[0], f.join("boat")
	station.commit(putA(`"x":1`))
	station.sync()
	boat.sync()
	link.HandleCall(station.node, link.Method{Name: "directory", Least: member.Reader}, func(ctx context.Context, _ member.Member, _ map[string]any) (map[string]any, error) {
		return map[string]any{}, op.Sleep(ctx, 2*probeTimeout)
	})
	eventually(t, "the boat took itself for in port", func() bool {
		_, err := boat.History(t.Context(), "a", "")
		return err == nil
	})
}

func TestEveryReadOfRecordsAtACollectedRootEndsOnceAllHaveDeniedThem(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(200)
	station, reader := f.stations[0], f.join("boat") // which takes the root for retained
	f.join("boat").serve(ServeOptions{ManualSync: true})
	eventually(t, "a boat attended", func() bool { return len(station.node.Attending()) == 1 })
	station.rewrite(200, 1)
	eventually(t, "the root was collected", func() bool { station.collectWith(brief); return station.hasGivenUp(f.loaded) })
	ctx, cancel := context.WithTimeout(WithTimeout(patient, time.Hour), time.Minute)
	defer cancel()
	var wg sync.WaitGroup
	for name, read := range map[string]func(context.Context) error{
		"explained conflicts": func(ctx context.Context) error {
			return reader.ExplainConflicts(ctx, ConflictQuery{Root: f.loaded}, io.Discard)
		},
		"history": func(ctx context.Context) error { _, err := reader.History(ctx, idOf(1), f.loaded); return err },
		"resolve": func(ctx context.Context) error {
			_, err := reader.Resolve(ctx, Resolution{Root: f.loaded, ID: idOf(1), Field: "x", Value: []byte("1")})
			return err
		},
	} {
		wg.Go(func() {
			if err := read(ctx); !errors.Is(err, ErrCollected) || ctx.Err() != nil {
				t.Errorf("%s ended with: %v", name, err)
			}
		})
	}
	wg.Wait()
}
