//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
)

// An edit changes a file of Go source for one build, and leaves the file itself alone.
type edit struct {
	// file is an import path and a file name.
	file string
	// old must occur exactly once. If it is empty, the file is a new one.
	old, new string
}

// apply makes the edit among texts, which has the files that were edited before by their paths.
func (e edit) apply(ctx context.Context, texts map[string][]byte) error {
	dir, err := exec.CommandContext(ctx, "go", "list", "-f", "{{.Dir}}", path.Dir(e.file)).Output()
	if err != nil {
		return fmt.Errorf("find %s (run this inside the repository): %w", e.file, err)
	}
	name := filepath.Join(strings.TrimSpace(string(dir)), path.Base(e.file))
	if e.old == "" {
		texts[name] = []byte(e.new)
		return nil
	}
	if texts[name] == nil {
		if texts[name], err = os.ReadFile(name); err != nil {
			return err
		}
	}
	if n := bytes.Count(texts[name], []byte(e.old)); n != 1 {
		return fmt.Errorf("%s has %q %d times, not once; make the edit in tools/checker do the same to the code as it is now", e.file, e.old, n)
	}
	texts[name] = bytes.Replace(texts[name], []byte(e.old), []byte(e.new), 1)
	return nil
}

// buildEdited builds the product as binary, and returns that path.
func buildEdited(ctx context.Context, binary string, edits ...edit) (string, error) {
	dir, err := os.MkdirTemp("", "overlay")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	texts, replace := map[string][]byte{}, map[string]string{}
	for _, e := range edits {
		if err := e.apply(ctx, texts); err != nil {
			return "", err
		}
	}
	for name, text := range texts {
		replace[name] = filepath.Join(dir, fmt.Sprint("edited", len(replace)))
		if err := os.WriteFile(replace[name], text, 0o644); err != nil {
			return "", err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	if err := os.WriteFile(overlay, text, 0o644); err != nil {
		return "", err
	}
	return binary, goBuild("-overlay", overlay, "-o", binary, "tidewater/cmd/tidewater")
}

func goBuild(args ...string) error {
	return command("env", append([]string{"CGO_ENABLED=0", "go", "build", "-trimpath"}, args...)...)
}

// buildCommand builds all that a campaign needs, for machines that have neither Go nor the source.
func buildCommand(ctx context.Context, args []string) error {
	if len(args) != 1 {
		return errors.New("usage: checker build DIR")
	}
	if err := goBuild("-o", args[0]+"/", "tidewater/cmd/tidewater", "tidewater/tools/checker"); err != nil {
		return err
	}
	if _, err := locateLiar(ctx, "", args[0]); err != nil {
		return err
	}
	_, err := locateWithClock(ctx, "", args[0])
	return err
}
