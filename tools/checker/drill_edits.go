//go:build linux

package main

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// This file has the drills of a boat's commands.

func record(id, members string) string { return fmt.Sprintf(`{"occurrenceID":%q,%s}`, id, members) }

func (x *exercise) edit(m *machine, args ...string) (root string) {
	return x.wrote(x.do(m, done(6, "the edit is good"), append(args, "--json")...))
}

// wrote returns the root that a command has printed.
func (x *exercise) wrote(c *history.Call) (root string) {
	x.printed[c.Report().Root]++
	return c.Report().Root
}

func (x *exercise) upload(m *machine, rows []string, flags ...string) (root string) {
	return x.wrote(x.feed(m, done(33, "the file is good"), rows, append([]string{"import", "-", "--json"}, flags...)...))
}

// shows demands all the records under "e/" at a peer's head.
func (x *exercise) shows(m *machine, promise int, why string, docs ...string) {
	x.do(m, prints(promise, why, docs...), "query", "--id-from=e/", "--id-to=e0")
}

// text gives bytes that are not UTF-8 to all that saves text. Each may be refused, but must do no harm.
func (x *exercise) text() {
	const latin1 = "Bj\xf8rn\xf8ya"
	either := exits(6, "the text is either taken or bad input", 0, 2)
	root := x.remember(x.settle(x.a))
	for _, args := range [][]string{
		{"keep", "--json", "--species=" + latin1}, {"keep", "--json", "--id-from=d/", "--id-to=d/\xff"}, {"tag", latin1, root}, {"tag", "--share", "a" + latin1, root},
	} {
		x.do(x.a, either, args...)
	}
	x.do(x.a, done(61, "the name is free"), "tag", "--share", x.remember("paper"), root)
	x.do(x.machines[0], either, "name", x.b.id, latin1)
	var saved []string
	for i, args := range [][]string{{"put", "-", "-m=" + latin1}, {"import", "-", "--json", "--title=" + latin1, "--licence=" + latin1}} {
		if doc := record(fmt.Sprint("e/", i), `"n":1`); x.feed(x.b, either, []string{doc}, args...).Exit == 0 {
			saved = append(saved, doc)
		}
	}
	for range 2 {
		x.kill(append(x.draw(fleet.Station), x.a, x.b)...)()
		x.shows(x.b, 1, "those writes returned roots", saved...)
		x.settle(x.b)
		x.settle(x.a)
		for _, m := range []*machine{x.a, x.b, x.machines[0]} {
			for _, args := range [][]string{{"export", "-", "--format=geojson", "--id-from=e/"}, {"log"}, {"members"}, {"tag"}, {"gc"}} {
				x.do(m, done(17, "some text was only not UTF-8"), args...)
			}
		}
	}
	x.do(x.a, done(75, "the queries are kept"), "release", "--all")
}

func (x *exercise) imports() {
	x.unrest()
	file := []string{record("e/a", `"n":1`), record("e/b", `"n":2`), record("e/c", `"n":3`)}
	x.upload(x.a, file)
	x.settle(x.a)
	x.settle(x.b)
	x.edit(x.a, "patch", "e/a", "sex=f")
	x.edit(x.b, "patch", "e/b", "n=20")
	x.edit(x.b, "delete", "e/c")
	x.settle(x.b)
	x.settle(x.a)
	x.isNewest(x.a, x.upload(x.a, file))
	x.shows(x.a, 33, "the same file again changes nothing", record("e/a", `"n":1,"sex":"f"`), record("e/b", `"n":20`))

	file[0], file[1] = record("e/a", `"n":5`), record("e/b", `"n":6`)
	x.upload(x.a, file, "--dry-run")
	x.shows(x.a, 33, "a dry run writes nothing", record("e/a", `"n":1,"sex":"f"`), record("e/b", `"n":20`))
	x.upload(x.a, file)
	x.settle(x.a)
	x.do(x.a, prints(5, "a corrected file replaces only the earlier import", `e/a sex "f" null`, "e/b n 20 6"), "conflicts")

	x.settle(x.b)
	other := []string{record("e/a", `"n":7`), record("e/b", `"n":8`), record("e/c", `"n":9`)}
	x.feed(x.b, exits(33, "the ids are another member's", 2), other, "import", "-", "--json")
	x.edit(x.b, "put", record("e/d", `"n":0`))
	x.upload(x.b, other, "--replace")
	x.settle(x.b)
	x.shows(x.b, 33, "--replace makes records as they are in the file", append(other, record("e/d", `"n":0`))...)
	x.do(x.b, prints(33, "--replace leaves no conflicts"), "conflicts")
}

