# Audit: a new user's day, the interfaces and the packages

A model that wrote none of the product followed the guides as written, on a 32-core machine with a load average of 50 to 250.
Source was read only for the three known gaps (findings 7 to 9) before the guides were run.

## What worked as documented

| Check | Result |
|---|---|
| `pawl demo` pinned to 2 cores | 41 s, exit 0. After Ctrl-C: exit 1, no node left. |
| Prompts in tmux | No echo; differing, empty and wrong passwords are named; Ctrl-C restores the terminal. |
| Moving a signer | `active` again with its seats, 2 to 3 s after the restart. |
| Crediting into PostgreSQL over TLS, with the first node killed and then the database session terminated | Exit 1 and a restart, as documented. 2,400 of 2,400 transfers, none twice. For a promotion of a standby, see 22. |
| `systemd-analyze verify` | Clean once `ExecStart` exists. Exposure 3.8. The unit was not started. |
| Every method of the interface, with Python's `jsonrpcclient` over HTTP and `websockets` | Names and types match. `params` may be absent, null, `{}` or `[]`; optional ones absent or null. Errors name the parameter. |
| `pawl verify` on a live proof | 0; 1 for each of 8 changes to the amount, path, signers, signature, hash and height; 2 for a missing or malformed file. |
| Nodes started singly, killed, `data_directory` deleted (a relay, a signer, all five with one deleted) | The same 100 deposits; new checkpoints after 1.5, 4.2 and 1.3 s. |
| Half of the seats killed | `paused` with a reason; `/ready` and `/healthy` stay 200; finality 1.4 s after the restart. `promtool check metrics` passes. |
| 267 variants of config, genesis, scenario, proof, committee, trace, address and balance files | No crash. Silent differences: findings 5, 6 and 14. |

## Fixed

| | Finding | Fix and test |
|---|---|---|
| 1 | The signer guide locked 10^6 units, against 4 × 10^9 on a test network: a seat once in 80 terms, so its loop seemed to hang. Its test used a genesis stake of 10^6. | 10^9. The test's genesis now has the test network's stake. |
| 2 | `testnet up` on occupied ports printed "ready", because the other network answered, and then ran with no node. | It checks the RPC ports first. `up_refuses_a_network_that_already_runs` |
| 3 | `--database "host=... dbname=..."` created a SQLite file of that name and credited into it. | Refused. `postgres_settings_do_not_name_a_sqlite_file` |
| 4 | Unsubscribing by name, as every other method is called, answered `false` and left the subscription running. | Both forms work. `unsubscribe_takes_its_parameter_by_name` |
| 5 | An empty trace succeeded with no transfer. | Refused. `invalid_line_is_named` |
| 6 | A space around the genesis `name` gave another chain id. | Refused, in the ledger's format tests. |
| 7 | No host names as bootstrap addresses. | Resolved at start-up, so the engine stays free of IO. Unit tests in `bootstrap.rs`. |
| 8 | No TLS to PostgreSQL. | Verified TLS, by default for any remote host. libpq's `prefer` and unverified `require` were rejected: whoever can intercept the connection can write credits. Tested against a server, with an unknown authority and a wrong name. |
| 9 | The `sign` vectors were not run, and `batch_verify` bypassed `verify_batch`. | Both run through the wrappers. |
| 10 | Packages had no README or license, and nothing checked them. | `.ci/package`. Both installations run the demo. It took 25 CPU-minutes, and 7 minutes at a load average of 100 to 450; it was not timed on an idle machine. |
| 11 | The slowest repeated operation: each change to a list of a million addresses stopped crediting for a whole parse. | Only appended lines are parsed: 100 to 120 ms of CPU instead of 820 to 880 ms (5 s windows with one append each), and 146 MiB instead of 82. `a_reload_reads_appended_extended_and_rewritten_lines` |
| 12 | The guides lacked a PostgreSQL URL, a `genesis new` example, `genesis check`, where to find a bootstrap address, and what an empty page proves. | Added. |
| 14 | A genesis `name` in another Unicode normalization had another chain id. | `genesis new` writes NFC, and `chain_id` in the config refuses a file that an editor has changed. Existing files keep their id. `composed_and_decomposed_names_yield_one_chain_id` |
| 15 | A package did not carry the workspace's `overflow-checks`. | `deploy/package` adds the release profile to the `pawl` package, and `.ci/package` checks it. In the crate's own manifest it would make Cargo warn on every build. The crates that others embed under their own profile (`pawl-certificate`, `-client`, `-audit`, `-api`) were read with Clippy's `arithmetic_side_effects`: its 20 results are on local counters, times and verified values. |
| 17 | Host names were not resolved again while a node ran. | A failed dial of a node with no link starts a lookup, at most every 30 s. The resolver and the engine are tested separately, since a test cannot change DNS. |
| 19 | `testnet load` on a stopped network was silent until its 20 s timeout. | A notice after 1 s. `load_says_that_it_waits_for_a_stopped_network` |
| 20 | A signer index of 1,024 or more was reported as "outside the 1024 members", whatever the committee's size. | Its own message. `oversized_signer_index_is_not_blamed_on_the_committee` |
| 22 | With a standby as the first host of `--database`, the service failed at every start, unless the URL had `target_session_attrs`. | It always selects the primary. `tests/exchange/failover.rs` crashes a primary and promotes a synchronous standby, or an asynchronous one that lacks 30 of 60 credits: each deposit has one row. |
| 23 | From reading: a primary that lost power would block the service for as long as TCP's defaults allow, 15 minutes to 2 hours. | Keepalives and a 30 s `tcp_user_timeout`. Only the settings are tested; loopback drops no packets. |

## Open

| | Finding |
|---|---|
| 13 | `aggregate_verify` and `hash_to_G2` are not run: no wrapper sums signatures on distinct messages or hashes with the suite's tag. |
| 16 | `cargo install --git URL` needs the package name `pawl`, because the benchmark and the fuzz targets are binaries too. |
| 17 | PostgreSQL client certificates are not supported. |
| 18 | Balance files with semicolons or tabs, and address lists with a second column, are refused with the cause. Guessing could misread money. |
| 21 | Not checked here: the web page, `report.html`, the TypeScript verifier, slow subscribers and the per-peer limits, which have their own tests; `testnet run` beyond the demo; `simulate`; `--hosts`. |
