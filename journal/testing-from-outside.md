# Testing from outside, before and after each fix

All of `make test` passed at `d98252e2` while 152 reproductions failed. So each part was given to a tester who had the promises and the code, and not its authors' view of what is safe.
The testers were models. A find counts only if it repeats on the unchanged programs, and not with its trigger left out. [The list of bugs](bug-list.md) has each.

| Part | Finds | What held |
|---|---|---|
| The core and the shore, at `d98252e2` | 7 | The recorded runs below; power cuts on ext4 images; a failure of each read, write and fsync of 15 commands, but for one find |
| Clients and connectors, at `d98252e2` | 17 | 587 queries, 348 corrections and 139 reverts against a model; 1,060 updates over HTTP under kills and pauses |
| The operator's tools, at `d98252e2` | 10 | Upgrades from seven builds, but for version 0; backups taken in turn; 3,118 records under joins, retirements and wipes |
| The fixes to imports, taxa and revoking | 9 | The way back under load, with 4,500 commits; set-aside commits through `gc`, `repair` and lost files |
| The new merge rule | 11 | Eight upgraded fleets: old roots gave the same answers, and pending commits settled |
| The fixes to disks and custody | 4 | Upgrades, kills, `chown`, `mv`, deleted packs, replacing every station, and full disks |
| The fixes to sheets | 14 | Untouched exports in five formats, also by `d98252e2`; 150,000 shuffled rows |
| The second fixes to edits and sheets | 10 | Roots never differed in two random runs. In 18 runs that reverted every edit, all that was not restored was listed |
| The fixes to merged roots, tags and the page | 3 | Nested, expired and repeated merges; shared tags after a restore; sorted pages; Back, Reset and Undo |
| The core by recorded runs, at `8c1e1ecc` | 5 | The runs below |
| Go, HTTP and corrections, at `8c1e1ecc` | 14 | 6,700 concurrent writes in Go, half of them cancelled, under kills and pauses; 199 commands that were signalled at random; 900 histories of three boats |
| The operator's tools, at `8c1e1ecc` | 7 | 62 wipes, restores, retirements and deleted packs, from 34 stations on, under light load; revocations during swaps |
| The fixes to files | 10 | 128 real zips and workbooks; 40 random archives of events through round trips |
| The fixes to searches and kept queries | 9 | Concurrent classifications and their reverts; 14 kept filters at sea. Its checklists were generated, not real |
| The fixes to rows at sea, moves and rescues | 7 | Kept queries at sea matched those in port, in 40 random runs |
| The fixes to rescues, retention and the API | 6 | 21 random rescues after a restore; `gc` on a full disk; a stalled log. No real read errors were tried |
| The fixes to the page | 4 | An import that is repeated after a lost answer; Keep across an outage of 45 s; a phone's layout |

**Most finds in the fixes were caused by them,** though each fix had passed its reproductions, its own tests and a random check. The cheapest moment to find them was before the new format was fixed for good: several changed it. **The fixes to the last five rows' finds have had no tester.**
Four came from one fix, [the way back](revocation.md) from a revoked station's root.

## The recorded runs
Clients' calls to `d98252e2` were recorded under load and faults, and checked against the promises: 24 runs, 79,639 calls and 1,193 faults. Forty earlier runs failed in their set-up, for want of `nft`.
A report starts with the number of its promise. None of that tester's seven finds came from these runs: all came from reading the code.

