# Reading a scientific name without widening it

`delete --taxon` acts on whatever a name is read as. The reader cut a name at the first word that looked like an author's, whatever came after. Testers found three names that this widened.
Trying their kind gave more: a variety after its species' author, a hybrid's second parent, `Calanus finmarchicus & helgolandicus`, `Copepoda (nauplii)` and `Gadus morhua juv.`.

## The rule
Words are dropped only if the first plainly starts an authorship, and **all the rest can be part of one.** Any others stay. The records then settle them, or the search is refused, as before.
The authors that botanists put before `var.` are dropped from the middle, in records as in searches.

| Option | Outcome |
|---|---|
| Mend the three patterns | Leaves the other five kinds |
| gnparser, as a library | Not tried in the product. It gives a canonical name, which drops strains, labels and whatever it can't parse: the widening that we must not do. And `--taxon` ignores case |
| Refuse a shortened epithet | A kept search with one would fail after the upgrade |
| Put every author in doubt | Each count by a name with its author would first have to read the records |
| **Cut only a whole authorship** | Chosen |

It was checked against 590 of the cases that gnparser publishes (Global Names Architecture; they are not in the repository), by the number of words in the canonical name.

| | Fewer words | As many | More |
|---|---|---|---|
| Before | 65 | 407 | 118 |
| The first attempt | 3 | 347 | 240 |
| With any short word between authors taken for a particle | 3 | 376 | 211 |
| With more remarks, and a tester's cases of [capitals](bugs/author-without-points-narrows-taxon.md) and [labels](bugs/cultivar-or-variety-deletes-the-species.md) | 3 | 387 | 200 |

The cases are chosen to be odd. Of the three, two have underscores for spaces and one is a long hybrid formula. "More" is often meant, as for strains and rarer marks of rank. The rest have comments or damage after the author, and are put in doubt.
The first attempt's mistake was that one unknown word in a long list of authors, as in "de los Rios", kept all of them.

## What it still guesses
- A known particle is an author's, though a few epithets are such words, as in *Zodarion van*.
- `Gadus Morhua, 1758` is a genus and its author. So is `gadus morhua, 1758`, unless a record has that species.
- A subgenus is ignored, as the manual says, so `Acartia (Acartiura)` means the genus. It looks just like a genus with its author.

## Homonyms
Stations, summaries and kept findings all work on a set of names that lie in the taxon. A homonym's place depends on the record, so no set of names can be right.

| Option | Outcome |
|---|---|
| Go by the lowest name that is listed | A species that the table lacks, in a genus that is a homonym, stays in both places |
| Make all of a record's names the unit, everywhere | Every answer's list of names grows several times, and findings that boats have kept would mean nothing |
| **Do so only for records with a name that lies partly in the taxon** | Chosen |

That unit is a *lineage*. Among a name's meanings, the one whose rank is the field's wins, and else the one with most of the record's other names above or below it. Ranks are stored only for homonyms, and only by a new import.
A record with nothing but the homonym still lies in all its places.

**Cost.** A station can't answer from a segment's summary alone if that has such a name, so it reads the segment. That was not timed.
