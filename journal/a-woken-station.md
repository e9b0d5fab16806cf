# A woken station takes in a root once

## The problem

Among 250 stations of one core each, at `63ded7ef`, the sequencer was paused for about 50 s in a burst. When it woke, it
peaked at 869 MiB with its core full, and it was the sequencer again only 147 s later.

It logged "can't take in a new root" 163 times, for 163 different stations. A station took in the heads of one ping at a
time from each other station, and had no limit over all of them. A sequencer pings everyone, so up to 249 hearings
walked the same top trees at once, and each asked for the same chunks. Its profile has 1,317 MB allocated in
`Station.hear`, of which 1,315 MB were for pings, and 1,053 MB in `RefreshBeside`. The log also shows that some of these
fetches became searches, which ask every station. There is no profile of the heap at its peak, so the hearings' share of
the 869 MiB is inferred.

## The rule

Pings' heads are taken in one at a time (`heartbeat/hearing.go`). The first hearing fetches the root, and the others find
it there. Another begins beside those under way only when the latest has lasted a second for each of them. A hearing that
succeeds stops those under way for the same heads. The wait for a root's broadcast comes before the queue, and holds no
place in it.

`TestHearing` counts the fetches of a stand-in for the station, on a simulated clock:

| Who names a root | Without the queue | With it, at most |
|---|---|---|
| 249 honest stations | 249 | 1 |
| The same, when a fetch takes 30 s | 249 | 8 |
| One that never delivers, then 248 honest ones | 249 | 2 |
| Three liars, then 246 honest ones | 249 | 4 |
| 200 that fall silent, and one honest one | 201 | 6 |

## What else was tried or weighed

- **First come, first served** left the station behind the 200 silent ones, as after a cut. **The latest ping first** left
  it behind three liars that ping without pause. Each fails a case of the test, so the queue uses the two by turns.
- **Letting duplicates run out** was the first version. Over the thin link they kept 241 stations unheard after the root
  had come.
- **One hearing for each root** was not built. It bounds nothing when the stations name many roots, as in a burst.
- **A fixed number of places** was not built either, as that many liars would fill them.
- **Patience with a large fleet's slack** would let one silent station cost 16 s.

## What is left

The rule has not been measured on a real fleet. Stations that never deliver still cost time: k of them at the front cost
k(k+1)/2 seconds, or less if their fetches time out. A silent crowd together with tireless liars leaves only the order of
arrival.

Votes, the broadcast, inventories and a restarted station's recalls don't go through the queue. Together they had 2 MB of
the profile, and calls wait for the first two. A station that has to recall from all others can still hear many at once.
