# A station listed the address of an interface that was down

**Found by** the review of the code.

**How it showed.** A third station took it for down, and `all_copies` stayed false.

**Cause.** With no `--advertise`, it took the first IPv4 address of any interface, once.

**Fix.** It takes one that is up, with a carrier if any has, and IPv6 if there is no other. It moves when that address goes, and back when it returns. To lose the carrier alone moves nothing, so a loose cable doesn't rewrite the roster.

**Test.** `TestServe_ListsAnAddressThatIsUp`, which needs root.
