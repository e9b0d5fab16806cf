//go:build linux

package sidebyside

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// A coldRead answers a query on a new machine, starting from a folder that doesn't exist.
type coldRead func(ctx context.Context, m *netem.Machine, dir string, f survey.Filter, answer io.Writer) error

// A race is one query, put to both systems again and again.
type race struct {
	*bench
	network netem.Network
	model   *oracle.Wave
	filter  survey.Filter
	readers int
}

func (b *bench) againstHyperbee(ctx context.Context) (err error) {
	if !slices.Contains([]survey.Shape{survey.ShapeTime, survey.ShapeSpecies, survey.ShapeIDs}, b.shape) {
		return fmt.Errorf("a query of shape %q isn't one range of a Hyperbee: use time, species or ids", b.shape)
	}
	r := &race{bench: b}
	if r.filter, err = b.World.Query(b.shape, 0, b.results); err != nil {
		return err
	}
	if r.model, err = oracle.NewLedger(b.World).Begin(nil); err != nil {
		return err
	}
	shore, err := r.network.AddMachine(netip.MustParseAddr("10.1.0.1"), netem.Link{})
	if err != nil {
		return err
	}
	defer shore.Close()
	bee := &hyperbee{bench: b, shore: shore}
	defer bee.stop()
	if err := bee.serve(ctx); err != nil {
		return err
	}
	t := &tidewater{bench: b}
	if _, err := t.load(ctx); err != nil {
		return err
	}
	t.station.Listen, t.station.Within = shore.Addr.String()+":7400", shore.Do
	defer func() { err = errors.Join(err, t.station.Stop()) }()
	if err := t.station.Serve(ctx); err != nil {
		return err
	}
	return r.alternate(ctx, t, bee)
}

func (r *race) alternate(ctx context.Context, t *tidewater, bee *hyperbee) error {
	fmt.Printf("%q over %v, %g/%g Mbit/s, %g%% loss\n", r.filter.Args(), r.link.RTT, r.link.Down, r.link.Up, r.link.Loss)
	for range r.repeats {
		invite, err := t.station.Do(ctx, "invite", "--role", fleet.Boat)
		if err != nil {
			return err
		}
		ours, err := r.read(ctx, "Tidewater", t.joinAndRead(invite.Token))
		if err != nil {
			return err
		}
		theirs, err := r.read(ctx, "Hyperbee2", bee.read)
		if err != nil {
			return err
		}
		fmt.Printf("Hyperbee2 / Tidewater: %.2f\n", theirs.wall.Seconds()/ours.wall.Seconds())
	}
	return nil
}

// joinAndRead has joining on the clock, since that is when a boat learns a root.
func (t *tidewater) joinAndRead(token string) coldRead {
	return func(ctx context.Context, m *netem.Machine, dir string, f survey.Filter, answer io.Writer) error {
		boat := &fleet.Peer{Binary: t.Binary, Dir: dir, Within: m.Do}
		_, err := timed("  tidewater join", func() error {
			_, err := boat.Do(ctx, "join", token, "--peer", t.station.Addr())
			return err
		})
		if err != nil {
			return err
		}
		return boat.Query(ctx, "", f, answer)
	}
}

// read times one cold read, checks its answer and prints its figures.
func (r *race) read(ctx context.Context, name string, read coldRead) (timing, error) {
	r.readers++ // a new address, so that the server's kernel remembers nothing of the path
	m, err := r.network.AddMachine(netip.AddrFrom4([4]byte{10, 2, byte(r.readers / 250), byte(r.readers%250 + 1)}), r.link)
	if err != nil {
		return timing{}, err
	}
	defer m.Close()
	answer, err := os.Create(r.Path("answer.ndjson"))
	if err != nil {
		return timing{}, err
	}
	defer answer.Close()
	dir := r.Path("reader")
	took, err := timed(name, func() error { return read(ctx, m, dir, r.filter, answer) })
	if err != nil {
		return took, err
	}
	traffic := m.Traffic()
	if _, err := answer.Seek(0, io.SeekStart); err != nil {
		return took, err
	}
	records, err := r.model.Check(r.model.All(), r.filter, answer)
	if err != nil {
		return took, fmt.Errorf("on %s: %w", name, err)
	}
	fmt.Printf("%s: %d records, all right, in %v; %.1f MB down, %.1f MB up\n",
		name, records, took, float64(traffic.Down.Bytes)/1e6, float64(traffic.Up.Bytes)/1e6)
	return took, os.RemoveAll(dir)
}
