# A field too many in `meta.xml` shifted the values

**Found by** the tester of files.

**How it showed.** 55.5 N 3.25 E at 40 m was stored as 3.25 N 40 E.

**Cause.** The headings were never compared with the terms.

**Fix.** An archive is refused if a term heads another column than its own, and its own is headed by another term; or if every row is equally short and the last heading is not like its term. The first version wanted that heading exact, and refused a real checklist of Pensoft's, from the samples of GBIF's `dwca-io`, that only lacks its last column.

**Test.** `TestArchive_ColumnsAreWhereMetaHasThem`.
