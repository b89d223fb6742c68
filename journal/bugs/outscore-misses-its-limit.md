# `outscore-small` occasionally misses its limit (N192)

**Open. Found by** a CI run on 619cee82: `windows.defended.excess_wait_s.p99` was 8.644 s, and the limit is 8 s (seed 7459522302910443).

Release fac1b692 has it too. Both builds ran the scenario side by side on a loaded machine, with the same 61 seeds, of which seed 1 ran four times:

| Build | Runs above 8 s | Largest p99 |
|---|---|---|
| fac1b692, release build | 2 of 64 (seeds 115 and 135) | 9.021 s |
| 619cee82, debug build | 0 of 64 | 7.772 s |

Every deposit was credited in the two failed runs that were read. In both, the eight slowest deposits were submitted during the peak, from 12 to 15 s, and honest blocks kept arriving. So it is not a gap in honest mining. Whether they waited for a block, or their block was orphaned, is not known.

The test and its limit are unchanged, so it can fail again. There is no `open_defect_` test, because no reliable trigger is known. The next step is to follow one slow deposit through the blocks of a run with `--keep-data`.
