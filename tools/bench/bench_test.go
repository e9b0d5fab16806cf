//go:build linux

package main

import (
	"context"
	"os"
	"strings"
	"testing"

	"tidewater/tools/bench/busy"
	"tidewater/tools/bench/corebench"
	"tidewater/tools/internal/fleet"
)

// Each of these ends with a check of the atlas, and so fails if its steps went wrong.
func TestSmallRuns(t *testing.T) {
	binary, err := fleet.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		run  func(context.Context, []string) error
		args string
	}{
		"loaddisk":   {loadDisk, "--records 500 --stations 2 --steps 2"},
		"steadyload": {steadyLoad, "--records 500 --stations 2 --calls 2 --edits 5 --pace 0 --idle 0 --gc"},
		"upkeepcost": {upkeepCost, "--records 200 --stations 3 --boats 1 --roots 2 --idle 0"},
		"busy":       {busy.Run, "--profile scattered --records 1000 --stations 2 --boats 2 --for 0 --phases steady,grow,retire,flood,rest"},
		"corebench":  {corebench.Run, "--records 1000 --edits 100 merge"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			if err := c.run(t.Context(), append([]string{"--binary", binary, "--dir", dir}, strings.Fields(c.args)...)); err != nil {
				t.Fatal(err)
			}
			if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
				t.Errorf("left behind: %v, %v", left, err)
			}
		})
	}
}
