# `publish` goes ahead although its commit points out the exact place of a protected record

**Found by** the list of known bugs.

**How it showed.** A skate was added to a public haul, and the next commit showed which it was.

**Cause.** That was only a warning, after the commit.

**Fix.** It is refused until it is accepted by name. The public history is searched, so a haul that has since been deleted
counts too. See [failing closed](../failing-closed.md).

**Test.** `TestExposureIsRefusedOrTold`.
