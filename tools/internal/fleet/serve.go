//go:build unix

package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"time"
)

const (
	pollInterval = 10 * time.Millisecond
	stopGrace    = 10 * time.Second
)

var readyLine = regexp.MustCompile(`(?m)^ready (\S+).*\n`)

// LogPath is the file that takes the serving process's output.
func (p *Peer) LogPath() string { return cmp.Or(p.Log, p.Dir+".log") }

// Serve starts the peer and waits until it is ready.
//
// The process inherits a lock on its log. The lock is thus held exactly as long as the
// process lives, so a later program can tell whether PID is still that process.
func (p *Peer) Serve(ctx context.Context) error {
	log, err := os.OpenFile(p.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	if p.Running() {
		return fmt.Errorf("%s is being served already", p.Name())
	}
	if err := syscall.Flock(int(log.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", log.Name(), err)
	}
	earlier, err := log.Stat()
	if err != nil {
		return err
	}
	cmd := exec.Command(p.Binary, p.serveArgs()...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, dependent()
	cmd.Env = append(append(os.Environ(), p.OwnCache()), p.Env...)
	if p.Detached {
		cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	}
	if err := p.startServing(cmd); err != nil {
		return fmt.Errorf("serve %s: %w", p.Name(), err)
	}
	p.PID = cmd.Process.Pid
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()
	if err := p.awaitReady(ctx, earlier.Size(), exited); err != nil {
		cmd.Process.Kill()
		return err
	}
	return nil
}

func (p *Peer) startServing(cmd *exec.Cmd) error {
	if p.OnDisk == nil {
		return p.start(cmd)
	}
	return p.OnDisk(cmd, func() error { return p.start(cmd) })
}

func (p *Peer) serveArgs() []string {
	args := []string{"serve", "--dir", p.Dir, "--listen", p.Listen}
	for _, flag := range [][2]string{{"--advertise", p.Advertise}, {"--api", p.API}, {"--metrics", p.Metrics}, {"--site", p.Site}} {
		if flag[1] != "" {
			args = append(args, flag[:]...)
		}
	}
	if p.Retention > 0 {
		args = append(args, "--retention", p.Retention.String())
	}
	if p.Manual {
		args = append(args, "--sync", "manual")
	}
	return args
}

// awaitReady watches the log, from an offset on, for the ready line.
func (p *Peer) awaitReady(ctx context.Context, offset int64, exited <-chan error) error {
	for {
		text, err := os.ReadFile(p.LogPath())
		if err != nil {
			return err
		}
		if m := readyLine.FindSubmatch(text[offset:]); m != nil {
			if anyPort.MatchString(p.Listen) {
				p.Listen = string(m[1])
			}
			return nil
		}
		select {
		case err := <-exited:
			return fmt.Errorf("%s ended before it was ready (%v): %s", p.Name(), err, p.LastWords())
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pollInterval):
		}
	}
}

var anyPort = regexp.MustCompile(`:0$`)

// Running reports whether the process that Serve started, here or in another program, lives.
func (p *Peer) Running() bool {
	log, err := os.Open(p.LogPath())
	if err != nil {
		return false
	}
	defer log.Close()
	if err := syscall.Flock(int(log.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); err != nil {
		return errors.Is(err, syscall.EWOULDBLOCK)
	}
	// Closing isn't enough: a process that is being started may share the descriptor.
	syscall.Flock(int(log.Fd()), syscall.LOCK_UN)
	return false
}

// LastWords returns the end of the log.
func (p *Peer) LastWords() string {
	text, _ := os.ReadFile(p.LogPath()) // no log, no words
	return lastLines(string(text))
}

// Stop asks the serving process to end, and kills it if it hasn't after a while.
func (p *Peer) Stop() error {
	if p.end(syscall.SIGTERM) {
		return nil
	}
	return errors.Join(fmt.Errorf("%s ignored SIGTERM for %v", p.Name(), stopGrace), p.Kill())
}

// Kill ends the serving process as a crash would.
func (p *Peer) Kill() error {
	if !p.end(syscall.SIGKILL) {
		return fmt.Errorf("%s (process %d) is still running after SIGKILL", p.Name(), p.PID)
	}
	return nil
}

func (p *Peer) end(signal syscall.Signal) (ended bool) {
	if p.PID <= 0 || !p.Running() {
		return true
	}
	syscall.Kill(p.PID, signal) // if this fails, the wait below says so
	for deadline := time.Now().Add(stopGrace); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if !p.Running() {
			return true
		}
	}
	return false
}
