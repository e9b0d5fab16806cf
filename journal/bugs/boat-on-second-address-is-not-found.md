# A boat on its interface's second address was not found

**Found by** the attempts to break [signed announcements](forged-mdns-hides-and-amplifies.md). It was older than those.

**How it showed.** With `--listen` on that address, a neighbour's query of its root exited 3. `sync --peer` worked.

**Cause.** It answered from the address that the route chose, where nothing listened. A search, too, went out only from an interface's first address.

**Fix.** It answers from the address that it listens on, except on Windows, where the library can't choose one. A search goes out from every address.

**Test.** `TestAnnounce_NamesTheAddressThatIsListenedOn`. The search from a second address has none.
