# Lent custodians

## The problem
At [the full size](full-size.md), a tenth of 250 stations lost power seven seconds before a burst's epoch was cut. Its two stages then took 96 s in place of 42. On the sequencer's side the median job of indexes
waited 25 s for old segments, and on the partner's 3. [That was not traced](full-size-stall.md#a-tenth-loses-power) at the time.

The groups were worked out afterwards, from the roster in the sequencer's status. **Two of the 120 had lost both their custodians on the sequencer's side.** Each key has its own stand-in, so nearly every job of
that side needed a few whole segments from the four that were left. Three of those had a full core for most of 80 s, and sent up to 920 MB in that step, where the median sent 296. They had jobs too, and were the last of the partner's side.

This is the usual case. With a tenth down, 2.5 groups lack a side on average. The sides were not drawn again, as that waits 25 s for a fault to pass, and tolerates a flaw in one group of fifty.
That tolerance counts the work which stand-ins do. It overlooks that a whole stage waits while two cores send it.

Four more stations had up to twice the median's rows, and the two on the partner's side ended 14 s after its median. Two were their side's last custodian of two groups. The others shared a group with a witness, which builds nothing.

## The choice
When large calls are coming, the sequencer of a large fleet **lends** a few stations to the other side: one from each group that lacks a side, and one to relieve each station that is alone in two groups.
It takes up those sides like any others, once the small epochs in flight are sealed. That overlaps the wait for the burst's uploads.

- The loans are worked out afresh from the sides as they were drawn, so they end when the stations are back. Otherwise each fault would leave groups of three and one.
- Nobody is lent while a large epoch is in flight or uncopied. Its stand-ins have those segments by then, and a station that moved would take its own away.
- At most one station in 25 is lent. More is left to a new drawing.

| Counted in | Before | After |
|---|---|---|
| `TestMend_aTenthDown`: 40 fleets of 248, groups that lack a side | 98 | 1 |
| Stations that are alone in two groups | 102 | 15 |
| Stations lent in each fleet | | 4.8 |
| `TestAGroupThatLacksASide_isLentACustodian`: segments that stand-ins built in a burst on 100 simulated stations | 33 to 51 | 0 |

The simulator's streams don't slow each other, so it can't show the time that this saves. Nor can 104 stations on six cores. There, nine were killed as a burst began, the sides changed
once, and every call had the right answer. [A later run on 250 machines](after-the-full-size.md#what-each-change-did) has its gain.

## Not built
- **A full drawing at once.** It moved 15 stations in that run, and each takes away the runs that it has sorted. It would not be undone.
- **Beginning an epoch again** when the loss comes just after its cut. Such an epoch still waits for its stand-ins. So does a burst whose first call got an epoch of its own, as happened on one machine, where uploads take no time.
- **Stand-ins that fetch only the leaves they change,** as in small epochs. A large job doesn't know its keys until it has pulled them.
- **Relief for a station whose only fellow is a witness.** The lending counts a witness as a worker, so it misses two of those four.
- With a tenth down, one time in three some group has a single custodian left. No drawing helps that.

**A wrong guess** was that custodians lacked the last small epochs' copies, or that the restarted stations were slow to answer.

## The rebase's plan
That rebase had 303 small runs, on about 130 bases. Each lead planned it for over 5 s with a full core, one after the other, and the next large epoch's at the same time. A plan compares the log of each base with the large root's, twice.
With 3,750 writers and 150 bases, one plan read 49,000 nodes and took 0.3 s on a quick core, which explains perhaps half. It was left, as a shorter epoch has fewer bases. The leads now log how long they plan, and wait for sorts.

## Parcels go to the twin
In both bursts, the seven stations that spent longest serving parcels were all on the sequencer's side, as hints name only its builders. The busiest had a full core for 15 s, and queries of 3 s on their links took 11 in the median.

Now, above 24 stations, half of the parcels that wait half a second in a hinted builder's queue leave it, and ask the other custodians in turn. One of those is nearly always the other side's builder.
If none is, the parcel goes back. (They [now go there at once](parcels-as-they-are-ready.md).) Three other ways were weighed, and not built:

| Way | Against it |
|---|---|
| Hints name both builders | The partner would send 2 MB of anchors before the seal |
| Half of all parcels ask the others first | A lone query would wait for up to three misses |
| A busy packer refuses | The asker's second try would bypass the tree by which a crowd is served |
