//go:build linux

package scale

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"strings"
	"time"

	"tidewater/tools/internal/cli"
)

// awaitCue lets the operator start the calls and the faults together. The wait is not charged to the phase.
func (m *machine) awaitCue(ctx context.Context) {
	name := m.Take + "/" + m.phase.name
	m.post(pauseTopic+m.Take, name, name)
	m.announce(ctx, "%s is ready for the cue", name)
	waiting, cancel := context.WithTimeout(ctx, m.CueWait)
	defer cancel()
	if m.board.read(waiting, cueTopic, name, new(time.Time)) != nil {
		m.board.write(ctx, newNote(cueTopic, name, time.Time{})) // so that all go on
	}
	m.startClock(ctx, m.phase.name+"/cued")
}

// awaitPause waits until a take has finished, or has a step that lacks its cue, and says which.
func (c client) awaitPause(ctx context.Context, take string) (string, error) {
	for {
		var pauses []string
		if err := c.list(ctx, pauseTopic+take, &pauses); err != nil {
			return "", err
		}
		if n := len(pauses); n > 0 {
			var cued bool
			if err := c.ask(ctx, "/has", note{Topic: cueTopic, Key: pauses[n-1]}, &cued); !cued {
				return pauses[n-1], err
			}
		}
		cli.Sleep(ctx, 10*boardTick)
	}
}

// operatorFlags adds the flags that say which take a command is about.
func operatorFlags(fs *flag.FlagSet) (addr, take *string) {
	return fs.String("board", "localhost:7300", "`HOST:PORT` of the board"), fs.String("take", "1", "as given to run")
}

func waitCommand(ctx context.Context, args []string) error {
	fs := cli.Flags("wait")
	addr, take := operatorFlags(fs)
	fs.Parse(args)
	pause, err := newClient(*addr).awaitPause(ctx, *take)
	if err == nil && pause != finished {
		pause += " is ready for the cue"
	}
	fmt.Println(pause)
	return err
}

func cueCommand(ctx context.Context, args []string) error {
	fs := cli.Flags("cue")
	addr, take := operatorFlags(fs)
	text := fs.String("mark", "", "give no cue, but record that `this` has just happened, such as \"cut SITE\", \"thin STATION\" or \"heal\"")
	outside := fs.String("outside", "", "give no cue, but record the `CPU,MEMORY` percentages that the host gives for the median machine")
	ago := fs.Duration("ago", 0, "how long ago that happened, or was read")
	fs.Parse(args)
	ctx, cancel := context.WithTimeout(ctx, heartbeat)
	defer cancel()
	board, at := newClient(*addr), time.Now().Add(-*ago)
	switch {
	case *text != "":
		_, victim, _ := strings.Cut(*text, " ")
		return board.write(ctx, newNote(markTopic, at.String(), mark{at, *text, victim}))
	case *outside != "":
		o := outsideReading{At: at}
		if _, err := fmt.Sscanf(*outside, "%g,%g", &o.CPU, &o.Memory); err != nil {
			return fmt.Errorf("--outside takes two percentages such as 71,40: %w", err)
		}
		return board.write(ctx, newNote(outsideTopic, at.String(), o))
	}
	step, err := board.awaitPause(ctx, *take)
	if err != nil || step == finished {
		return errors.Join(fmt.Errorf("take %s is not waiting for a cue", *take), err)
	}
	return board.write(ctx, newNote(cueTopic, step, at))
}
