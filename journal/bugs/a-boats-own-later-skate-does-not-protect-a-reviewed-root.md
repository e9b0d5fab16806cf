# On a boat, `publish --root` gives away a haul in which that boat has since recorded a protected species

**Found by** the tests of publishing.

**How it showed.** With `--root` on a boat, a haul was published exact although a pending commit had a skate in it.

**Cause.** Only the stations' root was read for later records, and not the head.

**Fix.** The head's records protect too, as do the fresh root's. See [failing closed](../failing-closed.md).

**Test.** `TestABoatsOwnCommitsAndWhatLiesUnderThemProtect`.
