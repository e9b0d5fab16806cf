//go:build linux

package main

import (
	"errors"
	"path/filepath"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// This file has the drills of a boat's serving process.

// pausedBoat gives the commands that need no link. Paused stations excuse none of them. The pause of the boat's own
// process excuses only an exit 3 that says so, and after which nothing has changed.
func (x *exercise) pausedBoat() {
	file := "--to-file=" + filepath.Join(x.dir, "paused.commits")
	saved, refused := record("e/a", `"n":1`), record("e/b", `"n":1`)
	x.do(x.a, done(75, undisturbed), "keep", "--json", "--id-from=d/", "--id-to=e0")

	thaw := x.pause(x.draw(fleet.Station)...)
	x.do(x.a, done(76, "a put reads nothing"), "put", saved)
	x.do(x.a, done(60, "pending needs no link"), "pending")
	x.do(x.a, done(114, "a file needs no link"), "sync", "--json", file)
	x.read(x.a, 75, "the records are kept")
	thaw()

	thaw = x.pause(x.a)
	want := exits(74, "the boat was paused before the command began", 3)
	want.Says = "does not answer, and may be stopped"
	for _, args := range [][]string{{"pending"}, {"sync", "--json", file}, ledgerQuery(), {"put", refused}} {
		x.do(x.a, want, args...)
	}
	thaw()
	x.settle(x.a)
	x.shows(x.a, 108, "a write that exited 3 changes nothing", saved)
}

// idleBoat changes records that an automatic boat keeps. Any call on that boat could set off a sync, so the drill
// watches its disk. The first change may come with a sync that was due anyway, but only news can bring the second.
func (x *exercise) idleBoat() {
	idle := x.newMachine(fleet.Boat, "")
	idle.server.Manual = false
	x.join(idle)
	x.do(idle, done(75, undisturbed), "keep", "--json", "--id-from=d/", "--id-to=d0")
	defer x.rest()()
	var root string
	for range 2 {
		root = x.voyage(1)
		x.await(143, "an idle boat hears that a kept record has changed", func() bool { return idle.disk.names(root) })
	}
	x.await(143, "it moves its head", func() bool { return x.do(idle, done(78, undisturbed), "status", "--json").Report().Root == root })
	defer x.pause(x.draw(fleet.Station)...)()
	x.read(idle, 143, "the boat has synced by itself")
}

// await waits for something that is promised to happen.
func (x *exercise) await(promise int, what string, happened func() bool) {
	for end := time.Now().Add(traffic.Patient); x.ctx.Err() == nil && !happened(); x.sleep(300 * time.Millisecond) {
		if time.Now().After(end) {
			x.history.Note(history.Missed, "%d after %v it is still not true that %s", promise, traffic.Patient, what)
			x.abort(errors.New("stopped waiting until " + what))
		}
	}
}
