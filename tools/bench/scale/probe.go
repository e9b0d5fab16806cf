//go:build linux

package scale

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
)

// A probe is a client for the promise checker's judge. The checker's own clients scan and merge
// the whole atlas, which none can at this size. A probe keeps to a few records that all probes
// fight over, and that no generated query matches.
type probe struct {
	*peer
	*rand.Rand
	take    string // with the phase
	keeps   bool
	older   bool
	history *history.Writer
	commits int
	seen    []string // the records of its last answer
	unread  []string // roots whose markers it has yet to read
	known   map[string]bool
	settled []string // the roots that sync returned
}

const (
	probeRecords = 40
	probeFrom    = "~h/"
	probeTo      = "~h0"
	probeTimeout = 10 * time.Second
	probePause   = time.Second
	healed       = "every fault is over"
)

func probeFilter() []string { return []string{"--id-from=" + probeFrom, "--id-to=" + probeTo} }
func probeMarkers() []string {
	return []string{"--id-from=" + history.MarkerPrefix, "--id-to=" + history.MarkerEnd}
}

func (m *machine) newProbe(i int, p *peer) (*probe, error) {
	r := &probe{peer: p, Rand: rand.New(rand.NewPCG(m.Seed, uint64(i))), take: m.Take + "-" + m.phase.name, keeps: i%3 > 0, older: m.older, known: map[string]bool{}}
	var err error
	r.history, err = history.Create(r.historyPath())
	return r, err
}

func (p *probe) historyPath() string { return p.files + "." + p.take + ".history" }

// run makes a call and records it.
func (p *probe) run(ctx context.Context, c *history.Call) *history.Call {
	quick := *p.Peer
	if c.Disk, c.Older = p.Name(), p.older; c.Must == "" {
		quick.Timeout = probeTimeout
	}
	var stdout, stderr bytes.Buffer
	end := p.history.Begin(c)
	err := quick.Run(ctx, fleet.Command{Args: c.Args, Stdin: strings.NewReader(strings.Join(c.Stdin, "\n") + "\n"), Stdout: &stdout, Stderr: &stderr})
	if exit := new(exec.ExitError); errors.As(err, &exit) {
		c.Exit = exit.ExitCode()
	} else if err == nil {
		c.Exit = 0
	} else if ctx.Err() != nil {
		c.Exit = history.Hung
	}
	if c.Stderr = stderr.String(); stdout.Len() > 0 {
		c.Stdout = strings.Split(strings.TrimSuffix(stdout.String(), "\n"), "\n")
	}
	end()
	if root := c.Report().Root; c.Exit == 0 && !p.known[root] && root != "" {
		p.known[root], p.unread = true, append(p.unread, root)
		if c.Report().Settled {
			p.settled = append(p.settled, root)
		}
	}
	return c
}

func (p *probe) try(ctx context.Context, args ...string) *history.Call {
	return p.run(ctx, &history.Call{Args: args})
}

// drive writes, syncs and reads until the given time, whether its calls succeed or not.
func (p *probe) drive(ctx context.Context, until time.Time) error {
	p.try(ctx, "sync", "--json")
	if p.keeps {
		p.try(ctx, slices.Concat([]string{"keep", "--json"}, probeFilter())...)
		p.try(ctx, slices.Concat([]string{"keep", "--json"}, probeMarkers())...)
	}
	for time.Now().Before(until) && cli.Sleep(ctx, time.Duration(p.Int64N(int64(2*probePause)))) {
		p.commit(ctx)
		p.readNewest(ctx)
		if p.IntN(3) > 0 {
			p.try(ctx, "sync", "--json")
			p.readNewest(ctx)
		}
		if answer := p.try(ctx, append([]string{"query"}, probeFilter()...)...); answer.Exit == 0 {
			p.seen = answer.Stdout
		}
		if p.IntN(3) == 0 { // through the species index
			p.try(ctx, "query", "--species="+p.species())
		}
	}
	return context.Cause(ctx)
}

func (p *probe) species() string { return fmt.Sprint("Specimen exemplum ", p.IntN(3)) }

func (p *probe) commit(ctx context.Context) {
	p.commits++
	name := fmt.Sprintf("%s/%s.%d", p.Name(), p.take, p.commits)
	edits := []string{fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"%s%02d","scientificName":%q,"individualCount":%d}}`,
		probeFrom, p.IntN(1+p.IntN(probeRecords)), p.species(), p.IntN(3))}
	if len(p.seen) > 0 {
		var r struct{ OccurrenceID string }
		json.Unmarshal([]byte(p.seen[p.IntN(len(p.seen))]), &r) // the judge reports garbage
		edits = slices.Insert(edits, 0, []string{
			fmt.Sprintf(`{"op":"delete","id":%q}`, r.OccurrenceID),
			fmt.Sprintf(`{"op":"patch","id":%q,"set":{"scientificName":%q}}`, r.OccurrenceID, p.species()),
			fmt.Sprintf(`{"op":"patch","id":%q,"set":{"occurrenceRemarks":%q}}`, r.OccurrenceID, name),
			fmt.Sprintf(`{"op":"patch","id":%q,"unset":["individualCount"]}`, r.OccurrenceID),
		}[p.IntN(4)])
		p.seen = nil
	}
	edits = append(edits, fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q}}`, history.MarkerPrefix+name))
	p.run(ctx, &history.Call{Args: []string{"commit", "-", "--json", "-m=" + name}, Stdin: edits})
}

func queryAt(root string, filter ...string) []string {
	return append([]string{"query", "--root=" + root}, filter...)
}

func (p *probe) readNewest(ctx context.Context) {
	if last := len(p.unread) - 1; last >= 0 && p.try(ctx, queryAt(p.unread[last], probeMarkers()...)...).Exit == 0 {
		p.unread = p.unread[:last]
	}
}

func (p *probe) must(ctx context.Context, args ...string) *history.Call {
	return p.run(ctx, &history.Call{Args: args, Must: healed})
}

func (p *probe) deliver(ctx context.Context) error { return p.must(ctx, "sync", "--json").Err() }

// finish reads the last root, and the markers of all others, and returns the history. Every
// probe must have delivered. The judge reports the calls that fail.
func (p *probe) finish(ctx context.Context) ([]byte, error) {
	p.must(ctx, "sync", "--json")
	root := p.run(ctx, &history.Call{Args: []string{"status", "--json"}, Must: healed, Final: true}).Report().Root
	p.must(ctx, queryAt(root, probeFilter()...)...)
	p.must(ctx, queryAt(root, "--species="+p.species())...)
	p.must(ctx, "conflicts", "--root="+root)
	for _, root := range p.unread {
		p.must(ctx, queryAt(root, probeMarkers()...)...)
	}
	_, released := p.Output(ctx, "release", "--all")
	closed := p.history.Close()
	text, err := os.ReadFile(p.historyPath())
	return text, errors.Join(released, closed, err)
}
