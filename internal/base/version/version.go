// Package version numbers everything that builds of different ages share: the
// folder, and the protocols. docs/upgrading.md says what each promises, and how
// to raise one. The tests fail if one of them changes and its number doesn't.
//
// Each current version has a line here, with the day on which it was raised and what a reader must know of it.
// CHANGELOG.md has the upgrade steps, and package migrate what earlier folders lack.
//
//	2027-01-10  folder 12    Receipts have the packs' sizes. Witnesses note whose word they lack. The atlas key may vouch.
//	2027-01-10  protocol 16  A box selects the leaves of its margin too, and a species those of every spelling. Parcels come in any order.
//	2027-01-10  shore 16     Stations tell each other how busy they are, and send rows in another form.
//	2027-01-10  socket 16    A revert can be previewed. A history is streamed.
package version

import (
	"fmt"
	"runtime/debug"
)

const (
	// Folder is the version of the folders that this build writes. It opens all earlier ones too.
	Folder = 12
	// Protocol is the version of the calls that boats and readers make and answer.
	Protocol = 16
	// OldestProtocol is the oldest that this build still speaks. Boats are away for months, so it is raised only if older
	// ones would give wrong answers: those before protocol 16 would select other leaves for a species.
	OldestProtocol = 16
	// Shore is the version of the calls between stations, who must all have the same.
	Shore = 16
	// Socket is the version of the calls from a command to the peer that serves its folder, which must have the same.
	Socket = 16
)

// build is set by the linker; see the Makefile.
var build string

// Info is what a peer says of its versions. The zero value stands for a build from before there were any.
type Info struct {
	Build          string `json:"build"` // only for people to read
	Folder         int    `json:"folder"`
	Protocol       int    `json:"protocol"`
	OldestProtocol int    `json:"oldest_protocol"`
	Shore          int    `json:"shore"`
}

// Current describes this build.
func Current() Info {
	v := Info{Build: build, Folder: Folder, Protocol: Protocol, OldestProtocol: OldestProtocol, Shore: Shore}
	if v.Build == "" {
		v.Build = "unknown"
		if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
			v.Build = info.Main.Version
		}
	}
	return v
}

func (v Info) String() string {
	if v.Protocol == 0 {
		return "a build from before protocol 1"
	}
	return fmt.Sprintf("%s (folder %d, protocol %d, shore %d)", v.Build, v.Folder, v.Protocol, v.Shore)
}

// Check says why a peer of version v can't work with another, and what to do
// about it, or returns nil. Both ends come to the same verdict.
func (v Info) Check(other Info, bothStations bool) error {
	var advice string
	switch {
	case other.Protocol < v.OldestProtocol:
		advice = "upgrade tidewater there"
	case v.Protocol < other.OldestProtocol:
		advice = "upgrade tidewater here"
	case bothStations && other.Shore < v.Shore:
		advice = "stations must have the same shore version, so upgrade that one"
	case bothStations && other.Shore > v.Shore:
		advice = "stations must have the same shore version, so upgrade this one"
	default:
		return nil
	}
	return &Mismatch{Ours: v, Theirs: other, advice: advice}
}

// A Mismatch is the error of two peers that can't work together.
type Mismatch struct {
	Ours, Theirs Info
	advice       string
}

func (m *Mismatch) Error() string {
	return fmt.Sprintf("it runs %s, and this peer runs %s: %s; nothing was exchanged, and pending commits are kept", m.Theirs, m.Ours, m.advice)
}
