package dwc

import (
	"io"
	"strconv"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

// The expected figures are those of testdata/SOURCES.md.
func TestPublishedFiles(t *testing.T) {
	for _, c := range []struct {
		file                              string
		options                           Options
		records, noPlace, noDate, leftOut int64
		first                             map[string]string // path to JSON text
	}{
		{"dwca-nsbs-v1.6.zip", Options{}, 16846, 0, 0, 508 + 5267, map[string]string{
			"occurrenceID": `"NSBS_8076"`, "eventDate": `"1985-01-01"`, "decimalLongitude": "-1.50", "waterBody": `"North Sea"`,
			"parentEventID": `"Cruise1:Station783"`, "type": `"Grab biotic sample"`, "measurements.1.eventID": `"Cruise1"`, "id": "",
		}},
		{"dwca-bas_argos-v1.0.zip", Options{}, 53176, 0, 0, 0, map[string]string{
			"occurrenceID": `"ipt.iobis.org/imis_dasid_2659:1"`, "decimalLatitude": "-60.9319992065", "year": "1999", "lifeStage": "",
		}},
		{"hakai_seagrass_occurrence.csv", Options{Events: "testdata/hakai_seagrass_event.csv"}, 3659, 290, 0, 0, map[string]string{
			"maximumDepthInMeters": "9.2", "coordinateUncertaintyInMeters": "0", "unacceptreason": "", "column1": "", "AphiaID": `"145795"`,
		}},
		{"noaa_edna_occurrence.csv", Options{}, 916, 0, 0, 0, map[string]string{
			"organismQuantity": "4", "recordedBy": `"Lynsey Wilcox Talbot | Katherine Silliman"`,
		}},
	} {
		t.Run(c.file, func(t *testing.T) {
			t.Parallel()
			lines, sum := converted(t, "testdata/"+c.file, c.options)
			if int64(len(lines)) != c.records || sum.Checked != c.records || sum.NoPlace != c.noPlace || sum.NoDate != c.noDate ||
				sum.LeftOut != c.leftOut || noted(sum, "repeated_id") != 0 {
				t.Errorf("%d records, and this summary:\n%v", len(lines), sum)
			}
			for path, want := range c.first {
				if got := gjson.Get(lines[0], path).Raw; got != want {
					t.Errorf("%s is %s, want %s", path, got, want)
				}
			}
		})
	}
}

func TestEveryRowOfTheBenthosSurveyCanBeImported(t *testing.T) {
	t.Parallel()
	lines, sum := converted(t, "testdata/dwca-nsbs-v1.6.zip", Options{EventRecords: true})
	own, intervals, ofEvents := 0, 0, map[string]int{}
	for _, line := range lines {
		if strings.Contains(gjson.Get(line, "eventDate").Str, "/") && !strings.Contains(line, `"basisOfRecord":"Event"`) {
			intervals++
		}
		here := map[string]int{}
		for _, m := range gjson.Get(line, "measurements").Array() {
			here[m.Get("eventID").Str]++
		}
		own += here[""]
		for event, n := range here {
			ofEvents[event] = n
		}
	}
	delete(ofEvents, "")
	total := own
	for _, n := range ofEvents {
		total += n
	}
	if len(lines) != 16846+508 || sum.LeftOut != 0 || total != 22123 || intervals != 243 {
		t.Errorf("%d records, %d rows left out, %d measurements, %d dated by their cruise", len(lines), sum.LeftOut, total, intervals)
	}
}

func BenchmarkConvert(b *testing.B) {
	for _, c := range []struct {
		name, file string
		options    Options
	}{
		{"occurrence core", "dwca-bas_argos-v1.0.zip", Options{}},
		{"event core", "dwca-nsbs-v1.6.zip", Options{}},
		{"event core on disk", "dwca-nsbs-v1.6.zip", Options{Memory: 1}},
	} {
		b.Run(c.name, func(b *testing.B) {
			var records int64
			for b.Loop() {
				sum, err := Convert(b.Context(), "testdata/"+c.file, c.options, io.Discard)
				must(b, err)
				records += sum.Checked
			}
			b.ReportMetric(float64(records)/b.Elapsed().Seconds(), "records/s")
		})
	}
}

// BenchmarkNDJSON compares passing records through with reading each of them.
func BenchmarkNDJSON(b *testing.B) {
	lines, _ := converted(b, "testdata/dwca-bas_argos-v1.0.zip", Options{})
	const copies = 20
	var text strings.Builder
	for i := range copies {
		text.WriteString(strings.ReplaceAll(strings.Join(lines, "\n")+"\n", "ipt.iobis.org", "copy"+strconv.Itoa(i)))
	}
	report := func(b *testing.B) {
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*copies*len(lines)), "ns/record")
	}
	b.Run("pass through", func(b *testing.B) {
		for b.Loop() {
			_, err := io.Copy(io.Discard, newPassThrough(strings.NewReader(text.String()), "", Options{}, new(Summary)))
			must(b, err)
		}
		report(b)
	})
	b.Run("dry run", func(b *testing.B) {
		for b.Loop() {
			_, err := Convert(b.Context(), "-", Options{Stdin: strings.NewReader(text.String())}, io.Discard)
			must(b, err)
		}
		report(b)
	})
}
