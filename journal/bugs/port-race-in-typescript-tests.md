# Two TypeScript test networks selected the same ports

The client checks failed once in CI, whose log kept only the stage's name. Repeating them under load showed a failure of `a Litecoin test network`, with a port in use, in 3 of 16 runs with 180 ports to choose from.
CI has 2,000, so this explains a failure in 1 to 2% of its runs. It is not known whether it caused that one.

## Cause

Each test file checked that its ports were free, and its nodes bound them seconds later. The files run in parallel.

## Fix

A test process reserves a block of ports by listening on its last one, as the Rust tests do. `.ci/run` now also repeats the output of a failed stage at its end.
