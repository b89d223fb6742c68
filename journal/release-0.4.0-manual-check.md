# Check of the manual of release 0.4.0

The manual was rewritten in commits 3f0d8329 to 1b2daf02. An independent tester (a model), which had written neither the code nor the pages, then checked it.
The test: a newcomer can follow a deposit through the code on both chains from `docs/architecture.md`, and finds no statement that the product contradicts. The binary was an optimized build of 0dde0570.

The first half held. The second failed in the seven places below.

## Method

| Check | Result |
|---|---|
| Each file and function of the deposit's path: its comment, the functions that it calls, and the rule that its row cites | All exist where the page says, and lead from one step to the next. Two rows were imprecise. The function bodies were mostly not read in full. |
| The command blocks of `exchange.md` beside Litecoin, and then of `integration.md`, on one core | A verified and reconciled credit after 7 s |
| `upgrading.md` from b94fd333 on the built-in chain, with one signer: the node, a database with a credited hot wallet and an internal transfer, and the change to version 5 | Every step worked. The hot wallet's credit was in `pawl_invalid_credits`, and the proofs from before the change verified. |
| The same with one deposit on each side, from 0.1.0, 0.2.0 and 0.3.0, and from b94fd333 beside Litecoin | Each reached version 5, and verified both credits. The old release then refused the directory. |
| The options of the four earlier releases against today's `--help` | Each removed option has its upgrade step. |
| Every option, command, identifier, link and anchor of every page against `--help` and the sources, by script | No broken link, and no unknown option or command of `pawl` |
| The parameters of the built-in chain's 33 RPC methods against `rpc.discover`; 17 calls, most of them invalid; HTTP 403, 413 and 431; the batch limit; the metrics of `signer.md`; the wallet's exit statuses 0, 3, 4, 6, 7 and 8 | As documented |
| The defaults and limits of `configuration.md`, `rpc.md`, `deposits.md` and `mining.md` that are named constants, and 8 alert rules | One differed. |
| The sentences of the old guides and specification whose rare words are on no two adjacent lines of the new ones, by script | Most were reworded, or describe earlier releases. The rest are under "Restored". |

Not checked: the measured figures, `testnet.md`, `testing.md`, `attacks.md`, most rules of the specification, an upgrade with several signers or PostgreSQL, and the README's `cargo` commands.

## Contradicted

| Statement | The product |
|---|---|
| Earlier releases refuse an upgraded data directory. | On the built-in chain, b94fd333 opens it, because only the Bitcoin backend's schema version rose. Four alternating starts of an archive lost none of four deposits. After the change to version 5, b94fd333 calls a row corrupt and advises an empty directory. On a pruning node it does harm: it deletes leaves without updating `retention/v1/leaf_range`, and 0.4.0 later exits with `is corrupt` when a returning peer asks for one (two runs of two; not in a run without b94fd333). Fixed in e225dba2. |
| A list's row is data if its first value is an identifier such as `#1001`. | It is an error if another row starts with a digit. The rewrite had dropped the table of these rules. Nine pairs of rows behaved as that table says. |
| A retention can be below a day on test networks. | Only with `is_test_network`, which `pawl testnet init` sets only for parameters that need it. |
| The store keeps 1 to 64 MiB of recent rows. | The least is 512 KiB. |
| The engine does not wait for the disk. | It reads and writes the store directly, and syncs it at start and when it installs a snapshot. |
| Beside Litecoin, each output has a receipt. | Only one that pays a positive amount to an address (B9). |
| Rule G1 makes the guard sync before a signature. | G1 describes the record. The three functions implement G3 to G5. |

The table of releases also did not say that 0.2.0 reports its version as 0.1.0, which would send its operator to the wrong rows.

## Restored

- The README's licence line.
- Limits: one fast or lying member lifts a miner's flow control; the buffers of each RPC connection; a return of every node to its copy loses history.
- Behavior: error 1002 and the default height of `pawl_findDeposits`; the page's `unknown` lag; the log levels; the `--time` that `pawl genesis new` prints; what a returning archive fetches.
- Reasons: why a key that is stolen later counts, and four in the rules for retransmission, the slow mode and links.

The old `security.md` called a slowly delivering peer a known issue. [The fetch queue](fetch-queue.md) has fixed that, so it stays out.

## A wrong result of the check itself

The first script waited for version 5 with `jq -e`, which exited 0 on the empty output of a node that was still starting. The second run waited for `in_force`, and saw version 5.
The first run also showed the missing refusal only by accident: its last log line was `node stopped`, where an error was expected.
