# Where an atlas's rules are kept

## The problem
Nothing could be required of a record, and a public copy needs rules that say what stays out. Three things are asked of them.
A boat must have them at sea, even if it keeps nothing. No member may weaken them, though any member can revert a commit.
And a port call must not get slower.

## Options
None of these was timed: the second point decided it.

| Option | At sea | After a revert | A port call with no new rules |
|---|---|---|---|
| A reserved entry of the tree, as the classification has | Its path must be fetched and pinned by every boat | The entry shows the lower serial. A publisher that never used the higher one can't know of it | Fetches that path again whenever a record beside it changes |
| One entry for each serial | The same | The entry is deleted, and only history has it | The same |
| A signed entry of the directory, as a member's name is | Spread by gossip | Not touched | Nothing, but it needs a new message, and is in no root or log |
| **A commit without edits, whose annex has them** | Noted in the folder by the sync that brings it | Not touched, as a revert only adds a commit | One lookup in the log, which is aboard |

The last was built. The commit's writer has a day of its own, as those of classifications and recomputes have, so the log
lists the candidates without a fetch. Any member can draw such a writer. So each annex is read once, and counts only if the
atlas key has signed it. The highest serial that a peer had ever met was in force there, whichever root was read.
[That was wrong after a restore](bugs/older-rules-come-back-after-a-restore.md).

Only an import's header can name an annex. To allow one on an edit would change what a station accepts, so `log` shows
rules as an import of no rows.

## The warning at a write
It checks the edits, and reads no record: a put or a row as a whole, and a patch by the fields that it sets or removes. So it
works at sea. A patch of a record that already lacked a required field says nothing, and `flaws` lists it.

The edits are read back from the saved commit, so one function serves `commit`, `import`, `update`, `resolve` and `revert`.
`Commits.ReadCommit` seals the journal, which would make a run of each small commit. So a commit that is still in the journal is read there.
