# What is left of wrong answers and late exits

The rows are those of the list of known bugs at `30dd7ed6`. Their numbers are not those of the older table in [the list of bugs](bug-list.md).

## Answers
| Row | What went wrong | State |
|---|---|---|
| K26 | `--event` gives a part of a split haul | [Fixed](bugs/moved-haul-is-found-in-part.md), but for a rewritten haul whose parts share no date and position. `TestKnownBugAHaulThatIsRewrittenWithAnotherDateIsFoundInPart` |
| K27 | A family leaves out a genus that the classification lacks | Proved. Two atlases that differ only in which family an unlisted genus truly has are the same bytes. It is refused if any record shows the family, and is otherwise [counted](unjudged.md). `TestTaxon_countsWhatNothingPlaces` |
| K28 | An area misses a record on an unknown datum | Proved likewise, as the shift is in no record. It is counted. `TestArea_countsUnknownDatumsAtItsEdge` |
| K29 | A box differs from its polygon | Fixed, for [datums](bugs/box-misses-what-the-same-polygon-finds.md) and for [180°](bugs/box-to-180-misses-minus-180.md) |
| K30 | `--species` misses some spellings | [Fixed](bugs/one-name-in-many-spellings.md) |
| K33 | An answer shows one side of a conflict, and doesn't say so | As promised: every peer shows the same value, and `conflicts` lists them. Not tried |
| K35 | Units are mixed, and an inherited field is added once for each record | The first is fixed in [conditions](bugs/condition-compares-millimetres-with-metres.md), [sums](bugs/a-sum-adds-cm-and-mm.md) and [sorts](bugs/a-sort-mixes-units.md). The second is as promised. An inherited value is stored as the record's own, so a haul's 30 minutes and three samples of 30 minutes each are the same records |
| K36 | Commands count absences, and the page doesn't | Not real. The page's form shows the filter that it adds, and with that filter the commands agree |
| K38 | `--taxon` guesses | [Fixed](bugs/taxon-gives-the-whole-genus.md) for a subgenus and a capital. Particles are as K175 |
| K39 | A killed sync's conflicts go uncounted | [Fixed](bugs/two-last-short-answers.md) |
| K56 | At sea, an export lacks the licence under a pending row | Proved. A boat can't know whether another member has imported an id. It is counted, as `credits`. `members` marks a call that it could not confirm. The data sets of [a rescued revert](reverts-of-a-rescue.md) were not tried again |
| K57 | Parts exit 0 | Fixed for [`revert`](bugs/revert-at-sea-undoes-a-part.md), [`sync`](bugs/sync-exits-0-without-its-filters-data.md) and [`review`](bugs/review-of-a-collected-root-counts-wrongly.md). `handed_over` is [of the commits that the answer counts](bugs/no-wait-says-deferred-commits-are-handed-over.md), and `carried` has the rest |
| K58 | QGIS, GDAL and formulas | [Formulas](bugs/csv-export-has-a-live-formula.md) and QGIS's numbers are fixed. [Its dates](bugs/qgis-cuts-values.md) are open, and its missing fields have that cause too. GDAL's dates take an option of its own. Features have no heights to put to a box |
| K147 | Six exceptions to promises | As they are stated beside their promises. Not tried |
| K148 | A slow link passes for none | [Fixed](one-decision-on-the-link.md). `TestWithoutATimeoutASlowLinkDoesNotPassForNone` |
| K174 | A higher name passes for a genus | Open, with its test. [The refusal that was tried](whole-taxa.md#what-is-left) stopped 23 genera of one sample for ten higher taxa |
| K175 | A long particle passes for an epithet | Fixed for six more particles, and open with its test for any that no list has |

For K175, to doubt every word between a genus and an author was tried. It is one line, and passed the known bug's test. But a species that is pasted with its author
was then refused wherever the search has only its kin, where the right answer is none. `TestTaxon_withAnUnlistedParticle` shows that.

## Late exits
None of these was changed.

| Exit | Option | Why not |
|---|---|---|
| Brief tries renew a `sync` | Work in doubt never renews | It deletes `doubtedNotices`, and would pass the known bug's test. But [the late syncs that were traced](one-timeout-for-a-silent-station.md#traced-again) had no doubtful notice, and a call that was once told to wait would end at the first pause of a sound epoch |
| | Only a finished job renews | This is the fix. The sequencer must name jobs so that a second try's are not new, across a change of leader too, and a large job must report its finished segments. That changes the shore's messages, and needs the simulator's and the checker's long runs |
| A starved `repair` | Local work runs the clock | Work that reports nothing, such as reading a file, would then leave the next wait a millisecond on a busy machine |
| A rescue waits for witnesses | Go on at the first word that too few answer | The wait is what lets a revocation arrive during a short outage. Without it [the wrong member's work can be undone](bugs/rescue-revert-undoes-the-wrong-member.md) |
| A kept measurement waits 6 s | Skip the check of units in a kept query | In port, a later record in another unit would be left out in silence |
| | Keep the records that the check needs | Those are all that have the measurement, which is what the filter was to spare the boat |
| | Save the units with each refresh | Sound, but a stored key, and one more count in every sync. The 6 s are those of any check, and only if a station takes the connection and then hangs |
