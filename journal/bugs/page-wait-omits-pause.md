# The page's maximum wait omitted a pause

> Partly replaced by [The page shows only what the node has evidence for](../page-shows-evidence.md).

An independent tester (a model) found it. After a pause of 75 s, the maximum was 1.6 s.

**Cause.** A sample ran from the timestamp of the newest final block to the checkpoint's certified time. That time can precede a pause, and that block can follow it.

**Fix.** A sample is at least the time that the oldest unfinalized block had waited at the previous poll. A hidden tab takes no samples.

**Cost.** None.

**Tests.** In `browser/node-page.test.js`: "counts the pause in the maximum wait", which sets the checkpoint's age as in [page-credit-time.md](page-credit-time.md).
