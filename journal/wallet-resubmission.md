# Only the wallet resubmits its payments

Replaces the verdict of `bugs/wallet-payment-refused-during-invalidation.md`, and the proposal at the end of `reproductions-after-the-redesigns.md`.

## The problem

Two known issues had one cause: a wallet on one of pawl's nodes held a payment that its mempool lacked, after a crash of the final-only node or during an invalidation. A displaced MWEB payment after a restart is a third case. The wallet retries after 12 to 36 hours.

The invariant: **pawl causes no submission that the wallet would not make at its next load.**

## Options

The source of Litecoin Core 0.21.5.6 has five callers of `ReacceptWalletTransactions`: the load of a wallet, and four imports.

| Option | Verdict |
|---|---|
| pawl reads the wallet, and submits what is unconfirmed and not abandoned | It pays what `walletbroadcast=0` withholds. No RPC shows that setting. It also races with `abandontransaction`. |
| The same, behind an option | Off by default it fixes nothing, and on by default it is unsafe. |
| Infer the setting from earlier payments | A withheld payment that its owner sends at once looks like a broadcast one. A guess must not move money. |
| Probe the setting with a wallet of pawl's own | A second loaded wallet breaks every call that names none. |
| Read `Submitting wtx` from `debug.log` | Exact, but the node may be on another machine or have another user. |
| Flush the final-only node after each block | It only narrows the window of the crash. |
| `unloadwallet` and `loadwallet` | Calls fail meanwhile, and the wallet's unlock and `lockunspent` are lost. |
| `importaddress` or `importpubkey` | They work on a locked wallet, but rescan the whole chain. |
| `importmulti` of a script | An earlier attempt. It leaves a watch-only script in every wallet. |
| **`importmulti` of a descriptor without a script** | Built. |

`importmulti` ignores a failed expansion. So `pkh(XPUB/0h)`, which needs the private key, succeeds and imports nothing: `dumpwallet` and `getwalletinfo` were equal before and after. A node that starts to refuse it only causes a warning, and none can import it.

Each import rescans two hours of blocks, so it needs a reason: an unconfirmed payment that `testmempoolaccept` allows. That test also covers the lock time and missing inputs, so no event has to trigger the check, and no state is stored.
It is in the driver, because the simulator's node has no wallet and no state machine reads the result.

## What remains

An import needs an unlocked legacy wallet. `importdescriptors` would need a private key, which pawl should not write into an exchange's wallet. Both cases log the payment's hash, and are listed as limits.

## A displaced MWEB transaction without its wallet: the limit stands

I tried to refute it. A block's header has the sum of all kernel offsets, so the difference to its parent's gives the offset of the block's *aggregate*, and a mempool takes an aggregate.
But a single transaction cannot be extracted, since its own offset is gone. The aggregate is invalid once any of its parts is mined on the certified chain, is refused if it has a peg-in, and is limited to 2% of a block. It would work only where a block has nothing but unseen transfers, so I did not build it.

## Tests

The three `open_defect_` tests are ordinary ones now. The MWEB one keeps its wallet loaded, since it cannot pass without one. The test with a censor and an enforcing node's wallet no longer sends refused payments through pawl, which restores its first form.
