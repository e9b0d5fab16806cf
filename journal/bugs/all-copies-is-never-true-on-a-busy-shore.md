# `all_copies` was all but never true while calls kept coming

**How it showed.** It was on the known list. With three sound stations and a call of one record each second, it was false at every look in 10 runs of 11.
An upgrade that followed the manual never got past its first station.

**Cause.** It asked that every station has the newest root at one moment. Copies begin a second after their root, so by then there is another.

**Fix.** Whoever stops a station needs only that all which the shore had at the question has its copies. A root that comes during the answer is no different from one just after it.
So if the [roll call](../proofs-of-safety.md) fails while roots are coming, and no station lags by 5 s, `status` calls another in two rounds. In the first, each station waits until the
commits in its inbox are settled or copied, and names its head. In the second, each waits for its share of a root that has all those, and of every root that it knew of before.

One round would not do: a station could answer before it has heard of a root, or of a commit, that another had at the question.
The first version still failed in a large fleet. Stations there skip roots when those come fast, and took an inventory only once a minute while they had calls. They now take one when asked.

**Tests.** `TestAllCopies_OnABusyShore` checks every custodian's disk after each yes, and so does its twin for a large fleet. `TestAllCopies_OnABusyShoreWaitsForCopiesThatDoNotCome` demands a no.

**Cost.** Within 5 s of a root, `status` may take up to 6 s, and asks each station twice. `OwnStatus` and the metrics ask nothing, as before. While large calls' copies lag, the answer is still no.
