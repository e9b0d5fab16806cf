//go:build linux

package scale

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// A record is a journal, sorted out.
type record struct {
	layout    layout
	scripts   map[string]script
	waves     []wave
	steps     []string // that have begun, in order
	barriers  map[string]closing
	usage     map[string][]usageRow // by step
	calls     []*call               // each at its last stage
	roots     []rootRow
	histories []probeHistory
	ends      []endRow
	audits    []audit
	failures  []failure
	marks     []mark
	cuts      []string
	ids       map[string]int // the stations' machines, by the first eight digits of their ids
	outside   []outsideReading
	speeds    map[int]speed // by machine
	witnesses map[int]bool
}

type probeHistory struct{ step, text string }

func takeOf(step string) string {
	take, _, _ := strings.Cut(step, "/")
	return take
}

func readRecord(journal string) (*record, error) {
	notes, err := readJournal(journal)
	if err != nil {
		return nil, err
	}
	r := &record{scripts: map[string]script{}, barriers: map[string]closing{}, usage: map[string][]usageRow{}, ids: map[string]int{}, speeds: map[int]speed{}, witnesses: map[int]bool{}}
	calls := map[string]*call{}
	for _, n := range notes {
		if err := r.add(n, calls); err != nil {
			return nil, fmt.Errorf("read the note %s %s in %s: %w", n.Topic, n.Key, journal, err)
		}
	}
	if len(r.layout.Stations) == 0 {
		return nil, errors.New("the journal has no fleet yet")
	}
	return r, nil
}

func decode[T any](n note, use func(T)) error {
	var value T
	err := json.Unmarshal(n.Data, &value)
	use(value)
	return err
}

func (r *record) add(n note, calls map[string]*call) error {
	switch n.Topic {
	case setupTopic:
		return json.Unmarshal(n.Data, &r.layout)
	case scriptTopic:
		return decode(n, func(s script) { r.scripts[n.Key] = s })
	case waveTopic:
		return decode(n, func(w wave) { r.waves = append(r.waves, w) })
	case cutTopic:
		return decode(n, func(text string) { r.cuts = append(r.cuts, text) })
	case outsideTopic:
		return decode(n, func(o outsideReading) { r.outside = append(r.outside, o) })
	case speedTopic:
		return decode(n, func(s speed) { r.speeds[s.Machine] = s })
	case barrierTopic:
		if step, begins := strings.CutSuffix(n.Key, "/begin"); begins {
			r.steps = append(r.steps, step)
		}
		return decode(n, func(c closing) { r.barriers[n.Key] = c })
	case usageTopic:
		return decode(n, func(u usageRow) {
			r.usage[u.Step], r.ids[fmt.Sprintf("%.8s", u.ID)] = append(r.usage[u.Step], u), u.Machine
			r.witnesses[u.Machine] = r.witnesses[u.Machine] || u.Witness
		})
	case callTopic:
		key := n.Key[:max(0, strings.LastIndex(n.Key, " "))] // without the stage
		if calls[key] == nil {
			calls[key] = new(call)
			r.calls = append(r.calls, calls[key])
		}
		return json.Unmarshal(n.Data, calls[key])
	case rootTopic:
		return decode(n, func(row rootRow) { r.roots = append(r.roots, row) })
	case historyTopic:
		return decode(n, func(text string) { r.histories = append(r.histories, probeHistory{strings.Fields(n.Key)[0], text}) })
	case endTopic:
		return decode(n, func(e endRow) { r.ends = append(r.ends, e) })
	case auditTopic:
		return decode(n, func(a audit) { r.audits = append(r.audits, a) })
	case markTopic:
		return decode(n, func(m mark) { r.marks = append(r.marks, m) })
	case failureTopic:
		return decode(n, func(f failure) { r.failures = append(r.failures, f) })
	}
	return nil
}
