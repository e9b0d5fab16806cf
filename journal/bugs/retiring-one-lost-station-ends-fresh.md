# Retiring one lost station of seven ended `fresh`

Found by the test of the shore.

**How it showed.** Sites of five, one and one have three witnesses. One was lost and retired, and `status` asked to accept a loss.

**Cause.** The margin of the six new witnesses was applied to the earlier three, which then all had to answer.

**Fix.** Only an earlier five have that margin, and it raises no doubt. A strict majority is enough.

**Cost.** A snapshot from the time of three witnesses can do the harm that it could then.

**Test.** The last scenario in `six`.
