//go:build linux

package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/hostile"
	"tidewater/tools/internal/fleet"
)

// misbehaveCommand takes the place of a peer that is stopped, until it is told to end.
func misbehaveCommand(ctx context.Context, args []string) (err error) {
	var o hostile.Options
	flags := flag.NewFlagSet("misbehave", flag.ExitOnError)
	flags.StringVar(&o.Dir, "dir", "", "the folder of a peer that isn't being served")
	flags.StringVar(&o.Listen, "listen", "", "the address at which it serves")
	// These two add attacks. They are off so that each can be tried by itself. Turn them on to test forked writers, and the checks of
	// what a station serves. The gain was not measured. See journal/promise-checker.md.
	flags.BoolVar(&o.TwoFaced, "two-faced", false, "also sign different commits with one number")
	flags.BoolVar(&o.Spoil, "spoil", false, "as a station, also serve damaged copies, and claim to hold every segment")
	flags.Func("boat", "the `HOST:PORT` of a boat to attack; repeat for each", func(addr string) error {
		o.Boats = append(o.Boats, addr)
		return nil
	})
	path := flags.String("history", "", "the file to write, whose name must be new in the fleet")
	clock := flags.String("clock", "", "as for drive")
	flags.Parse(args)
	o.Name = strings.TrimSuffix(filepath.Base(*path), ".ndjson")
	if o.History, err = createHistory(*path, *clock); err != nil {
		return err
	}
	tally, err := hostile.Run(ctx, o, func() { fmt.Println("ready") })
	if err != nil {
		return err
	}
	fmt.Println(tally)
	return o.History.Close()
}

// turn replaces a peer's process by a hostile one with its key. restore brings the honest one
// back, and says what the hostile one did.
func (b *blow) turn(m *machine, flags ...string) (restore func() string) {
	b.crash(m)
	m.turned++
	path := filepath.Join(b.dir, fmt.Sprintf("hostile-%s-%d.ndjson", m.name, m.turned))
	args := append([]string{"misbehave", "--dir", m.server.Dir, "--listen", m.server.Listen, "--history", path}, flags...)
	for _, boat := range b.draw(fleet.Boat) {
		if boat != m {
			args = append(args, "--boat", boat.server.Listen)
		}
	}
	cmd := self(b.ctx, args)
	cmd.Stderr = os.Stderr
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = m.within(cmd.Start)
	}
	if b.must(err); err != nil {
		return func() string { return "" }
	}
	out := bufio.NewReader(stdout)
	out.ReadString('\n') // a failure shows in Wait
	b.note("%s %v", m.name, flags)
	return func() string {
		cmd.Process.Signal(syscall.SIGTERM)
		tally, _ := io.ReadAll(out)
		if err := cmd.Wait(); err != nil {
			b.abort(fmt.Errorf("the hostile %s: %w", m.name, err))
		}
		b.history.Note(history.Healed, "the hostile %s made %s", m.name, tally)
		if strings.Contains(string(tally), "copies of") {
			b.history.Note(history.Count, "1 %s", askedForCopies)
		}
		b.start(m)
		return string(tally)
	}
}

func (m *machine) within(f func() error) error {
	if m.port == nil {
		return f()
	}
	return m.port.Do(f)
}

func (b *blow) misbehave(flags ...string) {
	defer b.turn(b.victim, flags...)()
	b.sleep(between(b.dice, 1500, 3500))
}

const askedForCopies = "hostile stations that were asked for copies"

// hostileStation may spoil copies, so it counts as damage to the stations' disks. A station that talks garbage
// may rightly be passed over, and its false copies then test nothing. So it goes on until one was asked for. Every turn is judged.
func (b *blow) hostileStation() {
	const turns = 6
	for range turns {
		resume, station := b.calm(), b.coordinatorFirst()[0]
		restore := b.turn(station, "--spoil")
		resume()
		b.sleep(4 * time.Second) // for copies to be asked of it, and replays to start
		tally := b.withstand(station, restore, "answers of", "false hints", "absurd replays")
		if b.fragile, b.flipped = true, true; strings.Contains(tally, "copies of") || b.ctx.Err() != nil {
			return
		}
	}
	b.abort(fmt.Errorf("in %d turns the hostile station was never asked for a copy", turns))
}

func (b *blow) hostileBoat() {
	boat := b.draw(fleet.Boat)[0]
	b.withstand(boat, b.turn(boat, "--two-faced"), "chains settled")
}

// withstand has the other boats make their port calls beside a hostile member. The proofs in
// its tally show that it still speaks the protocol well enough to be a test.
func (b *blow) withstand(m *machine, restore func() string, proofs ...string) (tally string) {
	b.sleep(3 * time.Second)
	b.portCalls("only one member is hostile", m)
	b.sleep(time.Second)
	tally = restore()
	for _, proof := range proofs {
		if !strings.Contains(tally, proof) {
			b.abort(fmt.Errorf("the hostile %s made no %s, but only %s", m.name, proof, tally))
		}
	}
	return tally
}
