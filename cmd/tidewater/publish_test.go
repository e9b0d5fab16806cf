package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

const samples = "../../internal/front/dwc/testdata/"

func TestDataManagersGuide(t *testing.T) {
	t.Parallel()
	g, ran := openGuide(t, "publishing.md"), 0
	for _, block := range g.blocks("console") {
		ran += g.run(block)
	}
	if ran < 15 {
		t.Errorf("only %d examples were found", ran)
	}
}

// The published samples go from a boat to a public atlas that is serving, and an outside reader finds no secret there.
func TestPublishedDataKeepsItsSecrets(t *testing.T) {
	t.Parallel()
	shore := newFolder(t, t.TempDir())
	shore.must("withhold: [{dataset: noaa-sefsc-gu1901}, {fields: [locality, 'measurement:PlatformName']}]\n"+
		"generalize: [{taxon: Arctica islandica, degrees: 0.7}, {taxon: Diomedea, degrees: 2}]", "rules", "-")
	join := func(station folder, role string) folder {
		member := folder{t, t.TempDir()}
		token := station.must("", "invite", "--role", role)
		member.must("", "join", token, "--peer", station.serve().ready[1])
		return member
	}
	boat := join(shore, "boat")
	for _, file := range []string{"dwca-nsbs-v1.6.zip", "dwca-bas_argos-v1.0.zip", "noaa_edna_occurrence.csv"} {
		boat.must("", "import", samples+file)
	}
	boat.must("", "sync")
	public := newFolder(t, t.TempDir())
	reader := join(public, "reader")
	result := gjson.Parse(shore.must("", "publish", "--to", public.dir, "--json"))
	reader.must("", "sync")

	words := map[string]bool{}
	shown := reader.must("", "query") + reader.must("", "log", "--json")
	for word := range strings.SplitSeq(shown, `"`) {
		words[word] = true
	}
	places := map[string]bool{}
	const place = "[decimalLatitude,decimalLongitude,eventDate]"
	for line := range strings.Lines(shown) {
		places[gjson.Get(line, place).Raw] = true
	}
	secret := func(args ...string) (n int64) {
		for line := range strings.Lines(shore.must("", append([]string{"query"}, args...)...)) {
			r := gjson.Parse(line)
			if n++; words[r.Get("occurrenceID").Str] || r.Get("eventID").Exists() && words[r.Get("eventID").Str] || places[r.Get(place).Raw] {
				t.Fatalf("the public atlas has an id or the place of %s", line)
			}
		}
		return n
	}
	protected := secret("--taxon", "Arctica islandica") + secret("--taxon", "Diomedea")
	withheld := secret("--dataset", "noaa-sefsc-gu1901")
	if protected < 1000 || result.Get("generalized").Int() <= protected || result.Get("withheld").Int() != withheld ||
		fmt.Sprint(70_938-withheld) != reader.must("", "query", "--count") || words["locality"] || words["PlatformName"] || !words["abundance"] {
		t.Errorf("%d protected and %d withheld, but %s", protected, withheld, result.Raw)
	}
	if credits := reader.must("", "credits"); !strings.Contains(credits, "Argos") || !strings.Contains(credits, "Benthos") {
		t.Errorf("the credits are %s", credits)
	}
}

// Whenever a publication is killed, the public atlas has all of it or none, and the next one ends it.
func TestKilledPublication(t *testing.T) {
	t.Parallel()
	shore := newFolder(t, t.TempDir())
	shore.must("generalize: [{taxon: Species, degrees: 1}]", "rules", "-")
	const batch = 2000
	for _, title := range []string{"a", "b"} {
		shore.must(records(title, batch/2, 20), "import", "-", "--title", title)
	}
	began := time.Now()
	shore.must("", "publish", "--to", t.TempDir())
	whole := time.Since(began)
	for round := range 12 {
		public := folder{t, filepath.Join(t.TempDir(), "public")}
		cmd := shore.command("", "publish", "--to", public.dir)
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(whole * time.Duration(round) / 11)
		cmd.Process.Kill()
		cmd.Wait()
		if count, _, status := public.run("", "query", "--count"); status == exitDone && count != "0\n" && count != fmt.Sprintln(batch) {
			t.Fatalf("round %d left %s", round, count)
		}
		shore.must("", "publish", "--to", public.dir)
		if count := public.must("", "query", "--count", "--where", "coordinateUncertaintyInMeters>1000"); count != fmt.Sprint(batch) {
			t.Fatalf("round %d ended with %s", round, count)
		}
	}
}

