# Overload and speed, as one design

## The questions for real machines
One machine has no cost for a packet, and its stations don't slow each other, so three models and trials there have misled us. On 100 one-core stations, the fewest that count as a large fleet:

1. Where do a burst's seconds go at `140bbd08`, by the stations' logs and profiles?
2. What does each change gain by itself: the cut, the shares, fewer packets, smaller rows, copies that yield, and the query?
3. With all of them, do roots come evenly at twice the capacity, and what do a loss of power and a cut site add?

And on 250: does the load of 200 million records go without a stall, and how long is the slowest of 100 calls?
