# After a restore of all stations, older rules that a boat brings back replace the newest, and an embargoed data set is published

**Found by** the tests of restores and rescues.

**How it showed.** After a restore of all stations, older rules that a boat brought back replaced the newest, and an
embargoed data set was published.

**Cause.** The higher serial won, though its author had never seen the other edition.

**Fix.** A commit of rules lists those that it replaces. Of several that nothing replaces, the latest is in force, `publish`
hides what any of them does, and both commands warn. To commit rules takes a fresh root.

**Test.** `TestConcurrentRulesBothHide`.