// isNewest demands that a command has made a commit, and printed that commit's root, which no other command has.
func (x *exercise) isNewest(m *machine, root string) string {
	const why = "every import and revert makes a commit, and prints its root"
	log := x.do(m, done(93, why), "log", "--json", "--limit=1", "--root="+root).Report().Commits
	if x.ctx.Err() == nil && (len(log) != 1 || log[0].Root != root || x.printed[root] > 1) {
		x.abort(fmt.Errorf("%s, but %s was printed %d times, and its log starts with %v", why, root, x.printed[root], log))
	}
	return root
}

func (x *exercise) undo(m *machine, root string) (undone string) {
	return x.isNewest(m, x.wrote(x.do(m, done(59, "the root is that of one command"), "revert", root, "--json")))
}

func (x *exercise) reverts() {
	x.unrest()
	file := []string{record("e/a", `"n":1`), record("e/b", `"n":2`)}
	x.upload(x.a, file)
	x.settle(x.a)
	x.undo(x.a, x.edit(x.a, "patch", "e/a", "n=300"))
	x.shows(x.a, 59, "the patch was undone", file...)
	x.edit(x.a, "patch", "e/a", "n=30")
	nothing := x.isNewest(x.a, x.upload(x.a, file))
	docs := []string{record("e/a", `"n":30`), file[1]}
	x.shows(x.a, 33, "the same file again changes nothing", docs...)
	x.do(x.a, exits(59, "the root of a sync is no command's", 2), "revert", x.settle(x.a))
	x.settle(x.b)
	for _, m := range []*machine{x.a, x.b} {
		x.undo(m, x.undo(m, nothing))
		x.shows(m, 93, "undoing an import that wrote nothing undoes nothing, and nor does undoing that", docs...)
	}

	patch := x.edit(x.a, "patch", "e/b", "n=4", "m=4")
	x.settle(x.a)
	x.settle(x.b)
	x.edit(x.b, "patch", "e/b", "m=5")
	x.undo(x.b, patch)
	docs[1] = record("e/b", `"n":2,"m":5`)
	x.shows(x.b, 59, "what was written since is left alone", docs...)

	wrong := []string{record("e/x", `"n":1`), record("e/y", `"n":1`)}
	root := x.upload(x.b, wrong)
	x.settle(x.b)
	undone := x.undo(x.b, root)
	x.shows(x.b, 59, "the import was undone", docs...)
	redone := x.undo(x.b, undone)
	x.shows(x.b, 59, "the revert was undone", slices.Concat(docs, wrong)...)
	x.undo(x.b, redone)
	x.upload(x.b, wrong)
	x.settle(x.b)
	x.shows(x.b, 93, "an import that was undone can be made again", slices.Concat(docs, wrong)...)

	x.settle(x.a)
	x.edit(x.a, "patch", "e/x", "n=2")
	x.edit(x.b, "patch", "e/x", "n=3")
	x.settle(x.b)
	x.settle(x.a)
	x.undo(x.a, x.edit(x.a, "patch", "e/x", "n=4"))
	x.do(x.a, prints(59, "the patch that ended the conflict was undone", "e/x n 2 3"), "conflicts")

	was := maps.Clone(x.ledger)
	slip := x.write(x.a, 0, ledgerRecords)
	x.settle(x.a)
	x.settle(x.b)
	x.undo(x.b, slip)
	x.ledger = was
	x.settle(x.b)
	x.read(x.b, 59, "another member's large commit was undone")
}