| Seed | Profile | Stations | Calls | Faults | Unjudged | Reported |
|---|---|---|---|---|---|---|
| 772100 | mixed, 5 segment bits | 6 | 4262 | 50 | 35 | `74:exit-1-of-a-write-to-a-paused-peer` ×1, `14:late` ×3, `8:manual-head-moved-while-serving` ×2 |
| 772101 | roster, 5 segment bits | 6 | 4360 | 57 | 46 | passed |
| 772102 | retention, 5 segment bits, short retention | 6 | 3084 | 55 | 30 | `14:late` ×8, `80:both-copy-and-original-settled` ×4 |
| 772103 | roster, 5 segment bits, short retention | 6 | 2477 | 37 | 67 | `14:late` ×10 |
| 772104 | upkeep, 6 segment bits | 6 | 4357 | 70 | 45 | `14:late` ×2 |
| 772105 | upkeep, 6 segment bits, short retention | 6 | 3754 | 82 | 31 | `14:late` ×6 |
| 772106 | upkeep, 6 segment bits | 6 | 4003 | 74 | 37 | `14:late` ×7, `8:manual-head-moved-while-serving` ×1 |
| 772107 | mixed, 8 segment bits | 6 | 3654 | 67 | 54 | `14:late` ×2 |
| 772108 | roster, 6 segment bits | 6 | 3754 | 50 | 30 | `14:late` ×4, `80:both-copy-and-original-settled` ×7 |
| 772109 | retention, 6 segment bits, short retention | 6 | 2530 | 58 | 25 | `14:late` ×3, `26:written-after-revocation-and-settled` ×1 |
| 772110 | roster, 5 segment bits, short retention | 6 | 3146 | 37 | 49 | `14:late` ×10, `9:sync-root-lacks-the-head-of-a-revoked-boat` ×1, `1/8:head-lost-commits-of-a-revoked-boat` ×1, `80:both-copy-and-original-settled` ×2 |
| 772111 | upkeep, 8 segment bits | 6 | 4209 | 71 | 38 | `74:exit-1-of-a-write-to-a-paused-peer` ×1, `9:sync-root-lacks-the-head-of-a-revoked-boat` ×1, `14:late` ×1, `1/8:head-lost-commits-of-a-revoked-boat` ×1, `8:manual-head-moved-while-serving` ×1 |
| 772112 | upkeep, 5 segment bits, short retention | 6 | 3903 | 65 | 34 | `14:late` ×3, `9:sync-root-lacks-the-head-of-a-revoked-boat` ×1, `1/8:head-lost-commits-of-a-revoked-boat` ×1, `11/114:not-carried-ashore` ×1, `26:written-after-revocation-and-settled` ×2, `80:both-copy-and-original-settled` ×3, `80:both-copy-and-original-settled-by-another-boat` ×1 |
| 772113 | upkeep, 5 segment bits | 6 | 3875 | 63 | 29 | `14:late` ×4 |
| 772200 | large, 10 segment bits | 6 | 1336 | 31 | 11 | passed |
| 773001 | iofault, 5 segment bits | 6 | 4233 | 47 | 44 | `74:exit-1` ×93, `14:late` ×2 |
| 773002 | split, 8 segment bits | 6 | 1910 | 20 | 26 | `14:late` ×12, `74:exit-1-of-a-write-to-a-paused-peer` ×1 |
| 773003 | iofault, 5 segment bits | 3 | 3855 | 47 | 16 | `74:exit-1` ×125, `14:late` ×3 |
| 773004 | split, 6 segment bits | 4 | 1778 | 38 | 20 | `14:late` ×12 |
| 773005 | iofault, 6 segment bits | 4 | 4304 | 40 | 37 | `74:exit-1` ×119 |
| 773006 | split, 6 segment bits | 5 | 1839 | 20 | 35 | `14:late` ×10 |
| 773007 | iofault, 8 segment bits | 6 | 4773 | 53 | 66 | `74:exit-1` ×74, `14:late` ×1, `11/114:not-carried-ashore` ×1 |
| 773008 | loss, 8 segment bits | 6 | 2309 | 33 | 333 | `14:late` ×5 |
| 773009 | split, 8 segment bits | 6 | 1934 | 28 | 12 | `14:late` ×8 |

No run had a wrong record, two roots for the same commits, a stale `fresh` root, or a saved commit missing from the final root. The `loss` run doesn't judge the last two.

- `14:late` is K97, and was not traced. The reports of promises 8, 9, 26, 74 and 80 were matched to K8, K20, K59, K104 and the unasked swap by their class only.
- `74:exit-1` was an honest disk error in the three runs that were gone through.
- `11/114` was the judge's fault in both runs, as those commits are in the final root. But [a real bug](bugs/no-wait-says-deferred-commits-are-handed-over.md) looks the same, so the class must not be excused.
  A stricter form demands such commits of the next waiting sync and of the final root. It has had no second reader.
- That judge also takes any exit 3 of a `put` for a need of a link (promise 76), though a paused serving peer gives it too, and rightly.

No fleet had over eight stations, delayed links, wrong clocks or hostile members. Some 70 promises can't be judged from such a record at all.

