# A boat in an old atlas

## The problem
[The aged fleet](aged-fleet.md) showed that a boat pays for the atlas's age in six ways. Most are repaired here.
[The log of writers](#the-log-of-writers-stays-aboard) is not. [`history` at the real size](history-by-index.md) has an entry of its own.

## Three costs of every sync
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
- **Authors of kept records are queued,** and looked up 64 at a sync. So are those of a query's answer: 64, and one more
  for every 16 records, up to 1,024. A serving boat looks up the first 64 at once. Any other waits for its next sync,
  as two more round trips would slow every cold query. We first took the log's last 64 writers instead. That cost each
  call up to 64 lookups, of writers that the boat had no record of.

## `log`, `history`, names and idling
    bench aged --sizes 1 --stations 4 --names 4000 --writers 8000 --roots 600 --commits 150000 --segments 20000 --idle 120s

Each figure is from one run, at a load average of 60 to 180, so times are rough.

| Change | Request | Young, after | Aged, before | Aged, after |
|---|---|---|---|---|
| A station finds the commits | `log -n 20` | 13 kB | 7,070 kB | 21 kB |
| The same | `history` | 9 kB | 12,916 kB | 12 kB |
| Names come as they are shown | A join | 7 kB | 1,548 kB | 377 kB, nearly all the log |
| That, and the log comes as entries | A small call after a week | 63 kB, 1.7 s | 422 kB, 3.2 s | 148 kB, 2.6 s |
| | A small call after a year | 69 kB, 2.0 s | 1,768 kB, 4.2 s | 548 kB, 4.4 s |
| | A large call after a week | 431 kB, 3.6 s | 695 kB, 3.2 s | 514 kB, 3.5 s |
| | A large call after a year | 433 kB, 3.6 s | 2,042 kB, 3.6 s | 814 kB, 3.7 s |
| Attending without pings | Idle, `--sync manual` | 0 | 31 to 62 kB an hour in [the first run](aged-fleet.md#figures) | 0 |
| Waiting for news | Idle, `--sync auto` | 14 kB an hour | 3 to 36 MB an hour there | 14 kB an hour |

The young fleet's large call took 2.7 s in other runs, so its ratio of 1.0 here is luck. A ping each 40 s comes to 21 kB
an hour at most; the window held two. With names alone, a join takes 29 kB at 100 and 4 kB at 4,000, where it took 1.06 MB.

### A short log needs no index
We meant to list runs by time on every station, and then to keep the newest time under each node of the log. Both store
more, and neither finds a commit with a slow clock that has seen all the others. But a commit is listed before all that
it had seen, so only writers that differ from its parent's log can come before it. `blame.frontier` starts from the
log's last writers, and adds that difference for each commit that it is about to list. A station so pays for what has
happened since those commits' parents. That is a week as a rule, and a year if the newest commit's boat was away so long.

### One edit of a large import
We meant to fetch only the block that has the id. A block has 4 MB of edits before coding, and its hash is the smallest
thing that the author signs, so no proof fits in 100 kB. The boat still checks the run's signature, which covers author,
time and message. The edit rests on two stations, as a count does, or else the boat reads the run. The choice and order
of commits rest on one station's word. Before, the boat worked them out from descriptions that it took on that word.

### Names
A list of the wanted names would grow with each one that is shown. A bitmap of 4,096 slots packs to a few bytes for
each, and to 512 at most. A list of all names without their signatures might have fitted in 100 kB, but drops a check.

### Idling
- A boat with `--sync manual` could hang up. It attends without pings instead, so the shore can still ask it for a last
  copy. The price is that it doesn't notice a link that breaks without a reset.
  It has [since been made to ping](bugs/breaking-the-aged-boat.md) while it has commits to hand over.
- Then 8 kB an hour were left. Those were TCP's keep-alives: Linux had refused a wait of 24 hours, and takes 9.
- At first the boat asked for news only after its usual pause. By then a short retention had collected its root, so
  there always seemed to be news. It asks at once, and the station retains the root that it last compared with.
- A swap or a `keep` had relied on the next periodic sync. The idle boat compares what it has with what it told the station.

### Other lists
| List | Now |
|---|---|
| The log of another boat's base, in a swap | Parts of about 1,000 writers that the receiver has are left out. A hand-over file still has all of it |
| The check of that log, on a station too | Only the difference from the head's is read, up to 20,000 writers. Editing a sound log must lead to it |
| `log` at sea | It looks up only the writers of the runs aboard |
| Descriptions of all runs | They come in pages, so no answer is too large |
| `DiffChains` | It remembers only forked writers |
| `DB.Known`, a writer's runs, the queue of authors | `ScanMetaInPages` holds 256 at a time. `Known` still reads all of a peer's own runs for a commit's hash |
| `Directory.fingerprints` | They are hashed once for each change, and not for each call |
| Used tokens, 16 bytes each | Still whole at a join: 64 kB for 4,000. A swap checks the other boat against it |

`TestAHistoryThatEndsAtCollectedRootsIsAPart` lowers the station's limit to its 250,000 edits, and asks a boat too.

## The log of writers stays aboard
A join takes 47 bytes for each writer, so 47 MB for a million. A call takes as much for each that has written since the
last: about 200 kB for a real week, and 9 MB for a year. Holding only some paths was not built, as it gives up three things.

| What needs the log | Without it |
|---|---|
| The boat's check that a new root holds its old base | It would rest on stations' word. An attestation covers only eight lines of roots |
| Reading another boat's commits at sea | The receiver needs its own base's entry for a writer that it couldn't foresee. It could only carry them |
| Stations that were all restored from a backup | The boat has the only copy of its base's log, and its pending commits could never settle |

A boat might hold just the writers of the last weeks, if every writer ended after a week. That keeps the second, and
costs some hundreds of kB at any age. `bench aged` would show no gain, as all its writers have one day.
[A later entry](log-of-writers.md) shows that no design keeps the third within the target.

## Where a call's time goes
We logged each request of the boats of `bench aged`, at 8,005 writers and 184,403 segments. A small call took 1.6 s in the young fleet, 2.4 s after a week, and 4.9 s after a year.

| Added | Seconds | Cause | Done |
|---|---|---|---|
| To every call | 0.65 | **Not age.** The query's box ends at 99° E, in a cell of the index that reaches to 101°. The imports that fill the segments start at 100°, so the query took 540 kB and not 27 | Nothing. The benchmark also gives the sync by itself |
| After a year | 0.7 | The log, 380 kB | Nothing |
| | 1.15 | A custodian searched the fleet for a collected leaf, to write a recipe. The wait ended only once the boat attended, 2 s into its call | It doesn't search if the boat's root is collected. That step fell from 1.36 s to 0.37, with the walk that follows |
| | 0.3 | Two round trips for one run, which a join makes too. We take it for the ledger's look at one writer in 16,384 | Nothing |
| | 0.5 | The first name of an author in the kept area | Nothing |

We had guessed that the top tree was the week's 550 kB. In one trial with the box 0.1° further west, whose answer was not checked, the small call after a week took
127 kB and 1.21 times the young one's time. We left the benchmark's box where it was: a sparse area beside a dense one does cost that.
`TestABoatOnACollectedRootStartsNoSearchForItsOldLeaves` counted 48 searches before the change.

## What is left
| Cost | Where | A way |
|---|---|---|
| The first call that meets a new author in a kept area takes three more round trips | `Peer.learnAuthors` | Send the credential and the name with the credit |
| `log` without a limit, or with one over 10,000, describes all runs aboard | `blame.Log` | List it in pages |
