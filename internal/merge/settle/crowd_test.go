package settle

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/record/model"
	"tidewater/internal/store/extsort"
)

var crowdedID = []byte("a")

// series stores a writer's first run, with one commit for each line. A line
// that is a record is imported, and replaces the values of the writer with half the number.
func (s Merger) series(writer byte, time int64, parent history.Root, lines ...string) history.Part {
	var commits [][]record.Edit
	for _, line := range lines {
		if strings.HasPrefix(line, `{"occurrenceID"`) {
			e := must(new(record.Parser).Doc([]byte(line)))
			e.Op = record.Import
			commits = append(commits, []record.Edit{e.Replacing(writerOf(writer / 2))})
		} else {
			commits = append(commits, []record.Edit{must(new(record.Parser).Edit([]byte(line)))})
		}
	}
	return s.run(writer, history.Commit{Time: time}, parent, commits...)
}

// stored returns the record's document in root, and how many entries the shares range has.
func (s Merger) stored(root history.Root) (state record.State, shares int) {
	must(0, s.Reader.Scan(ctx, fetch.Want{From: history.Tree(root.Top)}, func(key, value []byte) error {
		if index.Range(key[0]) == index.Documents {
			state = bytes.Clone(value)
		} else if index.Range(key[0]) == index.Shares {
			shares++
		}
		return nil
	}))
	return state, shares
}

// conflicts counts the values of each field in conflict.
func (s Merger) conflicts(root history.Root) map[string]int {
	state, _ := s.stored(root)
	crowd := must(s.CrowdOf(ctx, root, crowdedID, state))
	defer crowd.Close()
	counts := map[string]int{}
	must(0, crowd.EachConflict(func(field string, _ record.Value) error { counts[field]++; return nil }))
	return counts
}

func setBig(field string, n int) string {
	return fmt.Sprintf(`{"op":"patch","id":"a","set":{%q:"%d%s"}}`, field, n, strings.Repeat("x", 1_000_000))
}

const putSmall = `{"op":"put","doc":{"occurrenceID":"a","scientificName":"S"}}`

// Together they are more than the largest chunk.
func TestAnyNumberOfConcurrentValuesSettle(t *testing.T) {
	const boats = 68
	s, empty := newMerger(t, 3, 16<<20)
	base := must(s.Apply(ctx, empty, planOf(s.series(0, 0, empty, putSmall))))
	var parts []history.Part
	for n := 1; n <= boats; n++ {
		parts = append(parts, s.series(byte(n), int64(n), base, setBig("photo", n)))
	}
	all := must(s.Apply(ctx, base, planOf(parts...)))
	state, shares := s.stored(all)
	if shares != boats+1 || len(state) > 2<<20 || !state.HasConflict() {
		t.Errorf("it has %d shares, and %d bytes of state", shares, len(state))
	}
	if string(state.Field("scientificName")) != `"S"` || !bytes.HasPrefix(state.Field("photo"), []byte(`"68x`)) {
		t.Errorf("it shows %.60s", state.AppendJSON(nil, crowdedID))
	}
}

func TestARecordIsCrowdedAndThinnedAlikeInAnyOrder(t *testing.T) {
	s, empty := newMerger(t, 3, 16<<20)
	first := s.series(0, 0, empty, putSmall)
	base := must(s.Apply(ctx, empty, planOf(first)))
	var parts []history.Part
	for n := 1; n <= 7; n++ {
		parts = append(parts, s.series(byte(n), int64(n), base, setBig("photo", n)))
	}
	early, late := must(s.Apply(ctx, base, planOf(parts[:2]...))), must(s.Apply(ctx, base, planOf(parts[2:]...)))
	all := must(s.Merge(ctx, early, late))
	if all != must(s.Apply(ctx, late, planOf(parts[:2]...))) {
		t.Fatal("merging and applying differ")
	}
	// A slow clock ends the conflict among the later ones, and so brings an early value to light.
	choice := s.series(9, -1, late, `{"op":"patch","id":"a","set":{"photo":0}}`)
	thinned := must(s.Apply(ctx, all, planOf(choice)))
	chosen := must(s.Apply(ctx, late, planOf(choice)))
	if thinned != must(s.Apply(ctx, chosen, planOf(parts[:2]...))) || thinned != must(s.Merge(ctx, all, chosen)) {
		t.Error("the root depends on whether the record was ever crowded")
	}
	if state, shares := s.stored(thinned); shares != 0 || state.Validate() != nil || !bytes.HasPrefix(state.Field("photo"), []byte(`"2x`)) {
		t.Errorf("with %d shares left, it shows %.60s", shares, state.AppendJSON(nil, crowdedID))
	}
	if err := s.Salvage(ctx, planOf(append([]history.Part{first}, parts...)...), must(s.Segments(ctx, all))); err != nil {
		t.Error(err)
	}
}

