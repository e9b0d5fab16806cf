# `--taxon` found nothing if the author started with a small word, as in "ten Hove, 1984"

**Found by** the tests of the clients.

**How it showed.** No record, with exit 0.

**Cause.** Only ten particles were known, so `ten` became a subspecies.

**Fix.** [The rule](../reading-names.md) knows over thirty, and remarks such as `sensu`. Any short word between two authors' words is one too. A first particle that no list has is still taken for an epithet, as to drop it could widen a `delete`.

**Test.** `TestTaxonKey` in `internal/model/index`.
