package tidewater

import (
	"fmt"
	"maps"

	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/version"
)

// A Version is a build's name, and the versions of its folders and protocols. docs/versions.md says which work together.
type Version = version.Info

// ThisVersion returns the version of this build.
func ThisVersion() Version { return version.Current() }

// upgrade brings a folder of an earlier version up to this build's. The caller has
// the folder's lock, so no earlier build is using it, and has written nothing yet.
func (p *Peer) upgrade(dir string) error {
	from := p.self.FolderVersion()
	if from == version.Folder {
		return nil
	}
	if err := p.self.MarkFolder(dir); err != nil {
		return fmt.Errorf("upgrade %s from version %d: %w", dir, from, err)
	}
	p.log.Warn("upgraded the folder; earlier builds can no longer open it", "folder", dir, "from", from, "to", version.Folder)
	return nil
}

// versionsKey holds what the stations ran when they were last met, for the status of a peer that isn't serving.
const versionsKey = "upkeep/versions"

// knownVersions returns what this peer, and each member that it has met, was last known to run.
func (p *Peer) knownVersions() map[member.ID]Version {
	known := map[member.ID]Version{}
	noted, _, _ := history.ReadNote[map[member.ID]Version](p.store, versionsKey) // it is only shown
	maps.Copy(known, noted)
	maps.Copy(known, p.node.Versions())
	known[p.self.ID()] = ThisVersion()
	return known
}

func (p *Peer) noteVersions() {
	known, roster := p.knownVersions(), p.book.Roster()
	maps.DeleteFunc(known, func(id member.ID, _ Version) bool { _, listed := roster.Station(id); return !listed })
	if noted, _, _ := history.ReadNote[map[member.ID]Version](p.store, versionsKey); !maps.Equal(noted, known) {
		p.note(versionsKey, known)
	}
}
