# A checklist without links emptied the classification

**Found by** the tester of files.

**How it showed.** After `taxa import` of an archive with `family` and no `parentNameUsageID`, `--taxon Gadidae` missed the cod, with no warning.

**Cause.** Only a plain table's header was checked for links, and no table's rows were.

**Fix.** `taxa.Read`, which every form of file passes, refuses a table with no parent, unless it is a list of synonyms with nothing above a genus. In any other, a row without links lies under the lowest listed taxon that its columns name. To make up the taxa that are not listed was rejected: they would pass for classified.

**Test.** `TestImportTaxa_withoutLinks`, `TestReadRefuses` and `TestRead_rows_without_parents`.
