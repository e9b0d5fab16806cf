# Boats didn't find each other on a LAN that came up after `serve`

**Found by** the review of the code.

**How it showed.** Two boats made no swap in 45 s, though `sync --peer` worked.

**Cause.** A boat joined the mDNS group once, on the interfaces of that moment. Both then asked, and neither answered.

**Fix.** It looks at its interfaces every two seconds, answers on each new one, and leaves those that have gone. That sends nothing. Events from the kernel would need code for each system.

**Test.** `TestServe_AnswersOnALANThatComesUpLater`, which needs root.
