//go:build linux

package sidebyside

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

// dolt is a Dolt database with one table, driven through its command line. README.md says
// why each step is done as it is.
type dolt struct {
	binary string
	dir    string // holds the database, its remote, its settings and its input files
	world  *survey.World
}

func newDolt(ctx context.Context, binary, dir string, world *survey.World) (*dolt, error) {
	binary, err := exec.LookPath(binary)
	if err != nil {
		return nil, err
	}
	d := &dolt{dir: dir, world: world}
	if d.binary, err = filepath.Abs(binary); err != nil {
		return nil, err
	}
	for _, name := range []string{"db", "remote", "tmp"} {
		if err := os.MkdirAll(d.path(name), 0o755); err != nil {
			return nil, err
		}
	}
	return d, d.do(ctx,
		"config --global --add metrics.disabled true",
		"config --global --add versioncheck.disabled true",
		"config --global --add user.name sidebyside",
		"config --global --add user.email sidebyside@example.invalid",
		"init",
		"remote add shore file://../remote")
}

func (d *dolt) path(name string) string { return filepath.Join(d.dir, name) }

func (d *dolt) command(ctx context.Context, line string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, d.binary, strings.Fields(line)...)
	cmd.Dir = d.path("db")
	cmd.Env = append(os.Environ(), "DOLT_ROOT_PATH="+d.dir, "TMPDIR="+d.path("tmp"), "DOLT_DISABLE_EVENT_FLUSH=1")
	return cmd
}

// do runs command lines in turn.
func (d *dolt) do(ctx context.Context, lines ...string) error {
	for _, line := range lines {
		if _, err := timed("  dolt "+line, func() error { return runQuoting(d.command(ctx, line)) }); err != nil {
			return err
		}
	}
	return nil
}

// sql runs statements, and returns their results as CSV.
func (d *dolt) sql(ctx context.Context, statements string) (*bytes.Buffer, error) {
	var out bytes.Buffer
	cmd := d.command(ctx, "sql --result-format csv")
	cmd.Stdin, cmd.Stdout = strings.NewReader(statements), &out
	return &out, runQuoting(cmd)
}

func (d *dolt) load(ctx context.Context) (timing, error) {
	if _, err := d.sql(ctx, createTable()); err != nil {
		return timing{}, err
	}
	defer os.Remove(d.path("rows.csv"))
	if err := d.writeSorted(int(d.world.Records), func(i int) survey.Record { return d.world.Record(int64(i)) }); err != nil {
		return timing{}, err
	}
	return timed("dolt import", func() error {
		if err := d.do(ctx, "table import --append-table records ../rows.csv"); err != nil {
			return err
		}
		if _, err := d.sql(ctx, createIndexes); err != nil {
			return err
		}
		return d.do(ctx, "commit -A -m base")
	})
}

// writeSorted writes rows.csv in the order of the primary key, which Dolt imports fastest.
func (d *dolt) writeSorted(n int, record func(i int) survey.Record) error {
	order := sortedBy(n, func(i int) string { r := record(i); return d.world.ID(&r) })
	return writeFile(d.path("rows.csv"), func(w io.Writer) error {
		return writeRows(w, d.world, n, func(i int) survey.Record { return record(order[i].index) })
	})
}

type keyed struct {
	key   string
	index int
}

// sortedBy returns the numbers below n, with their keys, in the order of those.
func sortedBy(n int, key func(i int) string) []keyed {
	order := make([]keyed, n)
	for i := range order {
		order[i] = keyed{key(i), i}
	}
	slices.SortFunc(order, func(a, b keyed) int { return strings.Compare(a.key, b.key) })
	return order
}

func (d *dolt) collect(ctx context.Context) (int64, error) {
	if err := d.do(ctx, "gc"); err != nil {
		return 0, err
	}
	return fleet.Measure(d.path("db")).Bytes, nil
}

// handIn counts the bytes by which a push grows a file remote.
func (d *dolt) handIn(ctx context.Context, v *survey.Voyage) (int64, error) {
	if err := d.do(ctx, "push shore main"); err != nil {
		return 0, err
	}
	before := fleet.Measure(d.path("remote")).Bytes
	if _, err := d.edit(ctx, "first", v); err != nil {
		return 0, err
	}
	if err := d.do(ctx, "push shore first"); err != nil {
		return 0, err
	}
	log.Printf("the remote had %d bytes before that push", before)
	return fleet.Measure(d.path("remote")).Bytes - before, nil
}

func (d *dolt) branch(ctx context.Context, v *survey.Voyage) (timing, error) {
	return d.edit(ctx, "second", v)
}

// edit commits a voyage on a new branch from the base, and stays on that branch.
func (d *dolt) edit(ctx context.Context, branch string, v *survey.Voyage) (timing, error) {
	var rows []survey.Record
	deleted := []string{"''"} // SQL has no empty list
	for _, e := range v.Edits {
		if e.Op == survey.Delete {
			deleted = append(deleted, "'"+d.world.ID(&e.Record)+"'")
		} else {
			rows = append(rows, e.Record) // a correction's record is the base record, corrected
		}
	}
	if err := d.writeSorted(len(rows), func(i int) survey.Record { return rows[i] }); err != nil {
		return timing{}, err
	}
	if err := d.do(ctx, "checkout -b "+branch+" main"); err != nil {
		return timing{}, err
	}
	return timed("dolt edit and commit", func() error {
		if err := d.do(ctx, "table import --update-table records ../rows.csv"); err != nil {
			return err
		}
		if _, err := d.sql(ctx, fmt.Sprintf("DELETE FROM records WHERE occurrenceID IN (%s);", strings.Join(deleted, ","))); err != nil {
			return err
		}
		return d.do(ctx, "commit -A -m "+branch)
	})
}

// merge is timed with the two sides still in Dolt's journal, and again after a collection,
// which also drops the first result. The faster counts.
func (d *dolt) merge(ctx context.Context) (timing, error) {
	merge := func() error { return runQuoting(d.command(ctx, "merge first -m merged")) }
	before, err := timed("dolt merge before gc", merge)
	if err != nil {
		return before, err
	}
	if err := d.do(ctx, "reset --hard HEAD~1", "gc"); err != nil {
		return before, err
	}
	after, err := timed("dolt merge after gc", merge)
	if before.wall < after.wall {
		return before, err
	}
	return after, err
}

func (d *dolt) count(ctx context.Context) (int64, error) {
	out, err := d.sql(ctx, "SELECT COUNT(*) FROM records;")
	if err != nil {
		return 0, err
	}
	return parseCount(out.Bytes())
}

func (d *dolt) query(ctx context.Context, f survey.Filter, ndjson io.Writer) error {
	rows, err := d.sql(ctx, "SELECT * FROM records WHERE "+where(f)+";")
	if err != nil {
		return err
	}
	return rowsToNDJSON(ndjson, rows)
}
