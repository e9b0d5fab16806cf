# A taxon's answer is whole, or refused

## A taxon that no classification has
`--taxon Gadidae` found only the cod whose records name a family, with exit 0. [An earlier entry](short-answers.md#a-taxon-in-no-classification)
argued that no rule can do better, as an atlas can't tell a genus from a phylum. That holds for a few names only: records
mostly show a name's rank, and so do the endings that the codes prescribe.

| Refuse | Outcome |
|---|---|
| Never, and warn everywhere | The trial's choice. A script, or `delete`, still acts on a part |
| Every name that no classification has | A genus, whose answer is whole, would need one |
| If another record of the same genus names the family | Misses the haddock beside the cod. And the North Sea and Argos samples name no family at all, so Spionidae would find next to nothing |
| **If a record states no such rank, and nothing shows that it lies elsewhere** | Chosen |

A sole with no family looks just like a haddock with none, so it too has the search refused. In the eDNA sample, whose 916 records state their ranks,
none of seven higher taxa was refused. In the other two all seven were, and a genus was answered.

The check is up to four counts by `taxa.Placing`, a record's names from its genus up, so the custodians do it and no record is downloaded:
of the matches, for the name's rank; of the name in the whole atlas, if that showed none; of the records that leave the rank open; and of their kin.
It is apart from `atlas.DB.Query`, so that a refresh of what is kept can't fail by it.

**Costs,** not timed. A classified name costs a cold boat a sign of life from a station and a lookup. A genus that is not classified is counted before it is read. A higher
taxon has the stations read all that the other filters select, once for each segment. At sea, a boat that isn't serving may take two seconds to find that out.

### What is left
A name such as Scolecida, with no telling ending, that no record has in a field of its rank, passes for a genus, with the warning.
An atlas of "Scolecida" and "Arenicola marina" differs from one of "Ensis" and "Arenicola marina" in a word alone. The first search lacks the lugworm, and the second is whole, and promised without a classification.
Only a dictionary tells them apart, and that is what a classification is.

To refuse every name that is only ever recorded bare was tried on the North Sea sample. It refused 34 more of its 126 names of one word, of which 23 are genera. Ten are higher taxa, such as Mysidacea and Pelecypoda.
So some sixty groups by which surveys sort their catch are now known by name too. No list has them all.
A classification that lists a name is believed about what lies under it, [unless it has no genera](bugs/classification-without-genera-gives-a-part.md), or [records show one that it lacks](bugs/classification-with-some-genera.md).

## Editions
An import wrote only the entries that differed from the head's, so two concurrent ones mixed.

| Option | Outcome |
|---|---|
| Write all entries | A name that only the earlier has survives, as an edit beats a delete |
| A merge rule for taxa | Changes hashes, and one entry can't see which import is the later |
| The edition inside each value | Every entry of two concurrent imports is a conflict, and readers need the unshown values |
| The edition in each id | A new import deletes as many entries as it puts |
| **The edition in the field's name, and one entry that names the edition** | Chosen. Fields merge apart, so only that entry is in conflict |

Dropped names were deleted at first. Random imports and reverts on three boats then made a mixture in 68 steps: two concurrent commits had deleted
a name, and a revert of one left it so. Now an import empties such an entry, and the next one deletes it.

It costs this: each import writes the whole table, where a monthly update wrote its changes, and a boat that keeps the classification
fetches it anew. Each lookup reads one more entry, in the first leaf, which boats kept already.
