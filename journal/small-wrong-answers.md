# Slips and odd values gave wrong answers

Each exited 0, or was status 200.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--where 'sex!= female'` matched every female | The space was taken for part of the value | It is refused, unless the value is a number or an id. Quotes say that the space is meant | `TestASpaceOnlyAfterTheSignIsRefused` |
| `--absences` and `checklist` disagreed about a status with an escape in it | The filter didn't undo escapes | It does | `TestAnAbsenceIsOneHoweverItsStatusIsEscaped` |
| `patch ID decimalLatitude=−55.5`, with a typesetter's minus, gave no warning and no flaw. The record was on the map, and no area found it | Flaws and exports read that sign as a table's cells do, and filters don't | It is a flaw, and has no place | `TestAPositionThatNoAreaFindsIsAFlaw` |
| `sort=-eventDate` ignored zones, and put `unknown` first. `NaN` was the least number | Dates were sorted as text, and numbers read as Go reads them | Both are read as conditions read them | `TestSortGoesByWhatFiltersCompare` |
| A commit whose body had `edits` twice saved only the second list | The decoder keeps the last | Any body with a name twice is refused | `TestABodyThatNamesAMemberTwiceIsRefused` |
| The feature `a//b`, or one whose id is a URL, linked to another record or to none | The link lost the escapes of its path | It keeps them | `TestAFeatureLinksToItself` |
| `/api/flaws` and `/api/credits` never said `stale` | It was not passed on | They do | `TestFlawsAndCreditsSayThatTheyAreStale` |
| `query --dry-run --root R` measured the head, even if there was no such root. `--scan` was ignored too | Measuring takes only a filter | Both are refused | `links.txtar` |

**Cost.** What is now refused used to be answered, wrongly. `/api/flaws` and `/api/credits` have one more member.
