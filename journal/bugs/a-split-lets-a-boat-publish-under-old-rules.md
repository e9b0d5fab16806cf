# When the shore is split, a boat publishes under old rules, and doesn't say that its root is not fresh

**Found by** the tests of publishing.

**How it showed.** A boat that reached only two of five stations published under the rules that those had.

**Cause.** Whether their root was fresh was dropped.

**Fix.** `publish` starts only from a root that the witnesses call fresh, and exits 3 without one. So it can't run while the
shore is split. See [failing closed](../failing-closed.md).

**Test.** `TestARootThatIsNotFreshPublishesNothing`.
