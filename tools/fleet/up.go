//go:build unix

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

type upOptions struct {
	binary, host, advertise, sites, peer, tokens string
	stations, boats, port, apiPort, segmentBits  int
	manual                                       bool
	data                                         survey.Config
}

func up(flags *flag.FlagSet) func(context.Context, string) error {
	var o upOptions
	fleet.BinaryFlag(flags, &o.binary)
	flags.IntVar(&o.stations, "stations", 3, "number of stations")
	flags.IntVar(&o.boats, "boats", 2, "number of boats")
	flags.StringVar(&o.host, "host", "127.0.0.1", "address to listen on")
	flags.StringVar(&o.advertise, "advertise", "", "`host` by which others reach this machine, if not --host; needs --port")
	flags.IntVar(&o.port, "port", 0, "the first peer's port; the others follow it (default: any free ones)")
	flags.IntVar(&o.apiPort, "api-port", 0, "the first peer's port for the HTTP API, on loopback (default: none)")
	flags.StringVar(&o.sites, "site", "", "the stations' site, or several with commas to deal them out")
	// Off, as in serve. Turn it on to play boats at sea. The gain was not measured, and there is no journal entry.
	flags.BoolVar(&o.manual, "manual", false, "boats sync only when told to")
	flags.IntVar(&o.segmentBits, "segment-bits", 0, "passed to init")
	flags.StringVar(&o.peer, "peer", "", "join the fleet of the station at this `HOST:PORT`, instead of founding one")
	flags.StringVar(&o.tokens, "tokens", "", "with --peer: a `file` from \"fleet invite\"; one peer is started for each line")
	o.data.AddFlags(flags, 0)
	return func(ctx context.Context, dir string) error {
		f, err := load(dir)
		switch {
		case errors.Is(err, errNoFleet):
			f, err = o.create(ctx, dir)
		case err == nil:
			fmt.Fprintf(os.Stderr, "%s holds a fleet already; starting its peers as they were set up\n", dir)
			err = errors.Join(f.Serve(ctx), save(dir, f))
		}
		if err != nil {
			return err
		}
		if err := printStatus(ctx, f); err != nil {
			return err
		}
		last := f[len(f)-1]
		fmt.Printf("\nTry:  %s query --dir %s --limit 3\nStop: fleet down --dir %s\n", last.Binary, last.Dir, dir)
		return nil
	}
}

func roles(stations, boats int) []string {
	return slices.Concat(slices.Repeat([]string{fleet.Station}, max(stations, 0)), slices.Repeat([]string{fleet.Boat}, max(boats, 0)))
}

// members returns the role of each peer to start and, if they join a fleet, their tokens.
func (o *upOptions) members() (role, token []string, err error) {
	switch {
	case (o.peer == "") != (o.tokens == ""):
		return nil, nil, errors.New("--peer and --tokens go together")
	case o.advertise != "" && o.port == 0:
		return nil, nil, errors.New("--advertise needs --port")
	case o.peer == "" && o.stations < 1:
		return nil, nil, errors.New("a new fleet needs at least one station")
	case o.peer == "":
		return roles(o.stations, o.boats), nil, nil
	}
	text, err := os.ReadFile(o.tokens)
	if err != nil {
		return nil, nil, err
	}
	for i, line := range strings.Split(strings.TrimSpace(string(text)), "\n") {
		words := strings.Fields(line)
		if len(words) != 2 {
			return nil, nil, fmt.Errorf("%s, line %d: want a role and a token", o.tokens, i+1)
		}
		role, token = append(role, words[0]), append(token, words[1])
	}
	return role, token, nil
}

// create sets up and starts a new fleet. If that fails, it leaves nothing behind.
func (o *upOptions) create(ctx context.Context, dir string) (fleet.Fleet, error) {
	roles, tokens, err := o.members()
	if err != nil {
		return nil, err
	}
	world, err := survey.New(o.data)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if o.binary, err = fleet.Locate(ctx, o.binary, binaryDir(dir)); err != nil {
		return nil, err
	}
	f := o.layOut(dir, roles)
	for _, p := range f {
		if _, err := os.Stat(p.Dir); err == nil {
			return nil, fmt.Errorf("%s exists, but no fleet.json lists it: give another --dir", p.Dir)
		}
	}
	if err := errors.Join(o.start(ctx, f, tokens, world), save(dir, f)); err != nil {
		return nil, errors.Join(err, discard(dir, f))
	}
	return f, nil
}

func (o *upOptions) start(ctx context.Context, f fleet.Fleet, tokens []string, world *survey.World) (err error) {
	if o.peer == "" {
		err = f.Found(ctx, o.segmentBits)
	} else {
		err = f.Each(ctx, func(ctx context.Context, i int, p *fleet.Peer) error { return p.Join(ctx, tokens[i], o.peer) })
	}
	if err != nil || world.Records == 0 {
		return err
	}
	loaders := f.Stations()
	if len(loaders) == 0 {
		loaders = f
	}
	err = loaders.Load(ctx, world, func(n int64) { fmt.Fprintf(os.Stderr, "loaded %d of %d records\n", n, world.Records) })
	if err != nil {
		return err
	}
	return f.Sync(ctx)
}

func (o *upOptions) layOut(dir string, roles []string) fleet.Fleet {
	address := func(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
	sites := strings.Split(o.sites, ",")
	counts := map[string]int{}
	f := make(fleet.Fleet, len(roles))
	for i, role := range roles {
		p := &fleet.Peer{
			Binary: o.binary, Role: role, Detached: true, Listen: address(o.host, 0),
			Dir: filepath.Join(dir, fmt.Sprintf("%s-%d", role, counts[role])),
		}
		if o.port != 0 {
			p.Listen = address(o.host, o.port+i)
		}
		if o.advertise != "" {
			p.Advertise = address(o.advertise, o.port+i)
		}
		if o.apiPort != 0 {
			p.API = address("127.0.0.1", o.apiPort+i)
		}
		if role == fleet.Station {
			p.Site = sites[counts[role]%len(sites)]
		} else {
			p.Manual = o.manual
		}
		f[i] = p
		counts[role]++
	}
	return f
}
