# Trying to break idle boats, old roots and screened searches

Someone who wrote none of it tried [the aged boat](../aged-boat.md), [old roots](../old-roots.md), and the faster searches,
imports and exports. All ran as real processes, beside builds of `5e6d719c` and `d8c3f997`. A proxy added delay, and broke
connections without a reset.

## Found and fixed
### Only the first use of an idle boat waited for its sync
The wait was forgotten as soon as it ended. `log`, `history`, `conflicts` and `diff` ask for the status first, which ended it
without waiting. So they read a head of up to three hours ago, with exit 0 and a note on stderr. So did a second reader. A put,
or a patch after `status`, conflicted with an edit that had settled 50 s before. `5e6d719c` did none of that.

Every use waits for the same sync, until the same moment. None waits if the last sync is under 30 s ago, so a boat in steady
use is seldom held up. Reading the metrics had counted as a use, so a monitored boat never idled.
The test is `TestEveryUseOfAnIdleBoatWaitsForItsSync`.

The limit of 2 s was too short for a round trip of 2.2 s.

| Addition to it | Result |
|---|---|
| Four round trips, as measured when connecting | Failed. A proxy that ends TCP hides the delay |
| Twice the time of the last automatic sync | Failed. That one had given way to a user's at once |
| Twice the time of the last call that got a root, up to 10 s in all | Holds |

If the link has just broken, the first uses wait out that limit once: 2.2 s on a near link, or 0.5 s with `--timeout 1s`.

### A manual boat was out of reach after a silent break
75 s after the break, a station asked for a commit that only the boat held. `5e6d719c` answered in 0.1 s, and the new build
exited 3. The boat also called itself online at sea. So a program that followed promises 23 and 29 had stopped working.

No boat can both send nothing and notice such a break. It pings while it has pending or carried commits, as only those can't be
replaced. That costs what an automatic boat's pings do. `status` sends one ping too, but doesn't wait for it, as reads at sea
ask for the status. The test is `TestAManualBoatOutlivesASilentBreak`.

**What is left:** a manual boat with nothing to hand over is silent. If the shore loses all copies of something settled, that boat
may be found only after its next `status` or `sync`. Its first `status` after a break still says `online`.
A `sync` or `log` after the break took 0.1 s, as a quiet link is dialled again at once.

### A boat that kept an area and sailed showed no authors
With over 64 writers, only a sync looked up the authors of kept records. After `sync` and then `keep`, `conflicts` and `history`
named nobody at sea, where `5e6d719c` did. `keep` looks them all up. With 600 records of 600 writers and a round trip of 0.3 s,
it takes 734 kB and 7.2 s, where it took 530 kB and 6.8 s. Our first fix crashed, as it read a tally that the credits had used up.
The test is `TestManyNames`. A sync still looks up only 64, and an idle boat's syncs are rare.

### A swap hid the other boat's answer
`TestAnotherBoatsGarbageIsNotTheCallersBadInput` failed under load. Its other boat answers without reading. If that answer ended
before the greeting was written, the swap reported the failed write. It reads the answer, as other calls do. With a pause of 0.2 s
put before the greeting, the unchanged test failed three times of three, and passed as often with the fix.

## What held
| Tried | Result |
|---|---|
| Six histories of 330 steps, made by `5e6d719c` with about 100 writers, and pending, swapped and reverted commits. Four boats asked for `log` and `history` at several limits and roots | The same commits in the same order after the upgrade, and with one of three stations killed or paused |
| Two of them with all old roots collected | The same |
| All stations restored from an early backup | The same in two histories whose boats served. Exit 3 in two whose boats were stopped |
| Idle boats with ten kinds of kept query, and the taxa. A record came in, one went, or a taxon was added | Each had the new root within 30 s. One that kept only taxa moved only for the taxon |
| Late commits on ten collected roots: by `sync`, by a hand-over file and by `commit --root`. Five stations joined, and the first three retired or were lost | All settled, with exactly the conflicts that were due |
| 358 searches of 12,000 records with escapes, cases, long numbers, long names, deletes and conflicts | Every count, and the records of 300, equal those of `--scan` |
| Six sequences of 40 imports, reverts and edits, begun in folders of `5e6d719c` and of folder version 6 | The same counts and records as `d8c3f997` at each step |
| Four real files and one of odd JSON, imported, and exported in each format | The same records and files as `d8c3f997`, with two exceptions. Two flat tables get occurrences for a core, as `57ab8785` intends. Three Parquet files differ in their bytes; the one that was imported again gave the same records |

Not tried: wrong clocks, a false patch of a log, and a lying station beyond `TestAStationThatMiscites`.
