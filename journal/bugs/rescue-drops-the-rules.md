# A rescue dropped the rules

**Found by** the testing of the operator's tools.

**How it showed.** A pending commit of rules was rescued. The copy had no rules, so `publish` let a withheld data set out.

**Cause.** The rules are the commit's annex, and the file had only its hash.

**Fix.** The commit's line in the file now has the annex, which is checked against the header's hash. An earlier build refuses such a file.
A file whose commit of rules lacks it is refused.

**Test.** `TestRescue_KeepsAnAnnex`.
