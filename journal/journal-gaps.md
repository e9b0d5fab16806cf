# A journal's lost commits can be ashore

A folder whose journal is damaged at one place in both files copies the intact commits after that place as it opens,
so that a boat at sea goes on working. That took a journal's commits never to have left. But a copy of the folder has
the same journal, and either may have sent it. The lost commit then settles beside copies that have not seen it, and a
record that a later commit deleted is back. [A first try](bugs/breaking-the-fixes-to-undo-and-rescue.md#a-try-at-the-copys-journal-not-kept) failed.

## What goes wrong
The bug's test settles only the lost commit, which suggests that the copies only need to see it. But a journal is sealed
and sent as one run, so there are two cases:

| Damaged | The other folder sends | What comes back |
|---|---|---|
| The folder that went on writing | Only the start of the journal | What the intact commits replaced |
| Its backup | All of it, and later edits | What was deleted *after* the intact commits, in either folder: each delete has seen the original or the copy, and never both |

## Options
- **Keep the intact entries uncopied until `repair` has fetched the lost ones.** It needs a stored place for them, and
  a rule for reads and commits meanwhile. A boat whose folder was never copied would wait for nothing. Not built.
- **Only repeat the copies' edits when a lost commit arrives.** That mends the first case. In the second it has nothing
  to repeat, and both the originals and the copies settle.
- **Copy at once, and decide before the copies leave.** Until then they are nobody else's concern, and replay already
  skips a commit whose original the head holds. This was chosen, with repeated edits for copies that have left.

## The rule
The replay notes the journal's writer and numbers under `journal-gap/`. A folder with no such note pays one scan of an
empty prefix before a port call, and one after.

1. While the copies are unsent, a sync first asks for the shore's root. If that holds a lost commit, the sync fetches
   its run, puts that in the head in place of the copies, and replays what was built on them. It takes the run as far as
   the journal went, even if less has settled: the rest would otherwise settle twice. If the run can't be fetched, the
   sync exits 3 and sends nothing.
2. After each call, if the root holds a lost commit and not all the originals, the edits of the other copies are
   committed again and the call is repeated. Their parent is only the copies and what has arrived.

Repeating every edit would be wrong: a repeated put brings back a record that someone has deleted since.
So only records that the arrivals edit are repeated, and only while no other
edit has seen the copies' last one. That shows in the record itself, as any edit takes the mark of what it has seen, or hides it.

`TestJournalGap_OriginalsTakeThePlaceOfCopies` has the first try's four rows, and one with later edits.
`TestJournalGap_OnlyLostCommitsArrive` has the first case in seven orders. `TestDamagedJournal_OfABackup` has real peers.

## What is left
The copies may leave, in a sync or a swap, before the other folder's run has settled. Nothing tells a folder that
another exists, so waiting would be for ever: this is the [proved limit](limits-of-recovery.md#a-commit-that-was-given-up-settles-by-way-of-another-boat) of a commit that was given up.
- What the intact commits replaced is back from the lost commit's arrival until the damaged folder's next sync. It
  stays, as a conflict, in a record that was edited again meanwhile.
- If the originals settle beside their copies, an edit that has seen only one of the two conflicts with the other.
- Copies also count as having left if the folder is copied again before it syncs, as the one left behind may send them.

The rule does nothing for a journal that a build before folder 6 wrote, whose entries don't name their writer, or for a
writer that has forked, whose numbers don't say which commits are meant.
