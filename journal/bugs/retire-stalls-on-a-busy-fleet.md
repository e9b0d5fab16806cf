# A retired station went on building, so `retire` never ended on a busy fleet

**How it showed.** Two boats made several calls a second at five stations. `retire --timeout 30s` exited 3, and did so again when repeated, each time with a hundred or more segments still to hand on.
Nothing was lost. [The checker](../promise-checker.md) had once seen `retire` exit 3 while roots kept settling.

**Cause.** A segment is built where its old version is, and until the custodians have copied that, this is its last builder. The sequencer didn't ask whether that one had retired.
So the station kept making segments that were on its disk alone, and `retire` rightly waited for each.

**Fix.** A station that is not on the sequencer's roster counts as suspected, which gives it no new segments (`sequencer/fleet.go`).

**Test.** `TestARetiredStationIsGivenNoMoreSegmentsToBuild` in `test/sim`. Under the same load as above, eight retirements in a row then took 1 to 11 s each, and every tagged root could be read afterwards.

**Cost.** Just after a retirement, a custodian may have to fetch a segment from that station before it builds.

## New roots, and many runs, held it up too
**How it showed.** With three boats calling without a pause at seven stations, `retire --timeout 5s` exited 3 for 1 to 20 "copies of its roots", or for "1 of its runs". One pass over 1,000 runs took 3 s, and was no progress.

**Cause.** The newest roots have always reached some stations and not others, and each pass counted those. It also wanted the station's two heads to be equal just then.

**Fix.** Once the station has no commits in its inbox and no epoch of its own, a root that comes later is another's to spread: it is enough that most of the remaining witnesses retain it, and two stations at least. All earlier ones must be on all, as before.
The one head need only hold the other. Each 256 runs that are found with their custodians are progress, if the first pass had them. Those are asked after again only once nothing else is left, so the last pass still checks everything.

**Tests.** `TestAStationRetiresWhileRootsKeepComing`, and `TestHandingOnManyRunsIsProgressButAskingAgainIsNot` in `custody`. Sixteen retirements under that load then took 1 to 5 s each.

**Cost.** `retire` may exit 0 while a root that others settled during it has yet to reach every station. `all_copies` still waits for that.

## Attempts to break it
In over 20 runs on real processes, three to eight stations had links delayed by up to 70 ms each way. Three boats called without a pause, and tagged every third root, half of those shared. One station retired, or two at once, often the sequencer,
and some just after a split. Its folder was deleted the moment that `retire` exited 0. In some runs another station's disk was then emptied, or all untagged roots were collected. Every returned root, or every tagged one, was then read by a scan and by an index.
Nothing was lost. Two things were changed all the same.

| What was wrong | Fix and test |
|---|---|
| A later root counted as handed on once one station had it. Without the retirement it would have been on two | It must be as safe without this station as a fresh root is (`areEnough`). `TestARootThatComesDuringARetirementMustBeOnMostWitnessesAndTwoDisks`. Four retirements under load took 3.2 to 7.5 s, and 3.0 to 6.4 s before |
| **`retire --timeout 10s` had not ended after 200 s,** in two runs. The station kept making commits of its own, so it rightly waited. But each new run that it found ashore renewed its timeout | Only the runs of the first pass count. Both cases now exit 3. `TestFindingRunsThatKeepComingIsNoProgress` |

Stop the station's own writers before it retires.

## New tags held it up too
**How it showed.** While three boats made about ten tags a second at seven stations, two of three retirements exited 3 at first, with nothing left but stations that "differ in tags, names or used tokens".

**Cause.** Nobody tells a retired station of a new tag. It fetched the others' records as a pass began, and compared them only later, when there were newer ones.

**Fix.** If no root is lacking, it fetches from each station that differs and compares at once, up to three times. The records must be equal just as before.

**Test.** A unit test showed the tries, and not the race. Under that load, ten of ten retirements then exited 0, in 0.8 to 2.6 s.

**Cost.** Up to nine more calls to each such station in a pass. Tags that keep coming faster than those calls return can still make it exit 3. That answer is true, as equal sums are
its only proof that no record is on its disk alone, and the station goes on serving.

### Attempts to break those tries
The tries compare only the records, a moment after the roots were checked, and their fetch can bring new tags and heads. So the attempts aimed at that moment. Nothing broke.

- In eight runs on real processes, three to seven stations took 15 to 35 tags a second from four boats, half of them shared, beside joins with names and a stream of new roots. The station was killed and its folder deleted
  the moment that `retire` exited 0. In six runs it alone retained old roots, while the others collected without a pause and the boats tagged those roots. In five, stations were paused for up to 0.3 s at random, and another disk was emptied afterwards.
  All of some 2,100 tags that had exited 0 were then read in full, 650 of them made during the retirement, and every name was listed. No root had to be rebuilt.
- A retired station was cut off, and given a name and a tag that were on its disk alone. With one other station paused, `retire` exited 3. With all up it exited 0, although nobody could dial it.
  Its disk was destroyed, the others lost power and collected, and the name and the tagged root were still there.

The links had no delay. A station whose disk is emptied between its answer about the roots and a try is not noticed, but nor is one that is emptied just after the last check.

## Roots that kept expiring held it up too
See [what a retirement costs](../changing-the-roster.md), and `TestRetireMakesNoStationTakeBackARootThatHasExpired`.

### The tries were replaced
Equal sums prove more than `retire` needs, which is only that the others have all that it has. It now has each station that differs fetch and save its records, and takes that answer for the proof.
Newer tags don't matter, as [it makes none itself](retire-exits-0-without-last-commits.md). In `TestRetire_EndsWhileTagsKeepComing`, the heir gets a new tag before each comparison.