## The recorded runs of `8c1e1ecc`
35 new seeds: 102,729 calls and 1,470 faults, with 2,761 reverts, 1,877 imports, 265 rescues and 121 revocations. None was run again or dropped. Seeds 940300 to 940303 ran a build that traces timeouts.
`delay` means round trips of 50 to 300 ms. The machine's load was 40 to 95 on 32 cores.

| Seed | Profile | Stations | Calls | Faults | Unjudged | Reported |
|---|---|---|---|---|---|---|
| 940100 | mixed | 6 | 2433 | 37 | 69 | `1/11/70:saved-commits-lost` ×2, `11:handed-over-but-stranded-by-revocation` ×1, `14:late` ×2, `16:no-one-root-after-healing` ×1 |
| 940101 | mixed | 6 | 2944 | 50 | 32 | `14:late` ×2 |
| 940102 | mixed | 6 | 2611 | 33 | 34 | `14:late` ×2 |
| 940198 | mixed, delay | 6 | 1792 | 36 | 20 | `14:late` ×4 |
| 940199 | roster, stations revoked | 6 | 4158 | 62 | 50 | passed |
| 940200 | retention, short retention, leaky | 6 | 2688 | 36 | 16 | `14:late` ×5 |
| 940201 | upkeep, leaky | 6 | 4223 | 57 | 38 | `14:late` ×4 |
| 940202 | large | 6 | 1460 | 32 | 32 | passed |
| 940203 | split | 6 | 2343 | 33 | 51 | `14:late` ×11 |
| 940204 | iofault | 6 | 5341 | 58 | 75 | `14:late` ×4, `74:exit-1` ×123 |
| 940205 | loss | 6 | 2292 | 32 | 28 | `14:late` ×6 |
| 940206 | roster, short retention, delay | 6 | 1389 | 25 | 15 | `14:late` ×5 |
| 940207 | mixed, leaky | 6 | 4178 | 55 | 45 | `14:late` ×2 |
| 940208 | upkeep, short retention, delay | 6 | 1585 | 37 | 13 | `14:late` ×10 |
| 940209 | split, delay | 4 | 1612 | 18 | 18 | `14:late` ×13, `77:old-head-not-marked-stale` ×3 |
| 940210 | roster, leaky | 6 | 3987 | 54 | 44 | `14:late` ×3 |
| 940211 | mixed | 30 | 6769 | 30 | 127 | `14:late` ×2, `77:old-head-not-marked-stale` ×1 |
| 940300 | split | 6 | 2610 | 20 | 29 | `14:late` ×4 |
| 940301 | retention, short retention, leaky | 6 | 3116 | 54 | 23 | `14:late` ×2 |
| 940302 | split | 6 | 2164 | 24 | 33 | `14:late` ×8 |
| 940303 | upkeep, delay, leaky | 6 | 1814 | 54 | 16 | `14:late` ×9 |
| 940400 | roster, leaky, stations revoked | 6 | 4199 | 56 | 45 | passed |
| 940401 | roster, short retention, stations revoked | 6 | 2099 | 43 | 20 | `14:late` ×3 |
| 940402 | upkeep, short retention, leaky | 6 | 2553 | 57 | 89 | `14:late` ×6, `80:both-copy-and-original-settled-by-another-boat` ×1 |
| 940403 | mixed, leaky | 3 | 2639 | 53 | 8 | `14:late` ×1, `15:at-sea-with-stations-in-reach` ×1 |
| 940404 | iofault | 4 | 4124 | 47 | 24 | `74:exit-1` ×103 |
| 940405 | upkeep, leaky | 6 | 4109 | 61 | 58 | `14:late` ×2 |
| 940511 | split | 6 | 2436 | 21 | 38 | `14:late` ×15 |
| 940512 | iofault | 6 | 5893 | 55 | 85 | `74:exit-1` ×173 |
| 940513 | loss | 6 | 1662 | 34 | 29 | `14:late` ×16 |
| 940514 | roster, short retention, delay | 6 | 1546 | 33 | 14 | `14:late` ×15 |
| 940515 | mixed, leaky | 6 | 3414 | 54 | 30 | `14:late` ×3 |
| 940516 | upkeep, short retention, delay | 6 | 1583 | 44 | 21 | `14:late` ×10 |
| 940517 | split, delay | 4 | 1418 | 18 | 22 | `14:late` ×10, `74:exit-1-of-a-write-to-a-paused-peer` ×2 |
| 940518 | roster, leaky | 6 | 3545 | 57 | 27 | passed |

