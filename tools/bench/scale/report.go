//go:build linux

package scale

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"tidewater/tools/internal/cli"
)

func reportCommand(_ context.Context, args []string) error {
	fs := cli.Flags("report [FLAGS] JOURNAL")
	path := fs.String("summary", "", "also write the figures to this `file`")
	// Off, as wrong answers would go unseen. Turn it on for a first look at the times. The gain was not measured. See journal/scale.md.
	quick := fs.Bool("quick", false, "don't judge, which makes every record again")
	detail := fs.String("detail", "", "print every epoch and figure of the steps that match this `pattern`")
	fs.Parse(args)
	detailed, err := regexp.Compile(cmp.Or(*detail, "^$"))
	if err != nil {
		return err
	}
	r, err := readRecord(fs.Arg(0))
	if err != nil {
		return err
	}
	s := r.summarize()
	s.print(os.Stdout, detailed)
	r.printAccounts(os.Stdout, s)
	if !*quick {
		if s.Verdict, err = r.judge(); err != nil {
			return err
		}
		s.Verdict.print(os.Stdout, s.Stations+s.Boats)
	}
	if *path != "" {
		text, _ := json.Marshal(s)
		err = os.WriteFile(*path, text, 0o644)
	}
	return errors.Join(err, s.outcome())
}

// outcome is an error unless all work was done and every answer was right. Missed targets are only printed.
func (s *summary) outcome() error {
	failures, wrong := len(s.Cuts), 0
	for _, step := range s.Steps {
		if step.Seconds == 0 {
			failures++
		}
		failures += len(step.Failures) + step.Absent
	}
	if s.Verdict != nil {
		failures, wrong = failures+s.Verdict.Unchecked, len(s.Verdict.Violations)
	}
	if failures+wrong > 0 {
		return fmt.Errorf("%d violations; %d failures, absences, phases cut short and unchecked answers", wrong, failures)
	}
	return nil
}

func (s *summary) print(w io.Writer, detailed *regexp.Regexp) {
	fmt.Fprintf(w, "%d records on %d machines: %d stations and %d boats. Pairs are the mean and the most.\n\n", s.Records, s.Machines, s.Stations, s.Boats)
	const row = "%-26s %8s %6s %6s | %13s %15s %15s %11s %7s %4s | %11s %7s %4s\n"
	fmt.Fprintf(w, row, "step", "began", "s", "failed", "station CPU s", "written MB", "sent MB", "disk MB", "busy %", "MiB", "boat CPU s", "busy %", "MiB")
	for _, step := range s.Steps {
		pair := func(s spread, digits int) string { return fmt.Sprintf("%.*f/%.*f", digits, s.Mean, digits, s.Max) }
		st, b := step.Stations, step.Boats
		fmt.Fprintf(w, row, step.Name, step.Start.Format("15:04:05"), fmt.Sprintf("%.1f", step.Seconds), fmt.Sprint(len(step.Failures)+step.Absent),
			pair(st["cpu_s"], 1), pair(st["written_mb"], 0), pair(st["sent_mb"], 1), pair(st["disk_mb"], 0), pair(st["busy_percent"], 0), fmt.Sprintf("%.0f", st["peak_mib"].Max),
			pair(b["cpu_s"], 1), pair(b["busy_percent"], 0), fmt.Sprintf("%.0f", b["peak_mib"].Max))
	}
	if n := len(s.Steps); n > 0 {
		fmt.Fprintf(w, "%.1f minutes in all\n", (s.Steps[n-1].Start.Sub(s.Steps[0].Start).Seconds()+s.Steps[n-1].Seconds)/60)
	}
	for _, text := range s.Cuts {
		fmt.Fprintln(w, "CUT SHORT:", text)
	}
	for _, text := range s.Outside {
		fmt.Fprintln(w, text)
	}
	absent := 0
	for _, step := range s.Steps {
		var text strings.Builder
		step.printCalls(&text)
		s.printTargets(&text, &step)
		if step.Absent != absent && step.Seconds > 0 {
			absent = step.Absent
			fmt.Fprintf(&text, "  from its end on, %d machines were absent\n", absent)
		}
		step.printEvents(&text, detailed.MatchString(step.Name))
		step.printTrouble(&text)
		if detailed.MatchString(step.Name) {
			step.printDetail(&text)
		}
		if text.Len() > 0 {
			fmt.Fprintf(w, "\n%s\n%s", step.Name, text.String())
		}
	}
}

