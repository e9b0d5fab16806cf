# `summary` listed one number as several groups

**Found by** the tester of clients.

**How it showed.** `10`, `10.0` and `10.00` were three lines, and a JSON reader kept only the last.

**Cause.** Groups were keyed by a number's bytes.

**Fix.** `index.AppendValue` gives all equal values one spelling, in lists and objects too. Conditions compare those by it.

**Test.** `TestSummary_equalNumbers` and `TestAppendValue`.
