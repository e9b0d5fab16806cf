# On an only station at rest, a deleted tag's root was collected at once

**Found by** the tests of operations.

**How it showed.** `gc` took the root just after `tag --delete`, where it should stay for another retention period.

**Cause.** That period began when a claim was withdrawn, and such a station makes no claims.

**Fix.** A station also begins it when it removes or moves a tag of its own.

**Test.** `TestUntag_renews_the_root_on_an_only_station` in `test/e2e/tags`.
