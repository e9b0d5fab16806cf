# 4,000 peers under faults

## The questions for real machines
Since [the full size](full-size.md), the shore has changed for [overload and speed](overload-and-speed.md), and has run only with 512 boats. On 250 one-core stations, with all 3,750 boats and 200 million records:

1. Does the load survive a tenth of the stations losing power in its midst, with their unsynced writes dropped?
2. What do a cut site, a silent sequencer and a slow station cost in a burst? None has been tried at this size since each root is made twice.
3. Is there still a hot spot when many boats make one query?
4. Is any answer wrong, or any commit lost?

The full size has a machine for each five boats, and costs 800 core-hours. 242 are left, so 75 boats share each machine of two cores, and only 800 of them make the one query.
