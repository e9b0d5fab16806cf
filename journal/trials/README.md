# Trials before the round that began at `5e6d719c`
At that commit the slowest of 100 calls on 250 stations took 83 s, where its link needed 16. These trials asked why, and what would help.
Each note has its method and what it leaves out. Their figures were not measured again for this page. The code is in patches, which no build sees:
apply one with `git apply` to the commit named.

| Trial | Found, survey / scattered | Advice | Code |
|---|---|---|---|
| [Where the cost goes](ledger.md) | A call costs the stations 24 / 70 s of CPU, against an estimated floor of 5.4 / 11.5. Copying and rewriting leaves are most of it | No one change will do | None |
| [A model of 250 stations](tail/README.md) | The mean station is under half busy. Five changes to who does what take a modelled 64 s to 40. Smaller epochs, backup tasks and a pipeline are worse | Make those five first, and keep the epochs | [What-ifs](tail/whatif.patch) and [placement](tail/placement.patch), on `5e6d719c` |
| [Cheaper copies](cheap-copies.md) | Sealed packs and sampled checks take 1.3 / 1.4 times less CPU in all. Sparse copies cost 7 times less. LZ4 takes a quarter more disk | Take the packs and the sampling | [Patch](cheap-copies.patch), on `5e6d719c` |
| [Bases and logs of rows](segment-log.md) | The root takes 2.2 / 3.1 to 3.7 times less CPU. But every holder must fold, and 3 billion records don't fit in memory | Take its parts, not the whole | [Patch](segment-log.patch), on `5e6d719c` |
| [Leaves of digests](../thin-leaves.md) | The root takes 1.8 / 3.5 times less CPU, but survey calls cost more in all | No: every root would change | [Patch](thin-leaves.patch), on `f704318` |

## After `d98252e2`
[Faster calls](faster-calls.md) has a whole round of work on speed that was not taken.

## With two sides
[The pipeline](../the-pipeline.md#what-lost) has an early rebase and a head start for bursts, which gained nothing on real processes.

## After `d3ab02e9`
[Copying only the newest versions](../checks-by-two-builders.md#logs-of-rows-or-only-the-newest-versions) saved nothing under steady load. [Its patch](newest-versions.patch) is kept.
[Fewer documents for a station that holds several calls](../rows-on-real-machines.md#what-was-tried) gained 0.2 s in the model. [Its patch](sending-in-documents.patch) is on `75043fde`.
[Custody in the simulator](../custody-as-a-machine.md#in-the-simulator) waits for two tests that depend on their seeds.
[Doubting only a share's own twin](../full-size-stall.md#what-was-changed) made a lost site twice as dear. [Its patch](own-twin.patch) is kept.
[A boat's collector, paced after each collection](../a-boats-memory.md#options), and [huge pages for an answer](../query-cpu.md#again-after-the-herd-of-3750), lost to simpler ways. Their patches, [one](paced-collector.patch) and [the other](huge-pages.patch), are on `e38d891b`.
[Overlapping a burst's stages](../overlapping-stages.md) gained 2 to 7 s of 70 in the model. [Its patch](overlapping-stages.patch) is on `312688d4`.
[Stopping Pebble's poll for compactions](../one-beat.md#tried-or-thought-of-and-left) spares an idle peer a third of its sleeps, by a constructor that is meant for tests. [Its patch](no-compaction-poll.patch) is on `312688d4`.

## After `30dd7ed6`
[A typed area, a button that stops a sync, and a list of the records that have changed](../page-areas-and-focus.md) work, but are features, and this round only fixes bugs. [Their patch](page-features.patch) has their tests too.
[The recorder's judge, taught the new feed and reverts](../testing-from-outside.md#after-30dd7ed6), is [a patch](recorder-brackets.patch) to that recorder. Nobody else has checked it.
[Eight ways of sending between stations](../what-a-packet-costs.md) were timed on real machines by [a small program](all-pairs.patch). None gained over 2%.
[A denser codec for rows](../rows-by-guides.md) saves a fifth of their bytes, and costs as much CPU as that gains on real machines. [Its patch](rows-by-guides.patch) is on `167a8296`.
[The trace of queries](../parcels-as-they-are-ready.md) on real machines is [a patch](query-trace.patch), in the form that it had after that entry's changes.
[Other rules for cutting a burst](../cutting-a-burst.md#a-burst) gained nothing on 100 stations. [Their patch](cut-knobs.patch), with the log of each step, is on `167a8296`.
[A reserve of tasks](../cutting-a-burst.md#the-tail-of-a-stage) gained 1.2 s of 14.8 in the model. [Its patch](reserve.patch) is on `01ba8d60`.
