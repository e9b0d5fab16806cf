//go:build linux

package sidebyside

import (
	"bufio"
	"context"
	_ "embed"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"tidewater/tools/internal/netem"
	"tidewater/tools/internal/survey"
)

//go:embed bee.js
var beeScript []byte

const beePort = "7401"

// A hyperbee is a served tree whose keys suit one shape of query and whose values are the
// records: a covering index, loaded in key order, which is Hyperbee2's best case.
type hyperbee struct {
	*bench
	shore  *netem.Machine
	server *exec.Cmd
	key    string
}

// beeKey puts the records of any query of a shape in one range.
func beeKey(shape survey.Shape, fields map[string]string) string {
	id := strings.Trim(fields["occurrenceID"], `"`)
	switch shape {
	case survey.ShapeSpecies:
		return strings.Trim(fields["scientificName"], `"`) + "!" + id
	case survey.ShapeTime:
		if t, ok := firstInstant(strings.Trim(fields["eventDate"], `"`)); ok {
			return timeKey(t.Unix()) + id
		}
		return "~" + id
	}
	return id
}

func timeKey(unix int64) string { return time.Unix(unix, 0).UTC().Format("20060102150405") }

func beeRange(shape survey.Shape, f survey.Filter) (from, to string) {
	switch shape {
	case survey.ShapeSpecies:
		return f.Species + "!", f.Species + `"`
	case survey.ShapeTime:
		return timeKey(f.Period.From), timeKey(f.Period.To)
	}
	return f.IDFrom, f.IDTo
}

func (h *hyperbee) writeEntries(w io.Writer) error {
	fields := map[string]string{}
	line := func(i int) []byte { r := h.World.Record(int64(i)); return h.World.AppendJSON(nil, &r) }
	for _, e := range sortedBy(int(h.World.Records), func(i int) string {
		splitFields(fields, string(line(i)))
		return strings.Clone(beeKey(h.shape, fields))
	}) {
		fmt.Fprintf(w, "%s\t%s\n", e.key, line(e.index))
	}
	return nil
}

func (h *hyperbee) node(ctx context.Context, store string, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "node", append([]string{h.Path("bee.js"), h.hyperbee, store}, args...)...)
}

func (h *hyperbee) serve(ctx context.Context) error {
	if err := os.WriteFile(h.Path("bee.js"), beeScript, 0o644); err != nil {
		return err
	}
	file := h.Path("entries.tsv")
	defer os.Remove(file)
	if err := writeFile(file, h.writeEntries); err != nil {
		return err
	}
	server := h.node(ctx, h.Path("bee"), "serve", file, h.shore.Addr.String(), beePort)
	server.Stderr = os.Stderr
	if _, err := server.StdinPipe(); err != nil { // it ends when this closes
		return err
	}
	out, err := server.StdoutPipe()
	if err != nil {
		return err
	}
	if err := h.shore.Do(server.Start); err != nil {
		return err
	}
	h.server = server
	key, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		return fmt.Errorf("node ended before it served; are hyperbee2 and corestore installed in %s? %w", h.hyperbee, err)
	}
	h.key = strings.TrimSpace(key)
	return nil
}

func (h *hyperbee) stop() {
	if h.server != nil {
		h.server.Process.Kill() // fails only if it has ended
		h.server.Wait()
	}
}

func (h *hyperbee) read(ctx context.Context, m *netem.Machine, dir string, f survey.Filter, answer io.Writer) error {
	from, to := beeRange(h.shape, f)
	cmd := h.node(ctx, dir, "query", h.key, h.shore.Addr.String(), beePort, from, to)
	cmd.Stdout = answer
	return m.Do(func() error { return runQuoting(cmd) })
}
