//go:build linux

package portcall

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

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

// start begins a stretch. Its length isn't known yet, so it asks for a day.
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
			_, err = fmt.Fprintf(conn, "GET /debug/pprof/profile?seconds=86400 HTTP/1.0\r\nHost: %s\r\n\r\n", metricsAddr)
			return err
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
		profile, err := endProfile(requests[i])
		if err != nil {
			return fmt.Errorf("read the CPU profile of %s: %w", station.Name(), err)
		}
		files[i] = fmt.Sprintf("%s/%s-%d.pprof", p.scratch, station.Name(), len(p.untilRoot)+len(p.afterRoot))
		return os.WriteFile(files[i], profile, 0o644)
	})
	*list = append(*list, files...)
	return err
}

// endProfile closes its half of the connection, which cancels the request's context. The handler of net/http/pprof
// then stops profiling, and sends what it has.
func endProfile(conn *net.TCPConn) ([]byte, error) {
	defer conn.Close()
	if err := errors.Join(conn.SetDeadline(time.Now().Add(time.Minute)), conn.CloseWrite()); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", response.Status, body)
	}
	return body, err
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
