# Repair leaves a kept area broken at a tag

**Found by** a test of the operator's tools.

**How it showed.** After damage, `repair` called a boat whole, and a kept search at a tagged root failed at sea.

**Cause.** It fetched the kept queries only at the head.

**Fix.** It also fetches them at the bases of the boat's tags. That includes queries that were kept after the tag, so a
`repair` in port may download more than was lost. The repair that a serving boat does by itself still mends only the
head.

**Test.** `TestRepairFetchesTheKeptAreasOfTaggedRoots`.