In 4.2 million records and 272,905 conflicts, none differed from the model. But the model's revert is a port of the product's, so that doesn't vouch for its design: three finds came from searching the model itself.

- 940100's reports have one cause: a revoked boat's commits settled during the last round of syncs, and the last root has them.
- `77` is [a station that has just healed](bugs/healed-station-is-unmarked-until-merged.md). All 399 of `74:exit-1` name an injected disk error.
- Of 179 late exits, 21 were traced, each to a renewed timeout: 9 by new chunks or a first answer, 5 by custodians' steps in a count, and 7 by `Working` notices for a sync that never settled. Those last break promise 14, and could not be scripted.
- `15` is not explained: with two of three stations cut off, `conflicts` said that none was in reach.
- Not in the traffic: reverts of rescues, filtered rescues, and the way back from two revoked stations. **The fixes of folder 9 have not been through these runs.**

## Leads
These were seen once, or only read in the code. None has a reproduction.

**Syncing and stations**
- In one run of the checker (seed 11, with the flags of `TestShortRun`, on a loaded machine), five syncs hung for the 180 s that the sequencer's link was thin. Its cause was read from the log and mended, but 14 more runs never stalled, so no real run proves that.
- With only carried commits, `sync --no-wait` says `settled` and no conflicts, of the old head.
- With no byte free, `status` said that most witnesses don't answer. It is not known whether a fleet whose disks are all full recovers.
- `retire` exited 0 before the stations had heard of its latest tags.
- After a restore of all stations, `sync --no-wait` advised a rescue, yet its commit settled once another boat called.
- With one station of a longer retention, a root that the others have collected exits 3, and not 1.
- After `repair --give-up`, or with set-aside commits, a tag can't be read ashore, and is not reported as late.
- A `touch` of all files and a reboot count as a restore. A restore by `cp -alf` may not.
- A boat that got a revoked station's root before its upgrade probably has no way back.
- `TestTopNodes/lost_with_the_sequencer` once failed in its set-up, under load. It may assume that the first station stays the sequencer.
- After read errors, `pending` once left out a record's author.

**Edits and files**
- A `revert` at a terminal compares only the text of its count.
- An `occurrenceID` of `1.0` stays `1.0`, without a word.
- A zip of 5,000 small texts without extensions takes 23 s to refuse.
- In the model, undone or replaced values can come back beside a rescue's copy.

**Not tried:** Excel itself, Parquet that another program wrote, QGIS, real power cuts on the salted journals, an upgrade that is cut short, and roll calls on slow links.

## Files with two readings, and short answers
The fixes of [those files](files-with-two-readings.md) and [answers](unjudged.md) were tried by someone who had not written them, beside the binary of `d3ab02e9`.
Some 60 small files went into a folder of each build, and then again into the old build's folder. 32 filters ran in both, with `--scan` and as dry runs of `delete`.
A station and three boats of the old build were upgraded, and used in port, at sea and over HTTP.

| Found | Now |
|---|---|
| `delete --species` with a no-break space, which had removed the slip, removed every cod. So did `--dataset` with loose accents, and `--where` | Refused if it would change a record that has only the clean text. To mend the slip by `update` still works, as that changes no clean record |
| `delete --where 'measurementType!=length'` took each fish with a weight, and `qc=bad` each with one bad measurement | Refused unless `_lists` says which is meant. To go by a record's own fields unasked would have made `delete` disagree with `query`. `eventDate` and `type` never reached lists |
| `individualCount (kg)` became a count, and `Class (cm)` a taxon | A unit must fit its term. The list of units was split in three, and gained no word |
| `organismQuantity (kg)` lost its unit beside a column of types | The cell stays under its heading too |
| `--id-columns "eventDate (UTC)"` was refused, with advice that would have merged rows | It makes the ids that it made |
| Another member's file with `eventDate (UTC)` and no ids was doubled. So was one's own, if it had a year, month and day too | The row carries its old id, and is refused if that record has the heading as a field. Wrong guess: to compare the rows' digests, which an edit or a shifted `#2` defeats |
| A table with ids and decimal commas under such headings could not be imported again | The old reading has the cell as it was written |
| With `--dataset`, the default JSON of pandas, and a wrapper in a wrapper beside a `year`, were still one record | Refused by name |
| `--species` missed a name with only some accents loose | It looks up each mixture, for up to four accents. An ASCII name costs what it did |
| A small import scanned the whole ledger for gone rows | Each import notes how many ids it has, and its first and last. If the file has them all there is no scan, and otherwise only of that range. Imports of earlier builds or other folders have no such note, and a gone UUID still costs a whole scan |
| `pending` had no notes | `PendingUnjudged` gives them, as `DB.Pending` can't change |

