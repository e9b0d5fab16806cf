package publish_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater"
)

// modelExact is the guide's rule, said again without hashes or counts. It lists the records that go as they are.
func modelExact(all, newest []gjson.Result, withheld map[string]bool) (ids []string) {
	events := func(r gjson.Result) []string {
		return strings.Fields(strings.ToLower(r.Get("eventID").Str + " " + r.Get("parentEventID").Str))
	}
	both := slices.Concat(all, newest)
	parents := map[string][]string{}
	for _, r := range both {
		if own := events(r); len(own) > 1 {
			parents[own[0]] = append(parents[own[0]], own[1])
		}
	}
	line := func(r gjson.Result) []string { // its event, and all above that
		line := events(r)
		for i := 0; i < len(line); i++ {
			line = append(line, slices.DeleteFunc(slices.Clone(parents[line[i]]), func(id string) bool { return slices.Contains(line, id) })...)
		}
		return line
	}
	isUnder := func(r, other gjson.Result) bool {
		return r.Raw == other.Raw || len(events(other)) > 0 && slices.Contains(line(r), events(other)[0])
	}
	isAbove := func(r, other gjson.Result) bool { return len(events(r)) > 0 && isUnder(other, r) }
	isBeside := func(r, other gjson.Result) bool {
		return other.Get("decimalLatitude").Exists() && r.Get("decimalLatitude").Raw == other.Get("decimalLatitude").Raw &&
			(r.Get("eventDate").Str == other.Get("eventDate").Str || len(events(other)) > 0 &&
				slices.ContainsFunc(parents[events(other)[0]], func(id string) bool { return slices.Contains(line(r), id) }))
	}
	related := func(is func(r, other gjson.Result) bool, others []gjson.Result) []gjson.Result {
		return slices.DeleteFunc(slices.Clone(both), func(r gjson.Result) bool {
			return !slices.ContainsFunc(others, func(other gjson.Result) bool { return is(r, other) })
		})
	}
	protected := slices.DeleteFunc(slices.Clone(both), func(r gjson.Result) bool { return !strings.ContainsAny(r.Get("scientificName").Str, "DS") })
	mates := related(isUnder, protected)
	hidden := slices.Concat(mates, related(isAbove, protected), related(isUnder, related(isBeside, mates)))
	for _, r := range all {
		if !withheld[r.Get("occurrenceID").Str] && !slices.ContainsFunc(hidden, func(h gjson.Result) bool { return h.Raw == r.Raw }) {
			ids = append(ids, r.Get("occurrenceID").Str)
		}
	}
	return ids
}

// After any edits, a publication of the difference leaves what a first one would, and both hide what the guide says.
func TestDifferenceEqualsWhole(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScene(t, "generalize: [{taxon: Dipturus, degrees: 0.5, unseen: true}, {taxon: Squatina, degrees: 2, unseen: true}]\n"+
				"withhold: [{dataset: W, unseen: true}]")
			random, live := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
			withheld := map[string]bool{}
			commit := func(edits ...string) string {
				last := map[string]bool{} // a commit keeps only the last edit of an id
				for _, e := range edits {
					last[gjson.Get(e, "doc.occurrenceID").Str+gjson.Get(e, "id").Str] = gjson.Get(e, "doc.datasetName").Str == "W"
				}
				for id, is := range last {
					withheld[id] = withheld[id] || is
				}
				return s.commit(edits...)
			}
			s.publish()
			for round := range 25 {
				var edits []string
				for range 1 + random.IntN(6) {
					edits = append(edits, randomEdit(random, live))
				}
				root, shown := commit(edits...), s.records(s.source)
				if random.IntN(3) == 0 { // the head goes on while that root is reviewed
					commit(randomEdit(random, live), randomEdit(random, live))
				}
				if random.IntN(2) == 0 {
					must(s.source.Sync(s.Context(), tidewater.SyncOptions{}))
				}
				r := must(s.try(s.accepting(tidewater.PublishOptions{Root: root})))
				s.wantExact(modelExact(shown, s.records(s.source), withheld)...)
				if round%6 == 0 {
					fresh := s.newAtlas(tidewater.Options{})
					whole := must(s.source.Publish(s.Context(), fresh, tidewater.PublishOptions{Root: root}))
					if got, want := s.withoutHashes(s.public), s.withoutHashes(fresh); got != want || r.Totals != whole.Totals {
						t.Fatalf("round %d: got %+v\n%s\nwant %+v\n%s", round, r, got, whole, want)
					}
				}
			}
			must(s.try(s.accepting(tidewater.PublishOptions{})))
			s.commit(put("apart", `"n":1`))
			if r := s.publish(); r.Read != 1 {
				t.Errorf("for one new record it read %d", r.Read)
			}
		})
	}
}

// A haul's records are those that pending commits leave in it, also if those commits were published before.
func TestMatesUnderPendingCommits(t *testing.T) {
	s := newScene(t, skates)
	inHaul, apart := at("Gadus", "1", 1.1, ""), at("Gadus", "2", 2.2, "")
	s.commit(put("stays", inHaul), put("leaves", inHaul), put("deleted", inHaul), put("comes", apart))
	must(s.source.Sync(s.Context(), tidewater.SyncOptions{}))
	s.commit(put("leaves", apart), put("comes", inHaul), `{"op":"delete","id":"deleted"}`)
	s.publish()
	s.commit(put("skate", at("Dipturus", "1", 1.1, "")))
	if r := must(s.try(s.accepting(tidewater.PublishOptions{}))); r.Records != 4 || r.Generalized != 3 || len(s.records(s.public)) != 4 {
		t.Errorf("%+v", r)
	}
	s.wantExact("leaves")
}

func randomEdit(random *rand.Rand, live map[string]bool) string {
	id := fmt.Sprint("r", random.IntN(40))
	if live[id] = !live[id] || random.IntN(4) > 0; !live[id] {
		return fmt.Sprintf(`{"op":"delete","id":%q}`, id)
	}
	names := []string{"Dipturus batis", "Squatina", "Gadus", "Gadus", "Gadus", "Gadus", "Molva", "Molva", "Molva", "Molva", "Molva", "Molva"}
	fields := fmt.Sprintf(`"scientificName":%q,"eventDate":"2026-01-0%d"`, names[random.IntN(len(names))], 1+random.IntN(2))
	for _, field := range []string{`,"eventID":"e%d"`, `,"parentEventID":"e%d"`, `,"decimalLatitude":-%d.1234567,"decimalLongitude":180`} {
		if random.IntN(3) > 0 {
			fields += fmt.Sprintf(field, random.IntN(25))
		}
	}
	if random.IntN(40) == 0 {
		fields = strings.Replace(fields, `:"e`, `:"E`, 1)
	}
	fields += fmt.Sprintf(`,"datasetName":"%c"`, "WXXXXXXX"[random.IntN(8)])
	return put(id, fields)
}

func (s *scene) withoutHashes(db tidewater.DB) string {
	var lines []string
	for _, r := range s.records(db) {
		lines = append(lines, hashedID.ReplaceAllString(r.Raw, ""))
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

var hashedID = regexp.MustCompile(`generalized:\w+`)
