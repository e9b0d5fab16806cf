# A condition misses a number with a space around it

**Found by** the test of the clients.

**How it showed.** `individualCount>=100` missed `"120 "`, which a sum counted.

**Cause.** Only sums trimmed the text.

**Fix.** A condition that orders numbers does too.

**Test.** `TestAConditionComparesOnlyValuesOfOneUnit`.