// revertsAtSea undoes an import of new rows without a link. One of them has the id of a record that the boat has never seen.
func (x *exercise) revertsAtSea() {
	row := func(id string, n int) string {
		return record(id, fmt.Sprintf(`"scientificName":"Mola mola","n":%d`, n))
	}
	theirs := record("e/b", `"n":0`)
	x.upload(x.b, []string{row("e/a", 1)})
	x.settle(x.b)
	x.edit(x.a, "put", theirs)
	x.settle(x.a)
	x.settle(x.b)
	x.do(x.b, done(75, undisturbed), "keep", "--json", "--species=Mola mola")
	kept := func(why string, docs ...string) { x.do(x.b, prints(59, why, docs...), "query", "--species=Mola mola") }

	heal := x.cut(x.b)
	file := []string{row("e/a", 2), row("e/b", 2), row("e/c", 2)}
	for range 2 {
		root := x.within(traffic.Brief, x.b, done(33, "an import needs no link"), file, "import", "-", "--json").Report().Root
		kept("the rows were imported", file...)
		x.within(traffic.Brief, x.b, done(59, "each row is new, or its record is kept"), nil, "revert", root)
		x.do(x.b, done(60, "pending needs no link"), "pending")
		x.do(x.b, done(75, "gc needs no link"), "gc")
		x.kill(x.b)()
		kept("the import was undone", row("e/a", 1))
	}
	heal()
	x.settle(x.b)
	x.shows(x.b, 59, "the imports were undone at sea", row("e/a", 1), theirs)
	x.do(x.b, prints(59, "the imports were undone at sea"), "conflicts")
}

func (x *exercise) resolves() {
	third := x.visitor(fleet.Boat)
	x.unrest()
	list := func(length, weight, age int) string {
		return fmt.Sprintf(`[{"measurementType":"length","measurementValue":%d},{"measurementType":"weight","measurementValue":%d},{"measurementType":"age","measurementValue":%d}]`, length, weight, age)
	}
	x.edit(x.a, "put", record("e/a", `"n":0`))
	x.edit(x.a, "put", record("e/b", `"measurements":`+list(40, 900, 2)))
	for i, m := range []*machine{x.a, x.b, third} {
		x.settle(m)
		x.edit(m, "patch", "e/a", fmt.Sprint("n=", i+1))
		if m == x.a {
			x.edit(m, "patch", "e/b", "measurements="+list(41, 900, 2))
			x.edit(m, "patch", "e/b", "measurements="+list(41, 900, 3))
		} else if m == x.b {
			x.edit(m, "patch", "e/b", "measurements="+list(40, 940, 2))
			x.edit(m, "patch", "e/b", "measurements="+list(40, 950, 2))
		}
	}
	x.settle(x.b)
	x.settle(x.a)
	x.do(x.a, done(92, "the edits changed different measurements"), "resolve", "e/b", "measurements", "--combine")
	x.do(x.a, prints(92, "--combine keeps every side's edits", record("e/b", `"measurements":`+list(41, 950, 3))), "get", "e/b")

	x.do(x.a, prints(5, "two boats wrote the field", "e/a n 1 2"), "conflicts")
	x.settle(third)
	x.settle(x.a)
	left := "e/a n 1 3"
	if x.do(x.a, exits(92, "a value has come since the conflict was shown", 0, 2), "resolve", "e/a", "n=1").Exit != 0 {
		left = "e/a n 1 2 3"
	}
	x.do(x.a, prints(92, "the third value was never shown", left), "conflicts")
	x.do(x.a, done(92, "all values have been shown"), "resolve", "e/a", "n=3")
	x.settle(x.a)
	x.do(x.a, prints(92, "the conflicts were resolved"), "conflicts")
}

