# Measuring the port call, and its slow faults

## The problem
The round that began at `5e6d719c` changes the shore in several places at once, and its targets are ratios to that commit.
`bench portcall` checked every answer, but it measured one build at a time, had no profile and no steps, and could only kill a station.
[The trials](trials/README.md) each used throwaway instruments, so their figures are hard to compare.

## What was chosen
**Named cases, and a digest.** A case is only a list of flags. `--beside` runs two builds in turn, each on a fleet that it loads itself, as a
build that stores things differently must be measured on its own layout. Copying a loaded base was not built: a quick load takes 8 to 28 s, and copied
stations take themselves for restored. Only the sparse case is mostly load, and it can reuse its fleet in place.

**Everything is measured from outside,** so any build can be. An upload's end comes from the link's counters. A station's profile comes from `/debug/pprof`,
which wants its length beforehand. We ask for a day and then close half of the connection, upon which the handler stops and sends what it has.
In one run the profile held 15.4 of the 17.0 s that the kernel counted.

**"In all" ends when the stations are idle,** not when they say `replicated`. Otherwise a change could seem to gain by putting work off for a few seconds.
Work that is put off for longer, as to the scrub, is still not counted.

**A slow disk delays flushes,** by a seccomp filter on that one process. The other ways were only reasoned about. A throttle on the block device would change
the machine's settings, and could stall other processes through the shared journal. Freezing a file system in pulses needs a loop device for each station, and leaves
processes that can't be killed if the benchmark dies. The filter needs no root, but it doesn't slow reads. On a file system in memory the kernel counts no
written bytes, so a flush there has only its fixed 100 ms.

**`bench busy` rewrites the same records.** The sustained port calls add records for ever, so their disks can't level off even if collection is perfect.
Commits are never collected either, so `busy` has a slope too, but a far smaller one.

**The checker's slow faults come after the rounds and visits, with dice of their own.** Adding them to the mixed rounds would have changed what every known seed plays.
So they never coincide with another fault, except for the crash that may end one.

## Wrong guesses
- The kill "at the peak" was timed by U / uplink. A boat sends only 0.57 U, so for a full call it came about 6 s after the uploads had ended.
  A fault now strikes when the boats' joint rate halves. Figures that were taken with `--kill` can't be compared with these.
- We first took any line of `waiting` that has a station's id for `status` naming it. Every victim was then named within a second, because under load
  such a line says of each station that it is still fetching its share.
- `busy` first waited for a new station to say `replicated`. Under load none did, in five minutes.

## Figures
The machine was 56 to 94% busy, mostly with other work. Over three runs, CPU seconds strayed by up to a quarter from their median, and bytes by under a tenth.

| `quick` at `d119d5db`, for both calls | Runs | CPU until the root, s | In all, s | Between stations, MB | Written, MB |
|---|---|---|---|---|---|
| Survey | 3 | 11.0 to 12.3 | 17.1 to 18.4 | 256 to 267 | 445 to 469 |
| Scattered | 3 | 15.0 to 18.2 | 20.3 to 30.9 | 434 to 479 | 731 to 773 |
| Scattered, profiled, with the machine 96% busy | 1 | 20.7 | 33.3 | 471 | 766 |
| Sparse | 2 | 0.9, 1.0 | 2.3, 3.2 | 7.2 | 12 |
| Hot; moves; contested | 1 each | 8.8; 9.4; 13.3 | 15.5; 17.2; 19.4 | 238; 299; 262 | 406; 498; 456 |
| Large records | 1 | 2.2 | 5.1 | 196 | 223 |

| `5e6d719c`, single runs | Stations | Slowest large call, s | Slowest small call, s |
|---|---|---|---|
| No fault | 6; 26 | 18.6; 20.5 | 3.1; 3.9 |
| `kill` | 26 | 24.8 | 5.3 |
| `vanish:idlest` | 26 | 19.2 | 9.6 |
| `slow-cpu:idlest` | 26 | 50.4 | 3.2 |
| `slow-disk:idlest` | 6 | 33.1 | 2.8 |
| `thin-link:idlest` | 6 | 132 | 9.6 |
| `pause:sequencer` | 6 | 27.8 | 11.2 |
| `site` | 6 | 22.5 | 2.9 |

Under `bench busy`, that build settled 36 calls a minute, and its folders passed 12 GB in a little over two minutes, despite a retention of 20 s. A flood
settled 26 a minute. With half the records, three new stations took the worst call from 10.6 s to 17.9, and `retire` took 85 s.

The checker's first runs with slow faults found that [a sequencer on a thin link holds up all calls](bugs/a-sequencer-on-a-thin-link.md).

## Five small benchmarks are gone
Each was written for one decision, and had a fleet, flags and a table of its own: 1,130 lines in all. No target that is
still open and no figure of the manual needs them. They are last in `d5c9b445`, for whoever repeats an entry's figures.

| Was | Now | No longer measured |
|---|---|---|
| `steadyload`, and `busy`'s steady phases | `portcall --case steady`, or any `--sustain` with `--retention` | Rewriting the same records for ever; a collection's CPU as roots pile up |
| `busy`'s `grow`, `retire` and `flood` | `aged` times a new station and a retirement | Those under load, and a flood of `--no-wait` |
| `upkeepcost` | `portcall --case upkeep`, and the phases `idle` and `lone` of `scale` | The CPU of `status` and of `verify` |
| `loaddisk` | The load's line in `portcall`'s report, and the phase `load` of `scale` | The peak of the disks during a load, and the fullest station's share |
| `corebench import` | `fleet gen records` into `tidewater import -`, under `time` | The folder's peak |
| `corebench merge`, `series`, `commits` | `sidebyside`, `portcall --waves` and `portcall --one-record` | Chunks read and written by a merge in one process |

`aged` stays a command. It shares no step with a port call or with `scale`'s phases: it grows its history by its own
model, and compares fleets. As a case it would only have had another name.
