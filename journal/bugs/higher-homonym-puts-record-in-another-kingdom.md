# A homonym put a well-named record into another kingdom

**Found by** the tests of files.

**How it showed.** A comb jelly of the phylum Ctenophora was found among the diatoms, which have a genus of that name, and `delete` took it.

**Cause.** Each name of a record was placed by itself, in all its meanings.

**Fix.** Such a record is placed by [all its names together](../reading-names.md#homonyms).

**Test.** `TestHomonym_means_one_taxon_in_each_record` in `test/e2e/ask`, with pending and settled records, counts and scans.
