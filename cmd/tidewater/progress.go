package main

import (
	"cmp"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"

	"tidewater"
)

// redrawInterval is also how long work must last before it shows progress.
const redrawInterval = 200 * time.Millisecond

// A meter shows an operation's progress on one line of a terminal.
type meter struct {
	w       io.Writer
	quit    chan struct{}
	drawing sync.WaitGroup

	mu     sync.Mutex
	latest tidewater.Progress
	drawn  bool // latest has been

	bar   *progressbar.ProgressBar
	shown tidewater.Progress
}

func startMeter(w io.Writer) *meter {
	m := &meter{w: w, quit: make(chan struct{})}
	m.drawing.Go(func() {
		ticker := time.NewTicker(redrawInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				m.draw()
			case <-m.quit:
				m.clear()
				return
			}
		}
	})
	return m
}

// report prefers, of stages that run side by side, one that knows its total.
func (m *meter) report(p tidewater.Progress) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.drawn || p.Total > 0 || m.latest.Total == 0 || m.latest.Done >= m.latest.Total {
		m.latest, m.drawn = p, false
	}
}

// stop returns once the line is blank.
func (m *meter) stop() {
	close(m.quit)
	m.drawing.Wait()
}

func (m *meter) draw() {
	m.mu.Lock()
	p := m.latest
	m.drawn = true
	m.mu.Unlock()
	if p.Stage == "" {
		return
	}
	if p.Stage != m.shown.Stage || p.Total != m.shown.Total {
		m.clear()
		m.bar = newBar(m.w, p)
	}
	m.shown = p
	m.bar.Set64(min(p.Done, p.Total))
	m.bar.Describe(printable(describeProgress(p)))
}

func (m *meter) clear() {
	if m.bar != nil {
		m.bar.Clear()
	}
}

// newBar returns a bar, or a spinner if the total is unknown. It shows no rate:
// a stage is under way before its bar is made, so the first ones would be absurd.
func newBar(w io.Writer, p tidewater.Progress) *progressbar.ProgressBar {
	return progressbar.NewOptions64(cmp.Or(p.Total, -1),
		progressbar.OptionSetWriter(w),
		progressbar.OptionSetDescription(describeProgress(p)),
		progressbar.OptionSetWidth(20),
		progressbar.OptionSetPredictTime(false),
		progressbar.OptionSetSpinnerChangeInterval(0), // or it draws from a goroutine of its own
	)
}

func describeProgress(p tidewater.Progress) string {
	amount, unit := humanize.Comma, " "+p.Unit
	if p.Unit == "bytes" {
		amount, unit = size, ""
	}
	switch {
	case p.Unit == "":
		return p.Stage
	case p.Total == 0:
		return fmt.Sprintf("%s: %s%s", p.Stage, amount(p.Done), unit)
	}
	return fmt.Sprintf("%s: %s of %s%s", p.Stage, amount(p.Done), amount(p.Total), unit)
}
