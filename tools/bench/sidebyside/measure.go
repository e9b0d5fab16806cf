//go:build linux

package sidebyside

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"strings"
	"time"

	"tidewater/tools/internal/fleet"
)

// A timing is the wall time of a step, and the CPU time of the commands that ended in it.
type timing struct{ wall, cpu time.Duration }

func (t timing) String() string {
	return fmt.Sprintf("%.2f s (%.1f s of CPU)", t.wall.Seconds(), t.cpu.Seconds())
}

// timed runs f and logs its timing, with the machine's load, so that a disturbed step shows.
func timed(name string, f func() error) (timing, error) {
	cpu, began := fleet.CommandsCPU(), time.Now()
	if err := f(); err != nil {
		return timing{}, fmt.Errorf("%s: %w", name, err)
	}
	t := timing{time.Since(began), fleet.CommandsCPU() - cpu}
	text, _ := os.ReadFile("/proc/loadavg") // only for the log
	load, _, _ := strings.Cut(string(text), " ")
	log.Printf("%s: %v, load %s", name, t, load)
	return t, nil
}

// writeFile syncs the file, so that writing it back doesn't disturb the step that reads it.
// Errors of the writer that fill is given needn't be checked: they come out at the end.
func writeFile(path string, fill func(io.Writer) error) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(f, 1<<20)
	return errors.Join(fill(w), w.Flush(), f.Sync(), f.Close())
}

// runQuoting runs a command. Its error quotes the end of stderr.
func runQuoting(cmd *exec.Cmd) error {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%q: %w: %s", cmd.Args, err, stderr.Bytes()[max(0, stderr.Len()-2000):])
	}
	return nil
}
