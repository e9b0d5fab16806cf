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

## A trial from a fresh clone

A model that had read neither the source nor the design followed the README and the crew's guide at `fb59e383`, and typed
their commands into a shell. On two cores, with Go's caches warm, `make install` took 35 s and `make demo` 24 s. Every
command worked, and printed what the pages show. It did not open the web page in a browser. It had to guess at these,
which the pages now say:

| Where | What was missing |
|---|---|
| The README's `serve` | That it runs until stopped. Left running, it holds the cruise's port, and the cruise's `serve` then ends with no word on the terminal, as its errors go to a log |
| The README's picture | That it is of a boat, and so not of the folder that was just made |
| The first import | Why it leaves out 508 events and 5,267 measurements, which looks like a failure |
| The cruise's shell | That `kill $!` and the here-document need one such as bash |
| `delete … > slip` | Why a record is deleted at all |
| The harbour's `sync` | With whom a stopped station syncs |
| The last step | That *Dipturus* is the skate, who the second member in `review` is, and what to clear away |

## The engineer's pages

These had 56,000 words, with the promises, the known issues and the figures. The same rule gave these homes:

| What | Its home | Why |
|---|---|---|
| The numbered promises, unchanged | [Beside the checker](../tools/checker/PROMISES.md) | It names violations by their numbers. The manual's twenty cite them |
| Attacks that are stopped | [Beside their tests](../test/attack/README.md) | An operator needs what is not stopped |
| Proved limits | [One page here](proved-limits.md) | Nobody will fix them. A test holds each expected failure to one entry, there or in the known issues |
| Single runs, and earlier builds | [The earlier figures](earlier-figures.md) | The manual gives the range |
| Delays, sizes and the layouts of raw streams | Their constants, and their packages' comments | The protocol's page had repeated them |
| The store's index, and what it does on a failing disk | `internal/store/chunk/doc.go` | A second reader needs neither |

| Page | Words before | After | Aim |
|---|---|---|---|
| Promises | 9,210 | 1,090 | 1,200 |
| Known issues | 4,140 | 1,600 | 1,500 |
| Speed, and the full size | 7,630 | 1,930 | 1,200 |
| Threats | 4,640 | 1,530 | 1,500 |
| Design | 4,760 | 3,280 | 3,000 |
| Protocol | 14,190 | 4,860 | 4,000 |
| Formats | 11,860 | 9,370 | 7,000 |

**The formats miss their aim by a third.** Over 6,000 of their words decide hashes, and the page is the only statement
of those rules that is not code. It shrinks only if the merge rule does. It now starts with the short path that a reader of
settled roots needs.

To try that path, a throwaway reader of 100 lines of Python read two folders, with 16,846 published and 20,000 generated
records, and gave the same records as `query`. It met every codec but packed rows. Its writer had seen the code of packed
columns, and the comparison showed that the page had never defined a head, a width or the count of UUIDs. The page had
also lacked the rules' reserved day, and the lines of a credit.
