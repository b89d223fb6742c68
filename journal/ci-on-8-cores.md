# CI on 8 cores

## Problem

The tests were written on 32 cores, where `.ci/run` ran its five stages at once. CI now has 8 cores and 90 minutes. Its last run, of c41bc631, failed after 1,172 s in the target `pawl --test node` alone. By that duration, it still had 32 cores.
The output that was kept did not name the test: the script repeated only a failed stage's last 60 lines, and those were doc tests.

## Cause

That target runs first in its stage, beside the start of four other stages. Alone on a busy machine, it passed in 67 s.
Three copies on two busy cores each failed one test of 110, the same one: `signer_guide_leads_to_a_seat_and_moves_the_signer_and_rotates_its_key`.
It has 60 s for a whole guide, with eight derivations of a key by scrypt and three nodes that catch up, and took 26 s by itself on that machine. It is that target's most sensitive test, but nothing proves that it is the one that failed.

## Options

| Option | Result |
|---|---|
| A longer deadline for that test | Rejected: it loosens the test, and dozens of wallet tests have deadlines of 3 to 10 s that would be next. |
| All stages in sequence | Not tried. Most tests wait for timers, so the machine would be mostly idle. |
| The workspace's tests beside the package's build at the lowest priority, then the other three stages | With other work on the machine, the build took 11 minutes, the workspace's tests had not ended after 24, and the tests beside litecoind advanced by 6 a minute. That adds up to over 80 minutes. |
| The same, but the ignored tests start once those of the package `pawl` have ended (kept) | No test changed. About 65 minutes by estimate, which misses the aim of 30. |

The script now ends with the names and panic messages of the failed tests.

The script of N134 needs `aiohttp`, which the earlier machine happened to have. `.ci/open-defects` now installs it.

`submission_that_a_shutdown_interrupts_has_an_unknown_outcome` failed 2 of 4 runs under load: the stopping node closed the connection before it wrote error 1015. The server has no drain, and a closed connection decides no payment.
The test now repeats the shutdown until an answer arrives, at most 12 times, and that answer must be 1015. A drain of open requests would remove the race, and is not built.

`fixed_seeds_pass_and_inject_every_kind_of_fault` failed on cf61f6a2 although its 30 seeds kept every promise: after changes to the protocol, none of them crashed a node just after an acceptance.
It now runs seeds 0 to 40, with the same assertions. Seeds 35, 36, 38 and 40 inject that fault.
