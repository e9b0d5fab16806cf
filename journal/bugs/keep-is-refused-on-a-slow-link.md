# The page refused Keep while its link was coming up

**Found by** the tests of the page.

**How it showed.** With round trips of 2.2 s, Keep said that no station was in reach, three seconds before one was.

**Cause.** The page took "not online" for "at sea", and gave its reads 2 s. A ping also had only 2 s until the first
sync had ended.

**Fix.** The status says `connecting` until a try for a link has failed, and the page hurries only after that. The first
dial's time stands for that of a call.

**Cost.** In the first seconds at sea, a read of what is not aboard takes 15 s to fail.

**Test.** "a link that is slow to come up", in `web/test/link.test.js`.
