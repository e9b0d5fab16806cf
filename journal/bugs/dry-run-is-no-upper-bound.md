# A dry run was no upper bound

**Found by** the tester of the clients.

**How it showed.** For records with a DNA sequence, `query --dry-run` said 650 kB, and four times that came.

**Cause.** It counted 130 bytes a record. No node of the tree says how large its leaves are.

**Fix.** The custodians add up the stored sizes of the selected nodes from their indexes, and read no leaf. A quarter
more, 512 bytes a segment and 32 KiB cover the link. That is a measured margin, and no proof. An entry of which no
custodian gives word in time counts as 1 MiB. Raw sizes would take reading every leaf, and sizes in the nodes would
change every root. A filter with several possible indexes costs one more round trip.

**Test.** `TestADryRunBoundsTheDownload`, `TestADryRunCountsTheClassificationOfAKeptTaxon`.

| Records | Said | Received |
|---|---|---|
| 5,500 tiny ones | 113 kB | 15 kB |
| 500 with 1 kB of noise | 680 kB | 507 kB |
| 8 with 400 kB of noise | 4.04 MB | 3.21 MB |

**Limits.** Over 4 million records, 32 segments stand for all, so that a terminal still gets its figure in time to ask.
At a root that the boat has merged itself no station can be asked, and what is not aboard still counts 130 bytes a record.
