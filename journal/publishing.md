# Publishing without the secrets

Its notes, warnings and lists of what to keep back were later replaced: see [failing closed](failing-closed.md).

## The problem
A protected species could not be hidden. After a blur with `update`, a reader's `history` gave the position, and so did the rest of
the haul. An id that an import makes is a hash of a name, a date and a position, which are few enough to try.

## A second atlas
| Option | Why not |
|---|---|
| Filter each answer for readers | Every query, walk, count, history and chunk would need the filter, and a reader could check no hash |
| Encrypt the true values before a commit | Sealed values have no index, and a record that is named later has leaked already |
| **Keep a second atlas** | It takes the disk again. Nothing in the core changes, and what it was never given it can't leak |

The public side gets only frames of finished records, sorted by their public ids, and messages that hold a credit and a serial.
One design had it compare the rows itself, which is less to send. But to tell that a hidden record was public before, it would be
asked about real ids, and those would reach its scratch files. So the private side reads the public records, and compares.
`TestNoSecretIsGiven` searches every byte that is handed over.

A credit is the end of a commit's message, so one publication is one command with a part for each credit.

## What counts as the haul
The same `eventID` is not enough. In the North Sea Benthos Survey a station's grabs all inherit its position, so a sibling
gives it away. The same parent is too much, as that is often the cruise. The same position at any date is worse than nothing:
to blur years of a fixed station that are public already points at it. So a position counts within the parent event, or on the day.

At first only the protected record's own position counted. But a crew may add a skate with only its haul's id, and the station's other
grabs then stayed exact. So every record of its event counts, which costs a third pass when all are read.

Event ids are compared across data sets. Two that both have a haul "1" blur each other's, which errs on the safe side.

## The difference
The publishing peer notes, for each protected occasion, how many protected records it has. A changed record then needs a few
lookups. Only when an occasion's cell changes are its other records searched for. The notes name the public root that they go with.
If that isn't the public head, as after a kill or another's write, every record is read and compared. So they are only a cache.

`TestDifferenceEqualsWhole` compares the two ways, and a model, under random edits. It found a wrong guess at once: the external
sort keeps no order among rows of one key.

## Times
Generated surveys, with a genus and a species protected, which generalized 14% of the records, and two fields withheld. Each run
is a new process, and opens both folders. The machine was shared and overloaded, so CPU seconds say more than the wall's.

| CPU seconds | 71,000 published records | 2 million generated |
|---|---|---|
| The first publication | 3.1 | 85, where their import took 81 |
| One new record, as first written | 0.4 | 6.6 to 7.1 |
| The same, without reading the public log | 0.4 | 3.0 to 3.5 |
| The same, without a search's check of each genus | 0.1 | 0.13 |
| A protected record in an old haul | 0.3 | 1.8 to 2.2 |

`log` reads a commit's edits to count them, and was asked only for the last serial. The check of a taxon that no classification has counts
every record, to learn its rank.

With the fixes for the leaks below, which add two passes and a reading of the commits, the first publication takes 4.4 and 97, the second in
66 s and 600 MB. This package's passes run on one core. One new record then takes 0.1 at either size, a new protected haul 0.14, and
a protected record in an old haul 0.26 and 1.8.

What is left is the search for an old event's records, as no index has events. A new process scans for them, in 0.8 s. A peer that serves
keeps summaries of its segments: its first such publication took 1.2 s, and the next two 0.13 and 0.21. A new haul needs no search, as
the notes have eight bytes for each event that has been met. An index of each event's records would spare the rest, but holds an entry
for each record if ids are random. It was not built.

## A search for leaks
A model that had not written the code tried to get secrets out of the first version, and got seven. Each is now a case in a test.

| It came out exact | Now |
|---|---|
| A row of a withheld import, after a `put` of its id. A state keeps no trace of replaced commits | The commits are read, each once, and a hash is noted for each id that one has put in a withheld data set |
| A skate with only an LSID, or as "D. batis" | A classification stores no ids, so no name means protected. An initial is matched. A rule may give an id |
| The mate in haul "H5" of a skate in "H5 " | Ids are folded. A search can't find another spelling, so the events' hashes include it, and two spellings have every record read |
| The same position and day, with the date in `year`, `month` and `day` | A record has up to three days |
| The haul of a record that was generalized for its position | One more step, and a fourth pass |
| A withheld field in `dynamicProperties` that are no JSON | The value goes whole |
| With `--root`, a haul whose skate came later | The records that the newest root has changed guard too |
