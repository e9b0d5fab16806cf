# A boat's own haul, at sea

With its area kept, a crew asked for its own haul by `query --event`, waited 15 s, and got exit 3. So did `update --event` and `export --dataset`.
The refusal is right: no index orders events or data sets, so only the shore can say that nobody else has a record of one.

| Option | Why not, or why |
|---|---|
| Answer from the pending edits if they made the event | Another boat may use the same `eventID`, as every cruise has a haul "1". A part would pass for the whole |
| Name `pending FILTERS` in the error | It lists only unsettled records, and neither corrects nor exports them |
| Name the kept areas as a `--bbox` | One box can't cover several areas, or rows outside them |
| `--aboard`, as part of the filter | Chosen. Every search, count, export and correction takes it, on all front ends, by one branch in `View.read` |

It reads whatever the store holds of the base, in all four ranges, and so may find a neighbour that shares a leaf with a kept record. Each record is as
the root has it. The answer has an `aboard` note, and an exported file's citation says `partial`. It exits 0, as the part is what was asked for.

## The wait
A search by event or data set now probes for a station as `log` does, for two seconds, but only if it has no timeout, there is no connection, and
`Measure` says that its data is not all aboard. Without the last test, a kept data set would cost a dial on a metered link.
Other searches wait as before, since a slow first contact would otherwise fail them.

`Estimate` and `Weigh` asked the shore even under `Offline`. They no longer do.
