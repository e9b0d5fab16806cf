package assembler_test

import (
	"encoding/binary"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A ringFleet has four neighbours keep each key.
type ringFleet struct{ groupedFleet }

func (f ringFleet) Order(key []byte) iter.Seq[member.ID] {
	h := chunk.Sum(key)
	return func(yield func(member.ID) bool) {
		first := int(binary.BigEndian.Uint32(h[:])) % (f.size / 4) * 4
		for i := 0; i < f.size && yield(member.ID{'a', byte((first + i) % f.size)}); i++ {
		}
	}
}

// burstOfDocuments returns tasks like those of a hundred calls on 200 million records.
func burstOfDocuments(dice *rand.Rand) (d epoch.Divided) {
	for _, kind := range []struct {
		segments      int
		rows, entries float64 // on average
	}{{6000, 670, 16384}, {2400, 2000, 16384}, {680, 16384, 1}} { // random ids, corrected cruises, new cruises
		for range kind.segments {
			size, anchor := dice.ExpFloat64(), binary.BigEndian.AppendUint32(nil, uint32(d.Tasks.Len()))
			old := prolly.Subtree{Anchor: anchor, Hash: chunk.Sum(anchor), Count: uint64(size * kind.entries)}
			d.Tasks.Add(prolly.Task{Span: prolly.Span{Lo: anchor}, Old: []prolly.Subtree{old}})
			d.Weights = append(d.Weights, epoch.TaskRows+int(size*kind.rows))
		}
	}
	d.Stage, d.Touches = epoch.Documents, make([]epoch.Bits, 1)
	return d
}

// The indexes wait for the station that has the most rows to send.
func TestShares_evenRowsAmongHundreds(t *testing.T) {
	for seed := range uint64(3) {
		var out epoch.Outbox
		runs, fleet := scenario.Runs("1", 1), ringFleet{groupedFleet{world: new(world), size: 244}}
		e := assembler.Epoch{Large: true, Lots: []epoch.Lot{{Runs: runs, Sorted: new(epoch.Result)}}}
		e.Plan.Parts = []history.Part{runs[0].Whole()}
		d := burstOfDocuments(rand.New(rand.NewPCG(seed, 0)))
		assembler.New(0, e, fleet, &out).Divided(0, d)
		var rows []int
		for _, action := range out.Take() {
			if sent, ok := action.(epoch.SendDown); ok {
				rows = append(rows, 0)
				for _, task := range sent.Order.Tasks {
					i, _ := d.Tasks.Search(task.Span.Lo)
					rows[len(rows)-1] += d.Weights[i] - epoch.TaskRows
				}
			}
		}
		slices.Sort(rows)
		median, tenth, most := rows[len(rows)/2], rows[len(rows)*9/10], rows[len(rows)-1]
		if largest := slices.Max(d.Weights); tenth > median*5/4 || most > max(median*3/2, largest*11/10) {
			t.Errorf("the median share has %d rows, a tenth have over %d, and one %d; the largest task has %d", median, tenth, most, largest)
		}
	}
}

func hundred() ringFleet { return ringFleet{groupedFleet{world: new(world), size: 100}} }

func holderOf(call int) member.ID { return member.ID{'a', byte(call * 5 / 2)} }

// sharesOfHeld returns the rows that each of 100 stations is given, and how many of those it holds. Forty hold a
// call each, of which two thirds are new records. So many of each new segment's rows are of one call.
func sharesOfHeld(t *testing.T, fleet assembler.Fleet, together int) (rows, own map[member.ID]int) {
	const calls, sampled = 40, 200
	var out epoch.Outbox
	e, d := assembler.Epoch{Large: true}, epoch.Divided{Stage: epoch.Documents, Touches: make([]epoch.Bits, calls)}
	e.Plan.Parts = make([]history.Part, 1)
	add := func(rows int, entries uint64, main epoch.Main) {
		anchor := binary.BigEndian.AppendUint32(nil, uint32(d.Tasks.Len()))
		d.Tasks.Add(prolly.Task{Span: prolly.Span{Lo: anchor}, Old: []prolly.Subtree{{Anchor: anchor, Hash: chunk.Sum(anchor), Count: entries}}})
		d.Weights, d.Mains = append(d.Weights, epoch.TaskRows+rows), append(d.Mains, main)
	}
	for i := range calls {
		e.Lots = append(e.Lots, epoch.Lot{Runs: []history.Info{{Last: uint64(i)}}, Holders: []member.ID{holderOf(i)}})
		for range 8 {
			add(16_000, 100, epoch.Main{Input: i, Rows: together})
		}
		for range 70 {
			add(1000, 16_000, epoch.Main{Input: i, Rows: 1000})
		}
	}
	a := assembler.New(0, e, fleet, &out)
	for _, action := range out.Take() {
		sent := action.(epoch.SendDown)
		held := epoch.Rows{Name: sent.Order.Name, Sample: make([][]byte, sampled)}
		a.Report(0, sent.To, epoch.Report{Name: sent.Order.Name, Result: &epoch.Result{Rows: held}})
	}
	out.Take()
	a.Divided(0, d)
	rows, own = map[member.ID]int{}, map[member.ID]int{}
	for _, action := range out.Take() {
		sent := action.(epoch.SendDown)
		for _, task := range sent.Order.Tasks {
			i, _ := d.Tasks.Search(task.Span.Lo)
			if rows[sent.To] += d.Weights[i] - epoch.TaskRows; sent.To == holderOf(d.Mains[i].Input) {
				own[sent.To] += d.Mains[i].Rows
			}
		}
	}
	if len(rows) < 97 {
		t.Fatalf("%d stations have shares", len(rows))
	}
	return rows, own
}

func TestShares_keepNewRecordsAtTheirSources(t *testing.T) {
	rows, own := sharesOfHeld(t, hundred(), 16_000)
	for i := range 40 {
		if id := holderOf(i); own[id] < 64_000 || rows[id] > 120_000 {
			t.Errorf("station %d builds %d rows, and holds %d of them", i, rows[id], own[id])
		}
	}
}

func TestShares_stayEvenWhenManyHoldersSend(t *testing.T) {
	const mean = 40 * 198_000 / 100
	rows, _ := sharesOfHeld(t, hundred(), 1000)
	if tenth := slices.Sorted(maps.Values(rows))[90]; tenth > mean*13/10 {
		t.Errorf("a tenth of the shares have over %d rows, and the mean has %d", tenth, mean)
	}
}

// In a loneFleet, the first station's three fellows are down.
type loneFleet struct{ ringFleet }

func (loneFleet) Up(id member.ID) bool { return id[1] == 0 || id[1] > 3 }

func TestShares_keepNothingWhereCustodyFillsOne(t *testing.T) {
	if _, own := sharesOfHeld(t, loneFleet{hundred()}, 16_000); own[holderOf(0)] >= 16_000 {
		t.Errorf("a group's only custodian also keeps %d rows of its own", own[holderOf(0)])
	}
}
