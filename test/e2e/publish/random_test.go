package publish_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	. "tidewater"
	. "tidewater/test/harness"
)

var seeds = flag.Int("seeds", 6, "how many random histories to search for secrets")

// A world is a random history with secrets planted in it. It knows those as plain texts, and none of publish's code.
type world struct {
	*testing.T
	*rand.Rand
	fleet      *Fleet
	publishers []*TestPeer
	public     *tap
	restore    func() // of the public folder, if it has a backup

	hauls     []*haul
	secrets   []string // no public atlas may ever have one
	withdrawn []string // no public head may have one after a publication, be it refused
	rules     string
	serial    int
	published int
}

// A haul's records all have its number as their individualCount, which generalizing keeps.
type haul struct {
	number    int
	by        *TestPeer
	kind      int    // how its records are tied together
	skate     string // the id of its protected record, while it has one
	isSettled bool   // that record is
	embargoed bool
	dataset   string
}

// texts give the haul's place away.
func (h *haul) texts() []string {
	return []string{fmt.Sprintf(".%d917", h.number), fmt.Sprintf("haul%dQ", h.number), fmt.Sprintf("Site%dQ", h.number)}
}

// fields are those of one of its records. Each haul has a cell and a day of its own.
func (h *haul) fields(level int) string {
	lat, lon := fmt.Sprintf("%d.%d917", h.number%70, h.number), h.number%170
	fields := fmt.Sprintf(`"individualCount":%d,"eventDate":"%d-05-04T10:15Z","locality":"Site%[1]dQ%[3]d",`, h.number, 1000+h.number, level)
	switch h.kind {
	case 0:
		return fields + fmt.Sprintf(`"eventID":"haul%dQ","decimalLatitude":%s%d,"decimalLongitude":%d`, h.number, lat, level, lon)
	case 1:
		return fields + fmt.Sprintf(`"eventID":"haul%dQ%d","parentEventID":"haul%[1]dQ%[3]d","decimalLatitude":%s%[2]d,"decimalLongitude":%[5]d`,
			h.number, level, level+1, lat, lon)
	case 2:
		return fields + fmt.Sprintf(`"decimalLatitude":%s,"decimalLongitude":%d`, lat, lon)
	}
	return fields + fmt.Sprintf(`"footprintWKT":"LINESTRING (%d %s, %[1]d.01 %[2]s)"`, lon, lat)
}

// A tap has all that a public atlas was given, and may cut that short or lose the answer.
type tap struct {
	*TestPeer
	given   bytes.Buffer
	cutAt   int64
	loses   bool
	checked int // of given
}

var errLost = errors.New("the answer is lost")

func (p *tap) TakePublication(ctx context.Context, frames io.Reader, o TakeOptions) (string, error) {
	if p.given.WriteString(o.Message); p.cutAt > 0 {
		frames = io.LimitReader(frames, p.cutAt)
	}
	root, err := p.TestPeer.TakePublication(ctx, io.TeeReader(frames, &p.given), o)
	if p.loses {
		return "", errLost
	}
	return root, err
}

// everything is what a reader can get: the log, and the records and credits of every root in it.
func (p *tap) everything() string {
	var all strings.Builder
	for _, c := range Must(p.Log(Patient, "", 0)) {
		credits := Must(p.Query(Patient, Query{Root: c.Root, Credits: true}, &all)).Credits
		fmt.Fprintf(&all, "%+v %+v\n", c.Message, credits)
	}
	return all.String()
}

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

func (w *world) plant() string {
	w.serial++
	w.secrets = append(w.secrets, fmt.Sprintf("Secret%dQ", w.serial))
	return w.secrets[len(w.secrets)-1]
}

func (w *world) setRules(more string) {
	w.rules += more
	Must(w.publishers[0].SetRules(Patient, skates+"withhold:\n"+w.rules))
}

func (w *world) skateOf(h *haul) string {
	name := pick(w, `"scientificName":"Dipturus batis"`, `"scientificName":"Dipturis batis"`, `"scientificName":"D. batis"`,
		`"scientificName":"Raja cf. batis"`, `"scientificName":"Gadus","eventRemarks":"and a Raja batis"`, `"genus":"Diptürus"`)
	w.serial++
	h.skate, h.isSettled = fmt.Sprint("s", w.serial), false
	return put(h.skate, fmt.Sprintf(`%s,"sex":"male, at Site%dQ",%s`, name, h.number, h.fields(3)))
}

