# Sending the same bytes again counted as progress

**Reproductions:** `repeated-transfers-count-as-progress`, and the boat's side of `calls-outlive-their-timeout`.

**How it showed.** On a link that broke before one block or one recipe was through, `sync` never ended.

**Cause.** Every piece of an upload, and every page of a recipe, renewed the timeout, though each attempt began again.

**Fix.** `op.Furthest` remembers how far a piece of work has ever come in this command, and only getting further counts: for an upload by the station's count of
steps, for a recipe by its pages, and for a swap by its bytes. After two attempts that were cut with no segment done, a refresh fetches leaves by a walk, which resumes.

**Tests.** `TestAnUploadThatGetsNoFurtherRunsOutOfTime` in `internal/attack`, and `TestARefreshWhoseRecipesNeverGetThroughFetchesLeavesInstead`.

**Cost.** Protocol 3 has `Notice.Steps`; with a station of protocol 2 an upload is judged as before. A resumed upload whose held blocks take longer
than the timeout to check again exits 3, and goes on in the next `sync`.
