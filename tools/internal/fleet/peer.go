//go:build unix

// Package fleet runs peers as processes of the tidewater binary, and drives them through
// its command line alone.
package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"tidewater/tools/internal/survey"
)

// The roles that a peer can have.
const (
	Station = "station"
	Boat    = "boat"
)

// A Peer is a folder and the way to serve it.
type Peer struct {
	Binary string `json:"binary"`
	Dir    string `json:"dir"`
	Role   string `json:"role"`
	// Listen may have port 0. Serve replaces it with the address taken, so that a peer
	// comes back where the others know it.
	Listen    string `json:"listen"`
	Advertise string `json:"advertise,omitempty"`
	API       string `json:"api,omitempty"`
	Metrics   string `json:"metrics,omitempty"`
	Site      string `json:"site,omitempty"`
	Manual    bool   `json:"manual,omitempty"` // serve with --sync manual
	// Retention, if set, is how long the trees of old roots are kept.
	Retention time.Duration `json:"retention,omitempty"`
	// Detached lets the serving process outlive this one.
	Detached bool `json:"detached,omitempty"`
	PID      int  `json:"pid,omitempty"` // of the last serving process

	// Log, if set, takes the place of the file beside the folder.
	Log string `json:"log,omitempty"`
	// Env is added to the environment of the serving process.
	Env []string `json:"-"`
	// Timeout, if set, is every command's --timeout.
	Timeout time.Duration `json:"-"`
	// Within, if set, wraps the start of each process: to put it in a network namespace, say.
	Within func(start func() error) error `json:"-"`
	// OnDisk, if set, wraps the start of the serving process too: to give it a disk that can be slowed.
	OnDisk func(cmd *exec.Cmd, start func() error) error `json:"-"`
}

// Name is the last element of the folder.
func (p *Peer) Name() string { return filepath.Base(p.Dir) }

// Addr is where other peers reach this one, once it has been served.
func (p *Peer) Addr() string {
	if p.Advertise != "" {
		return p.Advertise
	}
	return p.Listen
}

// A Command is one run of the binary on a peer's folder.
type Command struct {
	Args           []string
	Stdin          io.Reader
	Stdout, Stderr io.Writer // may be nil
	Used           *Usage    // if not nil, takes the CPU and peak memory of the command's own process
}

// OwnCache is the setting with which a station keeps its spare roster beside its folder, so that it goes with the run.
func (p *Peer) OwnCache() string { return "CACHE_DIRECTORY=" + p.Cache() }

// Cache is the directory that OwnCache names.
func (p *Peer) Cache() string {
	dir, _ := filepath.Abs(p.Dir) // without one, the station chooses
	return dir + ".cache"
}

// Run runs a command. Its error quotes stderr, and wraps an *exec.ExitError if the command ran.
func (p *Peer) Run(ctx context.Context, c Command) error {
	args := append([]string{c.Args[0], "--dir", p.Dir}, c.Args[1:]...)
	if p.Timeout > 0 {
		args = append(args, "--timeout", p.Timeout.String())
	}
	cmd := exec.CommandContext(ctx, p.Binary, args...)
	cmd.Env = append(cmd.Environ(), p.OwnCache())
	var stderr bytes.Buffer
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = c.Stdin, c.Stdout, &stderr, dependent()
	if c.Stderr != nil {
		cmd.Stderr = io.MultiWriter(&stderr, c.Stderr)
	}
	err := p.start(cmd)
	if err == nil {
		err = wait(cmd, c.Used)
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s on %s: %w: %s", c.Args[0], p.Name(), err, lastLines(stderr.String()))
	}
	return nil
}

func (p *Peer) start(cmd *exec.Cmd) error {
	if p.Within == nil {
		return cmd.Start()
	}
	return p.Within(cmd.Start)
}

func lastLines(text string) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	return strings.Join(lines[max(0, len(lines)-12):], "\n")
}

// Output runs a command and returns its stdout.
func (p *Peer) Output(ctx context.Context, args ...string) ([]byte, error) {
	var out bytes.Buffer
	err := p.Run(ctx, Command{Args: args, Stdout: &out})
	return out.Bytes(), err
}

