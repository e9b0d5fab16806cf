# Notes were written that could not be read back

Covers `latin1-message-bricks-folder`, `latin1-keep-stops-all-queries`, `latin1-credit-stops-all-exports`,
`text-that-is-not-utf8-poisons-peers` and `long-lists-make-notes-unreadable`.

**How it showed.** A commit message in Latin-1 locked a folder for good. Such a text in a kept query, a credit, a claim or a shared tag
stopped queries, exports or collection, or let a shared tag move. So did a list of over 131,072 tips, which any boat could send.

**Cause.** The encoder of notes writes any bytes as text, and lists of any length. Their decoder kept the library's defaults, which refuse both.
One such note also ended a scan, and so hid all that came after it.

**Fix.**
- The decoder takes whatever the encoder writes, so stuck folders open again. What other peers wrote (recipes, lists of pins) is bounded as on a link.
- A scan goes on past a note that can't be read, and then ends with `ErrUnreadableNote`. Credits, addresses, reads and the inbox's deliveries
  carry on without it. Whatever lets go of data, or says that all is safe, still fails. `release` removes kept queries without reading them.
- A station refuses such a name for a shared tag, and signs none while it can't read its directory.

**Tests.** `TestEveryNoteAndMessageReadsBack` in `internal/version` finds every type in the source, and fills it with bad text, and each list of a note in turn with 131,073 elements.
`TestAFolderOpensWithTextThatIsNotUTF8` and `TestAnUnreadableNoteStopsNoScanAndLetsNothingBeDropped` in `internal/atlas`.

**Cost.** None in speed. No bytes change, but earlier builds can't read such notes, which is one reason for folder 2.

## Long lists, tried again
A call on a root that names 131,073 writers had a station look for each on its shelf, which could not be stopped, so closing it took minutes. That search now ends with its
context (`TestTheSearchForTheCommitsOfCountlessWritersCanBeStopped` in `internal/atlas`). It takes a core for as long as it is tried. That is load from a writer, which [the threat model](../../docs/threats.md) leaves to revoking it.

The first test of `long-lists-make-notes-unreadable` waits to hear "handed over" of a call whose base has commits that are not ashore. A station rightly no longer says that.
So that reproduction can't finish its set-up. `TestACommitWithVeryManyTipsLeavesEveryInboxReadable` in `internal/attack` is the same test, but waits for the notice that the commit waits.
It fails at `d609c87` as the reproduction did, and passes now. The reproduction's other two tests pass as they are.

## Attempts to break it
A folder that `d609c87` had locked with a Latin-1 message opened with all its commits, and synced.

A kept query that can't be decoded stops `gc`, and keeps `sync` from moving the head once it has handed over. That stays, as the area would otherwise be dropped in silence. The error names the way out, `release`.

## A head that can't be decoded
Only a bug in a build can write one, as damage fails the checksum. It stopped the opening, and an empty head would have given wrong answers.

The head is now made again (`atlas/rehead.go`). Its base is the latest listed root of the shore. The shelved commits beyond that join it as they would after a swap, or are carried, and the journal's come on top.
A station takes only its own. The old note is kept under `unreadable/`, which folder 3 adds, and `status` and `sync` report it as a loss.
The new head may have other boats' commits that the old one had only read.

With junk in each note of a boat in turn, two more held up its commits: that of a pending run, and that of its base. `repair` now lists the base again.
It takes such a run off the shelf, and then fetches it or gives it up like any that is lost.

**Tests.** `TestRepairFreesABoatFromAnUnreadableNoteOfARunOrItsBase` and `TestAHeadThatCannotBeDecodedIsMadeAgain` in `internal/atlas`. `TestNoOneUnreadableNoteStopsTheOpening` puts junk in each note of a boat and a station in turn.
