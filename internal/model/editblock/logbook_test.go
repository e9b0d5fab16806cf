package editblock

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

// Logbooks are edit files built unlike those of "fleet gen", so that the coder
// isn't fitted to one generator: maps through encoding/json, floats, optional fields.
var logbooks = []logbook{
	{"observer", (*scribe).observer},
	{"sensor", (*scribe).sensor},
	{"museum", (*scribe).museum},
	{"payload", (*scribe).payload},
}

type logbook struct {
	name string
	edit func(s *scribe, i int) object
}

type object = map[string]any

// A scribe is the state of a logbook being written.
type scribe struct {
	*rand.Rand
	common   *rand.Zipf
	now      time.Time
	lon, lat float64
}

func (b logbook) write(seed uint64, edits int) (text []byte) {
	r := rand.New(rand.NewPCG(seed, 1))
	s := &scribe{r, rand.NewZipf(r, 1.2, 2, 3000), time.Date(1969, 12, 30, 0, 0, 0, 0, time.UTC), -0.2, 61}
	for i := range edits {
		line, _ := json.Marshal(b.edit(s, i))
		text = append(append(text, line...), '\n')
	}
	return text
}

// word is the nth of a made-up language.
func word(n uint64) (w string) {
	hash := sha256.Sum256(fmt.Append(nil, n))
	for i := range 2 + int(hash[0]%3) {
		w += string("bcdfghlmnprstv"[hash[2*i+1]%14]) + string("aeiou"[hash[2*i+2]%5])
	}
	return w
}

func (s *scribe) sentence(most int) string {
	words := make([]string, 1+s.IntN(most))
	for i := range words {
		words[i] = word(s.common.Uint64())
	}
	return strings.Join(words, " ") + "."
}

func (s *scribe) uuid() string {
	return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", s.Uint32(), s.IntN(1<<16), s.IntN(1<<12), 0x8000+s.IntN(1<<14), s.Uint64()>>16)
}

func round(v float64, places int) float64 {
	return math.Round(v*math.Pow10(places)) / math.Pow10(places)
}

func (s *scribe) sail(step time.Duration) {
	s.now = s.now.Add(step)
	s.lon, s.lat = s.lon+0.001+s.NormFloat64()/2000, s.lat+s.NormFloat64()/2000
}

func (s *scribe) put(doc object) object {
	n := s.common.Uint64()
	doc["scientificName"] = "X" + word(n/4+5000) + " " + word(n+9000)
	doc["genus"], doc["family"], doc["taxonID"] = "X"+word(n/4+5000), word(n/20+7000)+"idae", 100_000+n*7919%900_000
	return object{"op": "put", "doc": doc}
}

// observer has random ids, notes, fields that come and go, and corrections in between.
func (s *scribe) observer(int) object {
	switch s.IntN(20) {
	case 0:
		return object{"op": "delete", "id": s.uuid()}
	case 1, 2, 3, 4:
		return object{"op": "patch", "id": s.uuid(), "set": object{"individualCount": 1 + s.IntN(50)}, "unset": []string{"sex"}}
	}
	s.sail(time.Duration(s.IntN(600)) * time.Second)
	doc := object{
		"occurrenceID": s.uuid(), "eventDate": s.now.Format(time.RFC3339), "year": s.now.Year(), "month": int(s.now.Month()),
		"decimalLongitude": round(s.lon, 5), "decimalLatitude": round(s.lat, 5), "recordedBy": word(s.Uint64N(6)),
	}
	for i, name := range []string{"sex", "lifeStage", "behavior", "habitat", "preparations", "seaState", "vitality", "observer's glare"} {
		if s.IntN(3) > 0 {
			doc[name] = word(uint64(10*i + s.IntN(4)))
		}
	}
	if s.IntN(2) == 0 {
		doc["occurrenceRemarks"] = s.sentence(14)
	}
	return s.put(doc)
}

// sensor has unrounded floats, nested values and ids made of the time.
func (s *scribe) sensor(i int) object {
	s.sail(10*time.Second + time.Duration(s.IntN(40))*time.Millisecond)
	return s.put(object{
		"occurrenceID": fmt.Sprintf("glider7/%d/%06x", s.now.UnixMilli(), s.IntN(1<<24)), "eventDate": s.now.Format("2006-01-02 15:04:05.000+02:00"),
		"decimalLongitude": s.lon, "decimalLatitude": s.lat, "footprintWKT": fmt.Sprintf("POINT (%.4f %.4f)", s.lon, s.lat),
		"dynamicProperties": object{"temp": round(4+s.NormFloat64(), 2), "psu": round(35+s.NormFloat64()/9, 3), "ok": s.IntN(9) > 0, "beams": []int{s.IntN(256), s.IntN(256)}},
		"associatedMedia":   fmt.Sprintf("https://example.org/frames/%07d.jpg", i),
	})
}

// museum has rows in no order, from many places and years.
func (s *scribe) museum(int) object {
	site, number := s.Uint64N(5000), s.IntN(9_000_000)
	return s.put(object{
		"occurrenceID": fmt.Sprintf("urn:catalog:NHM:FISH:%d", number), "catalogNumber": fmt.Sprint("FISH ", number),
		"eventDate": fmt.Sprintf("%d-%02d-%02d", 1850+s.IntN(170), 1+s.IntN(12), 1+s.IntN(28)), "locality": word(site) + " Bay, Å" + word(site/50),
		"decimalLongitude": round(float64(site*7919%36000)/100-180, 2), "decimalLatitude": round(float64(site*104729%18000)/100-90, 2),
		"verbatimLabel": `"` + s.sentence(6) + `"` + "\n" + s.sentence(4),
	})
}

// payload has large records that barely compress.
func (s *scribe) payload(i int) object {
	blob, bases := make([]byte, 200+s.IntN(400)), make([]byte, 100+s.IntN(80))
	for j := range blob {
		blob[j] = byte(s.Uint32())
	}
	for j := range bases {
		bases[j] = "ACGT"[s.IntN(4)]
	}
	return s.put(object{"occurrenceID": fmt.Sprint(i), "spectrum": base64.StdEncoding.EncodeToString(blob), "DNA_sequence": string(bases)})
}
