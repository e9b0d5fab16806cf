# What a new station and a retirement cost

At `5e6d719c` a new station described every run of the atlas, `retire` cost the square of a writer's runs and took
minutes on a busy fleet, and adding stations made calls several times slower. The figures here are single runs on a
shared machine.

## A new station's runs
A log doesn't say which commits are large runs, and those have custodians of their own. So a station looked up nearly
every run, all in one list, and saved a note of each that was another's.

- It asks each writer's custodians which commits are in small runs, and looks up only the rest, 512 writers at a time.
  Without an answer it looks up all, as before, so a lost run is still noticed.
- Only a writer's custodians keep notes. One mark, of a root and a share, spares the check after a restart or a change
  that leaves the share as it was. Damage voids the mark. `repair` and the daily pass ignore it if every group is in reach.

At 26 stations, a new one notes no run of others, after 1,000 runs or 12,000. The notes used to grow twelvefold. It keeps
99 and 1,200 runs, and receives 0.3 and 4.2 MB.

We first meant custodians to list just the asker's runs. But a list can't show that a run is lost everywhere, and after a
change of the roster any station may hold them. **So a new station still reads the whole log, and sends a few dozen bytes
for each writer.** While some run is lost there is no mark, and each pass does that again.

## `retire`
| Cause | Change | Effect |
|---|---|---|
| `holds` read a writer's runs again for each run, and `history.Tail` searched all for each | Both go through them once | The others' CPU for 500 and 4,000 runs: 2.3 and 147 s → 0.1 and 1.0 |
| Some station has always just collected a root that the retiring one retains. It was made to take that back, and by then there was another | A root that has expired here too, has no tag and is retained elsewhere need not be taken back | Under `bench busy`: not done after 3 minutes, at nine stations → 15 s, at six |

We had guessed that the segments held it up. But the station had handed all of them on, and had 37 MB left.

We also had the new custodians fetch straight from the retiring station ([the code](trials/adopt-on-retire.patch)). By
mistake its handler was not registered, so all other figures here are without it. With it, `retire` took 25 s against 27
under the load below, and so it was dropped.

## Calls during a change
A throwaway script had six stations of one thread hold 2 million records. One boat synced 10,000 scattered rows every
3 s, and another ten rows. Three stations joined, and later one retired. Cells are the median and the worst sync, in
seconds. The machine's load differed, so compare along a row.

| Build | Large: before | In the 30 s after the join | During `retire` | Small: before | After the join | During `retire` | `retire` took |
|---|---|---|---|---|---|---|---|
| At first | 1.04, 1.35 | 0.94, 3.92 | 1.86, 2.73 | 0.12, 1.04 | 0.14, 3.13 | 0.41, 2.77 | 19 |
| Jobs go to the custodians that have the segment | 0.46, 0.48 | 0.49, 1.52 | 0.53, 1.43 | 0.03, 0.41 | 0.04, 1.20 | 0.19, 1.30 | 15 |
| And both ends of a refill give way | 0.37, 0.45 | 0.47, 0.57 | 0.61, 1.00 | 0.02, 0.52 | 0.03, 0.38 | 0.15, 0.83 | 27 |

We had guessed that the trouble was jobs on stations that lacked their segments. In the simulator that was 29 of 54
segments, and is now under a tenth. But the worst call stayed at three times: the new stations were taking half of the
old ones' processors. They paced themselves only by their own calls, and had none.

**A small call's median still rises by 0.13 s during `retire`.** We think that is because each retained version of a
segment is walked whole, however little it differs. It was not profiled.
