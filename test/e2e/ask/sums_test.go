package ask_test

import (
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// A haul's records lie in many segments, with different custodians, and some are pending on the boat that asks.
func TestSumsOfAFleet(t *testing.T) {
	t.Parallel()
	const hauls, settled, all = 20, 900, 1000
	dice := rand.New(rand.NewPCG(1, 2))
	var records [2]strings.Builder
	want, met := map[string]*big.Rat{}, map[string]bool{}
	add := func(key, number string) {
		if want[key] == nil {
			want[key] = new(big.Rat)
		}
		n, _ := new(big.Rat).SetString(number)
		want[key].Add(want[key], n)
	}
	for i := range all {
		name, haul := fmt.Sprint("Species ", dice.IntN(30)), dice.IntN(hauls)
		weight, area := fmt.Sprintf("%d.%03de%d", dice.Int64()-1<<62, dice.IntN(1000), dice.IntN(9)-4), fmt.Sprintf("%d.1", haul%5)
		fmt.Fprintf(&records[i/settled], `{"occurrenceID":"r%d","scientificName":%q,"eventID":"h%d","measurements":[`+
			`{"measurementType":"weight","measurementValue":%s},{"measurementType":"area","measurementValue":%s,"eventID":"h%[3]d"}]}`+"\n",
			i, name, haul, weight, area)
		if add(name+"measurement:weight", weight); !met[fmt.Sprint(name, "/", haul)] {
			met[fmt.Sprint(name, "/", haul)] = true
			add(name+"measurement:area", area)
		}
	}
	f := NewFleet(t, 4, 4)
	boat := f.Join("boat")
	writer := f.Join("boat")
	Must(writer.Import(Patient, strings.NewReader(records[0].String()), ImportOptions{}))
	Must(writer.Sync(Patient, SyncOptions{}))
	Must(boat.Sync(Patient, SyncOptions{}))
	Must(boat.Import(Patient, strings.NewReader(records[1].String()), ImportOptions{}))

	for _, scan := range []bool{false, true} {
		var out strings.Builder
		q := SummaryQuery{By: []string{"scientificName"}, Sum: []string{"measurement:weight", "measurement:area"}, Scan: scan}
		result := Must(boat.Summary(Patient, q, &out))
		if len(result.Unjudged) > 0 || result.Records != all || !scan && result.Plan.Entries > 0 {
			t.Errorf("scan %v: the result is %+v", scan, result)
		}
		sums := 0
		for text := range strings.Lines(out.String()) {
			var line struct {
				ScientificName string
				Sum            map[string]json.Number
			}
			if err := json.Unmarshal([]byte(text), &line); err != nil {
				t.Fatal(err)
			}
			for field, sum := range line.Sum {
				if got, _ := new(big.Rat).SetString(string(sum)); got == nil || got.Cmp(want[line.ScientificName+field]) != 0 {
					t.Errorf("scan %v: %s of %s is %s, want %s", scan, field, line.ScientificName, sum, want[line.ScientificName+field].FloatString(7))
				}
				sums++
			}
		}
		if sums != len(want) {
			t.Errorf("scan %v: got %d sums, want %d", scan, sums, len(want))
		}
	}
	// The second search of a field goes by what the custodians remember of it.
	for _, bound := range []string{"measurement:area>4", "measurement:area>=4.1", "measurement:area=4.10"} {
		var out strings.Builder
		Must(boat.Summary(Patient, SummaryQuery{Filter: Filter{Where: []string{bound, Missing("measurement:age")}}, Sum: []string{"measurement:area"}}, &out))
		if !strings.Contains(out.String(), `"sum":{"measurement:area":16.4}`) {
			t.Errorf("where %s: %s", bound, &out)
		}
	}
}
