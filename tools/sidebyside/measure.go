//go:build linux

package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// A timing is the wall time of a step, and the CPU time of the commands that ended in it.
type timing struct{ wall, cpu time.Duration }

func (t timing) String() string {
	return fmt.Sprintf("%.2f s (%.1f s of CPU)", t.wall.Seconds(), t.cpu.Seconds())
}

// timed runs f and logs its timing, with the machine's load, so that a disturbed step shows.
func timed(name string, f func() error) (timing, error) {
	cpu, began := childrenCPU(), time.Now()
	if err := f(); err != nil {
		return timing{}, fmt.Errorf("%s: %w", name, err)
	}
	t := timing{time.Since(began), childrenCPU() - cpu}
	text, _ := os.ReadFile("/proc/loadavg") // only for the log
	load, _, _ := strings.Cut(string(text), " ")
	log.Printf("%s: %v, load %s", name, t, load)
	return t, nil
}

func childrenCPU() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// folderSize adds up the files of a folder that nothing is writing to.
func folderSize(dir string) (size int64, err error) {
	err = filepath.WalkDir(dir, func(_ string, e fs.DirEntry, err error) error {
		if err != nil || !e.Type().IsRegular() {
			return err
		}
		info, err := e.Info()
		if err == nil {
			size += info.Size()
		}
		return err
	})
	return size, err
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
