//go:build linux

package main

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// upgrade takes a fleet that an older build founded to the build under test, a few peers at a
// time and under traffic. Builds that can't work together may refuse to, so while they are mixed
// any call may fail. But no answer may be wrong, and no commit, tag or kept record may be lost.
func (b *blow) upgrade() {
	b.sleep(3 * time.Second)
	stations, boats := b.draw(fleet.Station), b.draw(fleet.Boat)
	early, late := boats[0], boats[1]
	resume := b.calm()
	for _, m := range []*machine{stations[0], stations[1], early, late} {
		b.traffic.Put(m.client, undisturbed) // so that each tags a root of its own
		b.traffic.Tag(m.client)
	}
	resume()
	older := b.version(late)

	// One new station and one new boat among old ones, and then the reverse.
	for _, group := range [][]*machine{{stations[0], early}, slices.Concat(stations[2:], boats[2:])} {
		for _, m := range group {
			b.upgradePeer(m)
		}
		for _, boat := range []*machine{early, late} {
			b.traffic.CallAcross(boat.client, stations[0].client, stations[1].client, early.client, late.client)
		}
		b.traffic.Collect()
	}
	b.upgradePeer(stations[1])
	b.portCalls("every station has been upgraded", late)
	b.traffic.CallAcross(late.client, stations[0].client, early.client)
	newer := b.version(early)
	if older.Protocol >= max(newer.OldestProtocol, 1) {
		b.traffic.PortCall(late.client, "stations take calls from boats of its protocol")
	} else if newer.Protocol > 0 {
		b.traffic.MustNot(late.client, "its build is too old", "sync", "--json", "--peer="+stations[0].server.Listen)
	}
	b.outlastRetention()
	b.upgradePeer(late)
	b.upgraded = true
	b.calm()()
	b.outlastRetention()
	b.traffic.ReadTagged()

	b.fault = "downgrade"
	b.tryOlder(stations[0], newer.Folder > older.Folder)
	defer b.traffic.Hold()() // or the boat's client might release what it keeps
	b.traffic.Deliver()
	kept := b.traffic.KeepHot(late.client)
	if b.tryOlder(late, newer.Folder > older.Folder); kept && !b.plain {
		late.port.Cut(true)
		defer late.port.Cut(false)
		b.traffic.WorkOffline(late.client)
	}
}

func (b *blow) version(m *machine) history.Version {
	return b.traffic.Must(m.client, "a peer can always tell its status", "status", "--json").Report().Version
}

// outlastRetention has the stations collect all roots that nothing protects.
func (b *blow) outlastRetention() {
	if b.traffic.Forgetful {
		b.sleep(b.retention() + time.Second)
	}
	b.traffic.Collect()
}

// upgradePeer stops a peer, or half the time kills it, and starts the new build on its folder.
// The old build first makes commits there that nobody else has heard of, and a tag.
func (b *blow) upgradePeer(m *machine) {
	defer b.traffic.Alone(m.client)()
	b.note("%s", m.name)
	if b.dice.IntN(2) == 0 {
		b.must(m.server.Stop())
	}
	b.must(m.server.Kill())
	m.client.Close()
	m.open()
	b.traffic.Put(m.client, "")
	b.traffic.Batch(m.client)
	before := b.traffic.Try(m.client, traffic.Patient, "status", "--json").Report()
	b.traffic.Try(m.client, traffic.Brief, "tag", "before-upgrade", before.Root)
	before = b.traffic.Must(m.client, "a peer can always tell its status", "status", "--json").Report()

	m.server.Binary = b.binary
	m.client.UseOlder("")
	after := b.traffic.Must(m.client, "every build opens the folders of older ones", "status", "--json").Report()
	if after.Pending != before.Pending || !maps.Equal(after.Tags, before.Tags) || len(after.Kept) != len(before.Kept) {
		b.history.Note(history.Changed, "%s had %d pending commits, %d kept queries and the tags %v, and once upgraded %d, %d and %v",
			m.name, before.Pending, len(before.Kept), before.Tags, after.Pending, len(after.Kept), after.Tags)
	}
	b.start(m)
}

// tryOlder runs the older build's commands on an upgraded folder, first while it is being served.
// If the folder is of a later version, each must fail and leave every file as it was.
func (b *blow) tryOlder(m *machine, tooNew bool) {
	b.note("%s", m.name)
	old := &traffic.Peer{Dir: m.client.Dir, Within: m.client.Within, Env: m.client.Env}
	old.UseOlder(b.older)
	old.Open(m.client.Disk())
	for _, call := range b.traffic.Commands(m.client) {
		b.traffic.Make(old, call)
	}
	b.must(m.server.Stop())
	m.client.Close()
	before := b.digests(m)
	for _, call := range b.traffic.Commands(m.client) {
		if tooNew {
			call.MustNot = "the folder is of a later version than the build"
		}
		b.traffic.Make(old, call)
	}
	if tooNew && !maps.Equal(before, b.digests(m)) {
		b.history.Note(history.Changed, "the older build changed the folder of %s, which is of a later version", m.name)
	}
	b.start(m)
}

// digests returns a digest of each file in a machine's folder.
func (b *blow) digests(m *machine) map[string]string {
	digests := map[string]string{}
	b.must(filepath.WalkDir(m.disk.folder(), func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && entry.Type().IsRegular() {
			data, err = os.ReadFile(path)
			digests[path] = fmt.Sprint(sha256.Sum256(data))
		}
		return err
	}))
	return digests
}
