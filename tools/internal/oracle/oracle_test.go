package oracle

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewater/tools/internal/survey"
)

// documents is the plainest database: it follows the text of edits.
type documents map[string]map[string]json.RawMessage

func (d documents) commit(t *testing.T, text []byte) {
	t.Helper()
	for line := range bytes.Lines(text) {
		var e struct {
			Op, ID   string
			Doc, Set map[string]json.RawMessage
			Unset    []string
		}
		if err := json.Unmarshal(line, &e); err != nil {
			t.Fatal(err)
		}
		if e.Op == "put" {
			d[strings.Trim(string(e.Doc["occurrenceID"]), `"`)] = e.Doc
			continue
		}
		if d[e.ID] == nil {
			t.Fatalf("no such record: %s", line)
		}
		maps.Copy(d[e.ID], e.Set)
		for _, name := range e.Unset {
			delete(d[e.ID], name)
		}
		if e.Op == "delete" {
			delete(d, e.ID)
		}
	}
}

func (d documents) query(f survey.Filter) ([]byte, error) {
	var b bytes.Buffer
	for id, doc := range d {
		if id >= f.IDFrom && (f.IDTo == "" || id < f.IDTo) {
			if err := json.NewEncoder(&b).Encode(doc); err != nil {
				return nil, err
			}
		}
	}
	return b.Bytes(), nil
}

var generated = survey.Filter{IDTo: markerPrefix}

func setUp(t *testing.T, profile survey.Profile) (*Ledger, documents) {
	w, err := survey.New(survey.Config{Seed: 1, Profile: profile, Records: 1000})
	if err != nil {
		t.Fatal(err)
	}
	d := documents{}
	w.Scan(0, w.Records, survey.Filter{}, func(r *survey.Record) { d.commit(t, w.AppendEdit(nil, &survey.Edit{Record: *r})) })
	return NewLedger(w), d
}

func begin(t *testing.T, l *Ledger, p survey.Plan, scripts int) *Wave {
	w, err := l.Begin(slices.Repeat([]survey.Plan{p}, scripts))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestFollowsWavesOfPartlyHeldScripts(t *testing.T) {
	for _, profile := range []survey.Profile{survey.Survey, survey.Scattered} {
		l, d := setUp(t, profile)
		for n, want := range []Held{{202, 0, 77}, {1, 201, 202}, {202, 202, 202}} {
			w := begin(t, l, survey.Plan{Edits: 200, Corrections: 60, Moves: n == 2}, 3)
			for i, s := range w.Scripts {
				d.commit(t, s.Text(0, want[i]))
			}
			held, err := w.Held(d.query)
			if err != nil || !slices.Equal(held, want) {
				t.Fatalf("%s, wave %d: held is %v, %v; want %v", profile, n, held, err, want)
			}
			answer, _ := d.query(generated)
			if _, err := w.Check(held, generated, bytes.NewReader(answer)); err != nil {
				t.Fatalf("%s, wave %d: %v", profile, n, err)
			}
			w.End(held)
		}
		delete(d, markerPrefix+"0:"+closing)
		if _, err := begin(t, l, survey.Plan{}, 1).Held(d.query); err == nil {
			t.Error("a root that lost an earlier commit passes")
		}
	}
}

func TestContestedEditsBeatDeletesAndTheLastIsShown(t *testing.T) {
	l, d := setUp(t, survey.Survey)
	w := begin(t, l, survey.Plan{Edits: 900, Corrections: 100, Contested: true}, 2)
	deletes := map[string]int{}
	for _, s := range w.Scripts {
		for i, e := range s.Edits {
			if e.Op == survey.Delete {
				deletes[l.world.ID(&e.Record)]++
			} else {
				d.commit(t, s.Text(i+1, i+2))
			}
		}
	}
	maps.DeleteFunc(d, func(id string, _ map[string]json.RawMessage) bool { return deletes[id] == len(w.Scripts) })
	answer, _ := d.query(generated)
	if _, err := w.Check(w.All(), generated, bytes.NewReader(answer)); err != nil {
		t.Error(err)
	}
	if a, b := w.touches[0], w.touches[1]; len(deletes) == 0 || a.serial != b.serial {
		t.Error("the scripts don't contest the same records")
	}
}

func TestWrongAnswersFail(t *testing.T) {
	l, d := setUp(t, survey.Survey)
	w := begin(t, l, survey.Plan{Edits: 50, Corrections: 100}, 1)
	stale, _ := d.query(generated)
	d.commit(t, w.Scripts[0].Text(0, w.Scripts[0].Lines()))
	right, _ := d.query(generated)
	first := right[:bytes.IndexByte(right, '\n')+1]
	for name, answer := range map[string][]byte{
		"stale":       stale,
		"short":       right[len(first):],
		"repeated":    slices.Concat(right, first),
		"cut":         right[:len(right)-2],
		"extra field": bytes.Replace(right, []byte("{"), []byte(`{"_dot":1,`), 1),
		"rewritten":   bytes.Replace(right, []byte("0,"), []byte(","), 1),
	} {
		if _, err := w.Check(w.All(), generated, bytes.NewReader(answer)); err == nil {
			t.Errorf("a %s answer passes", name)
		}
	}
}
