package main

import (
	"strings"
	"testing"

	"tidewater"
)

func TestMeterShowsStagesAndClearsItsLine(t *testing.T) {
	var screen strings.Builder
	m := &meter{w: &screen}
	for _, step := range []struct {
		reports []tidewater.Progress
		want    string
	}{
		{[]tidewater.Progress{{Stage: "reading", Unit: "bytes", Done: 25e6, Total: 100e6}, {Stage: "sorting"}}, "reading: 25 MB of 100 MB  25%"},
		{[]tidewater.Progress{{Stage: "building", Unit: "records", Done: 1234}}, "building: 1,234 records"},
		{[]tidewater.Progress{{Stage: "waiting"}}, "waiting"},
	} {
		for _, p := range step.reports {
			m.report(p)
		}
		m.draw()
		if line := lastLine(screen.String()); !strings.Contains(line, step.want) {
			t.Errorf("after %+v the line is %q", step.reports, line)
		}
	}
	m.clear()
	if line := lastLine(screen.String()); strings.TrimSpace(line) != "" {
		t.Errorf("%q is left on the screen", line)
	}
}

// lastLine is what a terminal shows after text with carriage returns.
func lastLine(written string) string {
	var line []rune
	for part := range strings.SplitSeq(written, "\r") {
		runes := []rune(part)
		line = append(runes, line[min(len(runes), len(line)):]...)
	}
	return string(line)
}
