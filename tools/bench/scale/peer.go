//go:build linux

package scale

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
)

// A peer outlives this program, so that phases can be run one by one.
type peer struct {
	*fleet.Peer
	link  link
	files string // the start of the names of its files in the work folder

	knownID string
}

// id returns the peer's name in the stations' logs, or nothing if it was never served.
func (p *peer) id() string {
	if p.knownID == "" {
		text, _ := os.ReadFile(p.LogPath()) // no log, no id
		if id := ownID.FindSubmatch(text); id != nil {
			p.knownID = string(id[1])
		}
	}
	return p.knownID
}

// patience is every command's --timeout. One that fails is run again until its step's limit.
const patience = time.Minute

// open finds the machine's peers, and serves those that have joined.
func (m *machine) open(ctx context.Context) error {
	if m.did("moved") {
		m.folders.data = m.moveTo
	}
	if err := errors.Join(os.MkdirAll(m.folders.data, 0o755), os.MkdirAll(m.work, 0o755)); err != nil {
		return err
	}
	if m.Station {
		p := m.addPeer(fleet.Station)
		p.Listen, p.Advertise, p.Site = ":"+strconv.Itoa(m.Port), m.addr(), m.Site
		p.Metrics = "127.0.0.1:" + strconv.Itoa(m.Port+1)
		if info, err := os.Stat(p.LogPath()); err == nil {
			m.logged = info.Size()
		}
	} else if err := m.addBoats(); err != nil {
		return err
	}
	restart := m.Restart && !m.did(m.Take+".restart")
	m.note(m.Take + ".restart")
	return m.each(m.everyPeer(), func(_ int, p *peer) error {
		if restart {
			p.Stop() // it kills a peer that ignores it
		}
		if !m.did(p.Name()+".joined") || p.Running() {
			return nil
		}
		if !restart {
			m.mark(p, "a "+p.Role+startedAgain)
		}
		return p.serve(ctx)
	})
}

// move takes a station to another disk, for when the one that can lose power is too small for the whole run.
func (m *machine) move(ctx context.Context) {
	m.between(ctx, "move", false, 2*m.ChoreLimit, func(ctx context.Context, _ step) error {
		if !m.Station || m.moveTo == "" || m.did("moved") {
			return nil
		}
		p := m.peers[0]
		m.mark(p, "a station was stopped, to be moved")
		p.Stop()                             // it kills a peer that ignores it
		files, _ := filepath.Glob(p.Cache()) // if there is one
		if err := os.MkdirAll(m.moveTo, 0o755); err != nil {
			return err
		}
		if out, err := exec.Command("mv", append(files, p.Dir, m.moveTo)...).CombinedOutput(); err != nil {
			return fmt.Errorf("move %s to %s: %w: %s", p.Dir, m.moveTo, err, out)
		}
		p.Dir = filepath.Join(m.moveTo, p.Name())
		m.note("moved")
		return p.serve(ctx)
	})
}

// mark records a fault that has just struck a peer, or ended.
func (m *machine) mark(p *peer, text string) {
	m.post(markTopic, p.Name()+" "+time.Now().String(), mark{At: time.Now(), Text: text, Victim: p.Name()})
}

func (m *machine) addBoats() error {
	for slot := range m.Boats {
		p := m.addPeer(fleet.Boat)
		p.Listen, p.Manual, p.Env = "127.0.0.1:0", true, strings.Fields(m.BoatEnv)
		if !m.Shape {
			continue
		}
		p.link = link("tw" + strconv.Itoa(slot))
		p.Within = netem.Within(string(p.link))
		if err := p.link.build(slot, m.Down, m.Up); err != nil {
			return err
		}
	}
	if m.Shape {
		return masquerade()
	}
	return nil
}

func (m *machine) addPeer(role string) *peer {
	name := peerName(role, berth{m.Index, len(m.peers)})
	p := &peer{
		Peer:  &fleet.Peer{Binary: m.binary, Dir: filepath.Join(m.folders.data, name), Role: role, Detached: true, Timeout: patience, Retention: m.Retention},
		files: filepath.Join(m.work, name),
	}
	p.Log = p.files + ".log"                // where no loss of power cuts it
	pid, _ := os.ReadFile(p.files + ".pid") // none if it was never served
	p.PID, _ = strconv.Atoi(string(pid))
	m.peers = append(m.peers, p)
	return p
}

func (p *peer) serve(ctx context.Context) error {
	if err := p.Serve(ctx); err != nil {
		return err
	}
	return os.WriteFile(p.files+".pid", []byte(strconv.Itoa(p.PID)), 0o644)
}

// retry runs f until it succeeds or ctx ends. It notes the retries in c, which may be nil.
func retry(ctx context.Context, c *call, f func() error) error {
	var last error
	for {
		err := f()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return errors.Join(err, last)
		}
		if last = err; c != nil {
			if c.Retries++; c.Retries == 1 {
				c.Retried = fmt.Sprintf("%.400v", err)
			}
		}
		if !cli.Sleep(ctx, time.Second) {
			return errors.Join(context.Cause(ctx), last)
		}
	}
}

// insist runs a command with --json until it succeeds.
func (p *peer) insist(ctx context.Context, args ...string) (r fleet.Report, err error) {
	err = retry(ctx, nil, func() (err error) {
		r, err = p.Do(ctx, args...)
		return err
	})
	return r, err
}

// await asks for the peer's status until lacking, which says what is amiss, returns nothing.
func (p *peer) await(ctx context.Context, lacking func(fleet.Report) string) error {
	return retry(ctx, nil, func() error {
		status, err := p.Do(ctx, "status")
		if err == nil && lacking(status) != "" {
			return fmt.Errorf("%s %s; waiting: %q", p.Name(), lacking(status), first(status.Waiting, 3))
		}
		return err
	})
}
