# New keys in one gap

## The problem
[On 250 machines](two-sides-on-250.md#the-burst-all-stations-ask-four), four stations were each asked for 22,000 to 26,000 walks in one burst, of which 98% failed, and the epoch
failed with them. So every walk of a station was logged with its caller, in fleets of 60 and 104 stations on one machine, with segments of 512 entries.

| Asker, in a burst of 40 calls on 104 stations | Walks | The most stations that asked for one chunk |
|---|---|---|
| A job, for its old segments | 2,903 | 63 |
| Those that secure a run | 193 | 2 |
| All others | 22 | 1 |

A burst's new keys fall in few gaps between the old ones. They are cut into hundreds of segments, which go to every builder, and each of those tasks starts from the one old segment
that had the gap. A wrong guess was that each job fetches the log of each run's base: the stations had those.

That makes one request of each job, and none failed there. The rest came of trying again. A job asked each holder in turn, for 1.5 s or, if that was benched, 0.4 s.
It then **cancelled all four requests,** and began again half a second later. 250 jobs that do so for 161 s make 20,000 requests of each holder.

To see that, a throwaway change had every holder wait 7 s before it answered a job's walk, in a burst of eight calls on 30 stations. There was one run of each build, side by side.

| | `d72fd089` | With all the changes below |
|---|---|---|
| Walks served; of those, failed | 69,450; 56,183 | 635; 197 |
| Shares done again | 519 | 0 |
| The burst | Unfinished after 215 s. Two epochs failed, with that run's error, and sequencers were deposed | 30 s |

**What first made those four stations slow is not known,** as the run's logs were not kept. And one figure doesn't fit: among 250, such a try has time to ask two stand-ins too, yet no fifth station was busy.
They would be many different ones only if many segments of that group were wanted, as when its stations are benched and others build for them.

## What was changed
| Change | Its own gain |
|---|---|
| A job's slow requests stay open between its tries, and a source that owes an answer is asked nothing more | Three tries cost a busy holder one request in place of three, and no answer is given up. `TestAQueueCostsABusyHolderOneRequestForEachAsker` |
| The lead reads the leaves that many pieces share, and its orders name the pieces that have no old entry. Those need no old segment | On 26 stations, 7 walks and 4 at one station, in place of 90 and 45. `TestCrowd_newKeysInOneGapDoNotSendEveryBuilderToOneGroup` |
| A job asks the nearest custodian first, once the segment has had time to be copied. All had asked the same one | Not measured |
| A walk names only the spans that its subtrees reach into. It had all of the job's | Not measured |
| A large epoch's share that is only waiting for a slow holder is not done again while other shares are being served | Not measured. The script `busy-holder` |

Together, in the burst on 104 stations, jobs made 730 walks in place of 2,903, and the leads 181. The most stations that asked for one chunk were 14.

The lead's look takes a round trip, beside its other work on the tasks, and is given up after a second. A false gap would lose entries on one side, and so make no root.
The sums can't show that, so a job is done again if a later lead's order doesn't name the same gaps.

## Other requests
The counters of those 104 stations were compared through a load, a burst and a herd. None grows as stations times calls.

| Request | The busiest station | Why it stays |
|---|---|---|
| `keeps`, `stock` | Each witness has about as many in a burst as there are stations | They took it 1 s in all |
| `vote`, `directory.called` | Each witness has up to one for a call | Likewise |
| `parcel`, in a herd | A packer has one from every station for each segment | All but four get [a referral](herd.md). With 240 boats on 30 stations, one had 309 requests and sent 50 MB, where the mean was 36 |

## Not built
- **Sharing equal walks between a station's jobs.** They seldom start from the same old segment at once, and a boat's are shared already.
- **Sending the shared nodes with the order.** Each would carry some 30 KB through the lead's one core, to say that there is nothing in them.
- **Letting builders serve each other.** That needs a tree for each segment, and a round trip for each level.
- **Leaving the old segment out of the task.** A job's name would then depend on whether the lead's look was in time.
