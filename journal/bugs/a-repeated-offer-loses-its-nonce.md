# An offer that was made again lost its nonce

Found by the test of the shore.

**How it showed.** A boat brought a root that the stations had first to take in. Its sync was not fresh, although most witnesses were up. The next one was.

**Cause.** The call was offered again without its runs, and without its nonce too. So no witness signed for that call, and the boat took `fresh` back.

**Fix.** The nonce stays. It costs nothing.

**Test.** `TestAnOfferWithoutItsRunsIsStillTheCallers`.
