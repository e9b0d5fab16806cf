# The classification

## The problem
On 1.07 million real records, `--taxon Mollusca` gave the 259 rows that name that phylum, as if they were all, and a
cruise's id found nothing. A record has its own name and its event's parent, and nothing above those.

A classification of 1.5 million names had to be versioned with the atlas, without a new merge rule, a changed root or a
dearer port call. A boat was to keep only its part.

## Where taxa are stored
| Option | Verdict |
|---|---|
| A range of their own | Every stage of settling, audit and repair would have to learn it. Not built |
| Ids that are not UTF-8, which no record can have | `pending --edits` is JSON, so a stranded import could not be rescued. Not built |
| Ids that start with the noncharacter U+10FFFF and `taxon:` | Chosen. Settling, custody, revert and rescue needed no change |

The price is that each listing has to leave those ids out: `Match`, `diff`, `pending`, `conflicts` and the count of `verify`.

## Which way entries point
Keys in tree order would make a phylum one span. But a boat would then fetch 150,000 molluscs to ask about the 300 in
its area, and could not know at the quay which taxa it would be asked about at sea. So there is one entry for each name,
and it points up. A reader collects the names of its candidate records, and climbs from those. What it reads is the same
for every taxon, so a boat that has climbed once from its kept names can answer for any.

An entry could hold its whole lineage, which would save a round trip for each rank. It would be ten times the size, and
moving a class would rewrite all under it. An entry lists its synonyms, so that a search by a synonym needs no entry but
those that are aboard. It has no `taxonID` unless it is a homonym, so a renumbered table changes almost nothing.

## How a boat knows that there is none
My first plan was to keep the path that proves the span empty. That path ends in the last leaf of the documents, which
changes often, so every call with a kept area would have paid a round trip, and a boat that was upgraded at sea would
have lost `--taxon` until its next call. The log is aboard already. A classification's writer has the reserved day
`fffe`, and a copy's writer has its origin's day, so the mark survives a rescue.

## Events
An import writes `higherEventIDs` into a record whose parent event has a parent. Entries like those of taxa would have
left records untouched, but event ids repeat between data sets, and `haul1` would have had many parents. The row without
that field counts as an older build's reading, so that the same file again still changes nothing.

## Numbers
A made-up table of 1.5 million names (256 MB, ids as long as WoRMS's, eleven ranks, a third synonyms, rows shuffled), on
an only station and a busy machine:

| | Seconds | CPU seconds | Peak memory | Folder |
|---|---|---|---|---|
| First import, settled | 24 | 28 | 567 MiB | 77 MB |
| The same again | 18 | 19 | 572 MiB | |

WoRMS itself was not at hand. The rule for a species that is accepted as its own subspecies is a precaution: those two
links make a circle, and the synonym's own parent then leads out of it.

## What it costs
With a classification, each sync reads the kept areas once more for their names. At sea, a pending record with a name
that is new to the kept areas can't be placed, and a search by taxon that meets it exits 3.
So a boat [keeps a small classification whole](bugs/asking-the-shore-tried-afresh.md#a-new-name-at-sea).
