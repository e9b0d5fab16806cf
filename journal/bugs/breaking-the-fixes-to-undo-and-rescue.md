# An attempt to break the fixes to undo and rescue

[The attempt before](breaking-import-undo-and-repair.md) made four fixes that nobody else had seen, and left five things open. This one tried those fixes on real processes, and went through the five.

## Found and fixed
| Steps | Got | Now | Test |
|---|---|---|---|
| Import at sea, undo, and ask for `history` in port before the sync | Neither commit was listed, **with exit 0**. A new id had "no such record" | Both are listed | `TestHistory_ListsAWithdrawnRowBeforeAndAfterItSettles` |
| The same after the sync | The undoing was shown as a delete, even where another's record showed again | It is marked `withdrawn`, and the command and the page say what it did | The same |
| Sync after many imports | The ledger read a note for each | It reads none, unless the sync has an import of this member's, or the undoing of one | `TestCatchUp_WithNoNewImportReadsNoEarlierOne` |

**The history.** A boat reads a withdrawn row as if neither commit had edited it, so that it needs nothing from the shore. A history follows the dots of a state, and that one has neither commit's.
It now takes the whole state where that is aboard, as it is once the first read has succeeded. Reading only whole states would have failed at sea for every pending import, whose history starts with what is aboard.
The edit stays a delete in JSON, as programs take a history's edits for lines that `commit` reads. Whether a record showed again would take one more read of an old root, which may be collected.

**The notes.** They are needed only to tell how far a marked writer has been indexed, so they are read once such a writer has changed. A damaged note is therefore found by the next import, and not by the next sync,
as damage to the ledger's tree always was. At sea that import exits 3, and the next sync rebuilds the ledger.

**A rescue needs what a sync needs.** With one of two stations down it exits 3, and told a member who was in port to commit the file in port. The message now names the condition.

## What held
- **Withdrawn marks.** 30 random histories had two voyages each, of three boats and up to two copied folders: imports, reverts and patches at sea, of a crowded record, a plain one and a new one.
  They made 156 withdrawals and 153 rescue files, which boats or the station committed in any order among the syncs. Each boat's `query` and `conflicts` were the same at its head as at that head's `merge`, all got one root, and `verify --commits` passed.
  Another 13 histories ended early, as my script took the refusal of another member's id for a failure. A copied folder starts a new writer, so none of these had a fork.
- **A rescue** on a boat that keeps an area, serves with `--sync manual`, has pending patches and is 3,000 records behind: its area was whole at sea, after `gc` too. So was that of a second boat, which skipped the whole file.
  An only station rescues whether it serves or not. A lost base is refused without `--root`, and with it the commits settle.
- **A copy's `repair`,** with a run and its spare zeroed after the original had sent it, exits 3 at sea. In port it fetches the run, and a later delete stands.
- **An edit of a row that was imported at sea** is refused there. In port its undoing brings back the other member's hidden value as a conflict, and undoing the import then shows that member's record.

## Still open
- **An import reads every note,** to know which of them the head holds and which the new commit has seen. So does the sync that settles it. Reading notes by number would mend the first only. The second needs a stored
  summary for each writer, and a folder may have a writer for each import.
  This has [since been fixed](../import-ledger.md#reading-only-the-notes-that-matter).
- **A copy replays a damaged journal as it opens.** It takes damage at one place in both of the journal's files, and an original that has sent the lost commit. To wait, as `repair` does, the folder would have to open with the intact
  commits set aside, or not open at all. The first is the state that replay did away with, and the second would stop a boat at sea for good. The loss is reported, in either folder.
  This has [since been fixed](../journal-gaps.md): the folder replays at once, and its first sync takes the originals in place of the copies.
- **A revert lists 1,000 of the records that it left.** Its answer is one message, and a million ids of any length don't fit the bound on memory. Listing all takes a stream, on the socket and over HTTP.

A field that comes back unlisted, after `--give-up` or two rescues, is among the [proved limits](../proved-limits.md#commits-and-tags).

## A try at the copy's journal, not kept
The idea was to open in the state that a lost run leaves, which `repair` already handles. The journal is replayed, but the head and the copies' parents also name the last lost commit.
Its hash is lost with it, so they name a made-up one. The prototype ran on peers in memory that had lost their first 13 commits. The folder opened and took a commit, its commits could not be sent, and `repair` refused. But:

| Settled of the original's commits | Moving to the shore's root | After `--give-up`, the only way on |
|---|---|---|
| None | Works | The delete stands |
| The first, as in the test | Fails for lack of commits 2 to 13 | **The record is back** |
| All but the delete | Fails: "holds another branch" | **The record is back** |
| All | Fails: "holds another branch" | The delete stands |

No peer can supply a made-up hash, so `repair` refused even where the station had every commit. The copy was stopped in all four cases, and saved in none.

A fix has to keep the intact entries uncopied until `repair` has fetched the lost commits by writer and number. Their run gives the nonce and the hash from which the later ones can be rebuilt as they were.
Copies would not do, as they would bring back what the original deletes afterwards. That takes a stored place for the entries, a rule for reads and commits in the meantime, and a way to ask for a commit without its hash.
The test would have to change too. Only the first of its lost commits is ashore, so a copy that waits sends no delete, and the station still shows the record. The original must send the rest first.
