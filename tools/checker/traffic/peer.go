// Package traffic drives peers through the command line, and records every call. It injects
// no faults and judges nothing, so it can run against any fleet.
package traffic

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/tools/checker/history"
)

const (
	// Brief is the --timeout of a call that may fail, and Patient of one that must not.
	Brief   = 2 * time.Second
	Patient = 90 * time.Second
	// grace is how long after its timeout a call counts as hung.
	grace = 90 * time.Second
)

// A Peer is a folder that calls are made on.
type Peer struct {
	Dir, Addr string
	Station   bool
	// Within, if set, wraps the start of each process.
	Within func(start func() error) error
	Env    []string
	// Revoked is set once every member knows that this one is revoked.
	Revoked atomic.Bool

	mu      sync.Mutex
	disk    string
	older   string
	closed  bool
	running map[*os.Process]bool
	calls   sync.WaitGroup
}

// Disk returns the folder's name in the history.
func (p *Peer) Disk() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.disk
}

// UseOlder has the calls made by an older binary or, if that is empty, by the one under test.
func (p *Peer) UseOlder(binary string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.older = binary
}

// Open lets calls be made, and records them under the name disk.
func (p *Peer) Open(disk string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.disk, p.closed = disk, false
}

// Close kills the calls under way, and makes none until Open.
func (p *Peer) Close() {
	p.mu.Lock()
	p.closed = true
	for process := range p.running {
		process.Kill()
	}
	p.mu.Unlock()
	p.calls.Wait()
}

// start starts a command unless the peer is closed, or has changed disks.
func (p *Peer) start(cmd *exec.Cmd, disk string) (wait func(), err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || p.disk != disk {
		return nil, errors.New("not started: the peer is down")
	}
	if p.Within != nil {
		err = p.Within(cmd.Start)
	} else {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	if p.running == nil {
		p.running = map[*os.Process]bool{}
	}
	p.running[cmd.Process] = true
	p.calls.Add(1)
	return func() {
		defer p.calls.Done()
		cmd.Wait() // the caller reads the exit status
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.running, cmd.Process)
	}, nil
}

func (p *Peer) isOlder() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.older != ""
}

func (p *Peer) isOpen() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.closed
}

// run makes a call and records it.
func (t *Traffic) run(p *Peer, c *history.Call, timeout time.Duration) {
	if c.Disk == "" {
		c.Disk = p.Disk()
	}
	c.Revoked, c.Timeout = p.Revoked.Load(), timeout
	p.mu.Lock()
	binary := cmp.Or(p.older, t.Binary)
	c.Older = p.older != ""
	p.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), timeout+grace)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, slices.Concat(c.Args, []string{"--dir=" + p.Dir, "--timeout=" + timeout.String()})...)
	var stdout, stderr bytes.Buffer
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(strings.Join(c.Stdin, "\n")+"\n"), &stdout, &stderr
	cmd.Env = append(os.Environ(), p.Env...)
	defer t.History.Begin(c)()
	wait, err := p.start(cmd, c.Disk)
	if err != nil {
		c.Stderr = err.Error()
		return
	}
	wait()
	c.Exit, c.Stderr = cmd.ProcessState.ExitCode(), stderr.String()
	if ctx.Err() != nil {
		c.Exit = history.Hung
	}
	if stdout.Len() > 0 {
		c.Stdout = strings.Split(strings.TrimSuffix(stdout.String(), "\n"), "\n")
	}
}
