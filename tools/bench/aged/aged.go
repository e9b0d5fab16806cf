//go:build linux

// Package aged measures what an atlas's age and size cost: it grows fleets with a long history, and puts the
// same requests to them and to a young one. See README.md.
package aged

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

// An age is the amount of each thing that piles up in an atlas.
type age struct {
	Names    int `json:"names"`
	Writers  int `json:"writers"`
	Roots    int `json:"roots"`
	Commits  int `json:"commits"`
	Segments int `json:"segments"`
}

func (a age) times(share float64) age {
	of := func(n int) int { return int(math.Round(float64(n) * share)) }
	return age{of(a.Names), of(a.Writers), of(a.Roots), of(a.Commits), of(a.Segments)}
}

// A layout is what a saved fleet was grown with, besides its age.
type layout struct{ stations, bits, records int }

type options struct {
	layout
	oldest                        age
	sizes                         []float64 // shares of the oldest age; the first is the young fleet's 0
	large, small, repeats         int
	rtt, idle, retention, timeout time.Duration
	binary, dir, json             string
	growOnly                      bool
}

func parseOptions(args []string) (*options, error) {
	o := &options{sizes: []float64{0}}
	flags := cli.Flags("aged")
	fleet.BinaryFlag(flags, &o.binary)
	flags.StringVar(&o.dir, "dir", "", "keep the grown fleets in this `folder`, and reuse those that are there (default: a temporary one)")
	flags.StringVar(&o.json, "json", "", "also write the figures to this `file`")
	// Off, as it measures nothing. Turn it on to grow fleets ahead of time, or several at once. It gains no speed (journal/aged-fleet.md).
	flags.BoolVar(&o.growOnly, "grow-only", false, "with --dir: grow the aged fleets, and measure nothing")
	flags.IntVar(&o.oldest.Names, "names", 4000, "named members of the oldest fleet")
	flags.IntVar(&o.oldest.Writers, "writers", 16_000, "its writers")
	flags.IntVar(&o.oldest.Roots, "roots", 4000, "its roots")
	flags.IntVar(&o.oldest.Commits, "commits", 200_000, "its commits")
	flags.IntVar(&o.oldest.Segments, "segments", 100_000, "about how many segments it has")
	sizes := flags.String("sizes", "0.0625,0.25,1", "the aged fleets, as `shares` of those amounts")
	flags.IntVar(&o.stations, "stations", 6, "stations")
	flags.IntVar(&o.bits, "segment-bits", 4, "passed to init; small segments give few records the top tree of many")
	flags.IntVar(&o.records, "records", 1000, "records in each area that a boat keeps or asks for")
	flags.IntVar(&o.large, "edits", 10_000, "edits of a large call")
	flags.IntVar(&o.small, "small-edits", 100, "edits of a small call")
	flags.IntVar(&o.repeats, "repeats", 3, "of each small sync; the median counts")
	flags.DurationVar(&o.rtt, "rtt", 500*time.Millisecond, "the delay by which a sync's round trips are counted")
	flags.DurationVar(&o.idle, "idle", time.Minute, "how long idle boats are watched")
	flags.DurationVar(&o.retention, "retention", 10*time.Second, "the stations' --retention")
	flags.DurationVar(&o.timeout, "timeout", 5*time.Minute, "every command's --timeout, and the longest wait for the stations")
	if err := cli.Parse(flags, args); err != nil {
		return nil, err
	}
	for text := range strings.SplitSeq(*sizes, ",") {
		share, err := strconv.ParseFloat(text, 64)
		if err != nil || !(share > 0) {
			return nil, fmt.Errorf("--sizes has %q: give numbers above 0, with commas between them", text)
		}
		o.sizes = append(o.sizes, share)
	}
	return o, o.validate()
}

func (o *options) validate() error {
	switch a := o.oldest; {
	case min(a.Names, a.Writers, a.Roots, a.Commits, a.Segments) < 0:
		return errors.New("names, writers, roots, commits and segments must not be negative")
	case o.stations < copies:
		return fmt.Errorf("give at least %d stations", copies)
	case min(o.bits, o.records, o.large, o.small, o.repeats) < 1 || min(o.rtt, o.idle, o.retention, o.timeout) <= 0:
		return errors.New("segment bits, records, edits, repeats and times must be above 0")
	case o.growOnly && o.dir == "":
		return errors.New("--grow-only needs --dir")
	}
	return nil
}

// Run runs the benchmark with the given flags.
func Run(ctx context.Context, args []string) error {
	o, err := parseOptions(args)
	if err != nil {
		return err
	}
	if o.growOnly {
		o.sizes = o.sizes[1:]
	}
	setup := fleet.Setup{Config: survey.Config{Profile: survey.Survey}, Binary: o.binary, Parent: o.dir}
	return setup.Run(ctx, "aged", func(rig *fleet.Rig) error {
		o.binary = rig.Binary
		var columns []*column
		for _, share := range o.sizes {
			saved, err := o.grown(ctx, rig, o.oldest.times(share))
			if err != nil {
				return err
			}
			if o.growOnly {
				continue
			}
			c, err := o.measureCopy(ctx, saved, rig.Path("copy"))
			if err != nil {
				return err
			}
			columns = append(columns, c)
		}
		if o.growOnly {
			return nil
		}
		return report(columns, o.json)
	})
}

// A manifest lies in the folder of a grown fleet.
type manifest struct {
	Has   age // as counted, which is a little more than was asked for
	Model *model
}

const manifestFile = "aged.json"

// grown returns the folder of a fleet of that age, which it grows unless it is there.
func (o *options) grown(ctx context.Context, rig *fleet.Rig, a age) (string, error) {
	name := fmt.Sprintf("n%d-w%d-r%d-c%d-s%d-on-%d-%d-%d", a.Names, a.Writers, a.Roots, a.Commits, a.Segments, o.stations, o.bits, o.records)
	saved := rig.Path(name)
	if o.dir != "" {
		saved = filepath.Join(o.dir, name)
	}
	if _, err := os.Stat(saved); !errors.Is(err, fs.ErrNotExist) {
		return saved, err
	}
	log.Printf("growing %+v", a)
	growing := rig.Path("growing") // so that a fleet that was cut short is never reused
	m, err := o.grow(ctx, growing, a)
	if err != nil {
		return "", err
	}
	log.Printf("grown: %+v, in %d MB", m.Has, fleet.Measure(growing).OnDisk/1e6)
	if err := writeJSON(filepath.Join(growing, manifestFile), m); err != nil {
		return "", err
	}
	return saved, os.Rename(growing, saved)
}

// measureCopy leaves the saved fleet as it is, so that every run starts from the same one.
func (o *options) measureCopy(ctx context.Context, saved, dir string) (c *column, err error) {
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if out, err := exec.CommandContext(ctx, "cp", "-a", saved, dir).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("copy %s: %w: %s", saved, err, out)
	}
	text, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err != nil {
		return nil, err
	}
	var m manifest
	if err := json.Unmarshal(text, &m); err != nil {
		return nil, fmt.Errorf("read the manifest of %s: %w", saved, err)
	}
	log.Printf("measuring %+v", m.Has)
	return o.measure(ctx, dir, m)
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