func TestAnImportOverACrowdedRecordShowsItsOwnFieldsAndKeepsTheRest(t *testing.T) {
	s, empty := newMerger(t, 3, 16<<20)
	var parts []history.Part
	for n := 1; n <= 7; n++ {
		parts = append(parts, s.series(byte(n), int64(n), empty, setBig("photo", n)))
	}
	base := must(s.Apply(ctx, empty, planOf(parts...)))
	parts = append(parts, s.series(14, 0, base, `{"occurrenceID":"a","x":1}`))
	root := must(s.Apply(ctx, base, planOf(parts[7:]...)))
	if root != must(s.Apply(ctx, empty, planOf(parts...))) || root != must(s.Merge(ctx, base, root)) {
		t.Error("the root depends on the way to it")
	}
	// Of the seven values the import replaces one, and it adds the field's absence.
	state, _ := s.stored(root)
	if got := s.conflicts(root); !state.Crowded() || string(state.AppendJSON(nil, crowdedID)) != `{"occurrenceID":"a","x":1}` || len(got) != 1 || got["photo"] != 7 {
		t.Errorf("it shows %.60s, and its conflicts are %v", state.AppendJSON(nil, crowdedID), got)
	}
}

func TestFieldsThatARecordHasNoRoomToShowAreConflicts(t *testing.T) {
	s, empty := newMerger(t, 3, 16<<20)
	lines := []string{setBig("f00", 0)}
	for n := 1; n < 18; n++ {
		lines = append(lines, setBig(fmt.Sprintf("f%02d", n), n))
	}
	root := must(s.Apply(ctx, empty, planOf(s.series(1, 1, empty, lines...))))
	state, _ := s.stored(root)
	if got := s.conflicts(root); state.Field("f15") == nil || state.Field("f16") != nil || len(got) != 2 || got["f16"] != 1 || got["f17"] != 1 {
		t.Errorf("its state has %d bytes, and its conflicts are %v", len(state), got)
	}
}

func TestALongSeriesOfPatchesThatEachAddAFieldSettles(t *testing.T) {
	s, empty := newMerger(t, 3, 16<<20)
	var lines []string
	for n := range 4096 {
		lines = append(lines, fmt.Sprintf(`{"op":"patch","id":"a","set":{"f%04d":%d}}`, n, n))
	}
	state, _ := s.stored(must(s.Apply(ctx, empty, planOf(s.series(1, 1, empty, lines...)))))
	if state.Validate() != nil || len(state.Values()) != 1+len(lines) || state.HasConflict() {
		t.Errorf("it has %d fields", len(state.Values())-1)
	}
}

// Small records go the way of crowded ones, which must end where Apply and Merge do.
func TestWorkingOnSharesAgreesWithWorkingOnStates(t *testing.T) {
	key := index.DocKey(nil, crowdedID)
	for seed := range uint64(96) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, empty := newMerger(t, 3, 16<<20)
		same := func(rule Rule, base, want history.Root, rows *extsort.Set) {
			defer rows.Close()
			old, _ := s.stored(base)
			crowd := must(s.Gather(ctx, rule, base, key, old, []*extsort.Set{rows}))
			defer crowd.Close()
			state, _ := s.stored(want)
			if got := must(crowd.State()); !bytes.Equal(got, state) {
				t.Fatalf("seed %d: the shares give %v, and the states %v", seed, got.Values(), state.Values())
			}
			if got, want := listConflicts(crowd), byLiveness(state.Conflicts()); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d: the shares have the conflicts %v, and the state %v", seed, got, want)
			}
			if seed%16 == 1 {
				s.checkCrowded(t, must(state.Shares()))
			}
		}
		changes := model.Generator{Rand: random, Values: map[string][]string{"x": {"1"}, "y": {"1", "2"}}, Origins: []record.Dot{{Seq: 1}}}
		roots := []history.Root{empty}
		var parts []history.Part
		for writer := range byte(12) {
			parent := roots[random.IntN(len(roots))]
			if time := random.Int64N(5) - 2; seed%4 == 0 || random.IntN(4) == 0 {
				parts = append(parts, s.series(writer, time, parent, randomEdits(random)...))
			} else {
				parts = append(parts, s.randomRun(&changes, writer, time, parent))
			}
			root := must(s.Apply(ctx, parent, planOf(parts[writer:]...)))
			same(NewBatch(ctx, s.Reader, parent, planOf(parts[writer:]...)), parent, root, must(s.Stage(ctx, []history.Info{parts[writer].Info})).Rows)

			other := roots[random.IntN(len(roots))]
			roots = append(roots, root, must(s.Merge(ctx, other, root)))
			rows := s.Space.NewSet()
			w := rows.NewWriter()
			state, _ := s.stored(root)
			must(w.Add(key, append([]byte{unmerged}, state...)), w.Close())
			past := func(r history.Root) *history.Past { return history.NewPast(ctx, s.Reader, history.Settled(r.Hash)) }
			same(mergeRule{s, root, past(other), past(root)}, other, roots[len(roots)-1], rows)
		}
		var runs []history.Info
		for _, p := range parts {
			runs = append(runs, p.Info)
		}
		same(NewBatch(ctx, s.Reader, empty, planOf(parts...)), empty, must(s.Apply(ctx, empty, planOf(parts...))), must(s.Stage(ctx, runs)).Rows)
	}
}

