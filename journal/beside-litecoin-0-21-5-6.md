# pawl had never run beside the version that it demands

**Found by** a model, by reading. Public networks need Litecoin Core 0.21.5.6, which neither Debian 12 nor conda-forge has. These runs used a build of its release tag on regtest; the test suite still uses 0.21.2.

| Run | 0.21.2 | 0.21.5.6 |
|---|---|---|
| The border node alters an MWEB input's commitment, and later gives the original | The block did not become final | It became final after three altered copies |
| Flushed MWEB blocks are displaced | Hangs with `MMR_MISMATCH` | No hang in 6 runs, but 2 aborts |
| Random faults for 170 s | | All 666 payments credited once |
| Kills and displacements under 2,912 payments, some with MWEB | | All final. Four templates were on an old tip. |

**The aborts.** The one saved log shows an assertion of `-checkmempool` on a count of ancestors, after a reorg had restored MWEB transactions. That check is on by default only on regtest.

**The templates.** On test networks this version gives a template without a peer, so rule B19 has no effect there. Its source keeps the check for the main network.
