//go:build linux

package portcall

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"

	"tidewater/tools/internal/fleet"
)

// metricsAddr is where a station serves its profile, on its own machine's loopback.
const metricsAddr = "127.0.0.1:7401"

// A profiler has every station profile its CPU, in stretches. The zero value does nothing.
type profiler struct {
	shore    *group
	scratch  string
	requests []*net.TCPConn // of the stretch under way

	untilRoot, afterRoot []string // files of the stretches that have ended
}

// start begins a stretch.
func (p *profiler) start() error {
	if p.shore == nil {
		return nil
	}
	for _, m := range p.shore.machines {
		err := m.Do(func() error {
			conn, err := net.Dial("tcp", metricsAddr)
			if err != nil {
				return err
			}
			p.requests = append(p.requests, conn.(*net.TCPConn))
			return fleet.BeginProfile(conn)
		})
		if err != nil {
			return fmt.Errorf("ask %s for a CPU profile: %w", m.Addr, err)
		}
	}
	return nil
}

// atRoot ends the stretch that led to a wave's last root, and begins the next.
func (p *profiler) atRoot(ctx context.Context) error {
	if p.requests == nil {
		return nil
	}
	return errors.Join(p.stop(ctx, &p.untilRoot), p.start())
}

// stop ends the stretch, if one is under way, and adds its files to a list.
func (p *profiler) stop(ctx context.Context, list *[]string) error {
	requests := p.requests
	if p.requests = nil; requests == nil {
		return nil
	}
	files := make([]string, len(requests))
	err := p.shore.Fleet[:len(requests)].Each(ctx, func(_ context.Context, i int, station *fleet.Peer) error {
		profile, err := fleet.EndProfile(requests[i])
		if err != nil {
			return fmt.Errorf("read the CPU profile of %s: %w", station.Name(), err)
		}
		files[i] = fmt.Sprintf("%s/%s-%d.pprof", p.scratch, station.Name(), len(p.untilRoot)+len(p.afterRoot))
		return os.WriteFile(files[i], profile, 0o644)
	})
	*list = append(*list, files...)
	return err
}

// write merges all stretches into one file, and those until a root into another.
func (p *profiler) write(ctx context.Context, path string) error {
	if p.shore == nil {
		return nil
	}
	return errors.Join(
		mergeProfiles(ctx, path, slices.Concat(p.untilRoot, p.afterRoot)),
		mergeProfiles(ctx, path+".root", p.untilRoot))
}

func mergeProfiles(ctx context.Context, path string, files []string) error {
	args := append([]string{"tool", "pprof", "-proto", "-symbolize=none", "-output", path}, files...)
	if out, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("merge the profiles into %s with go tool pprof: %w: %s", path, err, bytes.TrimSpace(out))
	}
	return nil
}
