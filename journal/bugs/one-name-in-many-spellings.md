# One name in many spellings

**Found by** the test of the clients, and the reading of the changed tests.

**How it showed.**
- `summary --by` had a line for each way of writing a name's spaces or accents.
- `--species` missed a letter with one of its two accents loose.
- `_margin=none` also left out a species' names with odd spaces.
- A search for one species fetched every other of its genus that had an odd space.
- After an upgrade at sea, a kept species with an accent exited 3.

**Cause.** Conditions compared texts in their normal form, and the rest each had a likeness of that. Groups went by bytes. A
species was a list of 16 mixtures of accents, and every key with an odd character after any start of it. One condition stood both
for an area without its margin and for what earlier builds had kept of a species.

**Fix.** Two texts are one if their normal forms are, in groups and species too. The index still has a name's bytes, so a
selector walks all the texts with that form, a character at a time (`spelling.Alikes`). It follows only the starts of a
span's two bounds. What earlier builds kept is no condition any more: if the name as it was typed is aboard, a search at sea reads
those of its leaves that are there, and notes `spaces`.

A query for a species in small letters now settles its doubtful word [by a count](count-by-a-lower-case-species-downloads-its-genus.md),
as counts did.

At first a list was made normal before it was decoded, and an accent could join the letter of an escape: `TestAppendKey_makesTheTextsOfAListNormal`.

**Options.** An index of normal names would change every root. More mixtures grow as a power of the accents. To compare names
without their accents would select leaves that no boat has kept.

**Cost.** A new protocol, as both ends of a walk must select alike. To test a span for a species takes 3 µs, and took 1.8. The first
name with an accent costs a process 20 ms, for Unicode's table. A name with a zero in it is still found only as it is written.

**Tests.** `TestSummary_joinsWhatFiltersJoin`, `TestSpecies_isFoundInEverySpelling`, `TestASpeciesIsFetchedWithoutItsGenus`,
`TestSpecies_withAnAccentThatAnEarlierBuildKeptIsSearchedAtSea` and `TestAlikes_areTheTextsOfOneNormalForm`. The test that an old build's
species is searched at sea made that state with `_margin=none`, and now fetches the name's own keys. The known bug's test had only
fetched that leaf, and now also notes the species as kept.
