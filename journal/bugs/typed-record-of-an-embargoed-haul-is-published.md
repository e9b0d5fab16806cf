# A record that is typed into an embargoed haul is published, as it names no data set

**Found by** the list of known bugs.

**How it showed.** A fish that was typed into an embargoed haul was published.

**Cause.** Occasions counted only for `generalize`.

**Fix.** A record that names no data set is in those of its occasions. See [failing closed](../failing-closed.md).

**Test.** `TestWhatMayBeOfTheDatasetIsWithheld`.
