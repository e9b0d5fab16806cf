//go:build linux

package scale

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
)

// localCommand plays every machine's part in one process, over loopback and without the operator's faults.
func localCommand(ctx context.Context, args []string) error {
	s := new(script)
	fs := cli.Flags("local")
	s.addFlags(fs)
	stations := fs.Int("stations", 3, "how many of the machines are stations")
	var binary string
	fleet.BinaryFlag(fs, &binary)
	dir := fs.String("dir", "", "the `folder` for the fleet, the journal and the summary")
	fs.Parse(args)
	if *dir == "" || s.Shape {
		return errors.New("give --dir; --shape needs separate machines")
	}
	s.CueWait = 0
	if err := os.MkdirAll(*dir, 0o755); err != nil {
		return err
	}
	path, err := fleet.Locate(ctx, binary, *dir)
	if err != nil {
		return err
	}
	journal := filepath.Join(*dir, "journal.ndjson")
	if err := runLocally(ctx, s, *stations, path, journal); err != nil {
		return err
	}
	return reportCommand(ctx, []string{"--summary", filepath.Join(*dir, "summary.json"), journal})
}

func runLocally(ctx context.Context, s *script, stations int, binary, journal string) error {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	meeting, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(serveBoard(meeting, l, journal)) }()
	ports, err := freePorts(stations)
	if err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(meeting)
	for _, m := range localMachines(s, ports, binary, filepath.Dir(journal), l.Addr().String()) {
		defer m.down(ctx)
		g.Go(func() error { return m.run(ctx) })
	}
	return g.Wait()
}

// localMachines has a station for each port, and then the machines with boats.
func localMachines(s *script, ports []int, binary, dir, board string) (machines []*machine) {
	for i := range s.Machines {
		home := filepath.Join(dir, strconv.Itoa(i))
		m := &machine{
			script: s, board: newClient(board), folders: folders{binary, home, home, ""},
			place: place{Index: i, Host: "127.0.0.1", Site: string(rune('a' + i%4)), Station: i < len(ports)},
		}
		if m.Station {
			m.Port = ports[i]
		}
		if i == len(ports)-1 && i >= 2 { // a majority stays where it is
			m.moveTo = filepath.Join(home, "moved")
		}
		machines = append(machines, m)
	}
	return machines
}

// freePorts finds pairs of unused ports, below those that the system hands out.
func freePorts(n int) (ports []int, err error) {
	free := func(port int) bool {
		l, err := net.Listen("tcp", fmt.Sprint(":", port))
		return err == nil && l.Close() == nil
	}
	for port := 8000 + os.Getpid()%3000*2; len(ports) < n; port += 2 {
		if port > 16000 {
			return nil, errors.New("there are too few free ports")
		}
		if free(port) && free(port+1) {
			ports = append(ports, port)
		}
	}
	return ports, nil
}
