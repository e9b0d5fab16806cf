// Package version numbers everything that builds of different ages share: the
// folder, and the protocols. docs/versions.md says what each promises, and how
// to raise one. The tests fail if one of them changes and its number doesn't.
//
// The list of changes, oldest first:
//
//	2027-01-04  folder 0    Commit f704318, the oldest whose folders can be opened. It has no version mark.
//	2027-01-05  folder 1    The identity file starts with the folder's version.
//	2027-01-05  protocol 1  The first with a number. Certificates carry versions.
//	2027-01-05  shore 1     The first with a number.
//	2027-01-05  socket 2    Unknown and missing fields are refused.
//	2027-01-05  shore 2     Custodians fetch new segments after the vote, in place of being shipped them. Replays.
//	2027-01-05  protocol 2  Stations answer for the directory: names, shared tags and the list of members.
//	2027-01-05  socket 3    Pending records, revert, names, members and shared tags. Packed answers.
//	2027-01-05  folder 2    Notes hold any bytes, and lists of any length. The journal has a mirror, the store a receipt, and packs a
//	                        record for gaps. A boat keeps spare copies of commits. Imports have a writer of their own, and longer entries.
//	                        Notes of what a station owes and has heard, of ballots for shared tags, of conflicts shown, and of a lost base.
//	2027-01-05  protocol 3  A boat hands its commits over in as many calls as it takes. Answers say whether a station has caught up.
//	                        Notices carry the roster, steps of progress, and what the shore has lost. Requests say how long they can wait.
//	                        Protocol 1 is refused.
//	2027-01-05  shore 3     A station catches up with all that the shore keeps before it votes or answers. Heartbeats carry records, and
//	                        who is passed over. Asking what a station keeps and whether it stays, and telling of a new one. Plans by reference.
//	                        Gossip names its witnesses. Stations say whom they can't dial, and that a long message is still arriving.
//	2027-01-05  socket 4    A part of an answer is an error. A peer shows that it is alive. Lost commits. Revert and resolve check what they end.
//	2027-01-05  folder 3    Notes of commits that repair has copied, of parents, of conflicts shown to each user, of roots of commands that wrote
//	                        nothing, of each writer's last commit, of the store's place, and of tokens' holders and stations. A tag names the folder that made it.
//	                        A join that has not ended keeps its key, and a pack with a bad sector has a list of its unread parts.
//	2027-01-05  protocol 4  Asking for the holders of tokens and a signed list of stations, which swaps pass on. Telling of and asking about the roots
//	                        of commands that wrote nothing. A read of a collected root says that it is a last chance.
//	2027-01-05  shore 4     A witness says that it knows its disk to be old, and a custodian that its disk fails. A relay names its caller.
//	                        Witnesses keep the roots of commands that wrote nothing. Only most witnesses give a shared tag another root.
//	2027-01-05  socket 5    A call names its user.
//	2027-01-05  folder 4    Entries of the import log have the row before. Notes of how far that log has caught up, of forgotten lists of conflicts,
//	                        of the proof of a join, of shared tags that are yet to be checked, of the roots under a merged fork, and of when collections began to meet read errors.
//	2027-01-05  protocol 5  A join ends with a proof, which a boat shows to stations. Swaps pass on the roots of commands that wrote nothing.
//	2027-01-05  shore 5     An inventory compares the holders of tokens. A job may report that its own segment is wrong.
//	2027-01-05  socket 6    The status says whether the head is stale.
//	2027-01-06  folder 5    A store marks that a collection has spared what it could not read. A station's memo counts the roots of commands that wrote nothing.
//	                        A station notes whose such roots it could not take.
//	                        Entries of the import log tell apart the files and sheets whose ids start alike.
//	                        An entry of the import log lists the pending commits that showed its row.
//	                        Aliases of other peers' unions and merges. A note of the head on which the import log last changed.
//	                        An entry of that log may say that the folder has gone back since.
//	2027-01-06  protocol 6  The directory has messages that list those roots. Only stations send them.
//	                        The list of members says whether the asker has the station's names and roster.
//	                        A claim has aliases, and stations answer from them.
//	                        The answer to a claim lists the roots that no station knows.
//	2027-01-06  shore 6     A station catches up with those roots, and an inventory compares them. Their list has pages, and says whose the callee lacks.
//	                        Aliases are spread with claims, and handed on by a station that retires. An inventory has those too.
//	2027-01-06  socket 7    An import says which ids were made, its file's version and sheet, and whether it corrects another.
//	2027-01-08  folder 6    Commits have headers. The ledger takes the place of the import log.
//	2027-01-08  protocol 7  Commits have headers, and records have stamps and origins. All earlier protocols are refused.
//	2027-01-08  shore 7     Descriptions of runs say whether their commits are old, and what they are copies of.
//	2027-01-08  socket 8    Logs give each commit's kind. Every import and revert makes a commit.
package version

import (
	"fmt"
	"runtime/debug"
)

const (
	// Folder is the version of the folders that this build writes. It opens all earlier ones too.
	Folder = 6
	// Protocol is the version of the calls that boats and readers make and answer.
	Protocol = 7
	// OldestProtocol is the oldest that this build still speaks. Boats are away for months, so it is raised only if older ones
	// would give wrong answers: those before protocol 7 can't read commits with headers.
	OldestProtocol = 7
	// Shore is the version of the calls between stations, who must all have the same.
	Shore = 7
	// Socket is the version of the calls from a command to the peer that serves its folder, which must have the same.
	Socket = 8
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
