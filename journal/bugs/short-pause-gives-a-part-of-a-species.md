# A short pause made a search by species give 2 of 1,002 records

**Found by** clients.

**How it showed.** A boat happened to hold the leaf with a name's plain spelling, and its station was paused for 4 s. `query`, `keep`
and `update` left out the records whose name had a no-break space, and exited 0.

**Cause.** `namesInReach` is for a species that an earlier build kept without such names. It never asked whether the species was kept.

**Fix.** It applies only to a kept species. Any other search waits, or exits 3.

Its own limit has since given way to [one decision for each command](../one-decision-on-the-link.md).

**Tried and undone.** Deleting it. Then every species that an earlier build kept exits 3 after an upgrade at sea, which
`TestEditsOfFolder7` rightly refuses.

**Test.** `TestSpecies_keptByAnEarlierBuildIsSearchedAtSea`, which used to expect the short answer of a species that was not kept.
