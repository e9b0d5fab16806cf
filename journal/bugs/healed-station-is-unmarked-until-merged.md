# As a split healed, a minority station's old answers lost their stale mark

**Found by** the recorder.

**How it showed.** About 20 counts in a row gave the minority's root unmarked, for the 0.6 s that the merge took.

**Cause.** A root that was taken in as a second head counted as no failure.

**Fix.** A station with more than one head is stale. So is the majority's side meanwhile, which also lacks settled commits.

Three counts then still were unmarked, between reaching the witnesses and taking in their root. So a witness that was out
of touch counts again only once its heads have been taken in. The reproduction then had no unmarked answer.

**Tests.** `TestStale_WhileAnotherHeadIsUnmerged`, `TestAStationStaysApartUntilItsHeadsAreTakenIn`.
