# Floods fail their fixed limits on a contended core

A model saw [floods fail](../admission-signal.md#runs-that-failed-on-the-final-code) on a busy machine. These runs repeat them with a release build of 85e9a2b, and busy loops on the twelve nodes' core. No code was changed for them.
The flood offers 30,000 transfers a second, and demands 900 final ones a second and no gap above 10 s between checkpoints.

| Busy loops | Runs | Final per second | Greatest `checkpoint_age_ms`, in s |
|---|---|---|---|
| 0 | 4 | 2,101 to 2,563 | 1.7 to 2.7 |
| 8 | 3 | 1,208 to 1,434 | 2.5 to 7.8 |
| 24, beside builds and tests | 8 | 404 to 700 | 5.0 to 12.3; above 10 in four |

The rate falls with the nodes' share of the core, which explains the failures of that limit. With 24 loops, the nodes refuse at least 96% of the offers.

In the two runs that checked it, every acknowledged transfer without a nonce gap was final 6 s after the flood. Three earlier runs waited 90 s in vain for all acknowledged transfers.
They also counted those behind a refused nonce, which the flood does not send again after its end.

`overload-rate` passed its one run, without busy loops. The repeated pivot passed three runs on one core, and one beside 16 busy loops, so its failure was not reproduced.

## The gaps above 10 s were an error of measurement

The flood took the observer's `checkpoint_age_ms` for the time between checkpoints. That field counts from the certified time, and a checkpoint from a round after the first repeats its parent's time (rule U1).
A model repeated the flood eight times with 24 busy loops and debug logs, and read when the observer finalized each checkpoint:

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Greatest `checkpoint_age_ms`, in s | 12.6 | 7.4 | 7.1 | 5.0 | 9.3 | 10.8 | 9.5 | 7.5 |
| Longest time between checkpoints, s | 3.1 | 3.3 | 2.7 | 3.2 | 3.2 | 3.5 | 5.4 | 4.0 |
| Most consecutive checkpoints from a later round | 3 | 2 | 2 | 2 | 2 | 3 | 2 | 1 |

The longest such time on any of the twelve nodes was 6.4 s. In run 1, the main threads of three signers each ran for 0.7 s of the 34 s, and waited 31 to 33 s for the core.
The logs of the earlier runs were not read, but they used the same field. No code was changed.

## The repeated pivot on 0.4.0

The scenario with a censor of 65% and 60,000 unfinalized transfers passed 24 seeds of 24, four at a time on six cores that other tests also used. Each window had 15 to 18 checkpoints, and a signer used 23 to 33 ms/s.
In 12 runs nodes refused 326 to 8,880 transfers at first, as they did in the run that had failed, and all became final. A fault in one run of ten would have shown with a probability of 92%, so its row has left the known issues.
