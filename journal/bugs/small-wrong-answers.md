# Slips and odd values gave wrong answers

Each exited 0, or was status 200.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--where 'sex!= female'` matched every female | The space was taken for part of the value | It is refused, unless the value is a number or an id. Quotes say that the space is meant | `TestASpaceOnlyAfterTheSignIsRefused` |
| `--absences` and `checklist` disagreed about a status with an escape in it | The filter didn't undo escapes | It does | `TestAnAbsenceIsOneHoweverItsStatusIsEscaped` |
| `patch ID decimalLatitude=−55.5`, with a typesetter's minus, gave no warning and no flaw. The record was on the map, and no area found it | Flaws and exports read that sign as a table's cells do, and filters don't | It is a flaw, and has no place | `TestAPositionThatNoAreaFindsIsAFlaw` |
| In JSON and GeoJSON, an id or a name with half a surrogate pair was imported as another | Decoding replaces it | It is refused, as in NDJSON | `TestHalfASurrogatePairInAnIDOrANameIsRefused` |
| `sort=-eventDate` ignored zones, and put `unknown` first. `NaN` was the least number | Dates were sorted as text, and numbers read as Go reads them | Both are read as conditions read them | `TestSortGoesByWhatFiltersCompare` |
| A commit whose body had `edits` twice saved only the second list | The decoder keeps the last | Any body with a name twice is refused | `TestABodyThatNamesAMemberTwiceIsRefused` |
| The feature `a//b`, or one whose id is a URL, linked to another record or to none | The link lost the escapes of its path | It keeps them | `TestAFeatureLinksToItself` |
| On a boat that hadn't synced for days, `conflicts`, `log`, `history` and `diff` didn't say so, in port either. Nor did their endpoints, `/api/flaws` or `/api/credits` | Only a query's result had a place for it | The status has `stale` too, and they pass it on | `TestCommitsAndConflictsOfAnOldHeadSaySoAtATerminal`, `TestEveryAnswerFromAnOldHeadSaysThatItIsStale` |
| `query --dry-run --root R` measured the head, even if there was no such root. `--scan` was ignored too | Measuring takes only a filter | Both are refused | `links.txtar` |

**Cost.** What is now refused used to be answered, wrongly. Those four endpoints, and the commands, read the peer's status first, whose message on the socket has one more field.

## In a script
Away from a terminal and without `--json`, those four commands still said nothing of the head's age. To say it always had broken `one-paused-station-gives-short-answers`, which syncs a serving boat,
and then takes anything on their stderr for a sign of a part. They now say it on stderr, as `query` does, unless the peer is serving and has synced within the last minute.
A peer that follows the stations is not called stale within that minute either. So no answer is older than that without saying so.

**Tests.** `TestInAScriptCommitsAndConflictsSayThatTheHeadIsOld`, which has the check of the known bug's test, and `TestAScriptIsToldOfAServingPeersHeadUnlessThatHasJustSynced`.
`part.txtar` wanted an empty stderr from a boat that isn't serving; it now wants exactly that one line. The stand-in `halfAnswers` has got a status.

**Cost.** Each such command reads the status first, which comes off its timeout. A script must tell a part by exit 3, and not by stderr.

## Attempts to break it
With `--json`, `log` and `history` now have `stale`, and `diff` and `conflicts`, whose lines are records, say it on stderr. `log --writers` had been left out altogether (`TestCommitsAndConflictsOfAnOldHeadSaySoWithJSON`).

Each of the two lines of `--dry-run` fails without its check. A boat that had kept `--where 'sex!= male'` with `56b416f` could still sync, query, collect and release it, with either build.

The line in scripts was tried with processes beside `fd2c534`: `log`, `log --writers`, `conflicts` and `history` on a station, a boat at rest and a serving one, with no timeout and with `1s`, and with one station or both paused.
Exit statuses and times, to the half second, were the same. Only the boat at rest had the one line more. The demo reads only stdout, and the three reproductions that look at these commands' stderr pass.
