# An answer counts what it could not judge

Seven searches and lists were short, with exit 0 and no word. For four, the right answer can't always be known, and earlier
entries had proved that. But each proof covered the answer, and not the silence.

## One way to say it
`OtherDatums` and `Unclassified` each took a field in four types, a header, and a sentence in each front end, and `keep`, `diff` and OGC
had been forgotten. So there is now one list, of `unjudged.Note`: a kind, a count, ten names and the sentence. A front end passes it
on, and knows no kinds. The names are the ten least, so that custodians' counts merge in any order to the same bytes. The two older
fields stay, as programs read them.

## Unknown datums
| Option | Outcome |
|---|---|
| A second count, of the margin | Each polygon would be read twice, and a cold one would cost another question |
| Count all in the margin's rectangles | A slanting edge would count records that lie far from it |
| **Let the one pass take them too, and set them apart** | Chosen: `Matcher.WithEdge`. The shore locates and counts by the same matcher |

A plain box has no margin, so a port call's query fetches and reads what it did. The reach is that of the known shifts,
1,100 m. A local datum can be further off, and then is not counted.

## Names that nothing places
| Option | Outcome |
|---|---|
| Count by placings, and look their names up on the boat | A placing has only first words, so a listed species of an unlisted genus would count. And the boat would fetch a group, and a leaf of the classification, for each name in the atlas |
| **Custodians group by whole names, and place those themselves** | Chosen. The answer is a number and ten names |

A segment's groups are remembered before they are placed, so they serve any taxon and any classification. A boat never fetches records for this
count: at sea, or if the custodians give no word, the note says that they were not counted. The count errs on the high side, as a record's kin
are not asked where its genus lies. It is one more question for a search by a classified taxon above a genus, and the first such has the stations read
all that the other filters select. That was not timed.

## Credits and last calls
What lies under a pending row is fetched if a station answers. At sea the rows are counted. To call the credits `incomplete` there would have refused
every export of a boat's own new import, which is ordinary work. The cost is the wait for a sign of life, up to two seconds, if the boat isn't serving.

To tell the witnesses of a call before answering it would give `members` the right time, and add a round trip to each port call. So the list
marks the stations that did not answer.

## One form of text
Index keys have a name's bytes, and can't change. So `--species` looks up three forms, and matches just those, which keeps the index equal to a scan.
All other filters bring both sides to one form. That form leaves plain spaces alone: `delete --species "Gadus  morhua"` is how one removes the slip,
and must spare the cod. A record whose name has a no-break space, or only some of its accents loose, is still missed by `--species` with the clean name.

## Conditions on measurements
To refuse needs either a list of the measurements' fields, which would break records that have them as their own, or a count over the atlas.
So a field that a record lacks is sought in its lists. To let each condition pick its own item was the first idea, and finds a short, heavy fish
as a long one. `measurement:TYPE` stays free.

A boat remembers which leaves had a filter's matches. For the filters that now match more, the migration forgets that.

## Particles
`Aus bus cus Smit, 1901` has a subspecies or a particle, and no rule on words tells which. So the records decide, as for `Solea Quensel`, and
then the classification, and otherwise it is refused. Brackets and a mark of rank leave no doubt. I first took a famous author to leave none, but `bin Müller` found nothing. After a genus the same doubt would refuse every species that is
pasted with its author and has no record yet, so there it holds only for the short words that already passed for particles amid authors.
Two limits remain: a longer particle straight after a genus, for which the empty answer only gives a hint, and a record that itself has the particle in its name, and no `scientificNameAuthorship`,
which then passes for the subspecies.

## A higher name that passes for a genus
[The proof](whole-taxa.md#what-is-left) holds: two atlases that differ in one word need different answers. It leans on the warning, though, which
`keep`, `diff` and OGC's features did not give. They do now. `pending` still has no place for a note.

## Tests that changed
`TestKnownBugAnAreaMissesARecordOnAnUnknownDatum` and `TestKnownBugAClassificationWithSomeOfAFamilysGeneraIsBelieved` asked for an answer that can't be known,
or a refusal. `TestArea_countsUnknownDatumsAtItsEdge` and `TestTaxon_countsWhatNothingPlaces` have their cases, and ask for the exact count and names. No fault test changed.