// rescue brings ashore the edits of a revoked boat, some of which are in conflict aboard.
func (x *exercise) rescue() {
	x.edit(x.a, "put", record("e/a", `"n":0`))
	x.edit(x.a, "put", record("e/b", `"n":0`))
	x.settle(x.a)
	base := x.settle(x.b)
	x.edit(x.b, "patch", "e/a", "n=1", "--root="+base)
	x.edit(x.b, "patch", "e/a", "n=2", "--root="+base)
	x.edit(x.b, "patch", "e/b", "n=3")
	x.write(x.b, 0, 50)
	x.upload(x.b, []string{record("e/c", `"n":1,"m":1`), record("e/d", `"n":1`)})
	x.upload(x.b, []string{record("e/c", `"n":2`)})
	x.undo(x.b, x.edit(x.b, "delete", "e/d"))
	x.edit(x.a, "patch", "e/b", "n=4")
	x.settle(x.a)
	x.note("%s revoked", x.b.name)
	x.do(x.machines[0], done(26, "this peer holds the atlas key"), "revoke", x.b.id)
	edits := x.do(x.b, done(80, "the edits are aboard"), "pending", "--edits").Stdout
	x.discard(x.b)
	x.feed(x.a, exits(6, "the file is cut short", 2), edits[:max(len(edits)-1, 0)], "commit", "-", "--json", "--root="+base)
	x.feed(x.a, done(80, "pending printed the edits"), edits, "commit", "-", "--json", "--root="+base)
	x.settle(x.a)
	x.do(x.a, prints(80, "a rescue drops no value", "e/a n 1 2", "e/b n 3 4"), "conflicts")
	x.do(x.a, prints(80, "the import was corrected", record("e/c", `"n":2`)), "get", "e/c")

	x.edit(x.a, "patch", "e/d", "n=5")
	x.settle(x.a)
	second := x.visitor(fleet.Boat)
	x.settle(second)
	x.feed(second, done(80, "pending printed the edits"), edits, "commit", "-", "--json")
	x.settle(second)
	x.do(second, prints(80, "a second rescue brings nothing back", "e/a n 1 2", "e/b n 3 4"), "conflicts")
	x.read(second, 80, "the boat's large commit was rescued")
}

// lostCommit destroys a pending import on a boat's disk: first one of its copies, and then both.
func (x *exercise) lostCommit() {
	x.settle(x.b)
	shown := []string{}
	for round, both := range []bool{false, true} {
		id := func(name string) string { return fmt.Sprint("e/", round, name) }
		imported := record(id("b"), fmt.Sprintf(`"noise":"%x%x"`, x.dice.Uint64(), x.dice.Uint64()))
		x.upload(x.b, []string{imported})
		spares, _ := filepath.Glob(filepath.Join(x.b.disk.store(), "*.spare"))
		x.edit(x.b, "put", record(id("c"), `"n":1`))
		x.edit(x.b, "patch", id("c"), "n=2")
		back := x.kill(x.b)
		if err := x.b.disk.destroyRun(spares, both); err != nil {
			x.abort(err)
		}
		back()
		x.do(x.b, done(17, "the commit has a spare, or has never left the boat"), "repair")
		if !both {
			shown = append(shown, imported)
		}
		shown = append(shown, record(id("c"), `"n":2`))
		x.settle(x.b)
		x.shows(x.b, 1, "damage costs no commit that has a copy left", shown...)
	}
	x.do(x.b, prints(5, "the patch had seen the put"), "conflicts")
}

