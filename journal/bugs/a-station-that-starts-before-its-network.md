# Stations that started before their network listed themselves at loopback

**How it showed.** Stations with `--listen :7400` and no `--advertise` started before their machines had addresses. After the next break of their links they never found each other again. Found by the tester of the operator's tools.

**Cause.** The address was chosen once, and `127.0.0.1` for want of another replaced the good entry in the roster. The unit didn't wait for the network.

**Fix.** Such a station keeps the address that it is listed at, if the port is the same. It looks every second until the machine has one, and lists that. The unit waits for `network-online.target`.

**Test.** `TestAStationThatStartsBeforeItsNetworkIsNotListedAtLoopback`.

**Cost.** The service starts later at boot. A station on a machine that has lost its network for good needs `--advertise` to be listed at loopback. With several interfaces, the first address is still a guess.
