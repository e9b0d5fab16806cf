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

// sharesOccasion is the guide's rule, said again without hashes or counts. p is protected.
func sharesOccasion(r, p gjson.Result) bool {
	events := func(r gjson.Result) []string {
		return slices.DeleteFunc([]string{r.Get("eventID").Str, r.Get("parentEventID").Str}, func(id string) bool { return id == "" })
	}
	own, above := events(r), events(p)
	samePlace := p.Get("decimalLatitude").Exists() && r.Get("decimalLatitude").Raw == p.Get("decimalLatitude").Raw
	return r.Raw == p.Raw || samePlace && r.Get("eventDate").Str == p.Get("eventDate").Str ||
		len(own) > 0 && len(above) > 0 && (slices.Contains(own, above[0]) || slices.Contains(above, own[0])) ||
		samePlace && len(above) > 1 && slices.Contains(own, above[1])
}

// After any edits, a publication of the difference leaves what a first one would, and both hide what the guide says.
func TestDifferenceEqualsWhole(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScene(t, "generalize: [{taxon: Dipturus, degrees: 0.5}, {taxon: Squatina, degrees: 2}]\nwithhold: [{dataset: W}]")
			random, live := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
			s.publish()
			for round := range 25 {
				var edits []string
				for range 1 + random.IntN(6) {
					edits = append(edits, randomEdit(random, live))
				}
				if s.commit(edits...); random.IntN(2) == 0 {
					must(s.source.Sync(s.Context(), tidewater.SyncOptions{}))
				}
				r := s.publish()
				s.wantExact(modelExact(s.records(s.source))...)
				if round%6 == 0 {
					fresh := s.newAtlas(tidewater.Options{})
					whole := must(s.source.Publish(s.Context(), fresh, tidewater.PublishOptions{}))
					if got, want := s.withoutHashes(s.public), s.withoutHashes(fresh); got != want || r.Totals != whole.Totals {
						t.Fatalf("round %d: got %+v\n%s\nwant %+v\n%s", round, r, got, whole, want)
					}
				}
			}
			s.commit(put("apart", `"n":1`))
			if r := s.publish(); r.Read != 1 {
				t.Errorf("for one new record it read %d", r.Read)
			}
		})
	}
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
			fields += fmt.Sprintf(field, random.IntN(15))
		}
	}
	if random.IntN(8) == 0 {
		fields += `,"datasetName":"W"`
	}
	return put(id, fields)
}

func modelExact(all []gjson.Result) (ids []string) {
	for _, r := range all {
		guards := func(p gjson.Result) bool {
			return strings.ContainsAny(p.Get("scientificName").Str, "DS") && sharesOccasion(r, p)
		}
		if !r.Get("datasetName").Exists() && !slices.ContainsFunc(all, guards) {
			ids = append(ids, r.Get("occurrenceID").Str)
		}
	}
	return ids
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
