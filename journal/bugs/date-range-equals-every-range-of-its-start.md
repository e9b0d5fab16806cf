# An interval equals every date with its start

**Found by** the test of the fixes.

**How it showed.** `delete --where eventDate=2020-03-04/2021-03-09` also deleted two shorter intervals and the day itself.

**Cause.** [Equal dates](equal-dates-are-compared-as-text.md) were compared by their first instant alone.

**Fix.** An interval equals only an interval with the same end, however that is spelled. An end that makes no sense, such as one before the start, is compared as text, since those are the ones that people correct.

**Test.** `TestCondition_equality`.
