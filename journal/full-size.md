# The full size

## Before it: 100 stations
[The last fleet of 250](two-sides-on-250.md) collapsed, and the full size can be run only once. One machine has no tunnel to pay for, and can't hold 800,000 records for each of 100 stations. So a fleet of 100
on separate machines, the fewest at which stations send trains of packets, comes first. It asks:

1. Who asks one group for the same thing during a burst?
2. Why does a job pull its rows for 20 s?
3. Do the new rules for deposing and benching hold under a real load?
