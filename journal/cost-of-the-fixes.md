# What the fixes cost

Each [bug's file](bugs/README.md) has its own cost. This is their sum, from `d609c87` to `3d2c052`.

## Speed
Three runs of each, in turn, on an idle machine of 32 cores, of `portcall --records 2000000 --stations 8 --boats 3 --small 3`, and then of 100 `put` commands on a new folder.

| Median, and range | Before | After |
|---|---|---|
| The slowest large call, s | 19.6 (19.6 to 19.9) | 19.6 (19.6 to 19.9) |
| The middle large call's `sync`, s | 11.7 (11.6 to 12.0) | 12.8 (12.3 to 13.3) |
| The middle small call's `sync`, s | 1.63 (1.41 to 1.72) | 1.65 (1.64 to 1.77) |
| The stations' CPU, s | 70.5 (68.0 to 75.5) | 75.1 (73.9 to 75.8) |
| A large commit at sea, s | 1.46 (1.26 to 1.46) | 1.43 (1.36 to 1.71) |
| One `put`, ms | 15.7 (14.7 to 17.4) | 16.4 (16.2 to 17.6) |

Only the second row's ranges are apart. Not measured: a boat that keeps a large area, which it now reads after each sync; a disk that is slow to sync; and large fleets.

## Availability
- After most witnesses have rebooted together, or been upgraded, heads and calls wait until every station has answered or been retired ([catching up](bugs/station-answers-before-catching-up.md)).
- A boat learns of new stations only from a station. If all that it knows are gone, it needs `sync --peer` ([tokens](bugs/a-used-token-still-admits.md)).
- `repair` gives up a commit that was sent only once every station has said that it lacks it ([lost commits](bugs/lost-commit-is-not-reported.md)).
- A part of an answer exits 3, and an export that lacks a credit is not saved ([parts](bugs/partial-answer-exits-0.md)).
- Some files that look shifted, split or cut are refused, though they may be sound ([rows](bugs/csv-shifted-rows.md)).

## Formats
Folder 2, protocol 3, shore 3 and socket 4: see [the list of changes](../internal/base/version/version.go). Boats of protocol 1 are refused until they are upgraded. No root has changed.

## The later fixes
From `3d70ca8` to `f6bf300`, measured in the same way.

| Median, and range | Before | After |
|---|---|---|
| The wave of calls, s | 19.9 (19.5 to 19.9) | 19.7 (19.3 to 20.0) |
| The middle small call's `sync`, s | 1.68 (1.59 to 1.95) | 1.50 (1.32 to 1.56) |
| The middle small boat's `keep`, s | 0.96 (0.90 to 1.21) | 1.31 (1.29 to 1.46) |
| The stations' CPU, s | 72.2 (72.1 to 77.3) | 70.7 (68.8 to 72.7) |
| The busiest station's CPU, s | 11.2 (10.6 to 12.2) | 13.6 (13.5 to 13.8) |
| One small `commit`, ms | 16.6 (15.6 to 17.5) | 17.4 (16.1 to 17.7) |

The busiest station has more to do, which was not traced. The difference in `keep` [was chance](#keep-is-no-slower). Elsewhere, `log` with 2,000 writers is about 2.5 times slower, and a sync reads about 2 kB for each record that it finds in conflict.

- Nobody joins while most witnesses are away, and a station that missed a join serves that member only once it has met one that knows ([tokens](bugs/a-used-token-still-admits.md)).
- `revoke` exits 3 while two stations or more can't be told. It holds at the others meanwhile ([revocation](bugs/revoked-boat-writes-through-old-disk.md)).
- A station whose clock steps forward by over 30 s catches up as after a reboot ([snapshots](bugs/witness-from-a-snapshot-says-fresh.md)).
- A command's waits share its timeout, so one that has spent it in vain has 0.75 s for its next answer ([waits](bugs/history-waits-add-up.md)).
- `keep` exits 3 if its records' credits are out of reach. Undoing another member's commit takes `--anyway` if an import that wrote nothing has returned its root.
- A segment whose holders are down is made again after 20 s, where that was 15 minutes, so a short outage can cost a rebuild.
- A founder keeps a spare roster outside its folder ([restores](bugs/restored-founder-believes-it-is-alone.md)).
- Folder 3, protocol 4, shore 4 and socket 5. Boats of protocols 2 and 3 are still served, and no root has changed.

### `keep` is no slower
No fix costs the 0.35 s in that table. Both builds were given a clock around each step of `keep`. A small boat's data takes 0.5 to 0.9 s in both. Its credits take either 0.31 s, which is two of the boat's round trips, or 0.5 to 0.9 s,
which fits two or three more between stations. The same boat got either with either build, as each run draws new stations, and so other custodians for the commits. The median of three boats jumps by that step.

| The middle small boat's `keep`, s, in two runs on a busy machine | `3d70ca8` | `56b416f` |
|---|---|---|
| As above | 1.19, 1.50 | 1.49, 1.04 |
| With `--small 8 --boats 1 --edits 2000 --results 2000 --loss 0 --station-rtt 150ms` | 1.23, 1.18 | 1.10, 1.00 |

## The fixes after a fresh search
From `56b416f` to `dd814fc`, measured in the same way. The machine's host was busier during the runs of the new build, whose cores waited 83 to 157 s in all, against 6 to 91 s.

| Median, and range | Before | After |
|---|---|---|
| The wave of calls, s | 19.6 (19.6 to 19.6) | 19.7 (19.6 to 20.6) |
| The middle small call's `sync`, s | 1.57 (1.48 to 1.72) | 1.77 (1.72 to 1.94) |
| The middle small boat's `keep`, s | 1.17 (1.00 to 1.29) | 1.48 (1.03 to 1.60) |
| The stations' CPU, s | 75.0 (73.5 to 83.3) | 84.8 (76.0 to 91.1) |

So a small call and the stations' CPU may be an eighth dearer. These runs can't tell that from the host's doing.

- In port, undoing another member's commit needs most witnesses, or `--anyway` ([reverts](bugs/revert-undoes-another-commit.md)).
- After a read error, `gc` drops nothing for up to a day, unless the disk is full ([bad sectors](bugs/a-bad-sector-during-gc-drops-kept-data.md)).
- A copy of a lone founder whose original has since got company exits 3 until it is called. An experiment needs a `CACHE_DIRECTORY` of its own ([restores](bugs/restored-founder-believes-it-is-alone.md)).
- Tagging another peer's merge takes as long as the merge, and can exit 3. A new tag can't be the start of another root.
- A read without `--timeout` may wait 10 s for a distant machine that takes connections and then says nothing, where it waited 2 ([slow links](bugs/a-slow-link-passes-for-none.md)).
- A folder that has had to forget a list of conflicts refuses a `resolve` that has neither a list before it nor `--root`.
- More doubtful files, conditions and taxa are refused with exit 2.
- Folder 4, protocol 5, shore 5 and socket 6. Boats of protocols 2 to 4 are still served, and no root has changed.

## The last fixes, and all together
From `d609c87` to `b7e9cc9`, so with nearly all fixes, measured in the same way.

| Median, and range | Before | After |
|---|---|---|
| The wave of calls, s | 19.9 (19.5 to 19.9) | 19.6 (19.4 to 20.0) |
| Until all is replicated, s | 21.5 (20.7 to 21.9) | 22.2 (21.8 to 22.6) |
| The middle small call's `sync`, s | 1.52 (1.48 to 1.89) | 1.60 (1.41 to 1.61) |
| The stations' CPU, s | 68.9 (68.7 to 68.9) | 70.0 (68.1 to 71.3) |
| An idle boat's memory, MiB | 27.8 (27.7 to 28.0) | 30.3 (30.1 to 30.3) |

Only the last row's ranges are apart. The port call doesn't meet what follows.

- A `sync` whose commits another call has settled counts their conflicts itself. That can download megabytes, and it exits 3 if they are out of reach ([counts](bugs/a-cut-count-passes-for-no-conflicts.md)).
- `revert` reads later commits, so undoing large imports in turn takes up to three times as long. It leaves more fields alone, above all at sea. There, with `--timeout`, it first waits that long for a station ([reverts](bugs/revert-undoes-later-deletes-and-removals.md)).
- A revert's message always names its commit, and the member's own text may have 22 bytes less.
- Another version or sheet of a table needs `--corrects` or `--dataset` ([tables](bugs/a-table-replaces-another.md)). A first import with ids of a date can exit 3 at sea ([dates](bugs/joins-give-wrong-values.md#still-open)).
- A download over HTTP that lacks a credit is 503. GDAL's pages fail if its schema did, or after a restart ([GDAL](bugs/gdal-pages-without-their-schema.md)).
- A disk with under 8 MiB free takes no small commit, tag or new kept query. With no byte free, `members` can fail.
- An only station that has had a boat exits 3 for an unknown root, where it exited 2. A station that can't reach most witnesses says `stale`.
- Every station keeps a spare roster, and the aliases that others left as they retired. `retire` waits until the others have room for those.
- Two fixes took a new option: `import --corrects`, and `repair --back-to` with `--drop-pending` ([backups](bugs/backups-taken-in-turn.md)).
- Folder 5, protocol 6, shore 6 and socket 7. Boats of protocols 2 to 5 are still served, and no root has changed.

## The fixes of folder 8
From `d98252e2` to `dc0d6547`, which has the new merge rule, but not the fixes to what its testers found. Three runs of each, in turn, on an idle machine of 32 cores:

    bench portcall --binary BUILD --records 2000000 --stations 8 --boats 3 --small 3 --seed 270109

| Each run | Before | After |
|---|---|---|
| The slowest large call, s | 17.8, 18.1, 18.3 | 17.9, 18.1, 15.8 |
| The slowest small call, s | 2.89, 2.45, 2.27 | 2.42, 2.83, 2.61 |
| A boat's upload, MB | 8.85, 8.88, 8.86 | 8.87, 8.85, 8.84 |
| A boat's download, MB | 13.4, 13.5, 13.5 | 13.5, 13.5, 13.5 |
| The stations' CPU, s | 64.9, 63.5, 60.1 | 69.2, 69.2, 61.5 |
| The middle large commit at sea, s | 1.40, 1.35, 1.40 | 1.52, 1.44, 1.43 |
| The middle idle boat, MiB | 33.4, 33.2, 33.2 | 34.5, 34.2, 34.3 |

All answers were right. Only the last two rows' ranges are apart, but the median of the stations' CPU is 9% higher. The port call doesn't meet what follows.

- `import --update` of a table takes three to four times as long ([sheets](sheets-three-ways.md#costs)).
- [Exact edits](exact-edits.md#what-it-costs) keep undone rows, and list more conflicts. At sea, a read or edit of an imported row can wait a second or two for a station.
- `status` on a station takes a round trip more ([proofs](proofs-of-safety.md#costs)), and a swap first asks a station for its roster ([revoking](revocation.md)).
- Saving a head, starting a journal and handing over take a few more fsyncs ([one writer](one-writer.md)).
- Folder 8, protocol 9, shore 9 and socket 10. Every boat must be upgraded before its next sync. No root has changed. [The changes](../CHANGELOG.md) list the new refusals.

## The fixes of folders 8 and 9 together
From `d98252e2` to `89296240`, by the same method.

| Each run | Before | After |
|---|---|---|
| The slowest large call, s | 17.6, 19.0, 18.4 | 17.1, 18.5, 18.8 |
| The slowest small call, s | 2.28, 2.91, 2.63 | 2.58, 2.70, 2.82 |
| A boat's upload, MB | 8.89, 8.85, 8.85 | 8.85, 8.87, 8.86 |
| A boat's download, MB | 13.5, 13.5, 13.4 | 13.5, 13.5, 13.5 |
| The stations' CPU, s | 57.5, 62.2, 59.5 | 60.6, 71.1, 72.6 |
| Their disks after the load, bytes a record | 2,039, 2,016, 2,008 | 2,050, 2,060, 2,110 |
| The slowest small boat's `keep`, s | 1.10, 1.30, 1.55 | 2.10, 1.94, 2.33 |
| The most that a small boat had downloaded before it sailed, MB | 0.11, 0.11, 0.11 | 0.17, 0.17, 0.17 |
| The middle idle boat, MiB | 33.3, 32.9, 32.9 | 34.9, 34.8, 35.1 |

All answers were right. **The median of the stations' CPU is 19% higher,** and `keep` takes 60% longer. Neither was traced, but a kept area now has [a margin](short-answers.md).

- Archives of events take up to half as long again to import and export, in single runs ([places and owners](whole-places-and-owners.md)).
- A search by a family that no classification has takes up to four more counts, and may be refused ([whole taxa](whole-taxa.md)). Each `taxa import` writes the whole table, and a kept taxon keeps all of it.
- While a segment has only one custodian up, counts and filters without an index download what they cover.
- `status` on a boat waits 2 to 10 s if its link has died. A patch of `eventID` waits up to 3 s at sea.
- Folder 9, protocol 10, shore 10 and socket 11. No root has changed. [The changes](../CHANGELOG.md) list the new refusals.

## With second opinions
From `d98252e2` to `f4cd0bda`, by the same method with seed 270110. That build has [second opinions](second-opinions.md), but not yet the queue of uploads. The host was busy: a run's cores waited 6 to 223 s in all.

| Each run | Before | After |
|---|---|---|
| The slowest large call, s | 18.5, 16.8, 19.4 | 19.3, 19.0, 20.1 |
| The slowest small call, s | 2.50, 2.40, 2.33 | 2.78, 2.78, **3.22** |
| The middle small call, s | 1.82, 2.17, 2.05 | 2.75, 2.33, 2.40 |
| A boat's upload, MB | 8.86, 8.87, 8.88 | 8.85, 8.87, 8.85 |
| A boat's download, MB | 13.9, 13.9, 13.8 | 13.8, 14.0, 13.9 |
| The stations' CPU until the last root, s | 41.6, 31.5, 49.1 | 66.7, 62.6, 75.5 |
| The stations' CPU in all, s | 74.9, 59.0, 81.3 | 85.0, 83.7, 101.3 |
| Between stations, MB | 658, 661, 690 | 617, 637, 625 |
| Written on their disks, MB | 1,348, 1,461, 1,400 | 1,607, 1,568, 1,683 |
| The middle idle boat, MiB | 32.2, 33.0, 33.1 | 35.5, 35.5, 35.3 |

All answers were right. **A small call takes about 0.4 s longer, and once missed its target of 3 s.** The median of the stations' CPU is 60% higher until the root, and 13% in all, as the second builder needs no copy.
This machine had cores to spare. Among one-core stations, where the CPU until the root bounds a burst, calls will be slower by more. That was not measured.

- Two stations on 256 kbit/s settle 5,000 edits in 36 to 69 s, where they took 11 to 45.
- A command gives up on two silent custodians after [one timeout in all](one-timeout-for-a-silent-station.md), so a slow boat's last copy can be missed.
- Uploads of over 512 KiB queue beyond 16 at a station. A join takes a round trip more ashore, and so does the first sync after a swap.
- A folder has up to 8 MiB of ballast.
- Folder 10, protocol 11, shore 11 and socket 12. No root has changed. [The changes](../CHANGELOG.md) list the new refusals.

## With all the fixes
From `d98252e2` to `14a79d19`, by the same method with seed 270111. The host was busy in the third run before, and the second after.

| Each run | Before | After |
|---|---|---|
| The slowest large call, s | 19.0, 19.0, 18.5 | 19.1, 18.2, 19.2 |
| The middle large call, s | 14.9, 14.5, 14.8 | 18.5, 17.9, 18.7 |
| The slowest small call, s | 2.44, 2.38, 2.23 | 2.99, **3.24**, 2.86 |
| A boat's upload, MB | 8.84, 8.88, 8.85 | 8.81, 8.81, 8.83 |
| A boat's download, MB | 12.9, 12.9, 12.9 | 12.9, 12.9, 12.9 |
| The stations' CPU until the last root, s | 39.5, 39.3, 44.7 | 64.2, 63.8, 60.2 |
| The stations' CPU in all, s | 63.6, 60.0, 75.9 | 85.3, 86.6, 81.3 |
| Written on their disks, MB | 1,422, 1,361, 1,464 | 1,696, 1,691, 1,649 |
| Their disks after the load, bytes a record | 2,010, 2,027, 1,894 | 2,079, 2,050, 2,041 |

All answers were right. **The middle large call takes 25% longer, and the stations 34% more CPU in all.** The slowest small call takes 0.6 s longer, and once missed its target of 3 s.
The large call loses its time between the upload and the root, which was not traced. A count by a classified higher taxon also takes about twice as long.