// olderRoot commits, in port and at sea, on roots from before the last sync.
func (x *exercise) olderRoot() {
	x.edit(x.a, "put", record("e/a", `"n":0,"m":0`))
	x.settle(x.a)
	x.do(x.b, done(75, undisturbed), "keep", "--json", "--id-from=d/0100", "--id-to=d/0200")
	old := x.settle(x.b)
	x.edit(x.a, "patch", "e/a", "m=1")
	x.edit(x.a, "put", record("e/b", `"n":1`))
	x.voyage(ledgerRecords)
	x.settle(x.b)
	var kept []string
	for i := 100; i < 200; i++ {
		kept = append(kept, x.ledger[fmt.Sprintf("d/%04d", i)])
	}
	x.edit(x.b, "patch", "e/a", "n=2", "--root="+old)
	heal := x.cut(x.b)
	x.do(x.b, done(76, "a put reads nothing"), "put", record("e/b", `"n":2`), "--root="+old)
	for range 2 {
		x.do(x.b, prints(75, "the records are kept", kept...), "query", "--id-from=d/0100", "--id-to=d/0200")
		x.do(x.b, done(60, "pending needs no link"), "pending")
		x.do(x.b, done(75, "gc needs no link"), "gc")
		x.kill(x.b)()
	}
	heal()
	x.settle(x.b)
	x.do(x.b, prints(5, "edits of different fields merge", record("e/a", `"n":2,"m":1`)), "get", "e/a")
	x.do(x.b, prints(5, "the puts were concurrent", "e/b n 1 2"), "conflicts")
}

// foreignParent does so on a root that was never the boat's own head.
func (x *exercise) foreignParent() {
	old := x.voyage(1)
	x.voyage(1)
	x.settle(x.b)
	x.edit(x.b, "put", record("e/a", `"n":1`), "--root="+old)
	defer x.cut(x.b)()
	x.do(x.b, done(76, "the boat has a pending commit on that root"), "put", record("e/b", `"n":1`), "--root="+old)
}

// failedWrite has each write of a boat's process fail for the length of one command.
func (x *exercise) failedWrite() {
	x.failAndRepeat("", func() (mend func()) {
		var was unix.Rlimit
		x.must(unix.Prlimit(x.a.server.PID, unix.RLIMIT_FSIZE, nil, &was))
		x.must(unix.Prlimit(x.a.server.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1, Max: was.Max}, nil))
		return func() { x.must(unix.Prlimit(x.a.server.PID, unix.RLIMIT_FSIZE, &was, nil)) }
	})
}

func (x *exercise) fullBoat() {
	x.failAndRepeat("full|space", func() (mend func()) { return x.fill(x.a, int64(x.dice.IntN(2)*x.dice.IntN(20_000))) })
}

func (x *exercise) fill(m *machine, spare int64) (mend func()) {
	free, err := m.disk.fill(spare)
	if x.must(err); err != nil {
		return func() {}
	}
	return func() { x.must(free()) }
}

// failAndRepeat gives boat a commands while its disk is broken, and each that failed again once it is mended.
func (x *exercise) failAndRepeat(says string, harm func() (mend func())) {
	twice := func(stdin []string, args ...string) {
		x.note("%s during %s", x.a.name, args[0])
		mend := harm()
		call := x.feed(x.a, history.Want{Promise: 46, Why: "only its disk fails", Exits: []int{0, 1}, Says: says}, stdin, args...)
		if mend(); call.Exit != 0 {
			x.history.Note(history.Count, "1 commands were repeated after a failed write")
			x.feed(x.a, done(108, "the disk works again"), stdin, args...)
		}
		x.read(x.a, 108, "that "+strings.Join(args, " ")+" exited 0")
	}
	x.read(x.a, 3, undisturbed)
	twice(x.rows(ledgerRecords, 200), "import", "-", "--json")
	twice(nil, "sync", "--json")
	twice(nil, "keep", "--json", "--id-from=d/", "--id-to=d0")
	twice(puts(x.rows(0, 3)), "commit", "-", "--json")
	twice(puts(x.rows(0, ledgerRecords)), "commit", "-", "--json")
	twice(nil, "sync", "--json")
	twice(nil, "tag", "--share", x.remember("paper"), x.settle(x.a))
	x.kill(x.a)()
	x.read(x.a, 1, "those writes returned roots")
}