// A boat writes hauls while stations are killed in turn. Each publication that ends shows exactly the root that it names.
func TestPublishingWhileStationsFail(t *testing.T) {
	t.Parallel()
	founder, public := newFolder(t, t.TempDir()), folder{t, t.TempDir()}
	founder.must("withhold: [{dataset: secret}]\ngeneralize: [{taxon: Dipturus, degrees: 1, unseen: true}]", "rules", "-")
	founder.must(records("open", 3000, 20), "import", "-", "--licence", "CC0")
	founder.must(records("embargoed", 500, 20), "import", "-", "--dataset", "secret")
	addr := founder.serve().ready[1]
	join := func(role string) folder {
		member := folder{t, t.TempDir()}
		member.must("", "join", founder.must("", "invite", "--role", role), "--peer", addr)
		return member
	}
	var others []folder
	var servers []*server
	for i := range 4 {
		others = append(others, join("station"))
		servers = append(servers, others[i].serve())
	}
	boat, stop, stopped := join("boat"), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for haul := 0; ; haul++ {
			const line = `{"occurrenceID":"%s-%d","scientificName":%[1]q,"eventID":"haul %[3]d","decimalLatitude":1.%[3]d7,"decimalLongitude":2}` + "\n"
			boat.run(puts(fmt.Sprintf(line, "Gadus", haul, haul)+fmt.Sprintf(line, "Dipturus", haul, haul/2*2)), "commit", "-")
			boat.run("", "sync", "--timeout", "5s")
			select {
			case <-stop:
				return
			default:
			}
		}
	}()
	defer func() { close(stop); <-stopped }()
	for round := range 8 {
		victim := round % len(others)
		killer := time.AfterFunc(time.Duration(round)*15*time.Millisecond, func() { servers[victim].cmd.Process.Kill() })
		out, stderr, status := founder.run("", "publish", "--to", public.dir, "--json", "--timeout", "60s")
		killer.Stop()
		servers[victim].kill()
		servers[victim] = others[victim].serve("--listen", servers[victim].ready[1])
		if status != exitDone {
			t.Fatalf("round %d: exit %d with one station of five down: %s", round, status, stderr)
		}
		source := founder.must("", "query", "--scan", "--root", gjson.Get(out, "source").Str)
		var want, got []string
		for line := range strings.Lines(source) {
			haul := `"scientificName":"Dipturus","decimalLongitude":2,"decimalLatitude":` + gjson.Get(line, "decimalLatitude").Raw + ","
			if id := gjson.Get(line, "occurrenceID").Str; !strings.HasPrefix(id, "embargoed") && !strings.Contains(source, haul) {
				want = append(want, id)
			}
		}
		shown := public.must("", "query", "--scan")
		for line := range strings.Lines(shown) {
			if id := gjson.Get(line, "occurrenceID").Str; !strings.HasPrefix(id, "generalized:") {
				got = append(got, id)
			}
		}
		if !slices.Equal(got, want) || strings.Count(shown, "\n") != strings.Count(source, "\n")-500 {
			t.Fatalf("round %d: %d records are exact, want %d; %s", round, len(got), len(want), out)
		}
	}
	if public.must("", "query", "--count", "--species", "Dipturus") == "0" {
		t.Error("none of the boat's hauls was published")
	}
}
