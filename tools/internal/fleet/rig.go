//go:build unix

package fleet

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"

	"tidewater/tools/internal/survey"
)

// A Setup is the flags that every run on a throw-away fleet has.
type Setup struct {
	survey.Config
	Binary string // built if empty
	Parent string // of the run's folder; the system's place if empty
}

// AddFlags declares the flags, with a default number of records.
func (s *Setup) AddFlags(flags *flag.FlagSet, records int64) {
	s.Config.AddFlags(flags, records)
	BinaryFlag(flags, &s.Binary)
	flags.StringVar(&s.Parent, "dir", "", "where to make the run's `folder`, which is removed afterwards (default: the system's place)")
}

// BinaryFlag declares --binary, whose value is for Locate.
func BinaryFlag(flags *flag.FlagSet, binary *string) {
	flags.StringVar(binary, "binary", "", "the tidewater binary (default: build it)")
}

// A Rig is what one run works with.
type Rig struct {
	World  *survey.World
	Binary string
	Dir    string // holds all that the run makes
	peers  Fleet
}

// Run calls f with a new rig. Afterwards it kills the rig's peers and removes its folder,
// whose name starts with the given one.
func (s Setup) Run(ctx context.Context, name string, f func(*Rig) error) (err error) {
	r := new(Rig)
	if r.World, err = survey.New(s.Config); err != nil {
		return err
	}
	if r.Dir, err = makeFolder(s.Parent, name); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.peers.Kill(), os.RemoveAll(r.Dir)) }()
	if r.Binary, err = Locate(ctx, s.Binary, r.Dir); err != nil {
		return err
	}
	return f(r)
}

func makeFolder(parent, name string) (string, error) {
	if parent != "" {
		if err := os.MkdirAll(parent, 0o755); err != nil {
			return "", err
		}
	}
	dir, err := os.MkdirTemp(parent, name+"-")
	if err != nil {
		return "", err
	}
	return filepath.Abs(dir)
}

// Path returns the path of a file in the rig's folder.
func (r *Rig) Path(name string) string { return filepath.Join(r.Dir, name) }

// Add returns a peer like the given one, with a folder of the given name and a port on loopback. It starts nothing.
func (r *Rig) Add(name, role string, like Peer) *Peer {
	like.Binary, like.Dir, like.Role, like.Listen = r.Binary, r.Path(name), role, "127.0.0.1:0"
	r.peers = append(r.peers, &like)
	return &like
}

// AddMany is Add for n peers, which are named for their role and numbered.
func (r *Rig) AddMany(n int, role string, like Peer) (f Fleet) {
	for range n {
		f = append(f, r.Add(fmt.Sprint(role, "-", len(r.peers)), role, like))
	}
	return f
}

// Found founds an atlas on some stations and one boat, all like the given peer.
func (r *Rig) Found(ctx context.Context, stations, segmentBits int, like Peer) (shore Fleet, boat *Peer, err error) {
	if stations < 1 {
		return nil, nil, errors.New("a fleet needs at least one station")
	}
	all := append(r.AddMany(stations, Station, like), r.AddMany(1, Boat, like)...)
	return all[:stations:stations], all[stations], all.Found(ctx, segmentBits)
}
