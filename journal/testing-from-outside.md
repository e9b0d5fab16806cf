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

**Most finds in the fixes were caused by them,** though each fix had passed its reproductions, its own tests and a random check. The cheapest moment to find them was before the new format was fixed for good: several changed it. **The fixes to the last two rows' finds have had no tester.**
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

No fleet had over eight stations, delayed links, wrong clocks or hostile members. Some 70 promises can't be judged from such a record at all. **The fixes have not yet been through these runs.**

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

**Edits**
- The `edits` of plain `pending` lose a delete's scope.
- `update … sex==f` writes `=f`. `--where 'n!='` and `'n!=5,6'` are not refused as slips.
- `/api/update` with `ask` removes others' fields without asking. A `revert` at a terminal compares only the text of its count.
- The oracle's seed 239 fails. It shrinks to the revert of a put beside an import and its delete, where the check seems too strict.
- The command line rounds `55.1234567N` to six decimals.
- A polygon with its hole first, or a second ring outside the first, is taken.

**Sheets**
- A narrow sheet with UUIDs and one full new row probably strips fields.

**Not tried:** Excel itself, Parquet that another program wrote, QGIS, real power cuts on the salted journals, an upgrade that is cut short, and roll calls on slow links.