**Held:** answers of OBIS and GBIF, repeated ids in NDJSON and JSON, degrees south and west, kilometres, `days since` with and without ids, accents in names and cells
(one's own, and another member's in port), gone rows over HTTP, the count at a polygon's edge, unplaced genera in each kind of answer, a licence under pending rows, a frozen station in `members`, and the published files, which give the same records and are unchanged when imported again. A restored image was not tried. No search differed from its scan. The old boat's kept filters
with accents or measurements exited 3 at sea until it had synced, and were then whole.

**Refused now, as designed:** sparse rows that end in text, `eventDate (local)`, `eventDate (dd/mm/yyyy)` with only doubtful days, a subspecies with its author that has no record,
and another member's old import of a table with ids that is now read otherwise. A real longitude of exactly -9 becomes verbatim if another column has -9 for its only negative number, even a time zone.

### What is left of them
- **Old ids at sea.** An atlas with the old records and one without look the same from there, so one of them gets the wrong result. To refuse would stop
  every such log at sea for ever, to guard against imports from before one upgrade. The rows count as `unchecked`.
- **`Lanice ould Ahmed, 2003`** has the shape of `Clupea pallasii Valenciennes, 1847`. To refuse it refuses each pasted species in an area that has only its kin.
- **No-break spaces in stored names.** The index has a name's bytes. To look those forms up would add a range to every search by species.

Only read in the code: a kept filter in ASCII keeps its old findings, so it may go on missing a look-alike with a no-break space. If a table's rows lie partly under
loose ids and partly under joined ones, a third member doubles the latter.

