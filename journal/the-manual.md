# A manual by reader

**The problem.** Each fix had added a sentence to the page nearest to it, so at `314dab19` the users' pages had 31,100
words, mostly exceptions. The page on files alone had 8,100, and reached the list of formats only after 900 words on
importing again. No page went through a cruise from start to end, and two pairs of statements contradicted each other.

**The rule.** A page says how to do a task, and what may surprise in it. Anything else has another home, where it stays
true without anyone remembering the manual:

| What | Its home | Why |
|---|---|---|
| Every option | `tidewater help` | It is made from the flags, and a test parses its examples |
| Every parameter and field of HTTP | `openapi.yaml` | The tests check answers against it |
| When a file counts as another table, a line as a statistic, or a cell as respelt | The constants, and [tables that share ids](tables-that-share-ids.md), [ambiguous sheets](ambiguous-sheets.md) and [sheets three ways](sheets-three-ways.md) | A user needs only the refusal, which names the option |
| What earlier builds did | The changelog | Only those who upgrade need it |

| Pages | Words before | After |
|---|---|---|
| The crew's guide | 1,840 | 1,460, with the cruise |
| Files | 8,080 | 2,840 |
| Filters | 4,040 | 1,430 |
| Corrections | 1,600 | 850, with undoing |
| HTTP | 3,040 | 1,340 |
| Review, publishing, analysis | 2,890 | 1,660 |
| Running, recovery, upgrading | 8,380 | 4,400 |
| Glossary | 1,290 | 860 |

The counts are of `wc -w`, which takes each bar of a table for a word. The price is that the manual no longer lets a
reader work out every refusal beforehand: `--dry-run` does that. The longer pages are in `314dab19`.

**The cruise** runs in one terminal, with the station as a job of the shell, as stopping that job is the plainest way to
be at sea. `TestWorkedCruise` runs its commands and checks their output. It starts and stops the station itself, on a
free port. A first draft made its conflict in port, by a patch on the serving station just before the boat's sync. The
boat then saw none, as the station's own commit had yet to settle. So the station now patches and syncs while the boat
is away.

**The contradictions.**

- One section said that a tagged root is made again after all stations are restored, and another that it is lost. The
  second was [older](bugs/restore-leaves-dead-tags.md). A boat's or reader's tag brings its root back, and all others are lost.
- A promise said that an import never guesses a number, while the page on files read `1.200` as it stands if no other
  cell shows a decimal mark. The page was right. It now lists that with the two other cases in which an import guesses.
