# The first flaws after idling went by old rules

**Found by** clients.

**How it showed.** `flaws` named the newest root and listed nothing. Asked again, it listed the breach.

**Cause.** It read the rules first, and its query then moved the head.

**Fix.** It reads them after the records. Rules only move on, so they are at least as new.

**Test.** `TestFlaws_goByRulesThatAreAsNewAsTheRecords`.
