# `publish` goes ahead although a rule matches nothing, and lets out for good what the rule was to hide

**Found by** the list of known bugs.

**How it showed.** A rule for `Dipturis` gave a warning, and the skates were published exact.

**Cause.** A rule that matched nothing was only reported, and only when all records were read.

**Fix.** It is refused, unless the rule has `unseen: true`. See [failing closed](../failing-closed.md).

**Test.** `TestIdleRulesAreRefused`.