func (s *stepSummary) printCalls(w io.Writer) {
	for _, kind := range slices.Sorted(maps.Keys(s.Calls)) {
		f := s.Calls[kind]
		t := f["seconds"]
		fmt.Fprintf(w, "  %d %s: p50 %.1f s, p99 %.1f, most %.1f; %.0f not fresh. Medians: sync %.1f s", t.N, kind, t.P50, t.P99, t.Max, f["not_fresh"].sum(), f["sync_s"].P50)
		if f["results"].N > 0 {
			fmt.Fprintf(w, ", query %.1f s, F %.1f s, %.0f results (mean %.0f), %.1f MB up, %.1f down",
				f["query_s"].P50, f["floor_s"].P50, f["results"].P50, f["results"].Mean, f["up_mb"].P50, f["down_mb"].P50)
		}
		fmt.Fprintln(w)
	}
	for _, text := range s.Timelines {
		fmt.Fprintf(w, "  %s\n", text)
	}
}

// step returns the last finished take of a step, or nil.
func (s *summary) step(name string) *stepSummary {
	for i, step := range slices.Backward(s.Steps) {
		if strings.HasSuffix(step.Name, "/"+name) && step.Seconds > 0 {
			return &s.Steps[i]
		}
	}
	return nil
}

// sibling returns a finished step of the same take as another, or else of the last take, or nil.
func (s *summary) sibling(of *stepSummary, name string) *stepSummary {
	return cmp.Or(s.takeStep(takeOf(of.Name)+"/"+name), s.step(name))
}

func (s *summary) takeStep(name string) *stepSummary {
	if i := slices.IndexFunc(s.Steps, func(step stepSummary) bool { return step.Name == name && step.Seconds > 0 }); i >= 0 {
		return &s.Steps[i]
	}
	return nil
}

func (s *stepSummary) printTrouble(w io.Writer) {
	if s.Seconds == 0 {
		fmt.Fprintln(w, "  UNFINISHED: calls that were still running are not counted")
	}
	for _, text := range s.Marks {
		fmt.Fprintf(w, "  %s\n", text)
	}
	for i, texts := range [][]string{s.Failures, s.Retried} {
		for _, text := range first(texts, 2) {
			fmt.Fprintf(w, "  one of %d %s: %.400s\n", len(texts), []string{"FAILED", "retried"}[i], strings.ReplaceAll(text, "\n", "; "))
		}
	}
	for _, text := range slices.Sorted(maps.Keys(s.Warnings)) {
		fmt.Fprintf(w, "  stations warned %d times: %s\n", s.Warnings[text], text)
	}
}

func (s *stepSummary) printDetail(w io.Writer) {
	for _, text := range s.Epochs {
		fmt.Fprintf(w, "    %s\n", text)
	}
	groups := map[string]map[string]spread{"station": s.Stations, "boat": s.Boats}
	maps.Copy(groups, s.Calls)
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		for _, name := range slices.Sorted(maps.Keys(groups[group])) {
			f := groups[group][name]
			fmt.Fprintf(w, "    %-34s p50 %.2f  p99 %.2f  most %.2f\n", group+" "+name, f.P50, f.P99, f.Max)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.Counters)) {
		fmt.Fprintf(w, "    %-34s %g\n", name, s.Counters[name])
	}
}

func (v *verdict) print(w io.Writer, peers int) {
	fmt.Fprintf(w, "\nChecked %d answers with %d records, and %d fresh roots; %d answers could not be checked.\n", v.Answers, v.Records, v.FreshRoots, v.Unchecked)
	if p := v.Probes; p != nil {
		fmt.Fprintf(w, "Probes: %d commits merged, %d records and %d conflict lines checked, %d answers unread, %d records unsure; calls %v\n",
			p.Merged, p.Records, p.ConflictLines, p.Unread, p.Unsure, p.Calls)
	}
	for _, e := range v.Ends {
		fmt.Fprintf(w, "Take %s: %d peers at %.12s; `%s` counted %d records in %.0f s; %d commits acknowledged, %d in the log, which took %.0f s to read\n",
			e.Take, e.Peers, e.Root, e.Command, e.Verified, e.VerifySeconds, e.Acknowledged, e.Logged, e.LogSeconds)
		atLeast(w, "peers at one root", float64(e.Peers), float64(peers))
		atLeast(w, "checks of all copies that passed", float64(strings.Count(e.Command, "--all-copies")), 1)
		atLeast(w, "acknowledged commits in the log", float64(e.Logged), float64(e.Acknowledged))
	}
	atMost(w, "violations", float64(len(v.Violations)), 0)
	for _, text := range first(v.Violations, 10) {
		fmt.Fprintf(w, "  %s\n", text)
	}
}
