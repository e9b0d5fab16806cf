# `repair --back-to` refused a tag

**Found by** the tests of operations.

**How it showed.** The guide suggests a root that was tagged before the backup. Its tag gave exit 2.

**Cause.** `ShoreRoot` looked only for the start of a hash.

**Fix.** It resolves the name as any read does, without asking other peers.

**Test.** `TestGoBack_toATag` in `test/e2e/restore`.
