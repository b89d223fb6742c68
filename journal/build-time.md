# The first build

## Problem

The README's first command built for 155 s on 32 cores, against a target of two minutes.
`cargo build --timings` showed two causes, both from `opt-level = 3` for the package `"*"`:

- That override outranks `build-override`, so `syn` and 15 macro crates were optimized too. Every crate with a derive waited for them.
- SQLite's C source is one unit. At level 3 it was the longest step, and the node and the crediting service wait for it.

## Options

| Option | Result |
|---|---|
| Keep `"*"`, and name each macro crate and SQLite as an exception | Not built: the list would grow with each dependency's macros. |
| Level 1 for everything, and level 3 for 16 crates of cryptography and hashing (kept) | Below |

## Result

Measured on 32 cores, from an empty `target` with the crates downloaded. The builds alternated. The host was busy in the first two pairs, and idle in the third.

| | 8f60409e | With the change |
|---|---|---|
| Build, s | 187; 155; 115 | 116; 82; 68 |
| Its CPU time, s | 1,810; 1,769; 1,596 | 1,238; 1,185; 1,079 |
| 32 simulator seeds with that binary, CPU s | 111; 97; 84 | 110; 78; 82 |

The seeds are no slower, probably because generic code was already compiled at the level of the crate that uses it. SQLite's speed in a development build was not measured.
The floor for this CPU time is 34 s. The rest is the chain of dependencies from `pawl-certificate` to the command line.
