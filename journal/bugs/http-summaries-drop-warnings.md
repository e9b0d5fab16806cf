# Summaries over HTTP dropped warnings

**Found by** clients.

**How it showed.** `summary` and `checklist` lacked `other_datums`, and `flaws` and `credits` lacked `unclassified`.

**Cause.** Each endpoint copied its own choice of the result's fields.

**Fix.** All have one type, `about`, as members and as headers. `diff` and `changes` have `unjudged` as a member too.

**Test.** `TestEverySearchHasAllWarnings`.
