# A serving boat's dials jammed a link of 2.4 kbit/s

**Found by** [the port-call benchmark](../any-link.md#waits-follow-the-link), with 14 stations and an outage.

**How it showed.** After the link came back, the boat's `sync` sometimes heard no station for two minutes, and exited 3.

**Cause.** Its searches kept up to twelve dials going, with about seven SYNs a second. The link carries five, and three once each late
answer costs a reset too. With a queue of over ten seconds, every answer came to a dial that had been given up.

**The fix that was tried.** A boat or reader has one budget of SYNs to the stations: 80 at once, which is one widest search, and then two a second.
Any answer renews it, a refusal too, and it doesn't count while a station is heard. Once it is spent, the first three dials still
send one SYN at once, so a `sync` mostly finds a good link as soon as before.

| `--case iridium,one,outage --stations 14`, by outage | 14 s | 15 | 16 | 18 | 21 | 26 | 30 |
|---|---|---|---|---|---|---|---|
| `sync` before, s | 45 | Exit 3 | Exit 3 | 84 | 44 | 46 | 84 |
| With it | 39 | 60 | 53 | 57 | 40 | 52 | 57 |

Each is one run, on a busy machine, and includes the outage.

**Cost.** After some seconds with no answer, a link that comes back is found up to about four seconds later, unless a command
begins just then. A boat whose first three stations are all down takes longer to reach a fourth.

## Still open
Those figures are from before [later dials got their turns](spent-syn-budget-never-reaches-a-station.md). With those, on a busy machine, the
`sync` took 45 s after an outage of 15 s, 67 s after one of 16, and exited 3 after one of 18. An earlier call after 18 s had lasted
159 s, and its result was not read. So the jam is not gone, and too few runs were made to say how often it comes. Only the benchmark shows it.

So the budget was undone: it had no gain that was shown, and could keep a boat from a station that answers. [Its code is kept](../trials/syn-budget.patch).
