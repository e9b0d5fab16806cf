//go:build linux

package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// A copied folder is sure to write as a new writer, as the note that lets a writer continue is
// in volatile storage. These faults copy the note too, as a snapshot of a running machine does.
// A run's peers share that storage, so a note is copied by putting it back once it has been used.

// A memo is a peer's volatile note: a file named after its writer and its last commit.
type memo struct {
	path    string
	content []byte
}

func findMemo(commit string) (m memo, err error) {
	paths, _ := filepath.Glob(filepath.Join(volatile(), "*-"+commit)) // the pattern is good
	if len(paths) != 1 {
		return m, fmt.Errorf("%s has %d notes of commit %q; if notes have changed, so must clones.go", volatile(), len(paths), commit)
	}
	m.path = paths[0]
	m.content, err = os.ReadFile(m.path)
	return m, err
}

// restore puts the note back. A peer deletes notes that are weeks old, and a clock that we have
// set forward doesn't date files, so the note is dated beyond any clock.
func (m memo) restore() error {
	date := time.Now().Add(farthestClock)
	return errors.Join(os.WriteFile(m.path, m.content, 0o600), os.Chtimes(m.path, date, date))
}

func (m memo) writer() string {
	writer, _, _ := strings.Cut(filepath.Base(m.path), "-")
	return writer
}

// commitAlone commits on a peer that isn't being served, and so can't hear of its other self.
func (b *blow) commitAlone(m *machine) (root string, note memo) {
	m.open()
	call := b.traffic.Clash(m.client)
	m.client.Close()
	root = call.Report().Root
	note, err := findMemo(root)
	b.must(errors.Join(call.Err(), err))
	return root, note
}

// resume puts a note back beside a copy of the folder that it was for, and commits there.
func (b *blow) resume(m *machine, note memo) (root string) {
	b.must(note.restore())
	root, next := b.commitAlone(m)
	if next.writer() != note.writer() {
		b.abort(fmt.Errorf("%s has the note of writer %s, but wrote as %s: no writer forked", m.name, note.writer(), next.writer()))
	}
	return root
}

// rewind takes a machine back to a snapshot, after what it wrote since may have reached others.
func (b *blow) rewind() {
	m, snapshot := b.victim, b.victim.disk.mount+".snapshot"
	release := b.traffic.Alone(m.client)
	b.crash(m)
	_, note := b.commitAlone(m)
	b.must(command("cp", "-a", m.disk.folder(), snapshot))
	b.resume(m, note)
	b.start(m)
	release()
	stop := b.traffic.Burst(m.client)
	b.sleep(between(b.dice, 50, 1500))
	b.note("%s", m.name)
	b.crash(m)
	stop()
	defer b.traffic.Alone(m.client)()
	b.must(errors.Join(m.disk.restore(snapshot), os.RemoveAll(snapshot)))
	m.losses++
	b.resume(m, note)
	b.start(m)
}

// A fork is two boats that go on as one writer, and the first commit of each that the other lacks.
type fork struct {
	boats [2]*machine
	roots []string
}

// fork clones a boat. apart runs before either copy can reach anyone.
func (b *blow) fork(apart func(twin *machine)) fork {
	original, twin := b.draw(fleet.Boat)[0], b.newMachine(fleet.Boat, "")
	defer b.traffic.Alone(original.client)()
	b.note("%s as %s", original.name, twin.name)
	b.crash(original)
	_, note := b.commitAlone(original)
	b.must(twin.disk.restore(original.disk.folder()))
	twin.open()
	b.machines = append(b.machines, twin)
	b.traffic.Add(twin.client)
	f := fork{[2]*machine{original, twin}, []string{b.resume(original, note), b.resume(twin, note)}}
	apart(twin)
	b.start(original)
	b.start(twin)
	b.traffic.Drive(twin.client)
	return f
}

// clone lets both copies sail on, through a round of other faults.
func (b *blow) clone() {
	f := b.fork(func(*machine) {})
	b.meanwhile()
	b.reunite(f)
}

// cloneSplit has each history settled on its own side of a partition, which then heals.
func (b *blow) cloneSplit() {
	resume, station := b.calm(), b.coordinatorFirst()[0]
	var heal func()
	f := b.fork(func(twin *machine) {
		inside := b.site(station)
		inside[twin.addr] = true
		heal = b.part(inside)
	})
	resume()
	var wg sync.WaitGroup
	var settled [2]string
	for i, args := range [][]string{{"sync", "--json"}, {"sync", "--json", "--peer=" + station.server.Listen}} {
		wg.Go(func() {
			b.traffic.Put(f.boats[i].client, "")
			settled[i] = b.traffic.Try(f.boats[i].client, 10*traffic.Brief, args...).Report().Root
		})
	}
	wg.Wait()
	heal()
	if settled[0] != "" && settled[1] != "" {
		f.roots = append(f.roots, settled[:]...)
	}
	b.reunite(f)
}

// reunite has both copies sync, and then three peers merge the two histories, pair by pair.
func (b *blow) reunite(f fork) {
	const why = "a boat has only been cloned"
	b.portCalls(why)
	var wg sync.WaitGroup
	for i, m := range append(f.boats[:], b.draw(fleet.Station)[0]) {
		for pair := 0; pair < len(f.roots); pair += 2 {
			wg.Go(func() { b.traffic.Merge(m.client, why, f.roots[pair+i%2], f.roots[pair+1-i%2]) })
		}
	}
	wg.Wait()
}

// site returns the stations in the same site as one.
func (b *blow) site(station *machine) map[netip.Addr]bool {
	inside := map[netip.Addr]bool{}
	for _, m := range b.draw(fleet.Station) {
		inside[m.addr] = m.server.Site == station.server.Site
	}
	return inside
}
