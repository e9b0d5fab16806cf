# A boat in an old atlas

## The problem
[The aged fleet](aged-fleet.md) showed that a boat pays for the atlas's age in six ways. Three costs of every sync are
repaired here. The larger ones are [still open](#what-is-left).

## What each change gains
Each figure is from one run, on a busy machine. `bench aged` was not run again.

| Change | Request | Before | After |
|---|---|---|---|
| A saved mark of the kept records whose credits are aboard | A sync with nothing to do, with 10,000 and 1 million records kept | 0.029 and 0.96 s of CPU | 0.022 and 0.027 s |
| The directory is compared in 32 buckets | A sync after one new name among 4,000 | 38 kB down, at `5e6d719c` | 2.8 kB |
| `Learn` reads only the end of the log | A sync of ten edits | 4 round trips and 50 kB at 1,000 writers, at `5e6d719c` | 2 round trips and 9.3 kB at 12,000, and 1.2 times the CPU that 44 take |

## Choices
- **A mark, not a saved tally.** Credits are never dropped, so only new entries matter, and a diff of the kept ranges
  gives those. The mark is a top tree and a digest of the kept queries. It is saved only after the credits are.
  All kept records are still read if the head has pending commits, or if the tree has changed and the diff can't be
  relied on: there is a classification, a narrowed query or a changed crowded record, or the old nodes are gone.
- We first tested for that by the length of `KeptAt`. It always lists the span of shares, so the diff never ran. The sync
  with nothing to do hid that, and `TestEachKeptSince` showed it.
- **Sums go in the first question.** That adds about 290 bytes to each sync once there are over 128 entries. Asking for
  them only after the digests differ would cost a round trip instead. That was not built.
- **Authors of kept records are queued,** and looked up 64 at a sync. The price is that a boat doesn't come to know
  every writer in the end: at sea, a record that is only cached may show no author. Writers sort by day and then by
  chance, so the last 64 are only a sample of a day that has more.

## The log of writers stays aboard

## What is left
| Cost | Where | A way |
|---|---|---|
| A boat fetches and holds the whole log of writers, at a join and at each call | `AdvanceOnWord`, and the station's `sendLog` | Hold only some paths. The proof that a root holds the old base, and reads and swaps at sea, must then do without the rest |
| `log` describes every run | `blame.Parts` | Stations list runs by time, in pages. An old writer may have the newest commit, so the log's order won't do |
| `history` reads a whole run, and exits 3 once roots are collected and commits are many | `blame.History` | Read only the block that has the id |
| A join fetches every name: 1.06 MB for 4,000 | `Directory.reconcile` | Fetch names as they are shown |
| An idle boat | `Peer.attend`, `Peer.autoSync` | Attend only after a command, and have the station say when a kept area changes |
