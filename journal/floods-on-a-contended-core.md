# Floods fail their fixed limits on a contended core

A model saw [floods fail](admission-signal.md#runs-that-failed-on-the-final-code) on a busy machine. These runs repeat them with a release build of 85e9a2b, and busy loops on the twelve nodes' core. No code was changed for them.
The flood offers 30,000 transfers a second, and demands 900 final ones a second and no gap above 10 s between checkpoints.

| Busy loops | Runs | Final per second | Longest gap, s |
|---|---|---|---|
| 0 | 4 | 2,101 to 2,563 | 1.7 to 2.7 |
| 8 | 3 | 1,208 to 1,434 | 2.5 to 7.8 |
| 24, beside builds and tests | 8 | 404 to 700 | 5.0 to 12.3; above 10 in four |

The rate falls with the nodes' share of the core, which explains the failures of that limit. With 24 loops, the nodes refuse at least 96% of the offers.

In the two runs that checked it, every acknowledged transfer without a nonce gap was final 6 s after the flood. Three earlier runs waited 90 s in vain for all acknowledged transfers.
They also counted those behind a refused nonce, which the flood does not send again after its end.

The gaps above 10 s are open, and their cause is not isolated. They have no test, since they depend on the machine's scheduling.

`overload-rate` passed its one run, without busy loops. The repeated pivot passed three runs on one core, and one beside 16 busy loops, so its failure was not reproduced.
