//go:build linux

package sidebyside

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strconv"
	"strings"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

// tidewater is an atlas of one station. It is served only while a boat calls: a served
// station would settle both versions, and so merge them, before the clock starts.
type tidewater struct {
	*bench
	station *fleet.Peer

	base, first, second, merged string // settled roots
}

func (t *tidewater) load(ctx context.Context) (timing, error) {
	t.station = t.Add("station", fleet.Station, fleet.Peer{})
	if _, err := t.station.Do(ctx, "init"); err != nil {
		return timing{}, err
	}
	// A pipe spares the disk a file as large as the atlas, at the price of generating on the clock.
	took, err := timed("tidewater import", func() error { return t.station.Import(ctx, t.World, 0, t.World.Records) })
	if err != nil {
		return took, err
	}
	status, err := t.station.Do(ctx, "status")
	if err == nil && !status.Settled {
		err = errors.New("the import left its records unsettled, and so without indexes")
	}
	t.base = status.Root
	return took, err
}

func (t *tidewater) collect(ctx context.Context) (int64, error) {
	_, err := timed("tidewater gc", func() error {
		_, err := t.station.Output(ctx, "gc", "--retention", "1s")
		return err
	})
	if err != nil {
		return 0, err
	}
	return fleet.Measure(t.station.Dir).Bytes, nil
}

// handIn counts what a boat's sync writes to its sockets and reads from them.
func (t *tidewater) handIn(ctx context.Context, v *survey.Voyage) (traffic int64, err error) {
	boat := t.Add("boat", fleet.Boat, fleet.Peer{Manual: true})
	defer func() { err = errors.Join(err, boat.Stop(), t.station.Stop()) }()
	if err := t.station.Serve(ctx); err != nil {
		return 0, err
	}
	if err := boat.Enrol(ctx, t.station, t.station.Addr()); err != nil {
		return 0, err
	}
	if err := t.commitAboard(ctx, boat, v); err != nil {
		return 0, err
	}
	synced, err := boat.Do(ctx, "sync")
	t.first = synced.Root
	return synced.SentBytes + synced.ReceivedBytes, err
}

func (t *tidewater) commitAboard(ctx context.Context, boat *fleet.Peer, v *survey.Voyage) error {
	if _, err := boat.Do(ctx, "sync"); err != nil {
		return err
	}
	if _, err := boat.Keep(ctx, v.Keep); err != nil {
		return err
	}
	var edits bytes.Buffer
	if err := t.World.WriteEdits(&edits, v.Edits); err != nil {
		return err
	}
	if _, err := boat.Commit(ctx, edits.Bytes()); err != nil {
		return err
	}
	_, err := boat.Output(ctx, "release", "--all")
	return err
}

func (t *tidewater) branch(ctx context.Context, v *survey.Voyage) (timing, error) {
	file := t.Path("edits.ndjson")
	if err := writeFile(file, func(w io.Writer) error { return t.World.WriteEdits(w, v.Edits) }); err != nil {
		return timing{}, err
	}
	return timed("tidewater commit and settle", func() error {
		pending, err := t.station.Do(ctx, "commit", file, "--root", t.base)
		if err != nil {
			return err
		}
		settled, err := t.station.Do(ctx, "merge", pending.Root)
		t.second = settled.Root
		return err
	})
}

func (t *tidewater) merge(ctx context.Context) (timing, error) {
	return timed("tidewater merge", func() error {
		r, err := t.station.Do(ctx, "merge", t.first, t.second)
		t.merged = r.Root
		return err
	})
}

func (t *tidewater) count(ctx context.Context) (int64, error) {
	out, err := t.station.Output(ctx, "query", "--count", "--root", t.merged)
	if err != nil {
		return 0, err
	}
	return parseCount(out)
}

func (t *tidewater) query(ctx context.Context, f survey.Filter, ndjson io.Writer) error {
	return t.station.Query(ctx, t.merged, f, ndjson)
}

// parseCount reads the number that ends a command's output.
func parseCount(out []byte) (int64, error) {
	words := strings.Fields(string(out))
	if len(words) == 0 {
		return 0, errors.New("the count printed nothing")
	}
	return strconv.ParseInt(words[len(words)-1], 10, 64)
}
