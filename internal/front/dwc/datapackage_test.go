package dwc

import (
	"errors"
	"io"
	"maps"
	"strings"
	"testing"

	"tidewater"
)

// packaged returns the path of a Data Package with a resource for each table. more adds to some of those.
func packaged(t *testing.T, tables, more map[string]string) string {
	files := map[string]string{}
	var resources []string
	for name, text := range tables {
		files[name+".csv"] = text
		resources = append(resources, `{"name":"`+name+`","path":"`+name+`.csv"`+more[name]+`}`)
	}
	files[packageFile] = `{"id":"survey","title":"A survey","licenses":[{"name":"CC0-1.0"}],"resources":[` + strings.Join(resources, ",") + `]}`
	return writeFile(t, "a.zip", zipped(t, files))
}

func TestDataPackage(t *testing.T) {
	byKeys := map[string]string{
		"event":                "event_pk,eventID,parentEvent_fk,eventDate,decimalLatitude\n1,cruise,,2020,\n2,haul,1,,55.5\n",
		"occurrence":           "occurrence_pk,event_fk,scientificName\n1,2,Abra\n",
		"occurrence-assertion": "occurrence_fk,assertionType,assertionValue\n1,length,4.5\n",
		"event-assertion":      "event_fk,assertionType,assertionValue\n1,gear,grab\n",
		"occurrence-media":     "media_fk,occurrence_fk\n9,1\n",
		"media":                "media_pk,mediaID,accessURI\n9,m,https://example.org/a.jpg\n",
		"agent":                "agent_pk\n1\n",
	}
	const want = `{"occurrenceID":"survey:1","scientificName":"Abra","eventID":"haul","parentEventID":"cruise","eventDate":"2020",
		"decimalLatitude":55.5,"multimedia":[{"mediaID":"m","accessURI":"https://example.org/a.jpg"}],"measurements":[
		{"measurementType":"length","measurementValue":4.5},{"measurementType":"gear","measurementValue":"grab","eventID":"cruise"}]}`
	t.Run("with_keys_of_its_own", func(t *testing.T) {
		got, sum := converted(t, packaged(t, byKeys, nil), Options{})
		if wantRecords(t, got, want); noted(sum, "other_table") != 1 || sum.Credit != (tidewater.Credit{Title: "A survey", Licence: "CC0-1.0"}) {
			t.Error(sum)
		}
	})
	t.Run("with_ids_for_keys_and_a_dialect", func(t *testing.T) {
		got, _ := converted(t, packaged(t, map[string]string{
			"event":                "eventID,parentEventID,eventDate,decimalLatitude\ncruise,,2020,\nhaul,cruise,-,55.5\n",
			"occurrence":           "occurrenceID!event_id!scientificName\n%note\nsurvey:1!haul!'Abra'\n",
			"occurrence-assertion": "occurrenceID,assertionType,assertionValue,assertionValueNumeric\nsurvey:1,length,,4.5\n",
			"event-assertion":      "eventID,assertionType,assertionValue\ncruise,gear,grab\n",
			"occurrence-media":     "mediaID,occurrenceID\nm,survey:1\n",
			"media":                "mediaID,accessURI\nm,https://example.org/a.jpg\n",
		}, map[string]string{
			"occurrence": `,"dialect":{"delimiter":"!","quoteChar":"'","commentChar":"%"},"schema":{"fields":[{"name":"eventID"}]}`,
			"event":      `,"schema":{"missingValues":["","-"]}`,
		}), Options{})
		wantRecords(t, got, want)
	})
	for refusal, row := range map[string][2]string{
		"no row of event":   {"occurrence", byKeys["occurrence"] + "2,7,Abra\n"},
		"an earlier row":    {"event", byKeys["event"] + "2,other,,,\n"},
		"no column eventID": {"event", "Hauls of 2020,,,,\n" + byKeys["event"]},
	} {
		t.Run(refusal, func(t *testing.T) {
			tables := maps.Clone(byKeys)
			tables[row[0]] = row[1]
			_, err := Convert(t.Context(), packaged(t, tables, nil), Options{}, io.Discard)
			if !errors.Is(err, tidewater.ErrBadInput) || !strings.Contains(err.Error(), refusal) {
				t.Error(err)
			}
		})
	}
}