func (w *world) addHaul() {
	h := &haul{number: 101 + len(w.hauls), by: pick(w, w.publishers...), kind: w.IntN(4), embargoed: w.IntN(4) == 0}
	w.hauls, h.dataset = append(w.hauls, h), fmt.Sprintf("Set%dQ", h.number)
	if h.embargoed {
		h.dataset, w.secrets = pick(w, "Skua", "skua ", "Tern | Skua"), append(w.secrets, h.texts()...)
	}
	var edits []string
	for level := range 3 {
		person := w.plant()
		restated := pick(w, `"occurrenceRemarks":"by %s"`, `"observer":%q`, `"source.recordedBy":%q`, `"identifiedBy":%q`,
			`"measurements":[{"measurementType":"by","measurementValue":%q}]`, `"collectionCode":"of %s"`)
		edits = append(edits, put(fmt.Sprint("c", h.number, "-", level),
			fmt.Sprintf(`"scientificName":"Gadus","datasetName":%q,"recordedBy":%q,`+restated+`,%s`, h.dataset, person, person, h.fields(level))))
	}
	if w.IntN(3) == 0 {
		edits = append(edits, w.skateOf(h))
	}
	h.by.MustCommit(edits...)
}

// editHaul is done by the peer that wrote the haul, which needs no link for it.
func (w *world) editHaul(h *haul) {
	switch id, choice := fmt.Sprint("c", h.number, "-0"), w.IntN(3); {
	case choice == 0 && h.skate == "":
		h.by.MustCommit(w.skateOf(h))
	case choice == 0:
		h.by.MustCommit(pick(w, fmt.Sprintf(`{"op":"delete","id":%q}`, h.skate), put(h.skate, `"scientificName":"Molva",`+h.fields(0))))
		h.skate = ""
	case choice == 1 && h.embargoed:
		h.by.MustCommit(put(id, `"datasetName":"Reworded",`+h.fields(0)))
	case h.embargoed:
		h.by.MustCommit(put(fmt.Sprint("typed", h.number), `"scientificName":"Solea",`+h.fields(1)))
		w.publish()
	case choice == 1 && h.skate == "" && h.by == w.publishers[0]:
		w.setRules(fmt.Sprintf("  - {dataset: %s, unseen: true}\n", h.dataset))
		h.embargoed, w.withdrawn = true, append(w.withdrawn, h.texts()...)
		Must(h.by.SetRules(Patient, skates+"withhold:\n  - {dataset: misspelt}\n"+w.rules))
		w.publish() // which is refused
		w.setRules("")
	default:
		h.by.MustCommit(put(id, fmt.Sprintf(`"scientificName":"Molva","datasetName":%q,%s`, h.dataset, h.fields(0))))
	}
}

func (w *world) sync(p *TestPeer) {
	p.MustSync()
	for _, h := range w.hauls {
		h.isSettled = h.isSettled || h.by == p
	}
}

func (w *world) classify(rows ...string) {
	table := `{"taxonID":"1","scientificName":"Dipturus"}` + "\n" + `{"taxonID":"3","scientificName":"Dipturus batis","parentNameUsageID":"1"}` + "\n" + strings.Join(rows, "\n")
	Must(w.publishers[0].ImportTaxa(Patient, strings.NewReader(table), TaxaOptions{}))
}

func (w *world) publish() {
	p := pick(w, w.publishers...)
	if w.IntN(3) > 0 {
		w.sync(w.publishers[0])
		w.sync(w.publishers[1])
		w.sync(p)
	}
	w.public.cutAt, w.public.loses = pick(w, 0, 0, 0, 0, 0, 1+w.Int64N(2000)), w.IntN(8) == 0
	r, err := p.Publish(Patient, w.public, PublishOptions{})
	isFaulty := w.public.cutAt > 0 || w.public.loses
	if err != nil && !isFaulty && !errors.Is(err, ErrBadInput) {
		w.Fatal(err)
	}
	w.search(p, !isFaulty)
	if err == nil {
		w.published++
		w.compareWithAFirst(p, r)
	} else if strings.Contains(err.Error(), "--accept") {
		w.public, w.restore = &tap{TestPeer: newPublic(w.T)}, nil
	}
}

