//go:build linux

package scale

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestAnAccountFollowsACallThroughTheLogsAndTicks(t *testing.T) {
	step := stepSummary{Name: "1/burst", Start: time.Date(2027, 1, 8, 10, 0, 0, 0, time.UTC), Seconds: 40}
	station := func(machine int, log string, walks float64) usageRow {
		_, events := parseLog(strings.ReplaceAll(log, "@", "time=2027-01-08T10:00:"))
		return usageRow{
			Machine: machine, Station: true, Events: events, Counters: map[string]float64{"requests walk": walks, "request_failures walk": walks - 10},
			Ticks: []tick{{tickEnd: 10_000}, {tickEnd: 20_000, tickPeers: 40, tickKernel: 20, tickLink: 100}, {tickEnd: 40_000, tickDisk: 50}},
		}
	}
	const usual = "@18.000Z level=INFO msg=built epoch=e1 stage=documents pulled_rows=1000 fetching=0s pulling=4s building=2s\n"
	r := &record{
		layout: layout{Stations: make([]place, 3)}, scripts: map[string]script{"1": *usualScript("--shape")},
		speeds: map[int]speed{0: {Loop: 10}, 1: {Loop: 10}, 2: {Loop: 20}}, witnesses: map[int]bool{1: true},
		usage: map[string][]usageRow{step.Name: {
			station(0, usual+"@30.000Z level=INFO msg=settled root=aa edits=200001 documents=8s indexes=10s\n@31.000Z level=INFO msg=settled root=bb edits=1001 documents=1s indexes=0s\n", 10),
			station(1, usual+"@32.000Z level=INFO msg=answered boat=cc root=bb taking=7s securing=1s settling=22s\n", 900),
			station(2, "@20.000Z level=INFO msg=built epoch=e1 stage=documents pulled_rows=1000 fetching=0s pulling=4s building=4s\n", 10),
		}},
		calls: []*call{{
			Step: step.Name, Boat: "b3-0", ID: "cc", Kind: kindSurvey, Commit: "dd", Root: "bb", Edits: 200_000, U: 10e6,
			Began: step.Start.Add(2 * time.Second), Synced: step.Start.Add(33 * time.Second), Seconds: 38,
		}},
	}
	var report strings.Builder
	r.printAccounts(&report, &summary{Steps: []stepSummary{step}})
	for _, want := range []string{
		"It took 40.0 s, and the limit is 10.0 s", "| upload | 9.0 /", "| wait for the cut | 12.0 /", "| documents | 20.0 /", "| indexes and top | 30.0 /",
		"| partner, rebase and seal | 32.0 /", "| query | 40.0 / 40.0 / 40.0 | 0.0 | 7.0 / 7.0 |", "| 12.0 | 18.0 / 20.0 / 20.0 |",
		"| Stations | 10 | 5 | 0; 0 | 0 | 10 (25) | 25 (0) | 50 |", "| a slower machine (1) | s2 ", "| 10 | 900, 890 failed: s1 (witness) |",
	} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("the account lacks %q:\n%s", want, &report)
		}
	}
}

func TestOneMachineThatHangsIsLeftBehindByAThousand(t *testing.T) {
	addr, s := startBoard(t, filepath.Join(t.TempDir(), "journal")).addr, usualScript("")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	machines := make([]*machine, s.Machines)
	for i := range machines {
		machines[i] = &machine{script: s, place: place{Index: i}, board: newClient(addr)}
		machines[i].board.ask(ctx, "/alive", i, new(bool))
	}
	var g errgroup.Group
	for i, m := range machines {
		g.Go(func() error {
			err := m.withMost(time.Millisecond, func(ctx context.Context, _ step) error {
				if i == 7 {
					<-ctx.Done()
					return context.Cause(ctx)
				}
				return nil
			})(ctx, step{name: "1/load"})
			if errors.Is(err, errLeftBehind) != (i == 7) {
				return fmt.Errorf("machine %d ended with %v", i, err)
			}
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		t.Error(err)
	}
}