// listConflicts returns a crowd's conflicts as State.Conflicts does.
func listConflicts(c *Crowd) (all []record.Conflict) {
	must(0, c.EachConflict(func(field string, v record.Value) error {
		if len(all) == 0 || all[len(all)-1].Field != field {
			all = append(all, record.Conflict{Field: field})
		}
		v.JSON = bytes.Clone(v.JSON)
		all[len(all)-1].Values = slices.Insert(all[len(all)-1].Values, 0, v)
		return nil
	}))
	return byLiveness(all)
}

// byLiveness sorts the values of DeletedField, which a state and a crowd order differently.
func byLiveness(all []record.Conflict) []record.Conflict {
	if len(all) > 0 && all[0].Field == record.DeletedField {
		slices.SortStableFunc(all[0].Values, func(a, b record.Value) int { return bytes.Compare(a.JSON, b.JSON) })
	}
	return all
}

// checkCrowded adds so much to some shares that they get a summary, and holds that against the model.
func (s Merger) checkCrowded(t *testing.T, shares []record.Share) {
	if len(shares) == 0 {
		return
	}
	heavy := record.AppendField(nil, record.NameOf("photo"), record.Text{Bytes: bytes.Repeat([]byte("1"), 1_000_000)})
	for n := range uint64(5) {
		d := record.Dot{Time: int64(n) - 2, Writer: record.Writer{0xee}, Seq: n + 1}
		shares = append(shares, record.Share{Source: record.Source{Dot: d, Origin: d}, Fields: heavy})
	}
	crowd := must(newCrowd(s.Space, func(add func(record.Share) error) error {
		for _, share := range shares {
			must(0, add(share))
		}
		return nil
	}))
	defer crowd.Close()
	summary := must(crowd.State())
	if err := model.CellsOf(shares).Check(summary, shares, listConflicts(crowd)); err != nil || !summary.Crowded() {
		t.Fatalf("the summary of %d bytes is wrong: %v", len(summary), err)
	}
}

// randomRun stores a few commits with headers, which may be copies.
func (s Merger) randomRun(g *model.Generator, writer byte, time int64, parent history.Root) history.Part {
	first := history.Commit{Time: time, Header: history.Header{Kind: history.Edit, Exact: g.Rand.IntN(4) > 0}}
	first.Hides = first.Exact && g.Rand.IntN(3) > 0
	if g.Rand.IntN(4) == 0 {
		first.Original = g.Origins[g.Rand.IntN(len(g.Origins))]
		first.Time, first.Stays = first.Original.Time, g.Rand.IntN(4) > 0
	}
	var commits [][]record.Edit
	for n := range 1 + g.Rand.Uint64N(3) {
		commits = append(commits, []record.Edit{must(g.Change(false).Edit(string(crowdedID)))})
		g.Origins = append(g.Origins, record.Dot{Time: first.Time, Writer: writerOf(writer), Seq: n + 1})
	}
	return s.run(writer, first, parent, commits...)
}

func randomEdits(random *rand.Rand) (lines []string) {
	for range 1 + random.IntN(3) {
		field := fmt.Sprintf(`"%c":%d`, 'x'+random.IntN(3), random.IntN(2))
		lines = append(lines, []string{
			`{"op":"put","doc":{"occurrenceID":"a","eventDate":"2020",` + field + `}}`,
			`{"op":"patch","id":"a","set":{` + field + `}}`,
			`{"op":"patch","id":"a","set":{` + field + `},"unset":["eventDate"]}`,
			`{"op":"delete","id":"a"}`,
			`{"occurrenceID":"a",` + field + `}`,
		}[random.IntN(5)])
	}
	return lines
}
