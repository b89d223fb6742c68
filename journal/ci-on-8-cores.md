# CI on 8 cores

## Problem

The tests were written on 32 cores, where `.ci/run` ran its five stages at once. On 8 cores, c41bc631 failed after 1,172 s, in the target `pawl --test node` alone.
The output that was kept did not name the test: the script repeated only a failed stage's last 60 lines, and those were doc tests.

## Cause

That target runs first in its stage, beside the start of four other stages. Alone on a busy machine, it passed in 67 s.
Three copies on two busy cores each failed one test of 110, the same one: `signer_guide_leads_to_a_seat_and_moves_the_signer_and_rotates_its_key`.
It has 60 s for a whole guide, with eight derivations of a key by scrypt and three nodes that catch up, and took 26 s by itself on that machine. So it is probably the test that failed, which is not proven.

## Options

| Option | Result |
|---|---|
| A longer deadline for that test | Rejected: it loosens the test, and dozens of wallet tests have deadlines of 3 to 10 s that would be next. |
| All stages in sequence | Not tried. Most tests wait for timers, so the machine would be mostly idle. |
| The workspace's tests beside the package's build at the lowest priority, then the other three stages (kept) | No test changed. |

The script now ends with the names and panic messages of the failed tests.
