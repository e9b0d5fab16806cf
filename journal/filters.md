# Filters that matched nothing, or everything

## The problem
`--where` split its text at the first `=`. So `individualCount>=0` asked for a field called `individualCount>`, and matched
nothing with exit 0. Trying the neighbouring cases found more answers of that kind:

| Input | Gave | Now |
|---|---|---|
| `--from` after `--to`, `--id-from` after `--id-to` | nothing | refused |
| `bbox=` or any other empty parameter; `{"bbox":""}` to `/api/keep` | everything | refused |
| `--bbox` or `--from` twice | the last value, and over HTTP the first | refused |
| GDAL's `-spat` on an address with a `bbox` | 4,767 records of the sample, where both boxes hold 3,019 | refused, with the advice to use `wkt` |
| `--fields ''`; `--fields 'a, b'` | every field; no `b` | refused; both |
| CSV of one column | a blank line, which readers skip, for a record without the field | `""` |
| A half-typed date on the page, then *Keep* | a search with no date | the browser points at the date |

## Where the checks go
A filter is stored with each kept query, and sent to stations, which compiled all of it. Making that one function stricter
would have stopped every sync of a boat that once kept `--from 2021 --to 2020`, as a refresh compiles each kept filter. Stripping
conditions before sending was the other option, but it doesn't help what is stored already. So a selection now compiles only the
parts that select keys, as leniently as before, and the checks run where a query begins. A kept query holds whole leaves, whatever
its conditions, so one that was kept under the old reading also answers under the new. The first draft let `occurrenceID="a"` mean the id `a`, and select
every id. A boat that had kept that filter would then have fetched the whole atlas at its next sync, so it is refused instead.
Ordering conditions on the id don't narrow the walk; `--id-from` does.

A serving peer of an earlier build would still read `x>=1` in the old way, so the local socket's version went up.

## What a comparison means
- Ordering any text by bytes was rejected: `depth>5m` and `depth>2,5` would again match nothing in silence. Text needs quotes.
- Ordering only numbers was rejected too, as `eventDate>2020` would skip every record with a full date. A year is a number and a date.
- `=` keeps its meaning, since identifiers such as `"007"` and `"7"` differ. So `"007"` meets `>=7` and `<=7`, but not `=7`.
- `--from T --to T` stays an empty answer. It is a valid half-open interval, which a script that cuts time into pieces may make.

A field that is one letter from a common term is [refused](bugs/mistyped-field-matches-nothing.md). Any other that is misspelt matches nothing: records have no schema to hold it against.

## Taxa
The species index is keyed by the exact name, and holds no ranks, so it can't find a family or another spelling. A fourth index
would add another copy of every record. `--taxon` is therefore checked against each record that the other filters select, and a
terminal is told when that is the whole atlas.

Cutting the authorship off every record's name would have to guess, millions of times, whether "Morhua" in `Gadus Morhua` is an
author. Instead a record matches if its name begins with the query's words, and only the query's authorship is cut. What is left of
the guess: `Gadus Linnaeus`, with no year, is read as a species, and `gadus morhua linnaeus` as a subspecies.