// Query writes the records that match at a root, or at the head if root is empty.
func (p *Peer) Query(ctx context.Context, root string, f survey.Filter, out io.Writer) error {
	args := append([]string{"query"}, f.Args()...)
	if root != "" {
		args = append(args, "--root", root)
	}
	return p.Run(ctx, Command{Args: args, Stdout: out})
}

// Answers returns a function that queries one root.
func (p *Peer) Answers(ctx context.Context, root string) func(survey.Filter) ([]byte, error) {
	return func(f survey.Filter) ([]byte, error) {
		var out bytes.Buffer
		err := p.Query(ctx, root, f, &out)
		return out.Bytes(), err
	}
}

// Keep keeps each of the filters, and returns the number of records in all.
func (p *Peer) Keep(ctx context.Context, filters []survey.Filter) (records int64, err error) {
	for _, f := range filters {
		r, err := p.Do(ctx, append([]string{"keep"}, f.Args()...)...)
		if err != nil {
			return 0, err
		}
		records += r.Records
	}
	return records, nil
}

// Commit makes one commit of NDJSON edits.
func (p *Peer) Commit(ctx context.Context, edits []byte) (Report, error) {
	return p.Feed(ctx, bytes.NewReader(edits), "commit", "-")
}

// A Report is what a command prints with --json. Each command sets only some fields.
type Report struct {
	Root    string `json:"root"`
	Token   string `json:"token"`
	Peer    string `json:"peer"`
	Records int64  `json:"records"`
	Settled bool   `json:"settled"`

	Tokens  []string `json:"tokens"` // from invite
	Writers []struct {
		Root string
		Seq  int
	} `json:"writers"` // from log --writers

	// From sync.
	Fresh         bool  `json:"fresh"`
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	Conflicts     int64 `json:"conflicts"`

	// From status.
	Pending     int64         `json:"pending"`
	Coordinator string        `json:"coordinator"`
	Replicated  bool          `json:"replicated"`
	AllCopies   *bool         `json:"all_copies"` // nil if the build doesn't say
	Unsettled   int64         `json:"unsettled"`  // runs handed over to this station
	DiskBytes   int64         `json:"disk_bytes"`
	Segments    int64         `json:"segments"`
	Peers       []RosterEntry `json:"peers"` // the stations on the roster
	Waiting     []string      `json:"waiting"`

	CheckpointLag float64 `json:"checkpoint_lag_seconds"`
}

// A RosterEntry is a station, as another peer's status describes it.
type RosterEntry struct {
	Peer string `json:"peer"`
	Up   bool   `json:"up"`
	Slow bool   `json:"slow"`

	Witness bool `json:"witness"`
}

// Do runs a command with --json.
func (p *Peer) Do(ctx context.Context, args ...string) (Report, error) {
	return p.Feed(ctx, nil, args...)
}

// Feed runs a command with --json and the given stdin.
func (p *Peer) Feed(ctx context.Context, stdin io.Reader, args ...string) (Report, error) {
	var out bytes.Buffer
	var r Report
	if err := p.Run(ctx, Command{Args: append([]string{args[0], "--json"}, args[1:]...), Stdin: stdin, Stdout: &out}); err != nil {
		return r, err
	}
	if err := json.Unmarshal(out.Bytes(), &r); err != nil {
		return r, fmt.Errorf("%s on %s printed %q: %w", args[0], p.Name(), out.Bytes(), err)
	}
	return r, nil
}

// Build compiles the tidewater command of the current module into dir, and returns its path.
func Build(ctx context.Context, dir string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(dir, "tidewater"))
	if err != nil {
		return "", err
	}
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "tidewater/cmd/tidewater").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the binary (run this inside the repository, or give --binary): %w: %s", err, out)
	}
	return binary, nil
}

// Locate returns the absolute path of the given binary, or builds one in dir if none is given.
func Locate(ctx context.Context, binary, dir string) (string, error) {
	if binary == "" {
		return Build(ctx, dir)
	}
	path, err := exec.LookPath(binary)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}