## After `30dd7ed6`
Three testers began on the code before the fixes, and five tried the fixes. [The list of bugs](bug-list.md#found-since) has each find.
The machine's load was up to ten times its cores, so no late exit was counted.

| Part | Finds | What held |
|---|---|---|
| The core, by recorded runs | 5 | 10 of 12 runs of the recorder, some with power cuts, delays, or all stations on one core. One flagged a known bug of reverts, and one was the judge's fault. Six runs with faults during overload, of 2.4 million edits |
| Clients and connectors | 8 | 1,500 answers over HTTP and OGC, and 366 batches of the feed, under kills and pauses; 730 round trips of archives |
| The operator's tools | 10, of which one is the core's too | 4,800 random steps of tags, collections, kills, wipes, restores and upgrades |
| The fixes to publishing | 16, of which 5 were regressions | 317 publications of the difference equalled those from nothing |
| The fixes to edits | 9, of which 8 were regressions | Untouched exports in five formats; 550 random histories of undoing |
| The fixes to disks, links and answers | 5, of which 4 were regressions in whole or part | Random runs of the feed. Full disks, cut packs, thin links, ranges, split hauls and deep JSON were not tried |
| The fixes to the shore | 3, all regressions | After a real loss, none of 279 syncs was wrongly fresh. All seven recorded runs failed, mostly as the judge didn't know the new feed and reverts |
| Recorded runs after the fixes, with [a judge that does](trials/recorder-brackets.patch) | 2 | Ten runs, of 40,686 calls: no lost commit, wrong query or diverging root. Six pass under the final judge, and four show those finds. They were not repeated after their fixes. Two earlier flags, of promises 41 and 1, didn't recur |

The regressions of the imports were the worst: two deleted records on a guess that a row had been mended. Both came of a
rule that pairs rows by their likeness, and it now deletes only for a pair that is one to one, under `--corrects`.
Nobody from outside has tried the fixes to these finds.

### A reproduction that no longer runs
`early-protocol-1-boat-misreads-records` upgrades an only station from folder 1, and then has another join. Such a folder already counted as restored,
and [the gate](one-gate.md) now lets nobody join until the loss is accepted. With one `repair --accept-loss` in its set-up the script passes.
No test in the repository is as strict, as none runs that old binary.

## At `8e119f03`
Three testers found 23 bugs: 11 in the clients, 10 in the operator's tools and the limits, and two stalls in the core. [The list](bug-list.md#since-30dd7ed6) has them.

| What was run | Seeds | Result |
|---|---|---|
| The recorder, on 6, 32 and 9 stations | 73001 to 73003 | No loss or wrong answer. 14 late exits among 32, at a load of 60 to 200 |
| Faults during overload, on 5 to 31 stations | 73102, 73103, 73105 to 73107 | Held. Ten audits of frozen stores at `all_copies` found every segment copied. 73101 met a fault of the harness, and 73104 was stopped for its disk |
| Two stations killed after a small call, or during large ones | 73201 to 73208 | Every read was right. [One stall](bugs/a-cancelled-stand-in-blocks-the-seal.md) |
| A fleet of `30dd7ed6` upgraded, with a boat at sea | 1, 2 | About 100 answers at old roots were the same, and pending commits settled. No whole publication was made afterwards |
| The same pending commits, settled by both builds | 11 to 18 | The same roots and records |
| Random backups, restores, wipes, retirements and repairs, against a model | 1 to 3 | Held |
| 79 filters, by the command line, a scan, HTTP and Go | 1 | The same answers |
| QGIS 3.22, on 74,600 real records | | [It cuts values](bugs/qgis-cuts-values.md) |

The judge was changed for those runs, and nobody has checked that: it allows the two cases below and the feed's extra lines, and holds the counts of `review` only between bounds. A real systemd service is still untried.

**Two flags of seed 31102 were the judge's.** In `head-lost-commits`, another user's `commit` overlapped the `sync`, and the judge wanted it from the moment that it began. None of 1,653 heads went back.
In `edits-lack-a-commit`, it wanted an empty commit that the base already had.

**Leads that nobody followed.** At a load of 200, small calls took 25 to 68 s behind calls of 9,000 to 45,000 edits. A `retire` beside small calls took 112 s.
Sixteen reads of a merged record of 15 MB once reached 833 MiB, and so did 32 dry runs of `update` by a polygon of 3.6 MB.

### The trials of the fixes
Five more testers read the fixes and tried them: those to answers and edits, the page, the stations and links, the later ones, and the last. They found 29 bugs, of which at least 14 came with a fix.
Three fixes were undone for that: credits by record in a CSV export, [an unset's undo](bugs/two-undone-removals-leave-a-field-empty.md), and [a budget of SYNs](bugs/dials-jam-a-thin-link.md).
The stations' fixes held in 123 rounds of faults at the seal, and in three recorded runs (seeds 9101 to 9103). Nobody has tried the fixes of the last trial's two finds.

**Leads.** Of 14,000 records' histories of undoing, 30 ended better than at `8e119f03` and two worse, one of them with a field lost. Those were not shrunk or repeated.
A record with no event stays exact in a publication, beside a protected one of its day, if either's position is flawed but in range, as by a lost minus sign.
Repeating *Undo all* on oneself doubles the commits each time. An export over an NDJSON one leaves the old `FILE.credits.txt`. An undo's message names a nameless member by its id.

### What they cost
`9e4d96b3` against `30dd7ed6`, alternately, three times each on an idle machine of 32 cores. The commands ran on the Argos archive, with 53,176 records.

| | Before | Now |
|---|---|---|
| `bench portcall --case burst --small 10`: the slowest call, s | 25.4 to 27.6 | 23.3 to 26.2 |
| Its slowest small call | 3.3 to 3.9 | 3.3 to 4.1 |
| The stations' CPU | 175 to 231 | 164 to 181 |
| A small caller's CPU before the call | 0.09 | 0.23 |
| `review`, ms | 305 to 346 | 660 to 995 |

`import`, `query`, `--species`, `summary`, `export`, `history` and `revert` were within each other's ranges. HTTP and Go were not timed.