func (w *world) search(publisher *TestPeer, hasEnded bool) {
	fresh := w.public.given.String()[w.public.checked:]
	w.public.checked += len(fresh)
	all, head := w.public.everything(), fmt.Sprint(w.public.All(""))
	find := func(in string, texts []string) string {
		if at := slices.IndexFunc(texts, func(text string) bool { return strings.Contains(in, text) }); at >= 0 {
			return texts[at]
		}
		return ""
	}
	if text := find(all+fresh, w.secrets); text != "" {
		w.Fatalf("the public atlas has the secret %s", text)
	} else if text = find(head, w.withdrawn); text != "" && hasEnded {
		w.Fatalf("the public head still has %s", text)
	}
	generalized := map[int]bool{}
	for line := range strings.Lines(all) {
		if strings.Contains(line, "middle of a cell") {
			generalized[int(gjson.Get(line, "individualCount").Int())] = true
		}
	}
	for _, h := range w.hauls {
		if text := find(all, h.texts()); text != "" && generalized[h.number] {
			w.Fatalf("the public history has haul %+v generalized, and also its %s", h, text)
		} else if text = find(fresh, h.texts()); text != "" && h.skate != "" && (h.isSettled || h.by == publisher) {
			w.Fatalf("the public atlas was given %s of the protected haul %+v", text, h)
		}
	}
}

var hashed = regexp.MustCompile(`generalized:\w+`)

// compareWithAFirst checks that the result depends on no notes, and that it doesn't hide what no rule does.
func (w *world) compareWithAFirst(p *TestPeer, r PublishResult) {
	first := newPublic(w.T)
	defer first.Close()
	Must(p.Publish(Patient, first, PublishOptions{Root: r.Source}))
	shown := func(p *TestPeer) string {
		return strings.Join(slices.Sorted(strings.Lines(hashed.ReplaceAllString(strings.Join(p.All(""), "\n")+"\n", ""))), "")
	}
	got, want := shown(w.public.TestPeer), shown(first)
	if got != want {
		w.Fatalf("got\n%s\nbut a first publication has\n%s", got, want)
	}
	for _, h := range w.hauls {
		isOpen := h.skate == "" && !h.embargoed && h.by == p && p == w.publishers[0]
		if isOpen && !strings.Contains(got, h.texts()[0]) {
			w.Fatalf("no rule hides haul %+v, but the public atlas has only\n%s", h, got)
		}
	}
}

func (w *world) meddle() {
	switch w.IntN(4) {
	case 0:
		w.classify()
	case 1:
		Start(pick(w, w.publishers...))
	default:
		if Stop(w.public.TestPeer); w.restore == nil {
			w.restore = w.public.BackUp()
		} else {
			w.restore()
		}
		w.public.OpenAtRest()
	}
}

// Two peers write and publish. Skates are added, renamed and deleted, data sets are reworded and withheld, the classification
// is replaced, publications are cut off, and the public folder is restored or started afresh. Nothing is ever accepted.
//
//test:large
func TestNoPlantedSecretIsPublished(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), fleet: NewFleet(t, 1, 4), public: &tap{TestPeer: newPublic(t)}}
			w.publishers = []*TestPeer{w.fleet.Stations[0], w.fleet.Join("boat")}
			w.classify(`{"taxonID":"2","scientificName":"Raja batis","acceptedNameUsageID":"1"}`)
			w.setRules("  - {dataset: Skua, unseen: true}\n  - {fields: [recordedBy], unseen: true}\n")
			w.addHaul()
			for range 60 {
				switch choice := w.IntN(10); {
				case choice < 2:
					w.addHaul()
				case choice < 5:
					w.editHaul(pick(w, w.hauls...))
				case choice < 6:
					w.meddle()
				default:
					w.publish()
				}
			}
			if w.published < 3 {
				t.Errorf("only %d publications went through", w.published)
			}
		})
	}
}
