# A paused peer stayed green

**Found by** the tests of the page.

**How it showed.** After SIGSTOP, the page said "Online" and "all its copies" for as long as one waited, and Save froze.

**Cause.** No request had a deadline, and a failed status changed only one word of the top bar.

**Fix.** While any request waits, `heartbeat.js` asks for the headers of the icon every 1.5 s. After 3 s without a sign of life the top bar, Fleet and a notice say so, and after 20 s every request fails. A body that stalls for 20 s fails too, and a status that takes 8 s counts as silence.

A deadline for each answer was rejected, as a sync or an import may take hours. So was the status as the probe, as it may wait for a station. There are two deadlines because a probe can queue behind an upload or six slow requests: a false warning passes, but a false abort would end an import.

**What is left.** A request whose own connection dies before its headers, while others work, waits until the browser gives that connection up.

**Test.** `web/test/link.test.js`.
