# Shipping the third copy later

**Problem.** On one-core stations a burst is bound by CPU, and most of that goes into moving bytes. About two thirds of the bytes are copies of
new segments. A root needs them on two disks, but an owner ships to both of its partners at once. So a third of all bytes are sent while boats wait
for something else.

**Tried** (`d2ac517`). The owner ships to one partner. That one passes the frames on to the third when its station has no job in hand, or after a
limit. This needs no replay, as every root is still on two disks.

Each row is one run on its own fleet of 26 one-core stations with 20 million records: two bursts of ten large calls, a minute apart, and ten small calls.
The first row is from an earlier run, with three bursts, and **was not made side by side** with the other two. Times are the median and the worst, in seconds.

| Build | Survey calls | Scattered calls | Small calls | MB between stations for a large call |
|---|---|---|---|---|
| Both copies at once | 46.6, 60.3 | 49.6, 57.1 | 4.2, 7.3 | about 490 |
| Third copy later | 43.1, 50.8 | 50.0, 53.8 | 4.3, 5.0 | about 533 |
| The same, with [later cuts](epochs.md#wrong-guesses) | 46.7, 55.5 | 50.7, 59.6 | 4.4, 6.5 | about 533 |

Two fleets with the same build differ by as much as these rows do, so we saw no gain. We think that there are three reasons.

- The second burst begins when the first has hardly ended, so the copies that were put off fall on its boats instead.
- A job waits for one chosen partner, where it had waited for the faster of two.
- Custodians that are behind fetch what they lack when they next own a segment, which adds bytes.

**Later,** [putting off both copies](background-copies.md) did pay.

**Choice.** It was removed in `43c5764`. It may pay when bursts are minutes apart, which we did not measure. The first reason also holds for
putting off both copies, which was the plan: that moves work, and [sending fewer bytes](station-bytes.md) removes it.
