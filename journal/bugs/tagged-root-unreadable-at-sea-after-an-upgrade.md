# After an upgrade, a kept species could not be read at sea at a tag

**Found by** the tester of these fixes. No release had it.

**How it showed.** A boat kept a species on an earlier build, tagged its head, was upgraded and synced. At sea, a search at
that tag exited 3.

**Cause.** A search did without the names with odd characters only at the head, and a sync fetches them only for that.

**Fix.** At sea, a kept species does without them at any root, and says so as `spaces`. That also applies to an old root of
which the boat merely happens to hold the plain name. In port they are always fetched.

**Test.** `TestSpecies_keptByAnEarlierBuildIsSearchedAtSea`.
